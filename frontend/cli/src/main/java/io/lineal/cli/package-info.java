/** Commands and the local cluster launcher. */
package io.lineal.cli;
