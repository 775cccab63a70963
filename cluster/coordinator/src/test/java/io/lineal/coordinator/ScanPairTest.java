package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A job whose two scans of a table see different rows publishes nothing. */
class ScanPairTest {
  private static final JobRequest JOIN =
      new JobRequest(
              "CREATE TABLE t AS SELECT url, n FROM clicks LEFT JOIN orders USING (id) WHERE flag = 1",
              Map.of(),
              null)
          .withSettings(
              Map.of(
                  "scan.late_materialization", "exceptions",
                  "join.broadcast_threshold", "0",
                  "scan.tasks", "1"));

  @TempDir Path directory;

  @Test
  void failsIfTheSecondScanKeepsMoreRows() throws Exception {
    try (TestCluster cluster = new TestCluster(directory)) {
      Coordinator leader = cluster.startLeader(cluster.createStore());
      FaultyStore workerStore = cluster.createStore();
      cluster.startWorker(workerStore, leader);
      JobService service = leader.getJobService();
      TestCluster.runJob(service, "CREATE TABLE orders AS SELECT 0L id, 5 n");
      Path file = createClicks(service, "clicks", "id % 4 < 1");
      byte[] replacement = Files.readAllBytes(createClicks(service, "other", "id % 4 < 3"));
      assertThat(Files.size(file)).isEqualTo(replacement.length);
      CompletableFuture<Boolean> replaced = new CompletableFuture<>();
      workerStore.setRequestListener(
          uri -> {
            if (uri.contains("/orders/data/")) {
              replaced.join();
            }
          });

      String jobId = service.submitJob(JOIN).jobId();
      TestCluster.waitUntil("the first scan", () -> hasScannedClicks(service.getJobStatus(jobId)));
      Files.write(file, replacement);
      replaced.complete(true);
      JobStatus status = service.waitForJob(jobId, TestCluster.TIMEOUT);

      assertThat(status.errorCode())
          .as(status.errorMessage())
          .isEqualTo(ErrorCode.ROW_COUNT_MISMATCH);
      assertThat(status.errorMessage())
          .containsPattern("scanned 75 rows, but stage \\d has written 25");
      assertThatThrownBy(() -> TestCluster.runJob(service, "TABLE t"))
          .isInstanceOf(LinealException.class);
    }
  }

  private static boolean hasScannedClicks(JobStatus status) {
    return status.stages().stream()
        .filter(stage -> stage.description().contains("scan clicks"))
        .allMatch(stage -> stage.completedTaskCount() == stage.taskCount());
  }

  private Path createClicks(JobService service, String table, String flag) throws IOException {
    TestCluster.runJob(
        service,
        """
        CREATE TABLE %s TBLPROPERTIES ('write.parquet.compression-codec' = 'uncompressed') AS
        SELECT id, int(%s) flag, concat('https://example.com/', id) url FROM range(0, 100, 1, 1)"""
            .formatted(table, flag));
    try (Stream<Path> files = Files.walk(directory.resolve("warehouse/" + table))) {
      return files.filter(file -> file.toString().endsWith(".parquet")).findAny().orElseThrow();
    }
  }
}
