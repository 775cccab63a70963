package io.lineal.scheduler.jobs;

/**
 * Whether a resumed job may commit. After a restore, its log may be older or newer than its tables.
 */
public enum CommitHold {
  NONE,
  /** The leader is comparing the counters of the state and of the job's warehouse. */
  CHECKING,
  /** They differ, so an operator decides. */
  SUSPENDED
}
