/** Authenticated connections between processes. */
package io.lineal.rpc;
