package io.lineal.testing.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.testing.process.LinealCommand;
import io.lineal.testing.process.ProcessCluster;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntSupplier;
import java.util.function.Predicate;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A cluster commits to a REST catalog that stops accepting its token. */
@Timeout(120)
class CatalogTokenTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  @TempDir static Path directory;
  private static RestCatalogServer catalog;
  private static ProcessCluster cluster;
  private static JobService client;

  @BeforeAll
  static void startCatalogAndCluster() throws Exception {
    catalog = new RestCatalogServer(Uris.convertToUri(directory.resolve("warehouse")));
    LinealCommand command =
        new LinealCommand(
            Map.of(
                "LINEAL_CATALOG_URL", catalog.getUrl(),
                "LINEAL_CATALOG_TOKEN_FILE", directory.resolve("token").toString(),
                "LINEAL_CATALOG_RENEWAL_SECONDS", "1"));
    cluster =
        new ProcessCluster(
            command, directory.resolve("cluster"), "--workers=1", "--worker-cores=1");
    client = cluster.createClient();
  }

  @AfterAll
  static void stopCatalogAndCluster() throws Exception {
    try (RestCatalogServer _ = catalog;
        ProcessCluster _ = cluster) {
      // Closes whichever of the two was started.
    }
  }

  @BeforeEach
  void resetToken() throws Exception {
    Files.writeString(directory.resolve("token"), "old\n");
  }

  @Test
  void renewedTokenCompletesADeniedCommit() throws Exception {
    AtomicBoolean expired = new AtomicBoolean();
    var commitMatcher = createCommitMatcher("renewed");
    catalog.setGate(
        request -> {
          if (commitMatcher.test(request) && !expired.getAndSet(true)) {
            writeToken("new\n");
          }
          return request.authorization().equals(expired.get() ? "Bearer new" : "Bearer old")
              ? 0
              : 401;
        });

    JobStatus status = client.waitForJob(submitWrite("renewed"), TIMEOUT);

    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertThat(expired).isTrue();
    assertThat(countRows("renewed")).isEqualTo(100L);
  }

  @Test
  void denialThatTheTableCannotConfirmEndsTheJobWithAnUnknownOutcome() throws Exception {
    String table = "unconfirmed";
    // A denied rename would need no confirmation.
    denyFromFirstCommit(
        request ->
            request.method().equals("POST") && request.path().contains("/tables/_lineal_new_"),
        true,
        () -> 401);

    JobStatus status = client.waitForJob(submitWrite(table), TIMEOUT);

    assertThat(status.errorCode()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
    assertThat(status.errorMessage()).contains("HTTP 401").doesNotContain("changed nothing");
    assertThat(listDataFiles(table)).isNotEmpty();
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403})
  void lastingDenialEndsTheJobAndDeletesItsFiles(int statusCode) throws Exception {
    String table = "denied_" + statusCode;
    denyFromFirstCommit(createCommitMatcher(table), false, () -> statusCode);

    JobStatus status = client.waitForJob(submitWrite(table), TIMEOUT);

    assertThat(status.errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
    assertThat(status.errorMessage()).contains("changed nothing", "HTTP " + statusCode);
    // Cleanup follows the job's end; the class's timeout fails the test if it never does.
    while (!listDataFiles(table).isEmpty()) {
      Thread.sleep(20);
    }
  }

  @Test
  void denialBeforeTheCommitIsPreparedEndsTheJob() {
    AtomicBoolean planned = new AtomicBoolean();
    catalog.setGate(
        request -> planned.getAndSet(planned.get() || request.method().equals("POST")) ? 401 : 0);

    JobStatus status = client.waitForJob(submitWrite("unprepared"), TIMEOUT);

    assertThat(status.errorCode()).isEqualTo(ErrorCode.ACCESS_DENIED);
    assertThat(status.errorMessage()).contains("HTTP 401");
  }

  @Test
  void denialAfterAnUnknownOutcomeKeepsTheJobAndItsFiles() throws Exception {
    AtomicBoolean answered = new AtomicBoolean();
    Semaphore denials = new Semaphore(0);
    denyFromFirstCommit(
        createCommitMatcher("unknown"),
        false,
        () -> {
          denials.release();
          return answered.getAndSet(true) ? 403 : 503;
        });
    String jobId = submitWrite("unknown");

    // Attempts are at least 500 ms apart, so these outlast the renewal timeout.
    denials.acquire(6);
    assertThat(client.getJobStatus(jobId).state().isTerminal()).isFalse();
    assertThat(listDataFiles("unknown")).isNotEmpty();
    catalog.setGate(_ -> 0);

    assertThat(client.waitForJob(jobId, TIMEOUT).state()).isEqualTo(JobState.SUCCEEDED);
    assertThat(countRows("unknown")).isEqualTo(100L);
  }

  private static void denyFromFirstCommit(
      Predicate<RestCatalogServer.Request> commitMatcher,
      boolean deniesReads,
      IntSupplier statusCode) {
    AtomicBoolean committing = new AtomicBoolean();
    catalog.setGate(
        request -> {
          boolean isCommit = commitMatcher.test(request);
          committing.compareAndSet(false, isCommit);
          return isCommit || (deniesReads && committing.get()) ? statusCode.getAsInt() : 0;
        });
  }

  /** A new table is published by the rename that follows its creation; other renames are probes. */
  private static Predicate<RestCatalogServer.Request> createCommitMatcher(String table) {
    AtomicBoolean hasTransitTable = new AtomicBoolean();
    return request ->
        request.method().equals("POST")
            && (hasTransitTable.getAndSet(request.path().contains("/tables/_lineal_new_"))
                ? request.path().endsWith("/tables/rename")
                : request.path().endsWith("/tables/" + table));
  }

  private static void writeToken(String token) {
    try {
      Files.writeString(directory.resolve("token"), token);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String submitJob(String sql) {
    String warehouse = catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
    return client.submitJob(new JobRequest(sql, Map.of(), warehouse)).jobId();
  }

  private static String submitWrite(String table) {
    return submitJob("INSERT OVERWRITE " + table + " SELECT id FROM range(100)");
  }

  private static Object countRows(String table) {
    String jobId = client.waitForJob(submitJob("SELECT count(id) FROM " + table), TIMEOUT).jobId();
    List<List<Object>> rows = new ArrayList<>();
    client.readResult(jobId, 0, rows::add);
    return rows.getFirst().getFirst();
  }

  private static List<String> listDataFiles(String table) {
    try (Stores store = Stores.create()) {
      return store.listObjects(Uris.convertToUri(directory.resolve("warehouse"))).stream()
          .map(Store.ObjectInfo::uri)
          .filter(uri -> uri.matches(".*/" + table + "/.*\\.parquet"))
          .toList();
    }
  }
}
