package io.lineal.simulator.timed;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.IntToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Predicts the main job on workers of 16 cores, for each kind of hardware and kill pattern. */
public final class PreemptionStudy {
  /** The store's rate is that for 400 workers, and grows with the cluster. */
  private record Cluster(
      String name, double linkBytesPerSecond, double storeBytesPerSecond, Hardware.Disk disk) {
    Hardware createHardware(int workerCount) {
      return new Hardware(
              workerCount,
              SLOT_COUNT,
              linkBytesPerSecond,
              storeBytesPerSecond * workerCount / 400,
              1e6,
              disk)
          .withOverheads(OVERHEADS);
    }
  }

  private static final int SLOT_COUNT = 16;

  private static final Hardware.Overheads OVERHEADS =
      new Hardware.Overheads(
          Hardware.Overheads.ASSUMED.secondsPerPeerRequest(),
          LossStudy.HARDWARE.overheads().warmUpSeconds());

  /** A run that takes this multiple of the fastest failure-free time is stopped. */
  private static final int MAX_SLOWDOWN = 3;

  /** Heartbeats are most of a run's events. Fewer only delay the detection of each loss, to 3 s. */
  private static final SchedulerConfig CONFIG = createConfig(1000);

  private static final String ROW_FORMAT = "%-32s %8s %6s  %-18s %s%n";

  private static final List<Cluster> CLUSTERS =
      List.of(
          new Cluster("links 1.25 GB/s, store 400 GB/s", 1.25e9, 400e9, Hardware.Disk.LOCAL_SSD),
          new Cluster("links 240 MB/s, store 200 GB/s", 240e6, 200e9, Hardware.Disk.LOCAL_SSD),
          new Cluster("links 1.25 GB/s, store 60 GB/s", 1.25e9, 60e9, Hardware.Disk.LOCAL_SSD),
          new Cluster(
              "disks 500 MB/s, 16,000 IOPS", 1.25e9, 400e9, new Hardware.Disk(500e6, 16_000)));

  private final TimedWorkload workload;
  private final int workerCount;

  public PreemptionStudy(double inputBytes, int workerCount) {
    // The planner's limit.
    int taskCount = Math.max(60_000, 8 * SLOT_COUNT * workerCount);
    this.workload = TimedWorkload.createForInput(JobShape.EXCEPTION_ROWS, inputBytes, taskCount);
    this.workerCount = workerCount;
  }

  /**
   * Prints the slowdown of {@code seedCount} runs with the settings. The base is the faster of two
   * runs without faults: with the settings, and without checkpoints.
   */
  public void printStudy(int seedCount, Map<String, String> settings) {
    System.out.printf(ROW_FORMAT, "Simulated", "base, s", "NONE", "BURSTS", "SPREAD");
    CLUSTERS.parallelStream()
        .map(
            cluster ->
                formatRow(cluster.name(), cluster.createHardware(workerCount), seedCount, settings))
        .forEachOrdered(System.out::print);
  }

  private String formatRow(
      String name, Hardware hardware, int seedCount, Map<String, String> settings) {
    double failureFreeSeconds =
        runJob(createCluster(hardware, 0), settings, KillPattern.NONE, Integer.MAX_VALUE);
    double baseSeconds =
        Math.min(
            failureFreeSeconds,
            runJob(
                createCluster(hardware, 0),
                Map.of("checkpoint", "never"),
                KillPattern.NONE,
                Integer.MAX_VALUE));
    long timeoutMillis = (long) (1000 * MAX_SLOWDOWN * baseSeconds);
    return ROW_FORMAT.formatted(
        name,
        Math.round(baseSeconds),
        formatSlowdowns(1, baseSeconds, _ -> failureFreeSeconds),
        formatSlowdowns(
            seedCount,
            baseSeconds,
            seed ->
                runJob(
                    addBursts(createCluster(hardware, seed), baseSeconds, (seed + 0.5) / seedCount),
                    settings,
                    KillPattern.NONE,
                    timeoutMillis)),
        formatSlowdowns(
            seedCount,
            baseSeconds,
            seed ->
                runJob(
                    createCluster(hardware, seed), settings, KillPattern.SPREAD, timeoutMillis)));
  }

  private static SchedulerConfig createConfig(long heartbeatIntervalMillis) {
    SchedulerConfig base = SchedulerConfig.DEFAULT;
    return new SchedulerConfig(
        heartbeatIntervalMillis,
        base.reactionMillis() * heartbeatIntervalMillis / base.heartbeatIntervalMillis(),
        base.lossTimeoutMillis(),
        base.reconnectTimeoutMillis(),
        base.registrationTimeoutMillis(),
        base.resultRetentionMillis(),
        base.minSliceBytes(),
        base.minSkewSplitBytes(),
        base.restoresCheckpoints(),
        base.disabledProtections(),
        base.stateUri(),
        base.maxJobStateBytes());
  }

  private TimedCluster createCluster(Hardware hardware, long seed) {
    return new TimedCluster(workload, hardware, CONFIG, seed);
  }

  /** At a random time, the first burst would often come after the job's end. */
  private TimedCluster addBursts(TimedCluster cluster, double baseSeconds, double phase) {
    KillSchedule bursts = KillPattern.BURSTS.createSchedule(workerCount);
    for (long timeMillis =
            (long) (phase * Math.min(1000 * baseSeconds, (double) bursts.intervalMillis()));
        (double) timeMillis < 1000 * MAX_SLOWDOWN * baseSeconds;
        timeMillis += bursts.intervalMillis()) {
      cluster.addLoss(timeMillis, bursts.killCount(), 0, bursts.replacementMillis());
    }
    return cluster;
  }

  private static String formatSlowdowns(
      int seedCount, double baseSeconds, IntToDoubleFunction runSeconds) {
    return IntStream.range(0, seedCount)
        .parallel()
        .mapToObj(
            seed ->
                String.format(Locale.ROOT, "%.2f", runSeconds.applyAsDouble(seed) / baseSeconds))
        .collect(Collectors.joining(" "))
        .replace("Infinity", "miss");
  }

  /** Returns the job's seconds, or infinity if it does not succeed. */
  private static double runJob(
      TimedCluster cluster, Map<String, String> settings, KillPattern kills, long timeoutMillis) {
    JobStatus status = cluster.runJob(settings, kills, timeoutMillis).status();
    return status.state() == JobState.SUCCEEDED ? status.wallSeconds() : Double.POSITIVE_INFINITY;
  }
}
