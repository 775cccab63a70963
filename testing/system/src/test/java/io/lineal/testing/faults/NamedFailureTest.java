package io.lineal.testing.faults;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.check.HistoryChecker;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * P4 on real processes: each failure has its code, cause and remedy, leaves the previous version of
 * the table readable, and leaves no file behind.
 */
class NamedFailureTest {
  private static final String DRAWN_VIEW =
      "CREATE TEMPORARY VIEW drawn AS SELECT id, FLOOR(RAND() * 8) AS salt FROM range(1000);\n";
  private static final String CRASHING_INSERT =
      "INSERT OVERWRITE t SELECT crash_worker(SUM(id)) AS id FROM drawn GROUP BY salt";

  @TempDir static Path clusterDirectory;
  @TempDir static Path warehouseParent;
  private static ProcessCluster cluster;
  private static JobService client;
  private static Path jarFile;

  @TempDir Path inputDirectory;
  private Path warehouse;

  @BeforeAll
  static void startCluster() throws IOException {
    jarFile =
        Files.write(
            clusterDirectory.resolve("crash.jar"), FunctionJars.createJar(CrashFunctions.class));
    cluster =
        new ProcessCluster(
            LinealCommand.DEFAULT,
            clusterDirectory.resolve("cluster"),
            "--workers=1",
            "--worker-cores=1",
            "--restart-delay=100ms");
    client = cluster.createClient();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @BeforeEach
  void writePreviousVersion() throws IOException {
    // A job's cleanup can outlast its test, so the warehouse is deleted after the cluster stops.
    warehouse = Files.createTempDirectory(warehouseParent, "warehouse");
    Files.writeString(inputDirectory.resolve("input.csv"), "id\n1\n2\n");
    assertThat(
            waitForEnd(submitJob("INSERT OVERWRITE t SELECT id FROM range(10)", Map.of())).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void failsWhenRollbackLimitIsExceeded() throws Exception {
    JobStatus status =
        waitForEnd(
            submitJob(
                DRAWN_VIEW + CRASHING_INSERT,
                Map.of("checkpoint", "never", "rollback.limit", "1")));
    assertFailure(
        status,
        ErrorCode.ROLLBACK_LIMIT_EXCEEDED,
        "rollback.limit=1",
        "RAND() at 1:",
        "checkpoint=always");
  }

  @Test
  void failsWhenConsumerHasCommitted() throws Exception {
    JobStatus status =
        waitForEnd(
            submitJob(
                DRAWN_VIEW
                    + "INSERT OVERWRITE first_table SELECT * FROM drawn; COMMIT;"
                    + CRASHING_INSERT,
                Map.of("checkpoint", "never")));
    assertThat(status.outputs()).extracting(JobStatus.Output::table).containsExactly("first_table");
    assertThat(sumIds("first_table")).isEqualTo(499_500L);
    assertFailure(
        status,
        ErrorCode.CONSUMER_ALREADY_COMMITTED,
        "table first_table",
        "snapshot " + status.outputs().getFirst().snapshotId(),
        "RAND() at 1:",
        "on worker",
        "checkpoint=auto");
  }

  @ParameterizedTest
  @ValueSource(strings = {"auto", "never"})
  void failsWhenTaskKeepsCrashingWorkers(String checkpoint) throws Exception {
    JobStatus status =
        waitForEnd(
            submitJob(
                "INSERT OVERWRITE t SELECT crash_worker(SUM(id)) AS id FROM range(1000) GROUP BY id % 8",
                Map.of("checkpoint", checkpoint)));
    assertFailure(
        status, ErrorCode.TASK_RETRY_LIMIT_EXCEEDED, "workers in a row died", "worker's log");
  }

  @Test
  void failsWhenInputIsReplacedAfterSubmit() throws Exception {
    JobStatus status =
        runWithPausedWorker(
            "INSERT OVERWRITE t SELECT * FROM input",
            Map.of(),
            _ -> Files.writeString(inputDirectory.resolve("input.csv"), "id\n3\n4\n"));
    assertFailure(status, ErrorCode.INPUT_CHANGED, "input.csv");
  }

  @Test
  void failsWhenInputIsDeletedAfterSubmit() throws Exception {
    JobStatus status =
        runWithPausedWorker(
            "INSERT OVERWRITE t SELECT * FROM input",
            Map.of(),
            _ -> Files.delete(inputDirectory.resolve("input.csv")));
    assertFailure(status, ErrorCode.INPUT_CHANGED, "input.csv");
  }

  @Test
  void failsWhenInputIsMalformed() throws Exception {
    // The malformed row lies outside the samples from which the schema is inferred at submit.
    Files.writeString(
        inputDirectory.resolve("input.csv"),
        "id\n" + "1\n".repeat(9_100_000) + "2,3\n" + "1\n".repeat(7_000_000));
    JobStatus status =
        waitForEnd(submitJob("INSERT OVERWRITE t SELECT * FROM input", Map.of("scan.tasks", "8")));
    assertFailure(status, ErrorCode.CORRUPT_INPUT, "input.csv");
  }

  @Test
  void failsWhenAnotherWriterChangesTheTableThatItRead() throws Exception {
    Path script =
        Files.writeString(inputDirectory.resolve("other.sql"), "INSERT INTO t VALUES (0)");
    JobStatus status =
        runWithPausedWorker(
            "INSERT OVERWRITE t SELECT id + 1 AS id FROM t",
            Map.of(),
            _ ->
                LinealCommand.DEFAULT
                    .runCommand("run", script.toString(), "--warehouse=" + warehouse)
                    .getCheckedOutput());
    assertFailure(status, ErrorCode.COMMIT_CONFLICT, "another writer", "run the job again");
  }

  @Test
  void failsWhenNoTaskCompletes() throws Exception {
    JobStatus status =
        runWithPausedWorker(
            "INSERT OVERWRITE t SELECT id FROM range(99)",
            Map.of("progress.timeout_seconds", "1"),
            NamedFailureTest::waitForEnd);
    assertFailure(status, ErrorCode.NO_PROGRESS, "progress.timeout_seconds=1");
  }

  /** F36: the worker resumes, and can write, after the job's end. */
  @Test
  void cancelsWhileWorkerIsPaused() throws Exception {
    JobStatus status =
        runWithPausedWorker(
            "INSERT OVERWRITE t SELECT id FROM range(99)", Map.of(), client::cancelJob);
    assertFailure(status, ErrorCode.CANCELLED, "cancelled");
  }

  private interface JobAction {
    void applyToJob(String jobId) throws IOException;
  }

  private JobStatus runWithPausedWorker(
      String script, Map<String, String> settings, JobAction action) throws Exception {
    List<Long> processIds = cluster.waitForWorkers();
    LinealCommand.sendSignal("STOP", processIds);
    String jobId;
    try {
      jobId = submitJob(script, settings);
      action.applyToJob(jobId);
    } finally {
      LinealCommand.sendSignal("CONT", processIds);
    }
    return waitForEnd(jobId);
  }

  private String submitJob(String script, Map<String, String> settings) {
    return client
        .submitJob(
            new JobRequest(
                script,
                Map.of(
                    "input",
                    Uris.convertToUri(inputDirectory.resolve("input.csv")) + "?header=true"),
                Uris.convertToUri(warehouse),
                settings,
                Map.of(),
                List.of(Uris.convertToUri(jarFile)),
                null))
        .jobId();
  }

  private static JobStatus waitForEnd(String jobId) {
    return client.waitForJob(jobId, Duration.ofMinutes(2));
  }

  private @Nullable Object sumIds(String table) {
    String jobId = waitForEnd(submitJob("SELECT SUM(id) FROM " + table, Map.of())).jobId();
    List<List<@Nullable Object>> rows = new ArrayList<>();
    client.readResult(jobId, 0, rows::add);
    return rows.getFirst().getFirst();
  }

  private void assertFailure(JobStatus status, ErrorCode code, String... messageParts)
      throws InterruptedException {
    assertThat(status.errorCode()).as(status.errorMessage()).isEqualTo(code);
    assertThat(status.errorMessage()).contains(messageParts);
    assertThat(sumIds("t")).isEqualTo(45L);
    long startNanos = System.nanoTime();
    while (!listJobFiles(status.jobId()).isEmpty()
        && System.nanoTime() - startNanos < HistoryChecker.CLEANUP_TIMEOUT.toNanos()) {
      Thread.sleep(100);
    }
    assertThat(listJobFiles(status.jobId())).isEmpty();
  }

  private List<String> listJobFiles(String jobId) {
    try (Stores store = Stores.create()) {
      return Stream.of(warehouse.resolve("t"), clusterDirectory)
          .flatMap(directory -> store.listObjects(Uris.convertToUri(directory)).stream())
          .map(Store.ObjectInfo::uri)
          .filter(uri -> uri.contains(jobId + "/"))
          .toList();
    }
  }
}
