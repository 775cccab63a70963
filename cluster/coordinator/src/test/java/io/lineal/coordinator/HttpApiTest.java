package io.lineal.coordinator;

import static io.lineal.coordinator.TestCluster.TIMEOUT;
import static io.lineal.coordinator.TestCluster.createRequest;
import static io.lineal.coordinator.TestCluster.queryRows;
import static io.lineal.coordinator.TestCluster.runJob;
import static io.lineal.coordinator.TestCluster.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.client.ExplainFormat;
import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.client.JobSummary;
import io.lineal.client.LinealClient;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.table.maintenance.JobCleaner;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Proxy;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class HttpApiTest {
  private static TestCluster cluster;
  private static Coordinator leader;
  private static LinealClient client;

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws InterruptedException {
    cluster = new TestCluster(directory);
    leader = cluster.startLeader(cluster.createStore());
    cluster.startWorker(cluster.createStore(), leader);
    client = cluster.createClient(leader);
  }

  @AfterAll
  static void closeCluster() {
    cluster.close();
  }

  @Test
  void readsAnOrderedResultFromAnyOffset() {
    String jobId = runJob(client, "SELECT id FROM range(20000) ORDER BY id").jobId();
    for (long offset : new long[] {0, 1, 4096, 12_345, 19_999, 20_000, 30_000}) {
      List<Object> values = new ArrayList<>();
      client.readResult(jobId, offset, values::addAll);
      assertThat(values).isEqualTo(LongStream.range(offset, 20_000).boxed().toList());
    }
    assertThat(queryRows(client, "SELECT id FROM range(10) WHERE id > 99")).isEmpty();
  }

  @Test
  void expiredResultIsAnErrorAndNotAnEmptyResult() {
    String jobId = runJob(client, "SELECT 1").jobId();
    new JobCleaner(cluster.createStore().asStore())
        .deleteDirectory(cluster.getUri("state/results/" + jobId));
    assertThatThrownBy(() -> client.readResult(jobId, 0, _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_UNAVAILABLE);
  }

  @Test
  void missingLaterResultFileKeepsItsErrorCode() {
    JobRequest request =
        createRequest("SELECT id FROM range(3000)").withSettings(Map.of("scan.tasks", "2"));
    String jobId =
        client.waitForJob(client.submitJob(request).jobId(), Duration.ofMinutes(1)).jobId();
    Store store = cluster.createStore().asStore();
    List<Store.ObjectInfo> files = store.listObjects(cluster.getUri("state/results/" + jobId));
    assertThat(files).hasSize(2);
    store.deleteObjects(List.of(files.getLast().uri()));

    assertThatThrownBy(() -> client.readResult(jobId, 0, _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_UNAVAILABLE);
  }

  @Test
  void concurrentSubmitsWithOneKeyCreateOneJob() {
    JobRequest request = createRequest("SELECT 42").withSubmissionKey("../dag/task ü");
    List<String> jobIds =
        IntStream.range(0, 16)
            .boxed()
            .gather(Gatherers.mapConcurrent(16, _ -> client.submitJob(request).jobId()))
            .toList();
    assertThat(jobIds).containsOnly(jobIds.getFirst());
    assertThatThrownBy(() -> client.submitJob(request.withSettings(Map.of())))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT)
        .hasMessageContaining(jobIds.getFirst());
  }

  @Test
  void failuresKeepTheirErrorCodes() {
    assertThatThrownBy(() -> client.submitJob(createRequest("SELEC 1")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SQL_SYNTAX);
    assertThatThrownBy(() -> client.getJobStatus("../log"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.JOB_NOT_FOUND);
    assertThatThrownBy(() -> client.cancelJob("20270107-000000000-0123456789"))
        .hasFieldOrPropertyWithValue("code", ErrorCode.JOB_NOT_FOUND);
    JobStatus failed = runJob(client, "SELECT 1 / (id - 3) FROM range(10)");
    assertThat(failed.errorCode()).isEqualTo(ErrorCode.DIVIDE_BY_ZERO);
    assertThat(client.cancelJob(failed.jobId()).state()).isEqualTo(JobState.FAILED);
    assertThatThrownBy(() -> client.readResult(failed.jobId(), 0, _ -> {}))
        .hasFieldOrPropertyWithValue("code", ErrorCode.RESULT_UNAVAILABLE);
  }

  @Test
  void listsJobsNewestFirstInPages() {
    List<String> jobIds =
        IntStream.range(0, 3)
            .mapToObj(index -> runJob(client, "-- comment\nSELECT " + index).jobId())
            .toList();
    assertThat(client.listJobs(2, null))
        .extracting(JobSummary::description)
        .containsExactly("SELECT 2", "SELECT 1");
    assertThat(client.listJobs(1, jobIds.get(1)))
        .extracting(JobSummary::jobId)
        .containsExactly(jobIds.getFirst());
  }

  @Test
  void explainsAndAnalyzesAJob() throws IOException {
    String sql = "SELECT id, RAND() FROM range(1234)";
    assertThat(
            Serialization.JSON
                .readTree(client.explainJob(createRequest(sql), ExplainFormat.JSON))
                .at("/stages/0/determinism")
                .asText())
        .isEqualTo("RANDOM");
    assertThat(client.getAnalyzedPlan(runJob(client, sql).jobId()))
        .contains("SUCCEEDED", "RANDOM", "output 1,234 rows");
  }

  @Test
  void exposesMetrics() throws Exception {
    runJob(client, "SELECT 1");
    String metrics = sendRequest(leader, "GET", "/metrics", "").body();
    assertThat(metrics)
        .contains("lineal_workers{state=\"ACTIVE\"} 1\n")
        .contains("lineal_demanded_slots 0\n")
        .containsPattern(
            "lineal_job_duration_seconds_bucket\\{pool=\"default\",le=\"\\+Inf\"} [1-9]")
        .containsPattern("lineal_job_cpu_seconds_total\\{submitter=\"default\"}")
        .containsPattern("lineal_tasks_accepted_total [1-9]");
    assertThat(metrics.lines())
        .allMatch(
            line ->
                line.matches(
                    "# (HELP|TYPE) lineal_\\w+ .+|lineal_\\w+(\\{\\w+=\"[\\w.:]+\"(,le=\"[\\w+]+\")?})? [\\d.E-]+"));
  }

  @Test
  void standbyIsHealthyButNotReadyAndRedirectsToTheLeader() throws Exception {
    try (Coordinator standby = cluster.startCoordinator(cluster.createStore())) {
      waitUntil(
          "the leader lists the standby",
          () -> client.getClusterStatus().coordinators().size() == 2);
      assertThat(cluster.createClient(standby).getClusterStatus().epoch()).isEqualTo(1);
      assertThat(sendRequest(standby, "GET", "/health", "").statusCode()).isEqualTo(200);
      assertThat(sendRequest(standby, "GET", "/ready", "").statusCode()).isEqualTo(503);
      HttpResponse<String> response = sendRequest(standby, "GET", "/api/v1/jobs?limit=1", "");
      assertThat(response.statusCode()).isEqualTo(307);
      assertThat(response.headers().firstValue("Location"))
          .contains(leader.getUrl() + "/api/v1/jobs?limit=1");
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
      POST   | /api/v1/jobs             | {                                  | 400 | not a valid JobRequest
      POST   | /api/v1/jobs             | {"sql":"SELECT 1","jars":["a"]}    | 400 | is relative
      POST   | /api/v1/jobs             | {"sql":"SELECT 1","warehouse":"w"} | 400 | is relative
      POST   | /api/v1/explain          | {"sql":"a","tables":{"t":"t.csv"}} | 400 | is relative
      POST   | /api/v1/jobs?wait_millis=1 | {"sql":"SELECT 1"}               | 400 | needs a submission_key
      POST   | /api/v1/jobs             | null                               | 400 | it is null
      POST   | /api/v1/jobs             | {}                                 | 400 | sql is required
      POST   | /api/v1/jobs             | {"sql":"SELECT 1","setings":{}}    | 400 | setings
      POST   | /api/v1/jobs             | {"sql":"a","sql":"b"}              | 400 | Duplicate field
      POST   | /api/v1/jobs             | {"sql":"a","tables":{"t":null}}    | 400 | not a valid JobRequest
      POST   | /api/v1/jobs             | {"sql":"a","settings":{"x":"1"}}   | 400 | Unknown setting
      POST   | /api/v1/jobs             | {"sql":"a","jars":["/no/such.jar"]}| 400 | does not exist
      POST   | /api/v1/jobs             | {"sql":"a","submission_key":""}    | 400 | expected 1 to
      POST   | /api/v1/explain?format=x | {"sql":"SELECT 1"}                 | 400 | expected text or json
      POST   | /api/v1/session          | {"sql":"SELECT 1"}                 | 400 | submit others as a job
      GET    | /api/v1/jobs?limit=-1    | ``                                 | 400 | expected an integer
      GET    | /api/v1/jobs?before=%FF  | ``                                 | 400 | percent-encoded
      GET    | /api/v2/jobs             | ``                                 | 404 | Unknown path
      GET    | /ui/..%2FApiServer.class | ``                                 | 404 | no file
      DELETE | /api/v1/jobs             | ``                                 | 405 | accepts only
      """)
  void refusesAMalformedRequest(
      String method, String path, String body, int expectedStatus, String expectedText)
      throws Exception {
    HttpResponse<String> response = sendRequest(leader, method, path, body);
    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).contains("INVALID_ARGUMENT", expectedText);
  }

  @ParameterizedTest
  @CsvSource({
    "UTC, nowhere",
    "kind\\\":\\\"INT\\\", kind\\\":null",
    "[\\\"a\\\"], [null]",
    "[\\\"a\\\"], []"
  })
  void refusesASessionWithAMalformedView(String validText, String invalidText) throws Exception {
    String request =
        sendRequest(
                leader,
                "POST",
                "/api/v1/session",
                "{\"sql\":\"CREATE TEMP VIEW v AS SELECT 1 AS a\"}")
            .body();
    assertThat(sendRequest(leader, "POST", "/api/v1/session", request).statusCode()).isEqualTo(200);

    assertThat(
            sendRequest(leader, "POST", "/api/v1/session", request.replace(validText, invalidText))
                .body())
        .contains("INVALID_ARGUMENT", "The field session is invalid");
  }

  @ParameterizedTest
  @CsvSource({
    "4611686018427387904, 200, []",
    "9223372036854775807, 200, []",
    "9223372036854775808, 400, expected an integer"
  })
  void acceptsResultOffsetsUpToLongMaxValue(String offset, int expectedStatus, String expectedText)
      throws Exception {
    String path = "/api/v1/jobs/" + runJob(client, "SELECT 1").jobId();

    HttpResponse<String> response =
        sendRequest(leader, "GET", path + "/result?offset=" + offset, "");

    assertThat(response.statusCode()).isEqualTo(expectedStatus);
    assertThat(response.body()).contains(expectedText);
  }

  @ParameterizedTest
  @CsvSource({"SELECT 1, 200", "SELECT missing, 400"})
  void polledSubmitReturnsItsOutcome(String sql, int expectedStatus) throws Exception {
    String body = "{\"sql\":\"%s\",\"submission_key\":\"%s\"}".formatted(sql, sql);
    List<Integer> statuses = new ArrayList<>();

    while (statuses.size() < 100 && statuses.stream().allMatch(status -> status == 202)) {
      statuses.add(sendRequest(leader, "POST", "/api/v1/jobs?wait_millis=0", body).statusCode());
      Thread.sleep(200);
    }

    assertThat(statuses.getLast()).isEqualTo(expectedStatus);
  }

  @Test
  void answersEveryPollWhileLargeSubmitsFillTheBudget(@TempDir Path directory) throws Exception {
    String body = "{\"sql\":\"SELECT 1\",\"submission_key\":\"%d\"" + " ".repeat(7 << 20) + "}";
    int submitCount = (int) (Runtime.getRuntime().maxMemory() / 64 / body.length());
    CountDownLatch started = new CountDownLatch(submitCount);
    CountDownLatch released = new CountDownLatch(1);
    Store delegate = Stores.create();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("findObject")
              && arguments[0].toString().contains("/submission-keys-v1/")) {
            started.countDown();
            released.await();
          }
          try {
            return method.invoke(delegate, arguments);
          } catch (InvocationTargetException e) {
            throw e.getCause();
          }
        };
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
    try (TestCluster other = new TestCluster(directory);
        ExecutorService clients = Executors.newCachedThreadPool()) {
      Coordinator coordinator = other.startLeader(new FaultyStore(store));
      BiFunction<Integer, Integer, Future<Integer>> poll =
          (index, waitMillis) ->
              clients.submit(
                  () ->
                      sendRequest(
                              other,
                              coordinator,
                              "POST",
                              "/api/v1/jobs?wait_millis=" + waitMillis,
                              body.formatted(index))
                          .statusCode());
      try {
        for (int index = 0; index < submitCount; index++) {
          var _ = poll.apply(index, 60_000);
        }
        assertThat(started.await(60, TimeUnit.SECONDS)).isTrue();

        assertThat(poll.apply(submitCount, 0).get(20, TimeUnit.SECONDS)).isEqualTo(202);
      } finally {
        released.countDown();
      }
      int status = 202;
      for (int attempt = 0; attempt < 30 && status == 202; attempt++) {
        status = poll.apply(submitCount, 2000).get();
      }
      assertThat(status).isEqualTo(200);
    }
  }

  /** A blocked file read on a virtual thread would also block other requests. */
  @Test
  void historyIsReadOnPlatformThreadsAndItsErrorIsAnswered(@TempDir Path directory)
      throws Exception {
    Store delegate = Stores.create();
    InvocationHandler handler =
        (_, method, arguments) -> {
          if (method.getName().equals("readObject")
              && arguments[0].toString().contains("/history-v1/")) {
            throw new LinkageError("virtual=" + Thread.currentThread().isVirtual());
          }
          return method.invoke(delegate, arguments);
        };
    Store store =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(), new Class<?>[] {Store.class}, handler);
    String jobId = "20270101-000000000-0123456789";
    try (TestCluster other = new TestCluster(directory)) {
      delegate.putObject(other.getUri("state/history-v1/" + jobId + ".json"), List.of());
      JobService service = other.createClient(other.startLeader(new FaultyStore(store)));

      assertThatThrownBy(() -> service.getJobStatus(jobId)).hasMessageContaining("virtual=false");
      assertThatThrownBy(() -> service.listJobs(1, null)).hasMessageContaining("virtual=false");
    }
  }

  @Test
  void refusesASubmissionKeyWithAnUnpairedSurrogate() throws Exception {
    String body = "{\"sql\": \"SELECT 1\", \"submission_key\": \"a\\ud800\"}";

    HttpResponse<String> response = sendRequest(leader, "POST", "/api/v1/jobs", body);

    assertThat(response.statusCode()).isEqualTo(400);
    assertThat(response.body()).contains("unpaired surrogate");
  }

  @Test
  void refusesAnOversizedRequest() throws Exception {
    assertThat(
            sendRequest(leader, "POST", "/api/v1/jobs", " ".repeat(JobRequest.MAX_BYTES + 1))
                .statusCode())
        .isEqualTo(413);
    assertThatThrownBy(() -> client.submitJob(createRequest("SELECT 1 -- " + "x".repeat(20 << 20))))
        .hasMessageContaining("exceeds 8388608 bytes");
  }

  private static HttpResponse<String> sendRequest(
      Coordinator target, String method, String path, String body) throws Exception {
    return sendRequest(cluster, target, method, path, body);
  }

  private static HttpResponse<String> sendRequest(
      TestCluster owner, Coordinator target, String method, String path, String body)
      throws Exception {
    try (HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build()) {
      return http.send(
          HttpRequest.newBuilder(URI.create(target.getUrl() + path))
              .timeout(TIMEOUT)
              .header("Authorization", "Bearer " + owner.clientSecurity.secret().revealText())
              .method(method, HttpRequest.BodyPublishers.ofString(body))
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
