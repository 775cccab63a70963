package io.lineal.simulator.timed;

import io.lineal.scheduler.api.SchedulerConfig;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;

/** Measures the scheduler's real throughput and heap for 6 x 60,000 tasks on 1,000 workers. */
public final class LeaderBenchmark {
  private static final int TASK_COUNT = 60_000;
  private static final int RUN_COUNT = 3;

  private LeaderBenchmark() {}

  public static void printMeasurements() {
    Hardware hardware = new Hardware(1000, 1, 125e6, 20e9, 50e3);
    // With a slot for every other task and no bound on fragmentation, each task is a batch.
    Hardware fastHardware = new Hardware(1000, 30, 1e12, 1e15, 1e9);
    for (int run = 0; run < RUN_COUNT; run++) {
      printRun(
          "2 billion clicks", new TimedWorkload(20, TASK_COUNT), hardware, SchedulerConfig.DEFAULT);
      printRun(
          "one task per batch",
          new TimedWorkload(20, TASK_COUNT),
          fastHardware,
          SchedulerConfig.DEFAULT.withMinSliceBytes(1));
    }
  }

  private static void printRun(
      String name, TimedWorkload workload, Hardware hardware, SchedulerConfig config) {
    TimedCluster cluster = new TimedCluster(workload, hardware, config, 0);
    AtomicLong heapBytes = new AtomicLong();
    cluster.setCommitListener(
        () -> {
          System.gc();
          heapBytes.set(Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory());
        });
    TimedCluster.Result result =
        cluster.runJob(Map.of("checkpoint", "always"), KillPattern.NONE, Integer.MAX_VALUE);
    double seconds = result.schedulerNanos() / 1e9;
    System.out.printf(
        Locale.ROOT,
        "%-18s %s: %,d batches, %.2f s in the scheduler, %,.0f tasks/s, heap %d MiB, %.1f simulated s%n",
        name,
        result.status().state(),
        result.batchCount(),
        seconds,
        6 * TASK_COUNT / seconds,
        heapBytes.get() >> 20,
        result.status().wallSeconds());
  }
}
