package io.lineal.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.fasterxml.jackson.core.JsonGenerator;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class LinealClientTest {
  private static final JobRequest REQUEST = new JobRequest("SELECT 1", Map.of(), null);

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stopServers() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void findsTheLeaderThroughAStandby() throws IOException {
    String leaderUrl =
        startServer(
            createReadiness(true, "cluster"),
            exchange -> sendJson(exchange, 200, createStatus(null)));
    String standbyUrl =
        startServer(createReadiness(false, "cluster", leaderUrl), HttpExchange::close);

    assertThat(new LinealClient(List.of(standbyUrl + "/"), null).getJobStatus("job").state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void resendsASubmitWithTheSameKeyAfterALostResponse() throws IOException {
    List<String> keys = new CopyOnWriteArrayList<>();
    String url =
        startLeader(
            exchange -> {
              keys.add(
                  Serialization.JSON
                      .readValue(exchange.getRequestBody(), JobRequest.class)
                      .submissionKey());
              switch (keys.size()) {
                case 1, 2 -> exchange.close();
                case 3 ->
                    sendJson(
                        exchange,
                        503,
                        new ApiError(
                            ErrorCode.NOT_LEADER, ErrorCode.Category.TRANSIENT, "standby"));
                default -> sendJson(exchange, 200, createStatus(null));
              }
            });

    new LinealClient(List.of(url), null).submitJob(REQUEST);

    assertThat(keys).hasSize(4).doesNotContainNull().containsOnly(keys.getFirst());
  }

  @Test
  void distinguishesAnUnknownOutcomeFromASubmitThatWasNeverSent() throws IOException {
    LinealClient client =
        new LinealClient(
            List.of(startLeader(HttpExchange::close)), null, null, Duration.ofMillis(300));
    assertThatThrownBy(() -> client.submitJob(REQUEST.withSubmissionKey("nightly-7")))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN)
        .hasMessageContaining("nightly-7");

    String standbyUrl = startServer(createReadiness(false, "cluster"), HttpExchange::close);
    assertThatThrownBy(
            () ->
                new LinealClient(List.of(standbyUrl), null, null, Duration.ofMillis(300))
                    .submitJob(REQUEST))
        .hasFieldOrPropertyWithValue("code", ErrorCode.COORDINATOR_UNAVAILABLE)
        .hasMessageContaining("is a standby");
  }

  @Test
  void reportsAUsageErrorWithoutRetrying() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startLeader(
            exchange -> {
              requestCount.incrementAndGet();
              sendJson(
                  exchange,
                  400,
                  new ApiError(ErrorCode.SQL_SYNTAX, ErrorCode.Category.USAGE, "at 1:8"));
            });

    assertThatThrownBy(() -> new LinealClient(List.of(url), null).submitJob(REQUEST))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SQL_SYNTAX)
        .hasMessage("at 1:8");
    assertThat(requestCount).hasValue(1);
  }

  @ParameterizedTest
  @CsvSource({
    "401, ACCESS_DENIED",
    "429, TOO_MANY_JOBS",
    "503, STORE_UNAVAILABLE",
    "400, SQL_INVALID"
  })
  void refusalOfAResendLeavesTheOutcomeUnknown(int statusCode, ErrorCode code) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startLeader(
            exchange -> {
              if (requestCount.incrementAndGet() == 1) {
                exchange.close();
              } else {
                sendError(exchange, statusCode, code);
              }
            });
    LinealClient client = new LinealClient(List.of(url), null);

    assertThatThrownBy(() -> client.submitJob(REQUEST))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    assertThatThrownBy(() -> client.submitJob(REQUEST)).hasFieldOrPropertyWithValue("code", code);
  }

  @ParameterizedTest
  @CsvSource({"502, '{\"message\": \"Bad gateway\"}'", "503, null", "200, {}", "200, null"})
  void resendsASubmitAfterAGatewaysJson(int statusCode, String body) throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startLeader(
            exchange -> {
              if (requestCount.incrementAndGet() == 1) {
                sendBytes(exchange, statusCode, body.getBytes(StandardCharsets.UTF_8));
              } else {
                sendJson(exchange, 200, createStatus(null));
              }
            });

    assertThat(new LinealClient(List.of(url), null).submitJob(REQUEST).state())
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void planningOutlastsTheRetryTimeoutAndKeepsItsError() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startLeader(
            exchange -> {
              if (requestCount.incrementAndGet() < 5) {
                sendJson(exchange, 202, Map.of());
              } else {
                sendError(exchange, 400, ErrorCode.SQL_INVALID);
              }
            });

    assertThatThrownBy(
            () -> new LinealClient(List.of(url), null, null, Duration.ZERO).submitJob(REQUEST))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SQL_INVALID);
  }

  /** The job's submit time is 0, so a leader's time of 1 means that it precedes the call. */
  @ParameterizedTest
  @CsvSource({"0, false", "1, true"})
  void resendIsAttachedOnlyToAJobThatPrecedesTheCall(long leaderTimeMillis, boolean expected)
      throws IOException {
    Map<String, Object> readiness = createReadiness(true, "cluster");
    readiness.put("time_millis", leaderTimeMillis);
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startServer(
            readiness,
            exchange -> {
              if (requestCount.incrementAndGet() == 1) {
                exchange.close();
              } else {
                sendJson(exchange, 200, createStatus(null).markAttached());
              }
            });

    assertThat(new LinealClient(List.of(url), null).submitJob(REQUEST).attached())
        .isEqualTo(expected);
  }

  @Test
  void resendsASubmitToNoOtherCluster() throws IOException {
    AtomicInteger otherRequestCount = new AtomicInteger();
    Map<String, Object> otherReadiness = createReadiness(false, "other");
    String otherUrl =
        startServer(
            otherReadiness,
            exchange -> {
              otherRequestCount.incrementAndGet();
              sendJson(exchange, 200, createStatus(null));
            });
    Map<String, Object> readiness = createReadiness(true, "cluster", otherUrl);
    String url =
        startServer(
            readiness,
            exchange -> {
              readiness.put("leader", false);
              otherReadiness.put("leader", true);
              exchange.close();
            });

    for (List<String> namedUrls : List.of(List.of(url), List.of(url, otherUrl))) {
      readiness.put("leader", true);
      otherReadiness.put("leader", false);
      assertThatThrownBy(
              () ->
                  new LinealClient(namedUrls, null, null, Duration.ofMillis(300))
                      .submitJob(REQUEST))
          .hasFieldOrPropertyWithValue("code", ErrorCode.OUTCOME_UNKNOWN);
    }
    assertThat(otherRequestCount).hasValue(0);
  }

  @Test
  void sendsNothingToAServerThatNeitherWasNamedNorHasTheToken() throws IOException {
    AtomicInteger requestCount = new AtomicInteger();
    String listenerUrl =
        startLeader(
            exchange -> {
              requestCount.incrementAndGet();
              sendJson(exchange, 200, createStatus(null));
            });
    String standbyUrl =
        startServer(createReadiness(false, "cluster", listenerUrl), HttpExchange::close);
    Duration timeout = Duration.ofMillis(300);

    for (LinealClient client :
        List.of(
            new LinealClient(List.of(standbyUrl), "given", null, timeout),
            LinealClient.createWithTokenSupplier(
                List.of(listenerUrl), () -> "generated", null, timeout))) {
      assertThatThrownBy(() -> client.submitJob(REQUEST)).hasMessageContaining("did not prove");
    }
    assertThat(requestCount).hasValue(0);
  }

  /** The larger script exceeds the socket buffers, so its write blocks. */
  @Test
  @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void givesUpOnALeaderThatAnswersOnlyProbes() throws IOException {
    LinealClient client =
        new LinealClient(List.of(startLeader(_ -> {})), null, null, Duration.ZERO);
    JobRequest largeRequest = new JobRequest("-".repeat(8_000_000), Map.of(), null);
    List<Runnable> calls =
        List.of(
            () -> client.submitJob(REQUEST),
            () -> client.submitJob(largeRequest),
            () -> client.getJobStatus("job"),
            () -> client.explainJob(largeRequest, ExplainFormat.TEXT),
            () -> client.listJobs(1, null));

    assertThat(
            calls.stream()
                .gather(
                    Gatherers.mapConcurrent(
                        calls.size(),
                        call -> catchThrowableOfType(LinealException.class, call::run).getCode())))
        .containsExactly(
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.OUTCOME_UNKNOWN,
            ErrorCode.COORDINATOR_UNAVAILABLE,
            ErrorCode.COORDINATOR_UNAVAILABLE);
  }

  @Test
  void acceptsTimeoutsThatOverflowMilliseconds() throws IOException {
    Duration timeout = ChronoUnit.FOREVER.getDuration();
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startLeader(
            exchange -> {
              if (requestCount.getAndIncrement() == 0) {
                sendError(exchange, 503, ErrorCode.NOT_LEADER);
              } else if (exchange.getRequestURI().getPath().endsWith("/explain")) {
                sendError(exchange, 400, ErrorCode.SQL_INVALID);
              } else {
                sendJson(exchange, 200, createStatus(null));
              }
            });
    LinealClient client = new LinealClient(List.of(url), null, null, timeout);

    assertThat(client.waitForJob("job", timeout).state()).isEqualTo(JobState.SUCCEEDED);
    assertThatThrownBy(() -> client.explainJob(REQUEST, ExplainFormat.TEXT))
        .hasFieldOrPropertyWithValue("code", ErrorCode.SQL_INVALID);
  }

  @Test
  void resumesATruncatedResultWithoutLosingOrRepeatingRows() throws IOException {
    JobStatus status = createStatus(List.of(new Field("n", DataType.BIGINT)));
    String url =
        startLeader(
            exchange -> {
              switch (exchange.getRequestURI().getQuery()) {
                case "offset=0" ->
                    sendBytes(exchange, 200, "[[10],[20],[3".getBytes(StandardCharsets.UTF_8));
                case "offset=2" ->
                    sendBytes(exchange, 200, "[[30]".getBytes(StandardCharsets.UTF_8));
                case "offset=3" -> sendJson(exchange, 200, List.of(List.of(40)));
                default -> sendJson(exchange, 200, status);
              }
            });
    List<Object> values = new ArrayList<>();

    new LinealClient(List.of(url), null).readResult("job", 0, values::addAll);

    assertThat(values).containsExactly(10L, 20L, 30L, 40L);
  }

  @Test
  void eachReceivedRowRestartsTheRetryTimeout() throws IOException {
    JobStatus status = createStatus(List.of(new Field("n", DataType.BIGINT)));
    String url =
        startLeader(
            exchange -> {
              switch (exchange.getRequestURI().getQuery()) {
                case "offset=0", "offset=1", "offset=2" ->
                    sendBytes(exchange, 200, "[[1],".getBytes(StandardCharsets.UTF_8));
                case "offset=3" -> sendJson(exchange, 200, List.of(List.of(2)));
                default -> sendJson(exchange, 200, status);
              }
            });
    List<Object> values = new ArrayList<>();

    new LinealClient(List.of(url), null, null, Duration.ZERO).readResult("job", 0, values::addAll);

    assertThat(values).containsExactly(1L, 1L, 1L, 2L);
  }

  @Test
  void repeatsAResultRequestThatGetsNoResponse() throws IOException {
    JobStatus status = createStatus(List.of(new Field("n", DataType.BIGINT)));
    AtomicInteger requestCount = new AtomicInteger();
    String url =
        startLeader(
            exchange -> {
              if (!exchange.getRequestURI().getPath().endsWith("/result")) {
                sendJson(exchange, 200, status);
              } else if (requestCount.incrementAndGet() > 1) {
                sendJson(exchange, 200, List.of(List.of(1)));
              }
            });
    List<Object> values = new ArrayList<>();

    new LinealClient(List.of(url), null).readResult("job", 0, values::addAll);

    assertThat(values).containsExactly(1L);
  }

  @Test
  void resultValuesOfEveryTypeRoundTrip() throws IOException {
    DataType struct =
        DataType.createStruct(List.of(new Field("a", DataType.createArray(DataType.DOUBLE))));
    List<Field> fields =
        Stream.of(
                DataType.BOOLEAN,
                DataType.BIGINT,
                DataType.createDecimal(38, 20),
                DataType.DATE,
                DataType.TIMESTAMP,
                DataType.TIMESTAMP_NTZ,
                DataType.STRING,
                DataType.BINARY,
                DataType.INT,
                struct)
            .map(type -> new Field("c", type))
            .toList();
    List<Object> row =
        Arrays.asList(
            true,
            Long.MIN_VALUE,
            new BigDecimal("0.00000000000000000010"),
            LocalDate.of(1, 1, 1),
            Instant.parse("1969-12-31T23:59:59.999999Z"),
            LocalDateTime.of(2027, 1, 7, 0, 0),
            "\"\n😀".repeat(7_000_000),
            new byte[] {0, -1},
            null,
            List.of(
                Arrays.asList(-0.0, Double.NaN, Double.NEGATIVE_INFINITY, Double.MIN_VALUE, null)));
    ByteArrayOutputStream json = new ByteArrayOutputStream();
    try (JsonGenerator generator = Serialization.JSON.createGenerator(json)) {
      ResultJson.writeValue(generator, List.of(row));
    }
    String url =
        startLeader(
            exchange -> {
              if (exchange.getRequestURI().getPath().endsWith("/result")) {
                sendBytes(exchange, 200, json.toByteArray());
              } else {
                sendJson(exchange, 200, createStatus(fields));
              }
            });
    List<Object> values = new ArrayList<>();

    new LinealClient(List.of(url), null, null, Duration.ZERO).readResult("job", 0, values::addAll);

    assertThat(Arrays.deepEquals(values.toArray(), row.toArray())).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {"127.0.0.1:7400", "ftp://host", "http://", "http://host:port", "http://a b"})
  void refusesAMalformedUrl(String url) {
    assertThatThrownBy(() -> new LinealClient(List.of(url), null))
        .hasFieldOrPropertyWithValue("code", ErrorCode.INVALID_ARGUMENT);
  }

  private String startLeader(HttpHandler apiHandler) throws IOException {
    return startServer(createReadiness(true, "cluster"), apiHandler);
  }

  private String startServer(Map<String, Object> readiness, HttpHandler apiHandler)
      throws IOException {
    HttpServer server =
        HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange ->
            sendJson(exchange, readiness.get("leader").equals(true) ? 200 : 503, readiness));
    server.createContext("/api", apiHandler);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
    servers.add(server);
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  private static Map<String, Object> createReadiness(
      boolean isLeader, String clusterId, String... coordinatorUrls) {
    return new ConcurrentHashMap<>(
        Map.of("leader", isLeader, "cluster_id", clusterId, "coordinator_urls", coordinatorUrls));
  }

  private static void sendError(HttpExchange exchange, int statusCode, ErrorCode code)
      throws IOException {
    sendJson(exchange, statusCode, new ApiError(code, code.getCategory(), "refused"));
  }

  private static JobStatus createStatus(List<Field> resultSchema) {
    return new JobStatus(
        "job",
        JobState.SUCCEEDED,
        null,
        null,
        "",
        null,
        0,
        0,
        0,
        0,
        List.of(),
        List.of(),
        List.of(),
        Map.of(),
        resultSchema,
        false);
  }

  private static void sendJson(HttpExchange exchange, int statusCode, Object body)
      throws IOException {
    sendBytes(exchange, statusCode, Serialization.JSON.writeValueAsBytes(body));
  }

  private static void sendBytes(HttpExchange exchange, int statusCode, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(statusCode, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
