package io.lineal.simulator.model;

import io.lineal.scheduler.api.LogRecord;

/** Counts the log records that show which mechanisms a schedule exercised. */
final class RecordCounters {
  private RecordCounters() {}

  static void countRecord(World world, LogRecord record, long epoch) {
    Counter counter =
        switch (record) {
          case LogRecord.RolledBack rollback -> {
            world.countEvent(Counter.ROLLBACK);
            yield rollback.reclassifiedStageId() == null ? null : Counter.RECLASSIFICATION;
          }
          case LogRecord.BatchAccepted accepted ->
              accepted.report().batch().executionId().epoch() < epoch
                  ? Counter.ADOPTED_BATCH
                  : null;
          case LogRecord.TimelineExtended extended ->
              switch (extended.event().kind()) {
                case "RECOMPUTATION",
                    "SPECULATION",
                    "SKEW_SPLIT",
                    "SLOW_STORE",
                    "FAILOVER",
                    "WORKER_EXCLUDED",
                    "JOB_ISOLATED" ->
                    Counter.valueOf(extended.event().kind());
                default -> null;
              };
          default -> null;
        };
    if (counter != null) {
      world.countEvent(counter);
    }
  }
}
