/** Vectorized operators, memory accounting, spill. */
package io.lineal.execution;
