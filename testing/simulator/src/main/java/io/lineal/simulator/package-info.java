/** Deterministic simulator of the scheduler, log and commit. */
package io.lineal.simulator;
