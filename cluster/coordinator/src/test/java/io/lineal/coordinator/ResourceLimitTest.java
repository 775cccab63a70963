package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Plans and jars, whose size the client decides. */
@Timeout(120)
class ResourceLimitTest {
  private TestCluster cluster;
  private Coordinator leader;
  private JobService service;

  @BeforeEach
  void startCluster(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    leader = cluster.startLeader(cluster.createStore());
    service = leader.getJobService();
  }

  @AfterEach
  void closeCluster() {
    cluster.close();
  }

  @Test
  void scansShareTheirFileListInTheLog() throws Exception {
    Path table = Files.createDirectories(cluster.directory.resolve("d".repeat(200)));
    for (int index = 0; index < 200; index++) {
      Files.writeString(table.resolve(index + ".json"), "{\"id\": " + index + "}");
    }
    String sql =
        IntStream.range(0, 40)
            .mapToObj(index -> "SELECT id FROM clicks WHERE id % 40 = " + index)
            .collect(Collectors.joining(" UNION ALL ", "SELECT SUM(id) FROM (", ")"));
    JobRequest request = new JobRequest(sql, Map.of("clicks", Uris.convertToUri(table)), null);
    List<String> jobIds =
        List.of(service.submitJob(request).jobId(), service.submitJob(request).jobId());
    leader.close();

    // The 80 scans' URIs alone have over 3 MB.
    assertThat(cluster.createStore().asStore().listObjects(cluster.getUri("state/log")))
        .map(Store.ObjectInfo::size)
        .allMatch(size -> size < 500_000);
    Coordinator successor = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), successor);
    for (String jobId : jobIds) {
      List<Object> rows = new ArrayList<>();
      successor.getJobService().waitForJob(jobId, TIMEOUT);
      successor.getJobService().readResult(jobId, 0, rows::add);
      assertThat(rows).containsExactly(List.of(19_900L));
    }
  }

  @Test
  void refusesJobsWhosePlansWouldFillAWorker() throws InterruptedException {
    FaultyStore workerStore = cluster.createStore();
    workerStore.blockWritesTo("/results/");
    cluster.startWorker(workerStore, leader);
    waitUntil("the worker registers", () -> !service.getClusterStatus().workers().isEmpty());
    // An eighth of the worker's 256 MiB holds eight of these.
    JobRequest request = createRequest("SELECT 1 -- " + "x".repeat(4_000_000));
    List<String> jobIds =
        IntStream.range(0, 8).mapToObj(_ -> service.submitJob(request).jobId()).toList();

    assertThatThrownBy(() -> service.submitJob(request))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_MANY_JOBS);

    workerStore.releaseWrites();
    jobIds.forEach(jobId -> service.waitForJob(jobId, TIMEOUT));
    assertThat(service.listJobs(100, null)).hasSize(8);
    assertThat(service.waitForJob(service.submitJob(request).jobId(), TIMEOUT).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void givesALateWorkerOnlyThePlansThatFitItsHeap() throws InterruptedException {
    // Each plan counts as more than a quarter of 48 MiB.
    String sql = "SELECT length(concat(id, '" + "x".repeat(3_000_000) + "')) / %s FROM range(1)";
    String jobId = service.submitJob(createRequest(sql.formatted("2"))).jobId();
    String failingJobId = service.submitJob(createRequest(sql.formatted("id"))).jobId();
    cluster.startWorker(cluster.createStore(), 48 << 20, leader);
    waitUntil("the worker registers", () -> !service.getClusterStatus().workers().isEmpty());

    assertThat(service.waitForJob(jobId, Duration.ofSeconds(2)).state())
        .isEqualTo(JobState.RUNNING);

    cluster.startWorker(cluster.createStore(), leader);
    assertThat(service.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    // The small worker cannot confirm the error, so the large one decides alone.
    assertThat(service.waitForJob(failingJobId, TIMEOUT).errorCode())
        .isEqualTo(ErrorCode.DIVIDE_BY_ZERO);
  }

  @Test
  void aLateWorkerRunsInTurnThePlansThatDoNotFitTogether() throws InterruptedException {
    JobRequest request = createRequest("SELECT 1 -- " + "x".repeat(4_000_000));
    List<String> jobIds =
        IntStream.range(0, 5).mapToObj(_ -> service.submitJob(request).jobId()).toList();
    cluster.startWorker(cluster.createStore(), 48 << 20, leader);

    assertThat(jobIds)
        .allMatch(jobId -> service.waitForJob(jobId, TIMEOUT).state() == JobState.SUCCEEDED);
  }

  @Test
  void countsExpressionsByTheirDecodedSize() throws InterruptedException {
    FaultyStore workerStore = cluster.createStore();
    workerStore.blockWritesTo("/results/");
    cluster.startWorker(workerStore, leader);
    waitUntil("the worker registers", () -> !service.getClusterStatus().workers().isEmpty());
    // Encoded, 15 of these take half of the limit of 32 MiB.
    JobRequest request = createRequest("SELECT * FROM VALUES (0)" + ",(1)".repeat(30_000));

    assertThatThrownBy(() -> IntStream.range(0, 15).forEach(_ -> service.submitJob(request)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TOO_MANY_JOBS);
  }

  @Test
  void damagedStoredJarFailsTheJob() throws IOException {
    String jobId = service.submitJob(createJarRequest(1000)).jobId();
    Path storedJar = Uris.convertToPath(cluster.listFiles("state/jars-v1").getFirst());
    byte[] content = Files.readAllBytes(storedJar);
    content[500] ^= 1;
    Files.write(storedJar, content);

    cluster.startWorker(cluster.createStore(), leader);

    JobStatus status = service.waitForJob(jobId, TIMEOUT);
    assertThat(status.errorCode()).isEqualTo(ErrorCode.CORRUPT_INPUT);
    assertThat(status.errorMessage()).contains("model.jar is damaged");
  }

  @Test
  void submitDoesNotCopyAJarToTheHeap() throws IOException {
    JobRequest request = createJarRequest(64 << 20);
    ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    service.submitJob(createJarRequest(1000));
    long startBytes = threads.getCurrentThreadAllocatedBytes();

    service.submitJob(request);

    assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(32 << 20);
  }

  private JobRequest createJarRequest(int modelSize) throws IOException {
    Path jar =
        Files.createDirectories(cluster.directory.resolve("size-" + modelSize))
            .resolve("model.jar");
    try (ZipOutputStream output = new ZipOutputStream(Files.newOutputStream(jar))) {
      output.setLevel(0);
      output.putNextEntry(new ZipEntry("model.bin"));
      output.write(new byte[modelSize]);
    }
    return new JobRequest(
        "SELECT id FROM range(3)",
        Map.of(),
        null,
        Map.of(),
        Map.of(),
        List.of(Uris.convertToUri(jar)),
        null);
  }
}
