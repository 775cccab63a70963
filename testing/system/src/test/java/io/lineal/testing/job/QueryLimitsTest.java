package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.cli.launch.LocalCredentials;
import io.lineal.client.ClusterStatus;
import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Uris;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testing.faults.workload.TestFunctions;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries that could stop a cluster. One worker with one slot and a small heap runs them all. */
@Timeout(120)
class QueryLimitsTest {
  private static final String BACKTRACKING_PATTERN = "r'^(\\w+\\s*){1,40}$'";

  @TempDir static Path directory;
  private static ProcessCluster cluster;
  private static JobService client;
  private static List<Long> processIds;

  @BeforeAll
  static void startCluster() throws InterruptedException {
    cluster =
        new ProcessCluster(
            new LinealCommand(Map.of("LINEAL_JAVA_OPTIONS", "-Xmx256m")),
            directory.resolve("cluster"),
            "--workers=1",
            "--worker-cores=1",
            "--worker-memory=512m");
    client = cluster.createClient();
    cluster.waitForWorkers();
    processIds = listProcessIds();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @AfterEach
  void checkThatTheSameProcessesRunTheNextJob() {
    assertThat(fetchRow("SELECT sum(id) FROM range(5)")).containsExactly(10L);
    assertThat(listProcessIds()).isEqualTo(processIds);
  }

  @Test
  void plansAnAliasChainInLinearSize() {
    String sql =
        "SELECT id a0"
            + repeatText(60, i -> ", a%d + a%d a%d".formatted(i, i, i + 1))
            + " FROM range(1, 2)";

    assertThat(client.explainJob(createRequest(sql), ExplainFormat.TEXT).length())
        .isLessThan(20 * sql.length());
    assertThat(fetchRow(sql))
        .isEqualTo(IntStream.rangeClosed(0, 60).mapToObj(i -> 1L << i).toList());
  }

  @Test
  void groupsByALargeAlias() {
    String key =
        "CASE id % 2" + repeatText(40, i -> " WHEN %d THEN %d".formatted(i, i + 5)) + " END";

    for (String grouping : List.of("1", "k", key, "ALL")) {
      assertThat(
              fetchRow(
                  "SELECT %s k, k + 1, %s BETWEEN 6 AND 7, count(*) FROM range(9) GROUP BY %s HAVING k = 6"
                      .formatted(key, key, grouping)))
          .containsExactly(6L, 7L, true, 4L);
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CASE @ WHEN false THEN true WHEN true THEN false END",
        "(@ BETWEEN true AND true)",
        "named_struct('a', @).a",
        "((@, 1) IN ((true, 1), (false, 2)))"
      })
  void plansNestedOperandsInLinearSize(String template) {
    String expression = "(id = 1)";
    for (int i = 0; i < 40; i++) {
      expression = template.replace("@", expression);
    }

    assertThat(
            fetchRow(
                "SELECT count_if(x), max(IF(x, id, -1)) FROM (SELECT id, "
                    + expression
                    + " x FROM range(3))"))
        .containsExactly(1L, 1L);
  }

  @Test
  void refusesATypeThatDoublesWithEachAlias() {
    String sql =
        "SELECT id a0"
            + repeatText(30, i -> ", struct(a%d AS l, a%d AS r) a%d".formatted(i, i, i + 1))
            + " FROM range(1)";

    assertThatThrownBy(() -> client.submitJob(createRequest(sql)))
        .hasMessageContaining("over 100000 fields");
  }

  @Test
  void refusesAPlanOfLargeFoldedConstants() {
    String sql = "SELECT 1" + repeatText(1500, i -> ", repeat('x', %d)".formatted(50_000 + i));

    assertThatThrownBy(() -> client.submitJob(createRequest(sql))).hasMessageContaining("Split");
  }

  @Test
  void endsThePlanningOfAbandonedSubmits() throws IOException {
    byte[] body =
        Serialization.JSON.writeValueAsBytes(
            createRequest("SELECT repeat('word ', 30) || '!' RLIKE " + BACKTRACKING_PATTERN));
    HttpRequest request =
        HttpRequest.newBuilder(
                URI.create(cluster.getUrl() + "/api/v1/jobs?planning_timeout_millis=300"))
            .header(
                "Authorization",
                "Bearer "
                    + Objects.requireNonNull(LocalCredentials.findCredentials(cluster.getUrl()))
                        .token())
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofByteArray(body))
            .build();

    // As many as may plan at once.
    try (HttpClient http = HttpClient.newHttpClient()) {
      assertThat(
              Stream.generate(() -> http.sendAsync(request, HttpResponse.BodyHandlers.ofString()))
                  .limit(8)
                  .toList())
          .allSatisfy(
              response ->
                  assertThat(response.join().body()).contains("planning_timeout_millis=300"));
    }
  }

  @Test
  void joinsManyTables() {
    assertThat(
            fetchRow(
                "SELECT count(*) FROM range(3) t0"
                    + repeatText(
                        300,
                        i -> " JOIN range(3) t%d ON t%d.id = t%d.id".formatted(i + 1, i, i + 1))))
        .containsExactly(3L);
  }

  @Test
  void selectsFiftyThousandColumns() {
    String columns = repeatText(50_000, i -> ", id + %d c%d".formatted(i, i));

    assertThat(fetchRow("SELECT c0, c49999 FROM (SELECT id" + columns + " FROM range(1, 2))"))
        .containsExactly(1L, 50_000L);
  }

  @Test
  void subtractsExplodedRowsInOnePartition() {
    String rows =
        "SELECT md5(string(id)), e FROM range(%d) LATERAL VIEW explode(array(1, 1, 2)) AS e";

    assertThat(
            fetchRowFromOnePartition(
                "SELECT count(*), sum(e) FROM (%s EXCEPT ALL %s)"
                    .formatted(rows.formatted(400_000), rows.formatted(1000))))
        .containsExactly(3 * 399_000L, 4 * 399_000L);
  }

  @Test
  void ranksTiedRowsInOnePartition() {
    assertThat(
            fetchRowFromOnePartition(
                """
                SELECT count(*), sum(length(text)) FROM (
                  SELECT text, dense_rank() OVER (ORDER BY id % 4) ranking
                  FROM (SELECT id, repeat(md5(string(id)), 8) text FROM range(1200000)))
                WHERE ranking <= 3"""))
        .containsExactly(900_000L, 256 * 900_000L);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "repeat('word ', 30) || id || '!' RLIKE " + BACKTRACKING_PATTERN,
        "repeat('é', 500) || id RLIKE '.*.*.*.*.*.*.*.*!'",
        "aggregate(sequence(id, 99999), 0L, (s, x) -> s + size(filter(sequence(x, 999999), y -> y < 0))) > 0"
      })
  void cancellationFreesTheSlot(String predicate) throws InterruptedException {
    ProcessHandle worker = ProcessHandle.of(processIds.getLast()).orElseThrow();
    Duration targetCpuTime = worker.info().totalCpuDuration().orElseThrow().plusMillis(700);
    String jobId =
        client.submitJob(createRequest("SELECT " + predicate + " FROM range(1)")).jobId();
    while (worker.info().totalCpuDuration().orElseThrow().compareTo(targetCpuTime) < 0) {
      Thread.sleep(20);
    }

    client.cancelJob(jobId);

    assertThat(waitForEnd(jobId).state()).isEqualTo(JobState.CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "SELECT size(sequence(id, id + 90000000)) FROM range(1)",
        "SELECT length(repeat('x', 250000000))",
        "SELECT size(array_repeat(id, 90000000)) FROM range(1)",
        "SELECT length(upper(repeat('é', int(id)))) FROM range(40000000, 40000001)",
        "SELECT length(base64(binary(repeat('a', int(id))))) FROM range(60000000, 60000001)",
        "SELECT length(format_string('%900000000d', id)) FROM range(1)",
        "SELECT sequence(id, id + 7000000) FROM range(1)",
        "SELECT size(collect_list(repeat(string(id), 1000))) FROM range(1000, 100000)",
        "SELECT sum(size(l)) FROM (SELECT collect_list(id) OVER (ORDER BY id) l FROM range(100000))"
      })
  void failsOnlyTheJobWithAnOversizedValue(String sql) {
    JobStatus status = waitForEnd(client.submitJob(createRequest(sql)).jobId());

    assertThat(status.state()).isEqualTo(JobState.FAILED);
    assertThat(status.errorCode()).as(status.errorMessage()).isEqualTo(ErrorCode.OUT_OF_MEMORY);
  }

  @Test
  void closesUserJars() throws IOException, InterruptedException {
    Path jar =
        Files.write(
            directory.resolve("functions.jar"), FunctionJars.createJar(TestFunctions.class));
    for (int i = 0; i < 3; i++) {
      fetchRow(
          new JobRequest(
              "SELECT count_if(delay_row(id)) FROM range(1, 2)",
              Map.of(),
              null,
              Map.of(),
              Map.of(),
              List.of(Uris.convertToUri(jar)),
              null));
    }

    // The worker learns of a job's end after the client.
    for (int i = 0; i < 100 && !listOpenDeletedJars().isEmpty(); i++) {
      Thread.sleep(50);
    }
    assertThat(listOpenDeletedJars()).isEmpty();
  }

  @Test
  void evaluatesAWideExpressionWithinTheHeap() {
    String branches = repeatText(10_000, i -> " WHEN id + %d = -%d THEN 0".formatted(i + 1, i + 1));

    assertThat(
            fetchRow(
                createRequest("SELECT sum(CASE" + branches + " ELSE id END) FROM range(8192)")
                    .withSettings(Map.of("scan.tasks", "1"))))
        .containsExactly(8191L * 4096);
  }

  private static List<String> listOpenDeletedJars() throws IOException {
    List<String> targets = new ArrayList<>();
    for (long processId : processIds) {
      try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + processId + "/fd"))) {
        for (Path descriptor : descriptors.toList()) {
          try {
            targets.add(Files.readSymbolicLink(descriptor).toString());
          } catch (NoSuchFileException _) {
            // The descriptor was closed after the listing.
          }
        }
      }
    }
    return targets.stream().filter(target -> target.endsWith(".jar (deleted)")).toList();
  }

  /** Returns the coordinator's id, then the worker's. */
  private static List<Long> listProcessIds() {
    ClusterStatus status = client.getClusterStatus();
    return Stream.concat(
            status.coordinators().stream().map(ClusterStatus.CoordinatorStatus::pid),
            status.workers().stream().map(ClusterStatus.WorkerStatus::pid))
        .toList();
  }

  private static String repeatText(int count, IntFunction<String> part) {
    return IntStream.range(0, count).mapToObj(part).collect(Collectors.joining());
  }

  private static JobRequest createRequest(String sql) {
    return new JobRequest(sql, Map.of(), null);
  }

  private static JobStatus waitForEnd(String jobId) {
    return client.followJob(jobId, Duration.ofSeconds(1), _ -> {});
  }

  private static List<@Nullable Object> fetchRowFromOnePartition(String sql) {
    return fetchRow(createRequest(sql).withSettings(Map.of("shuffle.partitions", "1")));
  }

  private static List<@Nullable Object> fetchRow(String sql) {
    return fetchRow(createRequest(sql));
  }

  private static List<@Nullable Object> fetchRow(JobRequest request) {
    JobStatus status = waitForEnd(client.submitJob(request).jobId());
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    List<List<@Nullable Object>> rows = new ArrayList<>();
    client.readResult(status.jobId(), 0, rows::add);
    assertThat(rows).hasSize(1);
    return rows.getFirst();
  }
}
