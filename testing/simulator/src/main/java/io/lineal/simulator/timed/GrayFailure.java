package io.lineal.simulator.timed;

/**
 * A fault of one worker that still sends heartbeats. All but the slow disk start when the random
 * stage is complete, so that the worker holds output which cannot be recomputed.
 */
public enum GrayFailure {
  LINK_10_MEGABITS,
  LINK_25_MEGABITS,
  DISK_2_MEBIBYTES,
  /** The process is stopped for 0.9 s of every second. */
  STOPS,
  /** Its processor takes ten times the CPU time for the same work. */
  SLOW_PROCESSOR,
  /** Its peers cannot connect to it. */
  CUT_INBOUND,
  /** It cannot connect to its peers. */
  CUT_OUTBOUND
}
