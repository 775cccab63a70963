package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.backup.Backup;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.rest.RestCatalogClient;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.inmemory.InMemoryFileIO;
import org.apache.iceberg.rest.RESTCatalog;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Restores a REST catalog, the state or both, around changes of names, views and namespaces. */
@Timeout(120)
class RestoredCatalogTest {
  private static final String VIEW_SQL = "CREATE VIEW v AS SELECT 1 AS id";

  @TempDir private Path directory;
  @AutoClose private RestCatalogServer catalog;
  @AutoClose private BackupFixture fixture;

  @BeforeEach
  void setUp() throws Exception {
    catalog = new RestCatalogServer(getUri("tables"));
    String warehouse = catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
    fixture = new BackupFixture(directory, Map.of(), getUri("state"), warehouse);
    fixture.roots.put(Backup.INCLUDE_PREFIX + 1, getUri("tables"));
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 1 AS id");
  }

  /** The default namespace of a URL without options is missing, so these jobs have no marks. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyWithoutACounterReportsOnlyTheChangesOfTheRestoredCatalog(boolean restoresLaterBackup)
      throws Exception {
    fixture.stopCluster();
    fixture.roots.put(Backup.WAREHOUSE, catalog.getUrl());
    fixture.startCluster();
    String earlierSql = "CREATE NAMESPACE earlier";
    fixture.waitForSuccess(fixture.submitJob(earlierSql, earlierSql));
    String backupUri = fixture.createBackup((_, _) -> {});
    List<String> scripts =
        List.of(
            "CREATE NAMESPACE n",
            "CREATE TABLE analytics.w AS SELECT 1 AS id",
            "ALTER TABLE analytics.t RENAME TO analytics.u");
    scripts.forEach(sql -> fixture.waitForSuccess(fixture.submitJob(sql, sql)));
    String laterBackupUri = fixture.createBackup((_, _) -> {});

    for (String uri : List.of(backupUri, restoresLaterBackup ? laterBackupUri : backupUri)) {
      fixture.stopCluster();
      BackupFixture.emptyNamespace(catalog, RestCatalogServer.NAMESPACE);
      fixture.restoreBackup(uri, Backup.WAREHOUSE);
    }
    fixture.startCluster();
    fixture.acceptMismatches();

    for (String sql : scripts) {
      if (restoresLaterBackup) {
        assertThat(fixture.submitJob(sql, sql).attached()).isTrue();
      } else {
        assertThatThrownBy(() -> fixture.submitJob(sql, sql)).hasMessageContaining("was restored");
      }
    }
    assertThat(fixture.submitJob(earlierSql, earlierSql).attached()).isTrue();
  }

  @Test
  void cancelledJobWaitsAfterTheCatalogHasDeniedTheComparison() throws Exception {
    fixture.stopCluster();
    fixture.startCoordinator();
    String jobId = fixture.submitJob("INSERT OVERWRITE t SELECT 0", null).jobId();
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.getService().cancelJob(jobId);
    fixture.copyFromBackup(backupUri, Backup.STATE);
    AtomicBoolean isDenied = new AtomicBoolean(true);
    catalog.setGate(
        request ->
            request.path().endsWith("/namespaces/analytics") && isDenied.getAndSet(false)
                ? 403
                : 0);

    fixture.startCluster();

    assertThat(fixture.cancelSuspendedJob(jobId).state()).isEqualTo(JobState.CANCELLED);
    assertThat(isDenied).isFalse();
    assertThat(fixture.queryRows("SELECT id FROM t")).isEqualTo("[[1]]");
  }

  /** A catalog that reads and replaces all properties would lose one of two concurrent updates. */
  @Test
  void concurrentKeysUpdateThePropertiesOneAtATime() {
    AtomicInteger runningCount = new AtomicInteger();
    List<Integer> runningCounts = new CopyOnWriteArrayList<>();
    catalog.setGate(
        request -> {
          if (request.path().endsWith("/properties")) {
            runningCounts.add(runningCount.incrementAndGet());
            LockSupport.parkNanos(Duration.ofMillis(300).toNanos());
            runningCount.decrementAndGet();
          }
          return 0;
        });

    IntStream.range(0, 4)
        .mapToObj(index -> fixture.submitJob("CREATE NAMESPACE n" + index, "key-" + index))
        .toList()
        .forEach(fixture::waitForSuccess);

    assertThat(runningCounts).containsOnly(1);
  }

  @Test
  void keyDoesNotReportAChangeThatARestoreOfTheCatalogHasUndone() throws Exception {
    String earlierSql = "CREATE NAMESPACE earlier";
    fixture.waitForSuccess(fixture.submitJob(earlierSql, earlierSql));
    String backupUri = fixture.createBackup((_, _) -> {});
    List<String> scripts = List.of("CREATE NAMESPACE n", VIEW_SQL, "ALTER TABLE t RENAME TO u");
    scripts.forEach(sql -> fixture.waitForSuccess(fixture.submitJob(sql, sql)));
    fixture.waitForSuccess(fixture.submitJob("SELECT 1", "query"));
    fixture.runJob("DROP NAMESPACE n; DROP VIEW v; ALTER TABLE u RENAME TO t");
    scripts.forEach(sql -> assertThat(fixture.submitJob(sql, sql).attached()).isTrue());

    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    fixture.startCluster();
    scripts.forEach(sql -> BackupFixture.assertKeyWaits(() -> fixture.submitJob(sql, sql)));
    fixture.acceptMismatches();

    for (String sql : scripts) {
      assertThatThrownBy(() -> fixture.submitJob(sql, sql)).hasMessageContaining("was restored");
    }
    assertThat(fixture.submitJob(earlierSql, earlierSql).attached()).isTrue();
    assertThat(fixture.submitJob("SELECT 1", "query").attached()).isTrue();
  }

  @Test
  void jobOfARestoredStateDoesNotRepeatItsChanges() throws Exception {
    // Without a worker, the query keeps the job pending.
    fixture.stopCluster();
    fixture.startCoordinator();
    JobStatus job = fixture.submitJob(VIEW_SQL + "; SELECT count(*) FROM t", null);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    fixture.waitForSuccess(job);
    fixture.runJob("DROP VIEW v");

    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.startCluster();

    assertThat(fixture.cancelSuspendedJob(job.jobId()).state()).isNotEqualTo(JobState.SUCCEEDED);
    fixture.acceptMismatches();
    assertThat(fixture.queryRows("SHOW VIEWS")).isEqualTo("[]");
  }

  @Test
  void pendingJobsChangeTheViewsOfACompleteRestore() throws Exception {
    fixture.runJob(VIEW_SQL + "; CREATE VIEW obsolete AS SELECT 1 AS id");
    fixture.runJob("CREATE OR REPLACE VIEW v AS SELECT 2 AS id");
    fixture.stopCluster();
    fixture.startCoordinator();
    List<JobStatus> jobs =
        List.of(
            fixture.submitJob("INSERT INTO t SELECT 2; DROP VIEW obsolete", null),
            fixture.submitJob(
                "INSERT INTO t SELECT 3; CREATE OR REPLACE VIEW v AS SELECT 3 AS id", null));

    // The second backup has views that a restore has created.
    restoreEverything(fixture.createBackup((_, _) -> {}));
    restoreEverything(fixture.createBackup((_, _) -> {}));
    fixture.startCluster();

    jobs.forEach(fixture::waitForSuccess);
    assertThat(fixture.queryRows("SELECT * FROM obsolete")).isNull();
    assertThat(fixture.queryRows("SELECT * FROM v")).isEqualTo("[[3]]");
    assertThat(fixture.queryRows("SHOW TBLPROPERTIES v")).doesNotContain("lineal.");
    fixture.runJob("DROP VIEW v");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredViewOfAnotherEngineKeepsTheOrderOfItsColumns(boolean replacesOwnView)
      throws Exception {
    fixture.runJob(
        "CREATE TABLE web AS SELECT 1 AS quantity, 200 AS price;"
            + " CREATE TABLE shop AS SELECT 2 AS quantity, 400 AS price");
    if (replacesOwnView) {
      fixture.runJob("CREATE VIEW sales AS SELECT * FROM web");
    }
    try (RESTCatalog other = new RESTCatalog()) {
      other.initialize(
          "other", Map.of("uri", catalog.getUrl(), "io-impl", InMemoryFileIO.class.getName()));
      Namespace namespace = Namespace.of(RestCatalogServer.NAMESPACE);
      other
          .buildView(TableIdentifier.of(namespace, "sales"))
          .withSchema(
              new Schema(
                  Types.NestedField.optional(1, "quantity", Types.IntegerType.get()),
                  Types.NestedField.optional(2, "price", Types.IntegerType.get())))
          .withDefaultNamespace(namespace)
          .withProperty("spark.query-column-names", "quantity,price")
          .withQuery("spark", "SELECT * FROM web UNION ALL SELECT * FROM shop")
          .createOrReplace();
    }
    fixture.runJob("INSERT INTO shop SELECT 0, 0");
    fixture.runJob("ALTER TABLE shop ALTER COLUMN price FIRST");
    String sql = "SELECT sum(quantity), sum(price) FROM sales";
    assertThat(fixture.queryRows(sql)).isEqualTo("[[3, 600]]");

    restoreEverything(fixture.createBackup((_, _) -> {}));
    fixture.startCluster();

    assertThat(fixture.queryRows(sql)).isEqualTo("[[3, 600]]");
    fixture.runJob("ALTER VIEW sales SET TBLPROPERTIES ('team' = 'a')");
    assertThat(fixture.queryRows(sql)).isEqualTo("[[3, 600]]");
  }

  @Test
  void restoreRevertsNamespaces() throws Exception {
    fixture.runJob("CREATE NAMESPACE sales WITH PROPERTIES ('team' = 'before')");
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.runJob("ALTER NAMESPACE sales SET PROPERTIES ('team' = 'after', 'added' = '1')");
    fixture.runJob("CREATE NAMESPACE later; CREATE NAMESPACE later.nested; CREATE NAMESPACE used");
    fixture.runJob("CREATE VIEW used.v AS SELECT 1 AS id");

    restoreEverything(backupUri);

    RestCatalogClient client = new RestCatalogClient(catalog.getUrl());
    assertThat(client.loadNamespace(Namespace.of("sales")))
        .containsEntry("team", "before")
        .doesNotContainKey("added");
    assertThat(client.listNamespaces(Namespace.empty()))
        .containsExactlyInAnyOrder(RestCatalogServer.NAMESPACE, "sales", "used");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "DROP TABLE u",
        "INSERT INTO u SELECT 2; ALTER TABLE u RENAME TO w",
        "CREATE TABLE w AS SELECT 3 AS id; ALTER TABLE u RENAME TO old; ALTER TABLE w RENAME TO u"
      })
  void jobOfARestoredStateAdoptsItsCommitsToRemovedNames(String sql) throws Exception {
    fixture.runJob("CREATE TABLE u AS SELECT 1 AS id");
    fixture.stopCluster();
    fixture.startCoordinator();
    JobStatus job = fixture.submitJob("INSERT INTO t SELECT 2; " + sql, null);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    List<JobStatus.Output> outputs = fixture.waitForSuccess(job).outputs();
    String tables = fixture.queryRows("SHOW TABLES");

    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.startCluster();
    fixture.acceptMismatches();

    assertThat(fixture.waitForSuccess(job).outputs())
        .map(JobStatus.Output::snapshotId)
        .isEqualTo(outputs.stream().map(JobStatus.Output::snapshotId).toList());
    assertThat(fixture.queryRows("SHOW TABLES")).isEqualTo(tables);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[3]]");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A job that is pending during a backup creates a REST table, and `--state` is restored without the table's directory, after a later transaction or the restore of the catalog has removed the table",
      effect =
          "The job ends with `OUTCOME_UNKNOWN`, although it had succeeded. Check its tables before you repeat it")
  @ExpectedToFail(
      value = "A dropped table looks like one that a restore of the catalog has removed",
      withExceptions = AssertionError.class)
  void jobOfARestoredStateAdoptsItsCreationOfADroppedTable() throws Exception {
    fixture.stopCluster();
    fixture.startCoordinator();
    JobStatus job = fixture.submitJob("CREATE TABLE w AS SELECT id FROM t", null);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    fixture.waitForSuccess(job);
    fixture.runJob("DROP TABLE w");

    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.startCluster();
    fixture.acceptMismatches();

    fixture.waitForSuccess(job);
  }

  private void restoreEverything(String backupUri) throws Exception {
    fixture.stopCluster();
    BackupFixture.emptyNamespace(catalog, RestCatalogServer.NAMESPACE);
    fixture.restoreBackup(backupUri);
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
