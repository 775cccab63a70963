/** JMH kernels and peer comparisons. */
package io.lineal.benchmarks;
