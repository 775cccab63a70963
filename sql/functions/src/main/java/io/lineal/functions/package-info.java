/** Function registry, vectorized expressions, aggregate accumulators. */
package io.lineal.functions;
