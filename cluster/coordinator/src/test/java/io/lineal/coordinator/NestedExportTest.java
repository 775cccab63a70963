package io.lineal.coordinator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.coordinator.TransactionFixture.CatalogKind;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.testsupport.KnownIssue;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Exports to a directory and to one of its partitions, which have different staging tables. */
@Timeout(180)
class NestedExportTest {
  private TransactionFixture fixture;

  @BeforeEach
  void exportOldRows(@TempDir Path directory) throws Exception {
    fixture = new TransactionFixture(directory, CatalogKind.DIRECTORY);
    assertThat(fixture.runScript(formatExport("", "replace", "old"), null)).isEqualTo("SUCCEEDED");
  }

  @AfterEach
  void closeFixture() throws Exception {
    fixture.close();
  }

  /** The second job runs while the first has recorded its writes, or builds its directory. */
  @ParameterizedTest
  @CsvSource({
    "'',     dynamic, /day=1, replace, COMMIT_CONFLICT, first",
    "'',     replace, /day=2, replace, COMMIT_CONFLICT, first",
    "'',     append,  /day=1, replace, COMMIT_CONFLICT, first old",
    "/day=1, append,  '',     dynamic, COMMIT_CONFLICT, first old",
    "/day=2, replace, '',     replace, COMMIT_CONFLICT, first old",
    "'',     dynamic, /day=2, replace, SUCCEEDED,       first second",
    "/day=2, replace, '',     dynamic, SUCCEEDED,       first second",
    "'',     append,  /day=1, append,  SUCCEEDED,       first old second",
    "/day=1, replace, /day=2, replace, SUCCEEDED,       first second"
  })
  void exportConflictsOnlyWithAPublicationOfTheSameFiles(
      String firstPath,
      String firstMode,
      String secondPath,
      String secondMode,
      String expectedState,
      String expectedRows) {
    String secondSql = formatExport(secondPath, secondMode, "second");
    String uriPart = firstMode.equals("replace") ? "/_attempts/" : "/_writes/";

    assertThat(runDuring(formatExport(firstPath, firstMode, "first"), uriPart, secondSql))
        .isEqualTo(expectedState);

    assertThat(readExport()).isEqualTo(expectedRows);
    assertThat(fixture.runScript(secondSql, null)).isEqualTo("SUCCEEDED");
    assertThat(fixture.cluster.listFiles("")).noneMatch(uri -> uri.contains("/_lineal-exporting/"));
  }

  @ParameterizedTest
  @ValueSource(strings = {"/decision.json", "/start.json", "/_attempts/"})
  void parentKeepsTheTransactionOfAPartition(String uriPart) {
    String sql = formatExport("/day=2", "replace", "first") + "; INSERT INTO b VALUES (4)";

    assertThat(runDuring(sql, uriPart, formatExport("", "replace", "second")))
        .isEqualTo("COMMIT_CONFLICT");

    assertThat(readExport()).isEqualTo("first old");
    assertThat(fixture.readRows()).isEqualTo("a1 a2 b3 b4");
  }

  @ParameterizedTest
  @CsvSource({
    "/_lineal-exporting/, a1 a2 b3",
    "/start.json, a1 a2 b3 b4",
    "/outcome.json, a1 a2 b3 b4"
  })
  void parentFinishesTheExportOfAKilledRun(String uriPart, String expectedRows) {
    fixture.killRun(
        formatExport("/day=2", "replace", "first") + "; INSERT INTO b VALUES (4)", null, uriPart);

    assertThat(fixture.runScript(formatExport("", "replace", "second"), null))
        .isEqualTo("SUCCEEDED");

    assertThat(readExport()).isEqualTo("second");
    assertThat(fixture.readRows()).isEqualTo(expectedRows);
  }

  /** The query of b publishes the export of the first run. */
  @Test
  void latePublicationIgnoresTheUncommittedFilesOfAPartition() {
    fixture.killRun(
        formatExport("", "replace", "first") + "; INSERT INTO b VALUES (4)", null, "/outcome.json");
    fixture.killRun(formatExport("/day=2", "replace", "second"), null, "/_lineal-exporting/");
    assertThat(readExport()).isEqualTo("old");

    assertThat(fixture.readRows()).isEqualTo("a1 a2 b3 b4");

    assertThat(readExport()).isEqualTo("first");
  }

  @Test
  void latePublicationKeepsTheCommittedFilesOfAPartition() {
    FaultyStore store = fixture.cluster.createStore();
    store.denyWritesTo("/_started/");
    for (String sql :
        List.of(
            formatExport("", "replace", "first") + "; INSERT INTO b VALUES (4)",
            formatExport("/day=2", "replace", "second") + "; INSERT INTO a VALUES (5)")) {
      assertThat(fixture.runRequest(store, fixture.createRequest(sql, null)))
          .isEqualTo("ACCESS_DENIED");
      fixture.deleteDirectory("warehouse/_lineal");
    }

    assertThat(fixture.runScript("TABLE b", null)).isEqualTo("SUCCEEDED");
    assertThat(fixture.runScript("TABLE a", null)).isEqualTo("SUCCEEDED");

    assertThat(readExport()).isEqualTo("old second");
  }

  /** The refused export has withdrawn its announcement, and a query publishes it later. */
  @Test
  void latePublicationPrecedesAnExportToItsPartition() {
    FaultyStore store = fixture.cluster.createStore();
    store.denyWritesTo("/_started/");
    String sql = formatExport("", "dynamic", "first") + "; INSERT INTO b VALUES (4)";
    assertThat(fixture.runRequest(store, fixture.createRequest(sql, null)))
        .isEqualTo("ACCESS_DENIED");
    fixture.deleteDirectory("warehouse/_lineal");

    assertThat(runDuring("TABLE b", "/_writes/", formatExport("/day=1", "append", "second")))
        .isEqualTo("SUCCEEDED");

    assertThat(readExport()).isEqualTo("first second");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A job with a submission key [exports](exports.md#nested-directories) to a partition directory, an export to its parent deletes that partition, and the key is submitted again",
      effect =
          "`COMMIT_CONFLICT` reports a lost commit, although the job has succeeded. Nothing runs")
  @ExpectedToFail(
      value = "The parent deletes the staging table, which looks like a restore",
      withExceptions = AssertionError.class)
  void keyReportsAnExportThatAParentHasReplaced() throws InterruptedException {
    Coordinator leader = fixture.cluster.startLeader(fixture.cluster.createStore());
    fixture.cluster.startWorker(fixture.cluster.createStore(), leader);
    JobService service = leader.getJobService();
    JobRequest request = fixture.createRequest(formatExport("/day=2", "replace", "first"), "key");
    service.waitForJob(service.submitJob(request).jobId(), TestCluster.TIMEOUT);
    fixture.runScript(formatExport("", "replace", "second"), null);

    assertThatCode(() -> service.submitJob(request)).doesNotThrowAnyException();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A job has published its [export](exports.md#nested-directories) to a partition directory, a failover or an outage delays its end, and an export to the parent replaces that partition meanwhile",
      effect = "The job fails with `COMMIT_CONFLICT`. The directory has the parent's export")
  @ExpectedToFail(
      value = "The parent deletes the staging table, which has the marker of the publication",
      withExceptions = AssertionError.class)
  void resumedJobSucceedsAfterAParentHasReplacedItsExport() {
    FaultyStore store = fixture.cluster.createStore();
    AtomicBoolean hasFailed = new AtomicBoolean();
    store.setRequestListener(
        uri -> {
          if (uri.endsWith("/catalog.json") && !hasFailed.getAndSet(true)) {
            fixture.runScript(formatExport("", "replace", "second"), null);
            throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Simulated outage");
          }
        });
    JobRequest request = fixture.createRequest(formatExport("/day=2", "replace", "first"), null);

    assertThat(fixture.runRequest(store, request)).isEqualTo("SUCCEEDED");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A run is killed between the decision and the publication of an overwrite, and the next job [exports](exports.md#nested-directories) to one of the replaced partitions",
      effect = "That job publishes the overwrite, and fails with `COMMIT_CONFLICT`. Run it again")
  @ExpectedToFail(
      value = "The overwrite deletes the job's staged files",
      withExceptions = AssertionError.class)
  void partitionFollowsTheExportOfAKilledRun() {
    fixture.killRun(formatExport("", "replace", "first"), null, "/outcome.json");

    assertThat(fixture.runScript(formatExport("/day=2", "replace", "second"), null))
        .isEqualTo("SUCCEEDED");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "An atomic export replaces a local directory while a job that [exports](exports.md#nested-directories) to one of its partitions has not started its commit",
      effect =
          "That job reports an unmounted directory instead of `COMMIT_CONFLICT`, and can end with `OUTCOME_UNKNOWN`. The directory has the parent's export")
  @ExpectedToFail(
      value = "The exchange removes the directory's identity file",
      withExceptions = AssertionError.class)
  void partitionConflictsWithTheExchangeOfItsParent() {
    FaultyStore store = fixture.cluster.createStore();
    AtomicBoolean hasRun = new AtomicBoolean();
    store.setRequestListener(
        uri -> {
          if (uri.endsWith("/record.json") && !hasRun.getAndSet(true)) {
            String sql =
                formatExport("", "replace", "second").replace("atomic false", "atomic true");
            fixture.runScript(sql, null);
          }
        });
    JobRequest request = fixture.createRequest(formatExport("/day=2", "replace", "first"), null);

    assertThat(fixture.runRequest(store, request)).isIn("SUCCEEDED", "COMMIT_CONFLICT");
  }

  @Test
  void repeatedPartitionFollowsTheExportOfAKilledRun() {
    fixture.killRun(formatExport("", "replace", "first"), null, "/outcome.json");
    String sql = formatExport("/day=2", "replace", "second");
    fixture.runScript(sql, null);

    assertThat(fixture.runScript(sql, null)).isEqualTo("SUCCEEDED");

    assertThat(readExport()).isEqualTo("first second");
  }

  /** Runs {@code secondSql} before the first request of {@code sql} to {@code uriPart}. */
  private String runDuring(String sql, String uriPart, String secondSql) {
    FaultyStore store = fixture.cluster.createStore();
    AtomicBoolean hasRun = new AtomicBoolean();
    AtomicReference<String> state = new AtomicReference<>();
    store.setRequestListener(
        uri -> {
          if (uri.contains(uriPart) && !hasRun.getAndSet(true)) {
            state.set(fixture.runScript(secondSql, null));
          }
        });
    assertThat(fixture.runRequest(store, fixture.createRequest(sql, null))).isEqualTo("SUCCEEDED");
    return state.get();
  }

  /** An export to the whole directory writes its row to day=1. */
  private String formatExport(String path, String mode, String row) {
    String option =
        switch (mode) {
          case "dynamic" -> ", partitionOverwriteMode 'dynamic'";
          case "append" -> ", if_exists 'append'";
          default -> "";
        };
    return "INSERT OVERWRITE DIRECTORY '%s' USING csv OPTIONS (atomic false%s) %s '%s' AS value"
        .formatted(
            fixture.cluster.getUri("daily" + path),
            option,
            path.isEmpty() ? "PARTITIONED BY (day) SELECT 1 AS day," : "SELECT",
            row);
  }

  private String readExport() {
    Store store = fixture.cluster.createStore().asStore();
    return fixture.cluster.listFiles("daily").stream()
        .filter(uri -> uri.contains("/part-") && !uri.contains("/_lineal-export-"))
        .flatMap(uri -> new String(store.readObject(uri), StandardCharsets.UTF_8).lines())
        .sorted()
        .collect(Collectors.joining(" "));
  }
}
