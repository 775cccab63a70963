/** Worker process. */
package io.lineal.worker;
