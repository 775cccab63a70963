package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.backup.Backup;
import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Repeats submission keys after their tables were restored, or while those are missing. */
@Timeout(120)
class RestoredTablesTest {
  private static final String APPEND = "INSERT INTO t SELECT 2";

  /** A transaction is beside its first table, so this puts it outside the warehouse. */
  private static final String EXTERNAL_WRITE = "INSERT INTO e SELECT 2";

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;

  @BeforeEach
  void setUp() throws Exception {
    fixture = new BackupFixture(directory, Map.of(), getUri("state"), getUri("warehouse"));
    Files.createFile(Files.createDirectory(directory.resolve("external")).resolve("file"));
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 1 AS id");
    runKeyedJob("CREATE TABLE e AS SELECT 1 AS id");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keysDoNotReportChangesThatARestoreHasUndone(boolean backupHasState) throws Exception {
    fixture.runJob(
        "CREATE TABLE a AS SELECT 1 AS id, 2 AS email; CREATE TABLE d AS SELECT 1 AS id");
    fixture.runJob("ALTER TABLE t CREATE BRANCH audit; INSERT INTO t.branch_audit SELECT 2");
    String earlierSql = "ALTER TABLE a CREATE TAG earlier";
    runKeyedJob(earlierSql);
    String backupUri = createBackup(backupHasState);
    List<String> scripts =
        List.of(
            "DROP TABLE d",
            "ALTER TABLE a DROP COLUMN email",
            "ALTER TABLE a CREATE TAG later",
            "CALL system.fast_forward('t', 'main', 'audit')",
            "CREATE TABLE n TBLPROPERTIES ('write.data.path' = '%s') AS SELECT 1 AS id"
                .formatted(getUri("external/n")),
            EXTERNAL_WRITE + "; CREATE TABLE m AS SELECT 1 AS id",
            EXTERNAL_WRITE + "; CREATE VIEW v AS SELECT 1 AS id");
    scripts.forEach(this::runKeyedJob);

    restoreWarehouse(backupUri);

    fixture.acceptMismatches();
    checkKeyReportsSuccess(earlierSql);
    scripts.forEach(this::checkKeyIsRefused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyDoesNotReportAnAlterationWhoseTransactionIsOutsideTheWarehouse(boolean backupHasState)
      throws Exception {
    String backupUri = createBackup(backupHasState);
    String sql = EXTERNAL_WRITE + "; ALTER TABLE t ADD COLUMN name STRING";
    runKeyedJob(sql);
    checkKeyReportsSuccess(sql);
    String jobName = "lineal-" + submitKeyedJob(sql).jobId();
    assertThat(directory.resolve("external/e/metadata/" + jobName + "/_transaction-0")).exists();

    restoreWarehouse(backupUri);

    fixture.acceptMismatches();
    checkKeyIsRefused(sql);
  }

  @Test
  void keyDoesNotReportALostAlterationAfterALaterCommit() throws Exception {
    String backupUri = createBackup(false);
    String sql = EXTERNAL_WRITE + "; ALTER TABLE t ADD COLUMN name STRING";
    runKeyedJob(sql);

    restoreWarehouse(backupUri);
    fixture.runJob(APPEND);

    BackupFixture.assertKeyWaits(() -> submitKeyedJob(sql));
    fixture.acceptMismatches();
    checkKeyIsRefused(sql);
  }

  @Test
  void newerBackupReturnsAKeyThatAnOlderOneHasUndone() throws Exception {
    String olderUri = createBackup(true);
    runKeyedJob(APPEND);
    String newerUri = createBackup(true);
    restoreWarehouse(olderUri);
    BackupFixture.assertKeyWaits(() -> submitKeyedJob(APPEND));

    restoreWarehouse(newerUri);

    fixture.acceptMismatches();
    checkKeyReportsSuccess(APPEND);
  }

  @Test
  void keyReportsACommitToATableThatWasDroppedSince() {
    String sql = EXTERNAL_WRITE + "; " + APPEND;
    runKeyedJob(sql);

    fixture.runJob("DROP TABLE t");

    checkKeyReportsSuccess(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT 2; %s",
        "CREATE TABLE n TBLPROPERTIES ('write.data.path' = '%2$s') AS SELECT 1 AS id; INSERT INTO t SELECT 2; %1$s",
        "INSERT INTO t SELECT 2; COMMIT; %s"
      })
  void laterKeyWithAnExportRunsAfterAFullRestore(String template) throws Exception {
    fixture.runJob(formatExport());
    String backupUri = createBackup(true);
    String sql = template.formatted(formatExport(), getUri("external/n"));
    runKeyedJob(sql);

    fixture.restoreBackup(backupUri);
    fixture.startCluster();

    runKeyedJob(sql);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[3]]");
  }

  @Test
  void laterKeyWithAnExportIsKnownAfterARestoreOfTheState() throws Exception {
    String backupUri = createBackup(true);
    String sql = formatExport() + "; " + APPEND;
    runKeyedJob(sql);
    fixture.runJob("INSERT INTO t SELECT 100");

    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.startCluster();

    fixture.acceptMismatches();
    checkKeyReportsSuccess(sql);
  }

  @Test
  void keyReportsItsJobWhileTheWarehouseIsAnEmptyMountPoint() throws Exception {
    runKeyedJob(APPEND);

    Files.move(directory.resolve("warehouse"), directory.resolve("unmounted"));
    Files.createDirectory(directory.resolve("warehouse"));

    checkKeyReportsSuccess(APPEND);
  }

  @Test
  void keyReportsAnExportWhoseStagingTableWasDeleted() throws Exception {
    runKeyedJob(formatExport());
    fixture.stopCluster();

    Directories.deleteRecursively(directory.resolve("external/_lineal-export-daily"));
    fixture.startCluster();

    checkKeyReportsSuccess(formatExport());
  }

  private JobStatus submitKeyedJob(String sql) {
    JobRequest request = new JobRequest(sql, Map.of("e", getUri("external/e")), null);
    return fixture.getService().submitJob(request.withSubmissionKey(sql));
  }

  private void runKeyedJob(String sql) {
    fixture.waitForSuccess(submitKeyedJob(sql));
  }

  private void checkKeyReportsSuccess(String sql) {
    JobStatus job = submitKeyedJob(sql);
    assertThat(job.attached()).isTrue();
    assertThat(job.state()).isEqualTo(JobState.SUCCEEDED);
  }

  private void checkKeyIsRefused(String sql) {
    assertThatThrownBy(() -> submitKeyedJob(sql), "%s", sql)
        .hasMessageContaining("lacks its commit");
  }

  private String createBackup(boolean includesState) {
    if (!includesState) {
      fixture.roots.remove(Backup.STATE);
    }
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.roots.put(Backup.STATE, getUri("state"));
    return backupUri;
  }

  private void restoreWarehouse(String backupUri) throws Exception {
    fixture.restoreBackup(backupUri, Backup.WAREHOUSE);
    fixture.startCluster();
  }

  private String formatExport() {
    return "INSERT OVERWRITE DIRECTORY '%s' USING csv SELECT 1 AS id"
        .formatted(getUri("external/daily"));
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
