package io.lineal.scheduler.jobs;

/** The kinds of entries in a job's timeline. */
public enum TimelineKind {
  WORKER_LOST,
  WORKER_DRAINING,
  WORKER_UNREACHABLE,
  WORKER_SLOW,
  WORKER_EXCLUDED,
  JOB_ISOLATED,
  COPY_DAMAGED,
  BATCH_FAILED,
  RECOMPUTATION,
  SPECULATION,
  SKEW_SPLIT,
  SLOW_STORE,
  STORE_FULL,
  CHECKPOINT,
  FAILOVER,
  MISMATCH,
  ROLLBACK,
  SPECULATION_REFUTED,
  PLAN_REVISED,
  PLAN_KEPT,
  COMMIT;

  /** Returns how many one leader records per job, so that per-batch entries hide no others. */
  int getMaxCount() {
    return switch (this) {
      case ROLLBACK, COMMIT -> Integer.MAX_VALUE;
      case COPY_DAMAGED, BATCH_FAILED, SPECULATION, JOB_ISOLATED -> 100;
      default -> 1000;
    };
  }
}
