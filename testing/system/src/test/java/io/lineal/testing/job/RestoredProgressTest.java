package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.backup.Backup;
import io.lineal.client.JobRequest;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores a part of a backup whose time differs from the progress of a pending job or session. */
@Timeout(120)
class RestoredProgressTest {
  private static final String SWAP_SQL =
      "ALTER VIEW live RENAME TO spare; ALTER VIEW candidate RENAME TO live;"
          + " ALTER VIEW spare RENAME TO candidate";
  private static final String TABLES_ROOT = Backup.INCLUDE_PREFIX + 1;
  private static final String COLORS_SQL = "SELECT * FROM live, candidate";

  @TempDir private Path directory;
  @AutoClose private RestCatalogServer catalog;
  @AutoClose private BackupFixture fixture;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "INSERT INTO t SELECT 2; CREATE OR REPLACE VIEW live AS SELECT 1 AS a | /views/live",
        "INSERT INTO t SELECT 2; COMMIT; SELECT id FROM range(3) | /results/",
        SWAP_SQL + " | /views/live"
      })
  void jobFailsIfTheWarehouseLosesItsChanges(String sql, String rejectedUriPart) throws Exception {
    startCluster(true);
    String backupUri = fixture.createBackup((_, _) -> {});
    JobStatus job = interruptJob(sql, rejectedUriPart);

    restoreWarehouse(backupUri);
    acceptAfterSuspension(job);

    assertThat(waitForJob(job).errorCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
    assertThat(fixture.queryRows("SELECT * FROM t")).isEqualTo("[[1]]");
    assertThat(fixture.queryRows(COLORS_SQL)).isEqualTo("[[blue, green]]");
  }

  @Test
  void jobFindsItsLostCommitAfterABackupWithoutTheState() throws Exception {
    assertConflictAfterBackupWithoutState(
        "INSERT INTO t SELECT 2; CREATE OR REPLACE VIEW live AS SELECT 1 AS a");
  }

  @Test
  void jobWithoutACounterFindsItsLostTable() throws Exception {
    startCluster(true);
    fixture.roots.put(Backup.WAREHOUSE, catalog.getUrl());
    String backupUri = fixture.createBackup((_, _) -> {});
    JobStatus job =
        interruptJob(
            "CREATE TABLE analytics.w AS SELECT 2 AS id; CREATE OR REPLACE VIEW analytics.live AS SELECT 1 AS a",
            "/views/live");

    restoreWarehouse(backupUri);
    acceptAfterSuspension(job);

    assertThat(waitForJob(job).errorCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
    assertThat(fixture.queryRows("SELECT * FROM analytics.live")).isEqualTo("[[blue]]");
  }

  @Test
  void jobFindsItsLostTableAfterABackupWithoutTheState() throws Exception {
    assertConflictAfterBackupWithoutState(
        "CREATE TABLE w AS SELECT 2 AS id; CREATE OR REPLACE VIEW live AS SELECT 1 AS a");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void jobRepeatsItsCatalogUpdateIfItsTransactionIsKept(boolean hasRestCatalog) throws Exception {
    repeatJobAfterRestore(
        hasRestCatalog, "DROP VIEW candidate; CREATE OR REPLACE VIEW live AS SELECT 'red' AS a");

    assertThat(fixture.queryRows("SELECT * FROM candidate")).isNull();
    assertThat(fixture.queryRows("SELECT * FROM live")).isEqualTo("[[red]]");
  }

  @Test
  void jobRepeatsASwapWhosePlaceholderIsKept() throws Exception {
    repeatJobAfterRestore(true, SWAP_SQL);

    assertThat(fixture.queryRows(COLORS_SQL)).isEqualTo("[[green, blue]]");
  }

  @Test
  void jobFailsIfItLosesTheStepsThatFollowABackupDuringItsCatalogUpdate() throws Exception {
    startCluster(true);
    JobStatus job = interruptJob(SWAP_SQL, "/views/candidate");
    String backupUri = fixture.createBackup((_, _) -> {});
    startRejectingCluster("/views/live").await();

    restoreWarehouse(backupUri);
    acceptAfterSuspension(job);

    assertThat(waitForJob(job).errorCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
    assertThat(fixture.queryRows(COLORS_SQL)).isEqualTo("[[blue, green]]");
  }

  @Test
  void jobContinuesOnceTheWarehouseHasAllItsChanges() throws Exception {
    startCluster(true);
    String backupUri = fixture.createBackup((_, _) -> {});
    JobStatus job = interruptJob("INSERT INTO t SELECT 2; " + SWAP_SQL, "/views/live");
    String laterBackupUri = fixture.createBackup((_, _) -> {});

    restoreWarehouse(backupUri);
    restoreWarehouse(laterBackupUri);
    acceptAfterSuspension(job);

    fixture.waitForSuccess(job);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[3]]");
    assertThat(fixture.queryRows(COLORS_SQL)).isEqualTo("[[green, blue]]");
  }

  @ParameterizedTest
  @CsvSource({
    "DROP TABLE u,           SELECT 1",
    "DROP TABLE u,           CREATE TABLE u AS SELECT 5 AS id",
    "INSERT INTO u SELECT 2, DROP TABLE u",
    "CREATE TABLE w AS SELECT 2 AS id; COMMIT; DROP TABLE w, SELECT 1"
  })
  void jobOfARestoredStateAdoptsItsCommitsToDroppedTables(String sql, String laterSql)
      throws Exception {
    startCluster(false);
    fixture.runJob("CREATE TABLE u AS SELECT 1 AS id");
    fixture.stopCluster();
    fixture.startCoordinator();
    JobStatus job = fixture.submitJob("INSERT INTO t SELECT 2; " + sql, null);
    String laterBackupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    fixture.waitForSuccess(job);
    fixture.runJob(laterSql);
    String rows = fixture.queryRows("SELECT * FROM u");

    fixture.restoreBackup(laterBackupUri, Backup.STATE);
    acceptAfterSuspension(job);

    fixture.waitForSuccess(job);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[3]]");
    assertThat(fixture.queryRows("SELECT * FROM u")).isEqualTo(rows);
  }

  @Test
  void restoreOfTheStateMarksItsSessions() throws Exception {
    startCluster(false);
    Path session = Files.createDirectories(directory.resolve("state/sessions-v1/key"));
    Files.writeString(session.resolve("000000000000.json"), "{}");

    fixture.restoreBackup(fixture.createBackup((_, _) -> {}), Backup.STATE);

    assertThat(session.resolve("restored")).exists();
  }

  private void assertConflictAfterBackupWithoutState(String sql) throws Exception {
    startCluster(true);
    String stateUri = fixture.roots.remove(Backup.STATE);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.roots.put(Backup.STATE, stateUri);
    JobStatus job = interruptJob(sql, "/views/live");

    restoreWarehouse(backupUri);
    acceptAfterSuspension(job);

    assertThat(waitForJob(job).errorCode()).isEqualTo(ErrorCode.COMMIT_CONFLICT);
    assertThat(fixture.queryRows(COLORS_SQL)).isEqualTo("[[blue, green]]");
  }

  /** The job succeeds after the backup, and again after the restore of state and warehouse. */
  private void repeatJobAfterRestore(boolean hasRestCatalog, String viewSql) throws Exception {
    startCluster(hasRestCatalog);
    // The backup lacks the directory of e, and the restore omits that of the REST table t.
    Map<String, String> tables = Map.of("e", Uris.convertToUri(directory.resolve("external")));
    fixture.waitForSuccess(submitJob("CREATE TABLE e AS SELECT 1 AS id", tables));
    String name = hasRestCatalog ? "t" : "e";
    fixture.stopCluster();
    fixture.startCoordinator();
    JobStatus job = submitJob("INSERT INTO %s SELECT 2; %s".formatted(name, viewSql), tables);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    fixture.waitForSuccess(job);

    fixture.stopCluster();
    if (hasRestCatalog) {
      BackupFixture.emptyNamespace(catalog, RestCatalogServer.NAMESPACE);
    }
    fixture.restoreBackup(backupUri, Backup.STATE, Backup.WAREHOUSE);
    acceptAfterSuspension(job);

    fixture.waitForSuccess(job);
    fixture.waitForSuccess(submitJob("SELECT assert_true(sum(id) = 3) FROM " + name, tables));
  }

  private void acceptAfterSuspension(JobStatus job) throws InterruptedException {
    fixture.startCluster();
    fixture.waitForSuspension(job.jobId());
    fixture.acceptMismatches();
  }

  private void startCluster(boolean hasRestCatalog) throws Exception {
    String tablesUri = Uris.convertToUri(directory.resolve("tables"));
    String stateUri = Uris.convertToUri(directory.resolve("state"));
    if (hasRestCatalog) {
      catalog = new RestCatalogServer(tablesUri);
      String warehouse = catalog.getUrl() + "?namespace=" + RestCatalogServer.NAMESPACE;
      fixture = new BackupFixture(directory, Map.of(), stateUri, warehouse);
      fixture.roots.put(TABLES_ROOT, tablesUri);
    } else {
      fixture = new BackupFixture(directory, Map.of(), stateUri, tablesUri);
    }
    fixture.startCluster();
    fixture.runJob(
        "CREATE TABLE t AS SELECT 1 AS id; CREATE VIEW live AS SELECT 'blue' AS a;"
            + " CREATE VIEW candidate AS SELECT 'green' AS b");
  }

  private void restoreWarehouse(String backupUri) throws Exception {
    fixture.stopCluster();
    catalog.setGate(_ -> 0);
    BackupFixture.emptyNamespace(catalog, RestCatalogServer.NAMESPACE);
    fixture.restoreBackup(backupUri, Backup.WAREHOUSE, TABLES_ROOT);
  }

  /** Stops the cluster once the catalog or the worker's store has rejected a write of the job. */
  private JobStatus interruptJob(String sql, String rejectedUriPart) throws InterruptedException {
    CountDownLatch rejection = startRejectingCluster(rejectedUriPart);
    JobStatus job = fixture.submitJob(sql, null);
    rejection.await();
    fixture.stopCluster();
    return job;
  }

  private CountDownLatch startRejectingCluster(String uriPart) throws InterruptedException {
    CountDownLatch rejection = new CountDownLatch(1);
    Store store =
        BackupFixture.listenToStore(
            fixture.store,
            (methodName, uri) -> {
              if (uri.contains(uriPart) && !methodName.matches("(read|find|list|delete).*")) {
                rejection.countDown();
                throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Rejected " + uri);
              }
            });
    fixture.stopCluster();
    catalog.setGate(
        request -> {
          if (!request.method().equals("POST") || !request.path().endsWith(uriPart)) {
            return 0;
          }
          rejection.countDown();
          return 503;
        });
    fixture.startCoordinator();
    fixture.startWorker(store);
    return rejection;
  }

  private JobStatus submitJob(String sql, Map<String, String> tables) {
    return fixture.getService().submitJob(new JobRequest(sql, tables, null));
  }

  private JobStatus waitForJob(JobStatus job) {
    return fixture.getService().waitForJob(job.jobId(), BackupFixture.JOB_TIMEOUT);
  }
}
