/** SQL to stage graph, determinism analysis. */
package io.lineal.planner;
