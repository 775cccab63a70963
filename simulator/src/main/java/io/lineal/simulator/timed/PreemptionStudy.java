package io.lineal.simulator.timed;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.stream.IntStream;

/** Predicts the main job on workers of 16 cores, for each kind of hardware and kill pattern. */
public final class PreemptionStudy {
  /** The store's rate is that for 400 workers, and grows with the cluster. */
  private record Cluster(
      String name, double linkBytesPerSecond, double storeBytesPerSecond, Hardware.Disk disk) {
    Hardware createHardware(int workerCount) {
      return new Hardware(
              workerCount,
              16,
              linkBytesPerSecond,
              storeBytesPerSecond * workerCount / 400,
              1e6,
              disk)
          .withOverheads(OVERHEADS);
    }
  }

  private static final Hardware.Overheads OVERHEADS =
      new Hardware.Overheads(
          Hardware.Overheads.ASSUMED.secondsPerPeerRequest(),
          LossStudy.HARDWARE.overheads().warmUpSeconds());

  /** The planner's limit. */
  private static final int TASK_COUNT = 60_000;

  /** A run that takes this multiple of the fastest failure-free time is stopped. */
  private static final int MAX_SLOWDOWN = 3;

  private static final String ROW_FORMAT = "%-32s %8s %10s %10s %10s%n";

  private static final List<Cluster> CLUSTERS =
      List.of(
          new Cluster("links 1.25 GB/s, store 400 GB/s", 1.25e9, 400e9, Hardware.Disk.LOCAL_SSD),
          new Cluster("links 240 MB/s, store 200 GB/s", 240e6, 200e9, Hardware.Disk.LOCAL_SSD),
          new Cluster("links 1.25 GB/s, store 60 GB/s", 1.25e9, 60e9, Hardware.Disk.LOCAL_SSD),
          new Cluster(
              "disks 500 MB/s, 16,000 IOPS", 1.25e9, 400e9, new Hardware.Disk(500e6, 16_000)));

  private final Workload workload;
  private final int workerCount;

  public PreemptionStudy(double inputBytes, int workerCount) {
    this.workload = Workload.createForInput(JobShape.EXCEPTION_ROWS, inputBytes, TASK_COUNT);
    this.workerCount = workerCount;
  }

  /**
   * Prints the median and the worst slowdown over {@code seedCount} runs with the settings. The
   * base is the faster of two runs without faults: with the settings, and without checkpoints.
   */
  public void printStudy(int seedCount, Map<String, String> settings) {
    System.out.printf(ROW_FORMAT, "Simulated", "base, s", "NONE", "BURSTS", "SPREAD");
    CLUSTERS.parallelStream()
        .map(cluster -> formatRow(cluster, seedCount, settings))
        .forEachOrdered(System.out::print);
  }

  private String formatRow(Cluster cluster, int seedCount, Map<String, String> settings) {
    double failureFreeSeconds = runJob(cluster, settings, KillPattern.NONE, 0, Integer.MAX_VALUE);
    double baseSeconds =
        Math.min(
            failureFreeSeconds,
            runJob(cluster, Map.of("checkpoint", "never"), KillPattern.NONE, 0, Integer.MAX_VALUE));
    return ROW_FORMAT.formatted(
        cluster.name(),
        Math.round(baseSeconds),
        String.format(Locale.ROOT, "%.2f", failureFreeSeconds / baseSeconds),
        formatSlowdowns(cluster, settings, KillPattern.BURSTS, seedCount, baseSeconds),
        formatSlowdowns(cluster, settings, KillPattern.SPREAD, seedCount, baseSeconds));
  }

  private String formatSlowdowns(
      Cluster cluster,
      Map<String, String> settings,
      KillPattern kills,
      int seedCount,
      double baseSeconds) {
    long timeoutMillis = (long) (1000 * MAX_SLOWDOWN * baseSeconds);
    double[] slowdowns =
        IntStream.range(0, seedCount)
            .parallel()
            .mapToDouble(
                seed -> runJob(cluster, settings, kills, seed, timeoutMillis) / baseSeconds)
            .sorted()
            .toArray();
    return String.format(
            Locale.ROOT, "%.2f/%.2f", slowdowns[seedCount / 2], slowdowns[seedCount - 1])
        .replace("Infinity", "miss");
  }

  /** Returns the job's seconds, or infinity if it does not succeed. */
  private double runJob(
      Cluster cluster,
      Map<String, String> settings,
      KillPattern kills,
      long seed,
      long timeoutMillis) {
    JobStatus status =
        new TimedCluster(
                workload, cluster.createHardware(workerCount), SchedulerConfig.DEFAULT, seed)
            .runJob(settings, kills, timeoutMillis)
            .status();
    return status.state() == JobState.SUCCEEDED ? status.wallSeconds() : Double.POSITIVE_INFINITY;
  }
}
