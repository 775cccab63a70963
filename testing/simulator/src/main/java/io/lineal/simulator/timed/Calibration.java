package io.lineal.simulator.timed;

import io.lineal.scheduler.api.SchedulerConfig;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Compares the timed model with the runs on 60 VMs in journal/recovery-on-vms.md. The hardware and
 * the CPU factor are fitted to the stage times without faults; the slowdowns are predictions.
 */
public final class Calibration {
  private record Run(
      String name, double measuredSlowdown, boolean hasLosses, List<GrayFailure> failures) {
    Run(String name, double measuredSlowdown, GrayFailure failure) {
      this(name, measuredSlowdown, false, List.of(failure));
    }
  }

  private static final int SEED_COUNT = 5;
  private static final long TIMEOUT_MILLIS = 1_000_000;
  private static final TimedWorkload WORKLOAD =
      new TimedWorkload(JobShape.CACHED_LOOKUPS, 2.2, 3000, 2.8);
  private static final Hardware HARDWARE =
      new Hardware(60, 1, 55e6, 1.25e9, 4000, new Hardware.Disk(200e6, 400_000));
  private static final KillSchedule NO_LOSSES = KillPattern.NONE.createSchedule(1);
  private static final KillSchedule LOSSES = new KillSchedule(3, 11_000, 17_000);

  private static final List<Run> RUNS =
      List.of(
          new Run("no fault", 1.08, false, List.of()),
          new Run("link of 10 Mbit/s", 1.16, GrayFailure.LINK_10_MEGABITS),
          new Run("link of 25 Mbit/s", 1.21, GrayFailure.LINK_25_MEGABITS),
          new Run("disk of 2 MiB/s", 1.17, GrayFailure.DISK_2_MEBIBYTES),
          new Run("stopped 90% of the time", 1.20, GrayFailure.STOPS),
          new Run("peers cannot reach it", 1.30, GrayFailure.CUT_INBOUND),
          new Run("cannot reach its peers", 1.06, GrayFailure.CUT_OUTBOUND),
          new Run("silent losses", 1.65, true, List.of()),
          new Run(
              "all; no simulated leader kill",
              2.24,
              true,
              List.of(
                  GrayFailure.LINK_10_MEGABITS,
                  GrayFailure.DISK_2_MEBIBYTES,
                  GrayFailure.STOPS,
                  GrayFailure.CUT_INBOUND,
                  GrayFailure.CUT_OUTBOUND)));

  private Calibration() {}

  /** Prints the measured and the median simulated slowdown of each run. */
  public static void printComparison() {
    double baseSeconds = simulateSeconds(Map.of("checkpoint", "never"), RUNS.getFirst(), 0);
    System.out.printf(Locale.ROOT, "Without faults or checkpoints: %.1f s%n", baseSeconds);
    System.out.printf("%-32s %9s %9s %6s%n", "", "measured", "simulated", "error");
    for (Run run : RUNS) {
      double slowdown =
          IntStream.range(0, SEED_COUNT)
              .parallel()
              .mapToDouble(seed -> simulateSeconds(Map.of(), run, seed) / baseSeconds)
              .sorted()
              .toArray()[SEED_COUNT / 2];
      System.out.printf(
          Locale.ROOT,
          "%-32s %9.2f %9.2f %+5.0f%%%n",
          run.name(),
          run.measuredSlowdown(),
          slowdown,
          100 * (slowdown / run.measuredSlowdown() - 1));
    }
  }

  private static double simulateSeconds(Map<String, String> settings, Run run, long seed) {
    return new TimedCluster(WORKLOAD, HARDWARE, SchedulerConfig.DEFAULT, seed)
        .addGrayFailures(run.failures())
        .runJob(settings, run.hasLosses() ? LOSSES : NO_LOSSES, TIMEOUT_MILLIS)
        .status()
        .wallSeconds();
  }
}
