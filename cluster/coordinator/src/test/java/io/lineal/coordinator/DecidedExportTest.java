package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobService;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A script moves the row 1 from table a to an export, and is interrupted after its decision. */
@Timeout(180)
class DecidedExportTest {
  private static final String ATTEMPT_URI_PART = "/_attempts/";
  private static final String RECORD_URI_PART = "/_lineal-replaceable/";

  private TransactionFixture fixture;
  private TestCluster cluster;
  private FaultyStore store;
  private String sql;

  @BeforeEach
  void createTables(@TempDir Path directory) throws Exception {
    fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY);
    cluster = fixture.cluster;
    store = cluster.createStore();
    sql =
        "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT id FROM a WHERE id = 1; DELETE FROM a WHERE id = 1"
            .formatted(cluster.getUri("archive"));
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"query", "recover", "force"})
  void processThatFinishesTheTransactionPublishesItsExport(String finisher) {
    fixture.killRun(sql, null, "/start.json");
    assertThat(readExport()).isEmpty();

    var transactions = fixture.openTransactions("a");
    switch (finisher) {
      case "query" -> fixture.readRows();
      case "recover" -> transactions.recoverTransactions();
      default -> transactions.forceTransaction(transactions.listTransactions().getFirst().id());
    }

    assertRowIsMoved();
  }

  @ParameterizedTest
  @ValueSource(strings = {"/start.json", "/outcome.json", ATTEMPT_URI_PART})
  void keyedRerunPublishesTheExportOfALostLog(String uriPart) {
    fixture.killRun(sql, "key", uriPart);

    assertThat(fixture.runScript(sql, "key")).isEqualTo("ATTACHED");

    assertRowIsMoved();
  }

  @Test
  void cleanupPublishesTheExportOfAFailedJob() throws InterruptedException {
    JobService service = startCluster();
    store.denyWritesTo(ATTEMPT_URI_PART);
    String jobId = service.submitJob(fixture.createRequest(sql, null)).jobId();
    assertThat(service.waitForJob(jobId, TestCluster.TIMEOUT).state()).isEqualTo(JobState.FAILED);

    store.failWritesTo();

    TestCluster.waitUntil("the export is published", () -> !readExport().isEmpty());
    assertRowIsMoved();
  }

  @Test
  void nextRunPublishesTheExportOfAFailedRun() {
    store.denyWritesTo(ATTEMPT_URI_PART);
    assertThat(fixture.runRequest(store, fixture.createRequest(sql, null)))
        .isEqualTo("ACCESS_DENIED");
    assertThat(readExport()).isEmpty();

    assertThat(fixture.readRows()).isEqualTo("a2 b3");

    assertRowIsMoved();
  }

  @Test
  void queryPublishesTheExportOfAFinishedTransactionWithoutALog() {
    fixture.killRun(sql, null, "/outcome.json");

    fixture.readRows();

    assertRowIsMoved();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "The log of a job without a submission key is lost between its commit and the [publication](exports.md#publication) of its export. It wrote no table, or the jobs that commit to its tables next cannot publish the export",
      effect = "The export stays staged, and the next overwrite of its directory discards it")
  @ExpectedToFail(
      value = "Only the marker in a table leads to the transaction",
      withExceptions = AssertionError.class)
  void exportOfALostLogIsPublishedWithoutAMarker() {
    fixture.killRun(sql.substring(0, sql.indexOf(';')), null, "/outcome.json");

    fixture.readRows();

    assertThat(readExport()).containsExactly("1");
  }

  /** A query must not wait for the store of an export that has its job's cleanup. */
  @Test
  void queryLeavesTheExportOfAFailedJobToItsCluster() throws InterruptedException {
    JobService service = startCluster();
    store.denyWritesTo(ATTEMPT_URI_PART);
    String jobId = service.submitJob(fixture.createRequest(sql, null)).jobId();
    assertThat(service.waitForJob(jobId, TestCluster.TIMEOUT).state()).isEqualTo(JobState.FAILED);
    TestCluster.waitUntil(
        "history has the job",
        () -> cluster.listFiles("state/history-v1").stream().anyMatch(uri -> uri.contains(jobId)));
    store.blockWritesTo(ATTEMPT_URI_PART);

    try {
      String queryId = service.submitJob(fixture.createRequest("TABLE a", null)).jobId();

      assertThat(service.waitForJob(queryId, TestCluster.TIMEOUT).state())
          .isEqualTo(JobState.SUCCEEDED);
    } finally {
      store.releaseWrites();
    }
  }

  @Test
  void clusterPublishesTheExportOfItsLostLog() throws InterruptedException {
    var _ = crashLeader("/outcome.json");
    fixture.deleteDirectory("state");

    Coordinator successor = cluster.startLeader(cluster.createStore());
    successor.getJobService().submitJob(fixture.createRequest("TABLE a", null));

    assertThat(readExport()).containsExactly("1");
  }

  /** The later export has another staging table, as if another tool had written the file. */
  @Test
  void latePublicationKeepsALaterExportToAPartition() {
    store.denyWritesTo(ATTEMPT_URI_PART);
    assertThat(fixture.runRequest(store, fixture.createRequest(sql, null)))
        .isEqualTo("ACCESS_DENIED");
    FaultyStore laterStore = cluster.createStore();
    laterStore.denyWritesTo("_lineal-export-archive" + ATTEMPT_URI_PART);
    String laterSql =
        "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 7"
            .formatted(cluster.getUri("archive/day=1"));
    assertThat(fixture.runRequest(laterStore, fixture.createRequest(laterSql, null)))
        .isEqualTo("SUCCEEDED");

    assertThat(fixture.readRows()).isEqualTo("a2 b3");

    assertThat(readExport("archive/day=1")).containsExactly("7");
    fixture.deleteDirectory("archive");
    assertThat(fixture.readRows()).isEqualTo("a2 b3");
    assertRowIsMoved();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void finishedTransactionKeepsFilesThatFollowItsDecision(boolean isLogLost) {
    if (isLogLost) {
      fixture.killRun(sql, null, "/start.json");
    } else {
      store.crashAfterWriteTo(ATTEMPT_URI_PART);
      fixture.runRequest(store, fixture.createRequest(sql, null));
      assertThat(store.hasCrashed()).isTrue();
    }
    writeFile();

    assertThat(fixture.readRows()).isEqualTo("a2 b3");

    assertThat(readExport()).containsExactly("9");
  }

  @Test
  void latePublicationKeepsAMovedFileWithAnOldModificationTime(@TempDir Path sourceDirectory)
      throws IOException {
    Path source = Files.writeString(sourceDirectory.resolve("other.csv"), "9");
    Files.setLastModifiedTime(source, FileTime.from(Instant.parse("2020-01-01T00:00:00Z")));
    store.denyWritesTo(ATTEMPT_URI_PART);
    assertThat(fixture.runRequest(store, fixture.createRequest(sql, null)))
        .isEqualTo("ACCESS_DENIED");
    Path directory = Files.createDirectories(Uris.convertToPath(cluster.getUri("archive")));
    Files.move(source, directory.resolve("other.csv"));

    assertThat(fixture.readRows()).isEqualTo("a2 b3");

    assertThat(readExport()).containsExactly("9");
  }

  @Test
  void nextLeaderKeepsFilesThatFollowTheDecision() throws InterruptedException {
    String jobId = crashLeader(ATTEMPT_URI_PART);
    writeFile();

    Coordinator successor = cluster.startLeader(cluster.createStore());
    JobStatus status = successor.getJobService().waitForJob(jobId, TestCluster.TIMEOUT);

    assertThat(status.errorMessage()).contains("other.csv, which was written after its decision");
    assertThat(readExport()).containsExactly("9");
    fixture.deleteDirectory("archive");
    TestCluster.waitUntil("the export is published", () -> !readExport().isEmpty());
    assertRowIsMoved();
  }

  /** The first leader has recorded the directory, and dies before its decision. */
  @Test
  void nextLeaderReplacesFilesThatPrecedeTheDecision() throws InterruptedException {
    String jobId = crashLeader(RECORD_URI_PART);
    writeFile();

    Coordinator successor = cluster.startLeader(cluster.createStore());
    JobStatus status = successor.getJobService().waitForJob(jobId, TestCluster.TIMEOUT);

    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertRowIsMoved();
    assertThat(cluster.listFiles("_lineal-export-archive"))
        .noneMatch(uri -> uri.contains(RECORD_URI_PART));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/start.json", "/_started/"})
  void leaderKeepsFilesThatArriveDuringAnOutage(String uriPart) throws InterruptedException {
    JobService service = startCluster();
    AtomicInteger attemptCount = failAndCountWrites(uriPart);
    String jobId = service.submitJob(fixture.createRequest(sql, null)).jobId();
    TestCluster.waitUntil("the step is repeated", () -> attemptCount.get() > 2);
    writeFile();

    store.failWritesTo();
    JobStatus status = service.waitForJob(jobId, TestCluster.TIMEOUT);

    assertThat(status.errorMessage()).contains("other.csv, which was written after its decision");
    assertThat(readExport()).containsExactly("9");
  }

  @Test
  void latePublicationReplacesEarlierFiles() {
    writeFile();
    fixture.killRun(sql, null, "/start.json");

    assertThat(fixture.readRows()).isEqualTo("a2 b3");

    assertRowIsMoved();
  }

  @Test
  void cancelledJobRepeatsItsCatalogUpdateAfterTransientErrors() throws InterruptedException {
    JobService service = startCluster();
    AtomicInteger attemptCount = failAndCountWrites(ATTEMPT_URI_PART);
    String jobId = service.submitJob(fixture.createRequest(sql, null)).jobId();
    TestCluster.waitUntil("the publication has failed", () -> attemptCount.get() > 0);

    service.cancelJob(jobId);
    int cancelCount = attemptCount.get();
    TestCluster.waitUntil("it has failed again", () -> attemptCount.get() > cancelCount + 3);
    store.failWritesTo();

    JobStatus status = service.waitForJob(jobId, TestCluster.TIMEOUT);
    assertThat(status.state()).as(status.errorMessage()).isEqualTo(JobState.SUCCEEDED);
    assertRowIsMoved();
  }

  /** Returns the number of requests to the URIs with {@code uriPart}. */
  private AtomicInteger failAndCountWrites(String uriPart) {
    AtomicInteger requestCount = new AtomicInteger();
    store.failWritesTo(uriPart);
    store.setRequestListener(
        uri -> {
          if (uri.contains(uriPart)) {
            requestCount.incrementAndGet();
          }
        });
    return requestCount;
  }

  /** Writes the row 9 to the export's directory. */
  private void writeFile() {
    cluster
        .createStore()
        .asStore()
        .putObject(
            cluster.getUri("archive/other.csv"), List.of(StandardCharsets.UTF_8.encode("9")));
  }

  /**
   * Runs the script until the first write to a URI with {@code uriPart}, and returns its job id.
   */
  private String crashLeader(String uriPart) throws InterruptedException {
    Coordinator leader = cluster.startLeader(store);
    store.crashAfterWriteTo(uriPart);
    String jobId = leader.getJobService().submitJob(fixture.createRequest(sql, null)).jobId();
    cluster.startWorker(cluster.createStore(), leader);
    TestCluster.waitUntil("the leader crashes", store::hasCrashed);
    leader.close();
    return jobId;
  }

  private JobService startCluster() throws InterruptedException {
    Coordinator leader = cluster.startLeader(store);
    cluster.startWorker(cluster.createStore(), leader);
    return leader.getJobService();
  }

  private void assertRowIsMoved() {
    assertThat(readExport()).containsExactly("1");
    assertThat(fixture.readRows()).isEqualTo("a2 b3");
  }

  private List<String> readExport() {
    return readExport("archive");
  }

  private List<String> readExport(String path) {
    Store reader = cluster.createStore().asStore();
    return reader.listObjects(cluster.getUri(path)).stream()
        .flatMap(
            object -> new String(reader.readObject(object.uri()), StandardCharsets.UTF_8).lines())
        .toList();
  }
}
