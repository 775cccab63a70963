package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.cli.backup.Backup;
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

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;

  @BeforeEach
  void setUp() throws Exception {
    fixture = new BackupFixture(directory, Map.of(), getUri("state"), getUri("warehouse"));
    Files.createFile(Files.createDirectory(directory.resolve("external")).resolve("file"));
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 1 AS id");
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
            formatExport() + "; CREATE TABLE m AS SELECT 1 AS id",
            formatExport() + "; CREATE VIEW v AS SELECT 1 AS id");
    scripts.forEach(this::runKeyedJob);

    restoreWarehouse(backupUri);

    checkKeyReportsSuccess(earlierSql);
    scripts.forEach(this::checkKeyIsRefused);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keyDoesNotReportAnAlterationWhoseTransactionIsOutsideTheWarehouse(boolean backupHasState)
      throws Exception {
    String backupUri = createBackup(backupHasState);
    String sql = formatExport() + "; ALTER TABLE t ADD COLUMN name STRING";
    runKeyedJob(sql);
    checkKeyReportsSuccess(sql);

    restoreWarehouse(backupUri);

    checkKeyIsRefused(sql);
  }

  @Test
  void newerBackupReturnsAKeyThatAnOlderOneHasUndone() throws Exception {
    String olderUri = createBackup(true);
    runKeyedJob(APPEND);
    String newerUri = createBackup(true);
    restoreWarehouse(olderUri);
    checkKeyIsRefused(APPEND);

    restoreWarehouse(newerUri);

    checkKeyReportsSuccess(APPEND);
  }

  @Test
  void keyReportsACommitToATableThatWasDroppedSince() {
    String sql = formatExport() + "; " + APPEND;
    runKeyedJob(sql);

    fixture.runJob("DROP TABLE t");

    checkKeyReportsSuccess(sql);
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "INSERT INTO t SELECT 2; %s",
        "%s; INSERT INTO t SELECT 2",
        "INSERT INTO t SELECT 2; COMMIT; %s"
      })
  void laterKeyWithAnExportRunsAfterAFullRestore(String template) throws Exception {
    fixture.runJob(formatExport());
    String backupUri = createBackup(true);
    String sql = template.formatted(formatExport());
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

  private void runKeyedJob(String sql) {
    fixture.waitForSuccess(fixture.submitJob(sql, sql));
  }

  private void checkKeyReportsSuccess(String sql) {
    JobStatus job = fixture.submitJob(sql, sql);
    assertThat(job.attached()).isTrue();
    assertThat(job.state()).isEqualTo(JobState.SUCCEEDED);
  }

  private void checkKeyIsRefused(String sql) {
    assertThatThrownBy(() -> fixture.submitJob(sql, sql), "%s", sql)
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
