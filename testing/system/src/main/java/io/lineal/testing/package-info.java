/** Fault harness, history checker and end-to-end tests. */
package io.lineal.testing;
