package io.lineal.coordinator;

import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.core.Serialization;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.JobPlan;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.table.commit.CommitWarmup;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;

/** Loads on idle cores the classes that the first job would otherwise load on its critical path. */
final class Warmup {
  private static final AtomicBoolean STARTED = new AtomicBoolean();

  private Warmup() {}

  /** A standalone run plans its own job at once, so it needs no sample plan. */
  static void startWarmup(boolean standalone) {
    if (STARTED.getAndSet(true)) {
      return;
    }
    startTask(
        () ->
            Serialization.preloadBinaryCodecs(
                JobPlan.class, WorkerMessage.class, CoordinatorMessage.class, LogRecord.class));
    startTask(CommitWarmup::preloadClasses);
    if (!standalone) {
      startTask(Warmup::planSample);
    }
  }

  /**
   * The process can exit during a task, and a class that extracts a native library then fails to
   * initialize. No failure is shown, because a job that needs the same code reports its own.
   */
  private static void startTask(Runnable task) {
    Threads.startThread(
        "warmup",
        () -> {
          try {
            task.run();
          } catch (RuntimeException | LinkageError e) {
            System.getLogger(Warmup.class.getName())
                .log(System.Logger.Level.DEBUG, "A warm-up task failed", e);
          }
        });
  }

  private static void planSample() {
    String sql =
        """
        WITH t AS (SELECT 1 AS k, RAND() AS r UNION ALL SELECT 2, 0.5D)
        SELECT a.k, COUNT(*) FROM t a LEFT JOIN t b ON a.k = b.k WHERE a.r < 1 GROUP BY a.k
        """;
    JobPlanner.explainJob(new JobRequest(sql, Map.of(), null), ExplainFormat.JSON, 1);
  }
}
