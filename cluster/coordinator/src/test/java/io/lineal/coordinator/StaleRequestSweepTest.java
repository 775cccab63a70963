package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.RestCatalogServer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Holds one request of a job's commit, ends the job by a cancellation, changes its objects by a
 * later job, and releases the request, which must then change nothing. With {@code
 * -Dlineal.sweep.stride=1} every request takes its turn.
 */
@Timeout(600)
class StaleRequestSweepTest {
  private static final int STRIDE = Integer.getInteger("lineal.sweep.stride", 12);
  private static final String SETUP_SQL =
      "CREATE TABLE a AS SELECT 1 id; CREATE TABLE b AS SELECT 1 id";

  @TempDir private Path directory;
  private JobService service;
  private String warehouse;
  private int namespaceCount;
  private volatile Runnable requestListener = () -> {};

  static Stream<Arguments> listScripts() {
    List<List<String>> scripts =
        List.of(
            List.of("INSERT INTO a SELECT 2", "INSERT OVERWRITE a SELECT 3"),
            List.of("INSERT INTO c SELECT 2 id", "DROP TABLE IF EXISTS c"),
            List.of(
                "INSERT INTO a SELECT 2; INSERT INTO c SELECT 2 id",
                "DELETE FROM a; DROP TABLE IF EXISTS c"),
            List.of("DROP TABLE a", "INSERT INTO a SELECT 3 id"),
            List.of("CREATE VIEW v AS SELECT 2 id", "DROP VIEW IF EXISTS v"));
    return Stream.concat(
        Stream.of(false, true)
            .flatMap(
                isRest ->
                    scripts.stream().map(sql -> Arguments.of(isRest, sql.get(0), sql.get(1)))),
        Stream.of(Arguments.of(true, "ALTER TABLE a RENAME TO c", "ALTER TABLE c RENAME TO a")));
  }

  @ParameterizedTest
  @MethodSource("listScripts")
  void requestChangesNothingAfterItsJobHasEnded(boolean isRest, String sql, String laterSql)
      throws Exception {
    try (TestCluster cluster = new TestCluster(directory);
        RestCatalogServer server = new RestCatalogServer(cluster.getUri("warehouse"))) {
      FaultyStore store = cluster.createStore();
      store.setRequestListener(
          uri -> {
            if (uri.contains("/warehouse/")
                && isCommitting(Thread.currentThread().getStackTrace())) {
              requestListener.run();
            }
          });
      server.setGate(
          _ -> {
            if (hasCommittingThread()) {
              requestListener.run();
            }
            return 0;
          });
      Coordinator leader = cluster.startLeader(store);
      cluster.startWorker(cluster.createStore(), leader);
      service = leader.getJobService();
      warehouse = isRest ? server.getUrl() + "?namespace=analytics" : cluster.getUri("warehouse");

      String namespace = createTables();
      runScript(namespace, sql);
      List<String> committedState = readState(namespace);
      int requestIndex = 0;
      while (runCase(requestIndex, sql, laterSql, committedState)) {
        requestIndex += STRIDE;
      }
      assertThat(requestIndex).isPositive();
    }
  }

  /** Returns false if the job has no request with {@code requestIndex}. */
  private boolean runCase(
      int requestIndex, String sql, String laterSql, List<String> committedState)
      throws InterruptedException {
    String namespace = createTables();
    List<String> firstState = readState(namespace);
    AtomicInteger requestCount = new AtomicInteger();
    AtomicBoolean isHeld = new AtomicBoolean();
    CompletableFuture<Boolean> release = new CompletableFuture<>();
    requestListener =
        () -> {
          if (requestCount.getAndIncrement() == requestIndex) {
            isHeld.set(true);
            release.join();
          }
        };
    List<String> laterState;
    try {
      String jobId = submitScript(namespace, sql);
      TestCluster.waitUntil(
          "a request is held",
          () -> isHeld.get() || service.getJobStatus(jobId).state().isTerminal());
      requestListener = () -> {};
      if (!isHeld.get()) {
        return false;
      }
      service.cancelJob(jobId);
      JobStatus status = service.waitForJob(jobId, TestCluster.TIMEOUT);
      assertThat(status.errorCode()).as(status.errorMessage()).isIn(null, ErrorCode.CANCELLED);
      assertThat(readState(namespace))
          .as("The state at the job's end, with request %d held", requestIndex)
          .isEqualTo(status.errorCode() == null ? committedState : firstState);
      if (status.errorCode() == null || !sql.contains("RENAME")) {
        runScript(namespace, laterSql);
      }
      laterState = readState(namespace);
    } finally {
      release.complete(true);
    }
    TestCluster.waitUntil("the held step ends", () -> !hasCommittingThread());
    assertThat(readState(namespace))
        .as("The state after the release of request %d", requestIndex)
        .isEqualTo(laterState);
    return true;
  }

  private static boolean hasCommittingThread() {
    return Thread.getAllStackTraces().values().stream()
        .anyMatch(StaleRequestSweepTest::isCommitting);
  }

  private static boolean isCommitting(StackTraceElement[] stack) {
    return Stream.of(stack)
        .map(StackTraceElement::getClassName)
        .anyMatch(name -> name.endsWith(".TransactionTasks") || name.endsWith(".CatalogTasks"));
  }

  private String createTables() {
    String namespace = "n" + ++namespaceCount;
    runScript(null, "CREATE NAMESPACE " + namespace);
    runScript(namespace, SETUP_SQL);
    return namespace;
  }

  /** Returns the names of the tables and views, and the rows of each table. */
  private List<String> readState(String namespace) {
    List<String> state = new ArrayList<>();
    List<String> queries = new ArrayList<>(List.of("SELECT '', 0"));
    service.readResult(
        runScript(namespace, "SHOW VIEWS"), 0, row -> state.add(String.valueOf(row.get(1))));
    service.readResult(
        runScript(namespace, "SHOW TABLES"),
        0,
        row -> {
          state.add(String.valueOf(row.get(1)));
          queries.add("SELECT '%1$s', id FROM %1$s".formatted(row.get(1)));
        });
    service.readResult(
        runScript(namespace, String.join(" UNION ALL ", queries)),
        0,
        row -> state.add(row.toString()));
    return state.stream().sorted().toList();
  }

  private String runScript(String namespace, String sql) {
    JobStatus status = service.waitForJob(submitScript(namespace, sql), TestCluster.TIMEOUT);
    assertThat(status.state().name()).as(sql + ": " + status.errorMessage()).isEqualTo("SUCCEEDED");
    return status.jobId();
  }

  private String submitScript(String namespace, String sql) {
    String script = namespace == null ? sql : "USE %s; %s".formatted(namespace, sql);
    return service.submitJob(new JobRequest(script, Map.of(), warehouse)).jobId();
  }
}
