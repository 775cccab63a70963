package io.lineal.testing.faults.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.TimelineEvent;
import io.lineal.core.plan.Determinism;
import io.lineal.fixtures.MinioServer;
import io.lineal.fixtures.TcpProxy;
import io.lineal.storage.Stores;
import io.lineal.testing.faults.CrashFunctions;
import io.lineal.testing.faults.history.FaultKind;
import io.lineal.testing.faults.workload.FunctionJars;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On real processes, neither one broken worker nor a job that kills workers stops another job. */
class BrokenWorkerTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final String JAR_URI = "s3://test/functions.jar";
  private static final long EXPECTED_SUM = 4_999_950_000L;

  @TempDir static Path directory;
  private static MinioServer minio;
  private static ProxiedCluster cluster;
  private static JobService client;

  @TempDir Path markerDirectory;

  @BeforeAll
  static void startCluster() throws Exception {
    minio = MinioServer.startServer(directory.resolve("minio"), "test");
    cluster = new ProxiedCluster(directory, "s3://test/state", minio, 3, "256m");
    client = cluster.createClient();
    try (Stores store = Stores.create(minio.getEnvironment())) {
      store.putObject(
          JAR_URI, List.of(ByteBuffer.wrap(FunctionJars.createJar(CrashFunctions.class))));
    }
  }

  @AfterAll
  static void stopCluster() throws IOException {
    try (var _ = minio) {
      cluster.close();
    }
  }

  @BeforeEach
  void waitForWorkers() throws Exception {
    restartExitedWorkers();
    cluster.waitForWorkers();
  }

  @Test
  void excludesAndNamesAWorkerWithBadCredentials() throws Exception {
    try (var _ = BrokenWorker.breakWorker(FaultKind.BAD_CREDENTIALS, getFirstWorker())) {
      cluster.waitForWorkers();
      String jobId =
          submitJob(
              "INSERT OVERWRITE credentials SELECT id FROM " + createGatedRange("scan"),
              "auto",
              24);
      waitUntil(() -> !listMessages(client.getJobStatus(jobId), "BATCH_FAILED").isEmpty());
      openGate("scan");

      assertThat(listMessages(waitForSuccess(jobId), "WORKER_EXCLUDED"))
          .isNotEmpty()
          .allMatch(message -> message.contains("ACCESS_DENIED"));
      assertThat(readSum(submitJob("SELECT SUM(id) FROM credentials", "auto", 24)))
          .isEqualTo(EXPECTED_SUM);
    }
  }

  @Test
  void commitsAViewWhoseHolderCannotReachTheStore() throws Exception {
    String script =
        """
        CREATE TEMPORARY VIEW drawn AS SELECT id, RAND() AS salt FROM %s;
        INSERT OVERWRITE first_output SELECT * FROM drawn; COMMIT;
        INSERT OVERWRITE second_output SELECT * FROM drawn""";
    String jobId = submitJob(script.formatted(createGatedRange("scan")), "auto", 24);
    ClusterProcess holder = waitForWorkerAtGate("scan");
    String holderId = getWorkerId(holder);

    try (var _ = BrokenWorker.breakWorker(FaultKind.UNREACHABLE_STORE, holder)) {
      openGate("scan");
      JobStatus status = waitForSuccess(jobId);

      assertThat(status.rollbackCount()).isZero();
      assertThat(status.stages().getFirst().checkpointed()).isTrue();
      assertThat(holder.getProxies(ClusterProcess.Link.STORE)).anyMatch(TcpProxy::hasHeldTraffic);
      // The holder's batches wait for their checkpoints, so others must have replaced them.
      assertThat(status.timeline())
          .filteredOn(
              event ->
                  status.stages().getFirst().id()
                      == Objects.requireNonNullElse(event.stageId(), -1))
          .extracting(TimelineEvent::message)
          .anyMatch(message -> message.contains("because worker " + holderId));
    }
    assertThat(readSum(submitJob("SELECT SUM(id) FROM second_output", "auto", 24)))
        .isEqualTo(EXPECTED_SUM);
  }

  /** The gate in the subquery keeps the consumer of the random stage from starting. */
  @Test
  void keepsTheSegmentsOfAWorkerThatCannotOpenThemForAWhile() throws Exception {
    String script =
        """
        SELECT SUM(total + (SELECT MIN(id) FROM %s))
        FROM (SELECT SUM(id) AS total FROM %s GROUP BY FLOOR(RAND() * 64))""";
    String jobId =
        submitJob(
            script.formatted(createGatedRange("subquery", 1), createGatedRange("scan")),
            "never",
            24);
    ClusterProcess holder = waitForWorkerAtGate("scan");
    openGate("scan");
    waitUntil(
        () ->
            client.getJobStatus(jobId).stages().stream()
                .anyMatch(
                    stage ->
                        stage.determinism() == Determinism.RANDOM
                            && stage.completedTaskCount() == stage.taskCount()));

    long earlierReportCount = countSlowReports(jobId, holder);
    try (var _ = BrokenWorker.breakWorker(FaultKind.EXHAUSTED_DESCRIPTORS, holder)) {
      openGate("subquery");
      // Its peers keep retrying, which the leader sees as a delay.
      waitUntil(() -> countSlowReports(jobId, holder) > earlierReportCount);
    }

    JobStatus status = waitForSuccess(jobId);
    assertThat(status.rollbackCount()).as("%s", status.timeline()).isZero();
    assertThat(listMessages(status, "COPY_DAMAGED")).isEmpty();
    assertThat(readSum(jobId)).isEqualTo(EXPECTED_SUM);
  }

  @Test
  void blamesOnlyTheJobThatKillsWorkers() throws Exception {
    String otherJobId = submitJob("SELECT SUM(id) FROM " + createGatedRange("scan"), "auto", 1);
    String fatalJobId = submitJob("SELECT SUM(crash_worker(id)) FROM range(1000000)", "auto", 24);

    waitUntil(
        () -> {
          restartExitedWorkers();
          return client.getJobStatus(fatalJobId).state().isTerminal();
        });
    openGate("scan");

    JobStatus status = client.getJobStatus(fatalJobId);
    assertThat(status.errorMessage()).contains("workers in a row died");
    assertThat(listMessages(status, "JOB_ISOLATED")).isNotEmpty();
    assertThat(readSum(otherJobId)).isEqualTo(EXPECTED_SUM);
  }

  /** Returns a table of ids whose tasks block until the gate is opened. */
  private String createGatedRange(String gate, int rowCount) {
    return "(SELECT wait_for_file(id, '%s') AS id FROM range(%d))"
        .formatted(markerDirectory.resolve(gate), rowCount);
  }

  private String createGatedRange(String gate) {
    return createGatedRange(gate, 100_000);
  }

  /**
   * Returns a worker that arrives first, and so has an original batch. One that an earlier test has
   * made slow gets only duplicates, and may keep no segment.
   */
  private ClusterProcess waitForWorkerAtGate(String gate) throws Exception {
    waitUntil(() -> !listWorkersAtGate(gate).isEmpty());
    return listWorkersAtGate(gate).getFirst();
  }

  private List<ClusterProcess> listWorkersAtGate(String gate) {
    return cluster.getWorkers().stream()
        .filter(
            worker -> Files.exists(markerDirectory.resolve(gate + "." + worker.getProcess().pid())))
        .toList();
  }

  private void openGate(String gate) throws IOException {
    Files.createFile(markerDirectory.resolve(gate));
  }

  private static ClusterProcess getFirstWorker() {
    return cluster.getWorkers().getFirst();
  }

  private static void restartExitedWorkers() throws IOException {
    for (ClusterProcess worker : cluster.getWorkers()) {
      worker.startIfStopped();
    }
  }

  private static void waitUntil(Callable<Boolean> condition) throws Exception {
    long startNanos = System.nanoTime();
    while (!condition.call()) {
      assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isLessThan(TIMEOUT);
      Thread.sleep(50);
    }
  }

  private static String submitJob(String script, String checkpointMode, int taskCount) {
    Map<String, String> settings =
        Map.of(
            "checkpoint",
            checkpointMode,
            "scan.tasks",
            String.valueOf(taskCount),
            "shuffle.partitions",
            "24");
    List<String> jars =
        script.contains("wait_for_file") || script.contains("crash_worker")
            ? List.of(JAR_URI)
            : List.of();
    return client
        .submitJob(
            new JobRequest(script, Map.of(), "s3://test/warehouse", settings, Map.of(), jars, null))
        .jobId();
  }

  private static JobStatus waitForSuccess(String jobId) {
    JobStatus status = client.waitForJob(jobId, TIMEOUT);
    assertThat(status.state())
        .as("%s %s", status.errorMessage(), status.timeline())
        .isEqualTo(JobState.SUCCEEDED);
    return status;
  }

  private static Object readSum(String jobId) {
    waitForSuccess(jobId);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    client.readResult(jobId, 0, rows::add);
    return Objects.requireNonNull(rows.getFirst().getFirst());
  }

  private static String getWorkerId(ClusterProcess node) {
    return client.getClusterStatus().workers().stream()
        .filter(worker -> worker.pid() == node.getProcess().pid())
        .findFirst()
        .orElseThrow()
        .workerId();
  }

  private long countSlowReports(String jobId, ClusterProcess node) {
    String workerId = getWorkerId(node);
    return listMessages(client.getJobStatus(jobId), "WORKER_SLOW").stream()
        .filter(message -> message.startsWith("Worker " + workerId + " "))
        .count();
  }

  private static List<String> listMessages(JobStatus status, String kind) {
    return status.timeline().stream()
        .filter(event -> event.kind().equals(kind))
        .map(TimelineEvent::message)
        .toList();
  }
}
