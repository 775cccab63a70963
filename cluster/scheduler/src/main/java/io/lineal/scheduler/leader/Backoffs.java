package io.lineal.scheduler.leader;

import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/**
 * Keeps batches away from a worker whose batches fail, for a time that doubles until one succeeds,
 * and from one that lacks the store.
 */
final class Backoffs {
  private static final long FIRST_BACKOFF_MILLIS = 100;

  private final SchedulerConfig config;
  private final Timers timers;
  private final WorkerPool workers;
  private final Map<RegisteredWorker, Long> backoffMillis = new HashMap<>();

  /** A worker's latest success with the store, at the time of its latest stall. */
  private final Map<RegisteredWorker, Long> stalledSinceMillis = new HashMap<>();

  Backoffs(SchedulerConfig config, Timers timers, WorkerPool workers) {
    this.config = config;
    this.timers = timers;
    this.workers = workers;
  }

  void startBackoff(RegisteredWorker worker) {
    if (!worker.hasCondition(RegisteredWorker.Condition.BACKING_OFF)) {
      withholdBatches(
          worker,
          backoffMillis.merge(
              worker,
              FIRST_BACKOFF_MILLIS,
              (previous, _) -> Math.min(2 * previous, config.lossTimeoutMillis())));
    }
  }

  /**
   * Records that another worker has finished what {@code overtaken} waited for the store for. One
   * request can be slow anywhere, but a worker that does this twice without any success with the
   * store in between lacks it, and would delay every stage again.
   */
  void recordStoreStall(Execution overtaken) {
    RegisteredWorker worker = overtaken.getWorker();
    long successTimeMillis = worker.getStoreSuccessTimeMillis();
    Long previousTimeMillis = stalledSinceMillis.put(worker, successTimeMillis);
    if (Objects.equals(previousTimeMillis, successTimeMillis)
        && successTimeMillis < overtaken.getAssignmentTimeMillis()
        && !worker.hasCondition(RegisteredWorker.Condition.BACKING_OFF)) {
      withholdBatches(worker, config.lossTimeoutMillis());
    }
  }

  private void withholdBatches(RegisteredWorker worker, long durationMillis) {
    workers.setCondition(worker, RegisteredWorker.Condition.BACKING_OFF, true);
    timers.scheduleAction(
        durationMillis,
        () -> workers.setCondition(worker, RegisteredWorker.Condition.BACKING_OFF, false));
  }

  void recordSuccess(RegisteredWorker worker) {
    backoffMillis.remove(worker);
  }

  void removeDisconnectedWorkers() {
    backoffMillis
        .keySet()
        .removeIf(worker -> worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED));
    stalledSinceMillis
        .keySet()
        .removeIf(worker -> worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED));
  }
}
