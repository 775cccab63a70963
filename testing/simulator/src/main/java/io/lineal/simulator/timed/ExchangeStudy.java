package io.lineal.simulator.timed;

import io.lineal.client.JobStatus;
import io.lineal.scheduler.api.SchedulerConfig;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** Predicts the main job with and without relays, and with and without prefetching. */
public final class ExchangeStudy {
  private static final long TIMEOUT_MILLIS = 7_200_000;

  private record Run(
      String name, TimedWorkload workload, Hardware hardware, Map<String, String> settings) {}

  private ExchangeStudy() {}

  /** The VMs' cost of a request was 1 ms in isolation, and is 7 ms if fitted to whole jobs. */
  public static void printStudy() {
    List<Run> runs = new ArrayList<>();
    for (int workerCount : List.of(400, 2000)) {
      for (int requestMillis : List.of(1, 7)) {
        Hardware hardware =
            new Hardware(
                    workerCount,
                    1,
                    35e6,
                    11e6 * workerCount,
                    20_000,
                    new Hardware.Disk(200e6, 400_000))
                .withOverheads(new Hardware.Overheads(requestMillis / 1e3, 0));
        for (String threshold : List.of("0", "auto", "1g")) {
          runs.add(
              new Run(
                  "%d x 1 cores, %d ms per request".formatted(workerCount, requestMillis),
                  new TimedWorkload(JobShape.EXCEPTION_ROWS, 0.0175 * workerCount, 20_000, 1),
                  hardware,
                  Map.of("checkpoint", "never", "shuffle.relay_threshold", threshold)));
        }
      }
    }
    for (double storeBytesPerSecond : List.of(50e9, 500e9)) {
      for (String mode : List.of("never", "auto")) {
        runs.add(
            new Run(
                "40 x 16 cores, 3 TB, store of %.0f MB/s each"
                    .formatted(storeBytesPerSecond / 400e6),
                TimedWorkload.createForInput(JobShape.EXCEPTION_ROWS, 3e12, 6000),
                new Hardware(40, 16, 1.25e9, storeBytesPerSecond / 10, 20_000),
                Map.of("checkpoint", "never", "shuffle.prefetch", mode)));
      }
    }
    runs.parallelStream().map(ExchangeStudy::simulateRun).forEachOrdered(System.out::println);
  }

  private static String simulateRun(Run run) {
    TimedCluster cluster =
        new TimedCluster(run.workload(), run.hardware(), SchedulerConfig.DEFAULT, 1);
    JobStatus status = cluster.runJob(run.settings(), KillPattern.NONE, TIMEOUT_MILLIS).status();
    return String.format(
        Locale.ROOT,
        "%-45s %-52s %s in %6.1f s, %,8d requests per worker",
        run.name(),
        new TreeMap<>(run.settings()),
        status.state(),
        status.wallSeconds(),
        cluster.peerRequestCount / run.hardware().workerCount());
  }
}
