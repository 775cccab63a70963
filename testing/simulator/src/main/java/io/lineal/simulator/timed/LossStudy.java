package io.lineal.simulator.timed;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * Predicts the main job on 100 one-core VMs, and on the 400 of journal/mass-loss.md, under the
 * faults of those runs. The hardware is fitted to their stage times without faults.
 */
public final class LossStudy {
  static final Hardware HARDWARE =
      new Hardware(400, 1, 35e6, 4.35e9, 20_000, new Hardware.Disk(200e6, 400_000))
          .withOverheads(new Hardware.Overheads(7e-3, 9));

  /** The plan and the CPU time of release 0.3.0, for 700 million clicks. */
  static final TimedWorkload MEASURED_WORKLOAD =
      new TimedWorkload(JobShape.CACHED_LOOKUPS, 6.4, 8000, 0.95);

  static final TimedWorkload WORKLOAD = new TimedWorkload(JobShape.EXCEPTION_ROWS, 8.5, 24_000, 1);

  /** With {@link #SMALL_WORKLOAD}, fitted to the third series of journal/400-workers.md. */
  private static final Hardware SMALL_HARDWARE =
      new Hardware(100, 1, 45e6, 2.1e9, 20_000, new Hardware.Disk(200e6, 400_000))
          .withOverheads(new Hardware.Overheads(5e-3, 9));

  private static final TimedWorkload SMALL_WORKLOAD =
      new TimedWorkload(JobShape.EXCEPTION_ROWS, 1.6, 7200, 1);

  private static final long REPLACEMENT_MILLIS = 2000;
  private static final long NOTICE_MILLIS = 2000;
  private static final long TIMEOUT_MILLIS = 600_000;

  /** The faults of a run. */
  enum Fault {
    /** 5% of the workers fall silent in each sixth of the failure-free time. */
    REPEATED_LOSSES,
    /** 30% fall silent at once. */
    MASS_LOSS,
    /** 30% get SIGTERM, and fall silent 2 s later. */
    MASS_NOTICE,
    LEADER_KILL;

    /** {@code phase}, from 0 to 1, is the fault's position within the job or within each sixth. */
    TimedCluster addTo(TimedCluster cluster, double baseSeconds, double phase) {
      int workerCount = cluster.hardware.workerCount();
      long timeMillis = (long) (1000 * baseSeconds * phase);
      return switch (this) {
        case REPEATED_LOSSES -> {
          for (int round = 0; round < 6; round++) {
            cluster.addLoss(
                (timeMillis + (long) (1000 * baseSeconds * round)) / 6,
                workerCount / 20,
                0,
                REPLACEMENT_MILLIS);
          }
          yield cluster;
        }
        case MASS_LOSS -> cluster.addLoss(timeMillis, workerCount * 3 / 10, 0, REPLACEMENT_MILLIS);
        case MASS_NOTICE ->
            cluster.addLoss(timeMillis, workerCount * 3 / 10, NOTICE_MILLIS, REPLACEMENT_MILLIS);
        case LEADER_KILL -> cluster.addLeaderKill(timeMillis);
      };
    }
  }

  private LossStudy() {}

  /** Prints the slowdown by each fault, at {@code phaseCount} evenly spaced times. */
  public static void printStudy(int phaseCount) {
    printWorkload(SMALL_WORKLOAD, SMALL_HARDWARE, phaseCount);
    printWorkload(WORKLOAD, HARDWARE, phaseCount);
    printWorkload(MEASURED_WORKLOAD, HARDWARE, phaseCount);
  }

  private static void printWorkload(TimedWorkload workload, Hardware hardware, int phaseCount) {
    double baseSeconds = runJob(createCluster(workload, hardware, 0), Map.of()).wallSeconds();
    System.out.printf(
        Locale.ROOT,
        "%s on %d workers: %.1f s without faults, %.1f s without checkpoints too; * marks a rollback%n",
        workload.shape(),
        hardware.workerCount(),
        baseSeconds,
        runJob(createCluster(workload, hardware, 0), Map.of("checkpoint", "never")).wallSeconds());
    for (Fault fault : Fault.values()) {
      System.out.printf(
          "  %-16s %s%n",
          fault,
          IntStream.range(0, phaseCount)
              .parallel()
              .mapToObj(
                  index ->
                      fault.addTo(
                          createCluster(workload, hardware, index),
                          baseSeconds,
                          (index + 0.5) / phaseCount))
              .map(cluster -> formatSlowdown(runJob(cluster, Map.of()), baseSeconds))
              .collect(Collectors.joining(" ")));
    }
  }

  private static TimedCluster createCluster(TimedWorkload workload, Hardware hardware, long seed) {
    return new TimedCluster(workload, hardware, SchedulerConfig.DEFAULT, seed);
  }

  static JobStatus runJob(TimedCluster cluster, Map<String, String> settings) {
    return cluster.runJob(settings, KillPattern.NONE, TIMEOUT_MILLIS).status();
  }

  private static String formatSlowdown(JobStatus status, double baseSeconds) {
    return status.state() == JobState.SUCCEEDED
        ? String.format(
            Locale.ROOT,
            "%.2f%s",
            status.wallSeconds() / baseSeconds,
            status.rollbackCount() > 0 ? "*" : " ")
        : "miss ";
  }
}
