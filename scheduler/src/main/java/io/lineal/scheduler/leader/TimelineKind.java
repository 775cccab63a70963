package io.lineal.scheduler.leader;

/** The kinds of entries in a job's timeline. */
enum TimelineKind {
  WORKER_LOST,
  WORKER_DRAINING,
  WORKER_UNREACHABLE,
  COPY_DAMAGED,
  BATCH_FAILED,
  RECOMPUTATION,
  SPECULATION,
  SKEW_SPLIT,
  CHECKPOINT,
  FAILOVER,
  ROLLBACK,
  COMMIT;

  /** Returns whether the entry is recorded even when the timeline is full. */
  boolean isEssential() {
    return this == ROLLBACK || this == COMMIT;
  }
}
