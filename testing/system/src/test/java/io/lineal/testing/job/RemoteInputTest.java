package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.MinioServer;
import io.lineal.storage.Stores;
import io.lineal.testing.process.AttributionData;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The late-materialized main job on S3 input, which passes through the worker's input cache. */
@Timeout(300)
class RemoteInputTest {
  @TempDir static Path directory;
  private static AttributionData data;
  private static MinioServer server;
  private static FaultyProxy proxy;
  private static ProcessCluster cluster;
  private static long inputBytes;

  @TempDir Path warehouse;

  @BeforeAll
  static void startCluster() throws Exception {
    data = AttributionData.generateRealisticData(directory.resolve("data"), 200_000, 13);
    server = MinioServer.startServer(directory.resolve("minio"), "input");
    Map<String, String> environment = server.getEnvironment();
    try (Stores store = Stores.create(environment)) {
      for (Path file : listFiles(data.directory(), ".parquet")) {
        String uri = "s3://input/" + data.directory().relativize(file);
        store.putObject(uri, List.of(ByteBuffer.wrap(Files.readAllBytes(file))));
        inputBytes += Files.size(file);
      }
    }
    proxy = new FaultyProxy(server.getEndpoint());
    environment.put("AWS_ENDPOINT_URL", proxy.getUrl());
    // With one worker, no task can move away from its cached bytes.
    cluster =
        new ProcessCluster(
            new LinealCommand(environment),
            directory.resolve("cluster"),
            "--workers=1",
            "--worker-cores=1",
            "--restart-delay=200ms");
  }

  @AfterAll
  static void stopCluster() throws IOException {
    cluster.close();
    proxy.close();
    server.close();
  }

  @Test
  void lookupReadsNoMoreFromTheStoreThanTheShuffledPlan() throws Exception {
    long shuffledBytes = measureReadBytes("never");

    long lateBytes = measureReadBytes("always");

    assertThat(shuffledBytes).isGreaterThan(inputBytes * 9 / 10);
    assertThat(lateBytes).isLessThan(shuffledBytes + inputBytes / 4);
  }

  @Test
  void damagedCacheChangesNoRow() throws Exception {
    JobService client = cluster.createClient();
    cluster.waitForWorkers();
    Set<Path> damagedFiles = new HashSet<>();

    JobStatus status = client.submitJob(createRequest("always"));
    while (!status.state().isTerminal()) {
      for (Path file : listCacheFiles()) {
        if (!damagedFiles.contains(file) && tryDamageFile(file)) {
          damagedFiles.add(file);
        }
      }
      status = client.waitForJob(status.jobId(), Duration.ofMillis(5));
    }

    assertThat(damagedFiles).isNotEmpty();
    assertCorrectOutput(status);
  }

  @Test
  void workerThatReplacesAKilledOneReadsTheStore() throws Exception {
    JobStatus status =
        KilledRun.runWithKill(
                cluster, createRequest("always"), job -> job.stages().getLast(), KilledRun.OLDEST)
            .finalStatus();

    assertCorrectOutput(status);
  }

  /** The statement after the commit keeps the job running until it is cancelled. */
  @ParameterizedTest
  @ValueSource(strings = {"", "/*.parquet"})
  void cacheIsFreedAfterTheLastLookup(String pathSuffix) throws Exception {
    JobService client = cluster.createClient();
    cluster.waitForWorkers();
    // The cleanup of the cancelled job would race with the deletion of the test's own directory.
    warehouse = Files.createTempDirectory(directory, "warehouse");
    JobRequest main = createRequest("always");
    Map<String, String> tables = new HashMap<>(main.tables());
    tables.replaceAll((_, uri) -> uri + pathSuffix);
    String sql =
        main.sql()
            + "COMMIT; CREATE TABLE endless AS SELECT MAX(HASH(id)) AS h FROM range(1000000000000000)";
    JobStatus status =
        client.submitJob(
            new JobRequest(sql, tables, main.warehouse()).withSettings(main.settings()));
    try {
      boolean hadCacheFiles = false;
      while (status.outputs().isEmpty() && !status.state().isTerminal()) {
        hadCacheFiles |= !listCacheFiles().isEmpty();
        status = client.waitForJob(status.jobId(), Duration.ofMillis(5));
      }
      assertThat(hadCacheFiles).isTrue();

      for (int poll = 0; poll < 1500 && !listCacheFiles().isEmpty(); poll++) {
        Thread.sleep(20);
      }

      assertThat(listCacheFiles()).isEmpty();
      assertThat(client.waitForJob(status.jobId(), Duration.ZERO).state())
          .isEqualTo(JobState.RUNNING);
      assertThat(data.checkOutput(warehouse).getCheckedOutput())
          .contains("output matches the reference");
    } finally {
      client.cancelJob(status.jobId());
      client.followJob(status.jobId(), Duration.ofSeconds(1), _ -> {});
    }
  }

  private long measureReadBytes(String lateMaterialization) throws Exception {
    JobService client = cluster.createClient();
    cluster.waitForWorkers();
    long startBytes = proxy.getReplyBytes();
    String jobId = client.submitJob(createRequest(lateMaterialization)).jobId();
    assertCorrectOutput(client.followJob(jobId, Duration.ofSeconds(1), _ -> {}));
    return proxy.getReplyBytes() - startBytes;
  }

  private void assertCorrectOutput(JobStatus status) throws Exception {
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertThat(data.checkOutput(warehouse).getCheckedOutput())
        .contains("output matches the reference");
    while (!listCacheFiles().isEmpty()) {
      Thread.sleep(20);
    }
  }

  private JobRequest createRequest(String lateMaterialization) throws IOException {
    JobRequest local = data.createRequest(warehouse, Map.of());
    Map<String, String> tables =
        local.tables().keySet().stream()
            .collect(Collectors.toMap(table -> table, table -> "s3://input/" + table));
    return new JobRequest(local.sql(), tables, local.warehouse())
        .withSettings(Map.of("scan.late_materialization", lateMaterialization, "scan.tasks", "4"));
  }

  /** Returns false if the file is still empty, or already deleted. */
  private static boolean tryDamageFile(Path file) throws IOException {
    try (FileChannel channel = FileChannel.open(file, StandardOpenOption.WRITE)) {
      return channel.size() > 0 && channel.write(ByteBuffer.allocate(64), channel.size() / 2) > 0;
    } catch (NoSuchFileException e) {
      return false;
    }
  }

  private static List<Path> listCacheFiles() {
    return listFiles(directory.resolve("cluster"), ".input");
  }

  /** Unlike {@link Files#walk}, this tolerates concurrent deletions. */
  private static List<Path> listFiles(Path root, String extension) {
    return Stream.ofNullable(root.toFile().listFiles())
        .flatMap(Arrays::stream)
        .map(File::toPath)
        .flatMap(
            path ->
                path.toString().endsWith(extension)
                    ? Stream.of(path)
                    : listFiles(path, extension).stream())
        .toList();
  }
}
