package io.lineal.testing.faults.cluster;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.core.Serialization;
import io.lineal.fixtures.TcpProxy;
import io.lineal.testing.process.LinealCommand;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Times the main job on local processes while one of six workers is slow, and compares each output
 * with that of a run without faults. Arguments: the directory that {@code lineal generate} wrote,
 * an empty directory, the value of {@code checkpoint}, and the faults in order.
 */
public final class GrayFailureBenchmark {
  private static final int WORKER_COUNT = 6;
  private static final int WARM_UP_RUN_COUNT = 2;
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** Each fault starts when the random stage has finished half of its tasks. */
  private enum Fault {
    NONE,
    /** The worker serves 100 kB/s per connection. */
    SLOW_SOURCE,
    /** Its peers cannot reach it. */
    UNREACHABLE,
    /** It is stopped for 0.9 s of every second. */
    SHORT_STOPS,
    /** It is stopped for 4.5 s of every 5 s. */
    LONG_STOPS
  }

  private GrayFailureBenchmark() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Path directory = Files.createDirectories(Path.of(arguments[1]).toAbsolutePath());
    Path input = Path.of(arguments[0]).toAbsolutePath();
    String warehouse = directory.resolve("warehouse").toUri().toString();
    JobRequest job =
        new JobRequest(
                Files.readString(LinealCommand.HOME.resolve("examples/attribution.sql")),
                Map.of(
                    "clicks", input.resolve("clicks").toUri().toString(),
                    "orders", input.resolve("orders").toUri().toString(),
                    "salts", input.resolve("salts").toUri().toString(),
                    "hot_visitors", input.resolve("hot_visitors").toUri().toString()),
                warehouse)
            .withSettings(Map.of("checkpoint", arguments[2]));
    JobRequest summary =
        new JobRequest(
            Files.readString(LinealCommand.HOME.resolve("benchmarks/cluster/summary.sql")),
            Map.of(),
            warehouse);
    String stateUri = directory.resolve("state").toUri().toString();
    try (ProxiedCluster cluster =
        new ProxiedCluster(directory, stateUri, null, WORKER_COUNT, "2g")) {
      cluster.waitForWorkers();
      JobService client = cluster.createClient();
      for (int run = 0; run < WARM_UP_RUN_COUNT; run++) {
        waitForSuccess(client, client.submitJob(job));
      }
      List<Object> expectedRows = readRows(client, summary);
      for (int index = 3; index < arguments.length; index++) {
        Fault fault = Fault.valueOf(arguments[index]);
        // The leader remembers a slow worker, so each run uses the next one.
        JobStatus status =
            runJob(client, job, fault, cluster.getWorkers().get(index % WORKER_COUNT));
        Serialization.JSON.writeValue(
            directory.resolve(index + "-" + fault + ".json").toFile(), status);
        System.out.printf(
            "%s seconds=%.1f rollbacks=%d duplicates=%d recomputed_tasks=%d output=%s%n",
            fault,
            status.wallSeconds(),
            status.rollbackCount(),
            status.stages().stream().mapToLong(StageStatus::speculativeBatchCount).sum(),
            status.stages().stream().mapToLong(StageStatus::recomputedTaskCount).sum(),
            readRows(client, summary).equals(expectedRows) ? "equal" : "DIFFERENT");
      }
    }
  }

  private static JobStatus runJob(
      JobService client, JobRequest job, Fault fault, ClusterProcess worker)
      throws InterruptedException {
    JobStatus status = client.submitJob(job);
    while (!status.state().isTerminal()
        && status.stages().stream().noneMatch(GrayFailureBenchmark::isRandomAndHalfDone)) {
      status = client.waitForJob(status.jobId(), POLL_INTERVAL);
    }
    TcpProxy proxy = worker.getProxies(ClusterProcess.Link.INBOUND).getFirst();
    switch (fault) {
      case NONE -> {}
      case SLOW_SOURCE -> proxy.setChunkDelay(Duration.ofMillis(655));
      case UNREACHABLE -> proxy.blockTraffic();
      case SHORT_STOPS -> stopRepeatedly(client, status, worker, Duration.ofSeconds(1));
      case LONG_STOPS -> stopRepeatedly(client, status, worker, Duration.ofSeconds(5));
    }
    status = waitForSuccess(client, status);
    proxy.setChunkDelay(Duration.ZERO);
    if (fault == Fault.UNREACHABLE) {
      proxy.unblockTraffic();
    }
    return status;
  }

  private static boolean isRandomAndHalfDone(StageStatus stage) {
    return !stage.origins().isEmpty() && 2 * stage.completedTaskCount() >= stage.taskCount();
  }

  private static void stopRepeatedly(
      JobService client, JobStatus job, ClusterProcess worker, Duration period)
      throws InterruptedException {
    List<Long> processIds = List.of(worker.getProcess().pid());
    while (!client.getJobStatus(job.jobId()).state().isTerminal()) {
      LinealCommand.sendSignal("STOP", processIds);
      Thread.sleep(period.multipliedBy(9).dividedBy(10));
      LinealCommand.sendSignal("CONT", processIds);
      Thread.sleep(period.dividedBy(10));
    }
  }

  private static JobStatus waitForSuccess(JobService client, JobStatus job) {
    JobStatus status = client.followJob(job.jobId(), Duration.ofSeconds(1), _ -> {});
    if (status.state() != JobState.SUCCEEDED) {
      throw new IllegalStateException(Objects.toString(status.errorMessage()));
    }
    return status;
  }

  private static List<Object> readRows(JobService client, JobRequest query) {
    List<Object> rows = new ArrayList<>();
    client.readResult(waitForSuccess(client, client.submitJob(query)).jobId(), 0, rows::add);
    return rows;
  }
}
