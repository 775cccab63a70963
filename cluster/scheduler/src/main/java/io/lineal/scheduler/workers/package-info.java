/** The registered workers: their load, their conditions and the detection of their loss. */
package io.lineal.scheduler.workers;
