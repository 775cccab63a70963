/** Authenticated connections between processes. */
package io.lineal.protocol;
