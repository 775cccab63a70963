package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.backup.Backup;
import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.testing.faults.CrashFunctions;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testsupport.KnownIssue;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Gives a cluster a state directory that is older than its tables. */
@Timeout(120)
class RestoredStateTest {
  private static final String APPEND = "INSERT INTO t SELECT 2";
  private static final String APPEND_AND_EXPIRE =
      "INSERT INTO t SELECT 100; CALL system.expire_snapshots(table => 't', older_than => TIMESTAMP '2100-01-01 00:00:00')";

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;
  private boolean usesRestoreCommand = true;
  private boolean backupHasWarehouse = true;
  private String restoredStateName = "state";

  /** Leaves the cluster without a worker, so that a job stays pending. */
  @BeforeEach
  void setUp() throws InterruptedException {
    fixture =
        new BackupFixture(
            directory,
            Map.of(),
            Uris.convertToUri(directory.resolve("state")),
            Uris.convertToUri(directory.resolve("warehouse")));
    fixture.startCluster();
    fixture.runJob("CREATE TABLE t AS SELECT 1 AS id");
    fixture.stopCluster();
    fixture.startCoordinator();
  }

  @Test
  void pendingJobContinuesAndLaterKeysAreKnown() throws Exception {
    String adoptedSql = "INSERT INTO t SELECT 10";
    fixture.submitJob(adoptedSql, "adopted");
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    fixture.waitForSuccess(fixture.submitJob(adoptedSql, "adopted"));
    JobStatus laterJob = fixture.waitForSuccess(fixture.submitJob(APPEND, "later"));
    // The next commit removes the table's marker, which has the key's digest.
    fixture.runJob("INSERT INTO t SELECT 100");

    restoreState(backupUri);

    fixture.waitForSuccess(fixture.submitJob(adoptedSql, "adopted"));
    assertThat(fixture.waitForSuccess(fixture.submitJob(APPEND, "later")).jobId())
        .isEqualTo(laterJob.jobId());
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[113]]");
  }

  @Test
  void pendingJobCommitsToAnUnchangedTable() throws Exception {
    JobStatus job = fixture.submitJob(APPEND, null);

    restoreState(fixture.createBackup((_, _) -> {}));

    fixture.waitForSuccess(job);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[3]]");
  }

  @ParameterizedTest
  @CsvSource({"INTO, [[13]]", "OVERWRITE, [[10]]"})
  void slowJobContinuesAfterAnotherJobHasWrittenItsTable(String mode, String expectedRows)
      throws Exception {
    Path releaseFile = directory.resolve("release");
    Path jar =
        Files.write(directory.resolve("a.jar"), FunctionJars.createJar(CrashFunctions.class));
    String sql =
        "INSERT %s t SELECT wait_for_file(id, '%s') FROM range(10, 11)"
            .formatted(mode, releaseFile);
    JobStatus job =
        fixture
            .getService()
            .submitJob(
                new JobRequest(
                    sql,
                    Map.of(),
                    null,
                    Map.of(),
                    Map.of(),
                    List.of(Uris.convertToUri(jar)),
                    null));
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    fixture.runJob(APPEND);

    restoreState(backupUri);
    Files.createFile(releaseFile);

    fixture.waitForSuccess(job);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource({
    "true,  SELECT 1,                         [[1]]",
    "false, SELECT 1,                         [[1]]",
    "true,  CREATE TABLE u AS SELECT 1 AS id, [[1]]",
    "false, CREATE TABLE u AS SELECT 1 AS id, [[1]]",
    "true,  INSERT INTO t SELECT 2,           [[3]]",
    "false, INSERT INTO t SELECT 2,           [[3]]"
  })
  void cancelledOverwriteWaits(boolean usesCommand, String laterSql, String expectedRows)
      throws Exception {
    usesRestoreCommand = usesCommand;

    assertThat(restoreCancelledOverwrite(laterSql)).isEqualTo(expectedRows);
  }

  @ParameterizedTest
  @CsvSource({
    "INSERT OVERWRITE t SELECT 10, [[10]]",
    "INSERT INTO t SELECT 2,       [[5]]",
    "INSERT INTO t SELECT 10,      [[13]]"
  })
  void jobWaitsAndThenContinuesAfterAnotherWritersCommit(String sql, String expectedRows)
      throws Exception {
    JobStatus job = fixture.submitJob(sql, null);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.stopCluster();
    String stateUri = fixture.roots.put(Backup.STATE, getUri("other-state"));
    fixture.startCluster();
    fixture.runJob(APPEND);
    fixture.roots.put(Backup.STATE, stateUri);

    startRestoredState(backupUri);

    fixture.waitForSuspension(job.jobId());
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[3]]");
    fixture.acceptMismatches();
    fixture.waitForSuccess(job);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo(expectedRows);
  }

  /** The warehouse returns with the state, but the job's directory is not in the backup. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cancelledExportOutsideTheBackupKeepsALaterExport(boolean restoresWarehouse)
      throws Exception {
    Files.createDirectory(directory.resolve("exports"));
    String sql = "INSERT OVERWRITE DIRECTORY '" + getUri("exports/e") + "' USING parquet SELECT ";
    String jobId = fixture.submitJob(sql + "0 AS id", null).jobId();
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.getService().cancelJob(jobId);
    fixture.startWorker();
    fixture.runJob(sql + "5 AS id");

    fixture.restoreBackup(
        backupUri, Backup.STATE, restoresWarehouse ? Backup.WAREHOUSE : Backup.STATE);
    fixture.startCluster();

    fixture.cancelSuspendedJob(jobId);
    fixture.acceptMismatches();
    assertThat(fixture.queryRows("SELECT id FROM parquet.`%s`".formatted(getUri("exports/e"))))
        .isEqualTo("[[5]]");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void relocatedStateKeepsACancellation(boolean usesCommand) throws Exception {
    usesRestoreCommand = usesCommand;
    restoredStateName = "new-state";

    assertThat(restoreCancelledOverwrite(APPEND)).isEqualTo("[[3]]");
  }

  @Test
  void relocatedStateKnowsALaterKey() throws Exception {
    restoredStateName = "new-state";

    checkKeyOutlivesRestore(fixture.createBackup((_, _) -> {}), Map.of());
  }

  @Test
  void stateBelowASymbolicLinkKnowsALaterKey() throws Exception {
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.stopCluster();
    Files.createSymbolicLink(directory.resolve("link"), directory);
    fixture.roots.put(Backup.STATE, getUri("link/state"));
    fixture.startCoordinator();

    checkKeyOutlivesRestore(backupUri, Map.of());
  }

  @ParameterizedTest
  @CsvSource({"state", "new-state"})
  void keyIsKnownInAStateThatWasCopiedByHand(String stateName) throws Exception {
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.startWorker();
    JobStatus job = fixture.waitForSuccess(fixture.submitJob(APPEND, "key"));
    fixture.runJob("INSERT INTO t SELECT 100");
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("state"));
    Files.move(Uris.convertToPath(backupUri).resolve("state"), directory.resolve(stateName));
    fixture.roots.put(Backup.STATE, getUri(stateName));

    fixture.startCluster();

    fixture.acceptMismatches();
    assertThat(fixture.submitJob(APPEND, "key").jobId()).isEqualTo(job.jobId());
  }

  @Test
  void keyWithADataDirectoryOutsideTheBackupIsKnown() throws Exception {
    Files.createDirectory(directory.resolve("bulk"));

    checkKeyOutlivesRestore(
        fixture.createBackup((_, _) -> {}),
        Map.of("t", getUri("warehouse/t") + "?data_directory=" + directory.resolve("bulk")));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void keyOfAnExpiredSnapshotOutsideTheBackupWaits(boolean usesCommand) throws Exception {
    usesRestoreCommand = usesCommand;
    backupHasWarehouse = false;
    String backupUri = createBackup();
    fixture.startWorker();
    JobStatus job = fixture.waitForSuccess(fixture.submitJob(APPEND, "key"));
    fixture.runJob(APPEND_AND_EXPIRE);

    startRestoredState(backupUri);

    BackupFixture.assertKeyWaits(() -> fixture.submitJob(APPEND, "key"));
    assertThat(fixture.getService().listMismatches().getLast().affectedJobIds())
        .contains(job.jobId());
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[103]]");
  }

  private void checkKeyOutlivesRestore(String backupUri, Map<String, String> tables)
      throws Exception {
    JobRequest request = new JobRequest(APPEND, tables, null).withSubmissionKey("key");
    fixture.startWorker();
    JobStatus job = fixture.waitForSuccess(fixture.getService().submitJob(request));
    fixture.runJob(APPEND_AND_EXPIRE);

    restoreState(backupUri);

    assertThat(fixture.getService().submitJob(request).jobId()).isEqualTo(job.jobId());
  }

  @Test
  void cancelledOverwriteStaysCancelledAfterABackupOfTheStateAlone() throws Exception {
    backupHasWarehouse = false;

    assertThat(restoreCancelledOverwrite("SELECT 1")).isEqualTo("[[1]]");
  }

  @Test
  void pendingJobContinuesAfterABackupOfTheStateAlone() throws Exception {
    JobStatus job = fixture.submitJob(APPEND, null);
    backupHasWarehouse = false;

    restoreState(createBackup());

    fixture.waitForSuccess(job);
  }

  /** Cleanup lists the job's data files before it deletes anything. */
  @ParameterizedTest
  @CsvSource({
    "true, t/data",
    "false, t/data",
    "true, t/metadata",
    "false, t/metadata",
    "true, .lineal-counters"
  })
  void overwriteThatWasCancelledInAnOutageWaits(boolean usesCommand, String path) throws Exception {
    usesRestoreCommand = usesCommand;

    assertThat(restoreAfterOutage(path)).isEqualTo("[[1]]");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "A pending job is cancelled, its whole warehouse is unavailable from then until `--state` is lost, and another tool than `lineal restore` restores only `--state`",
      effect = "The job runs after all. Cancel it again before you start the workers")
  @ExpectedToFail(
      value = "The state and the warehouse are those of a crash before the cancellation",
      withExceptions = AssertionError.class)
  void overwriteThatWasCancelledWithoutItsCounterWaitsAfterACopy() throws Exception {
    usesRestoreCommand = false;

    assertThat(restoreAfterOutage(".lineal-counters")).isEqualTo("[[1]]");
  }

  /** Returns the table's sum after a cancellation during which a link loop hides a directory. */
  private String restoreAfterOutage(String path) throws Exception {
    String jobId = fixture.submitJob("INSERT OVERWRITE t SELECT 0", null).jobId();
    String backupUri = fixture.createBackup((_, _) -> {});
    Path unavailableDirectory = directory.resolve("warehouse").resolve(path);
    Path movedDirectory = Files.move(unavailableDirectory, directory.resolve("moved"));
    Files.createSymbolicLink(unavailableDirectory, unavailableDirectory);
    fixture.getService().cancelJob(jobId);
    fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT);
    fixture.stopCluster();
    Files.delete(unavailableDirectory);
    Files.move(movedDirectory, unavailableDirectory);

    return restoreAndCancel(backupUri, jobId);
  }

  @Test
  void cancelledJobWaitsIfItsWarehouseIsMountedAfterTheLeaderHasStarted() throws Exception {
    String jobId = fixture.submitJob("INSERT OVERWRITE t SELECT 0", null).jobId();
    String backupUri = createBackup();
    fixture.getService().cancelJob(jobId);
    fixture.copyFromBackup(backupUri, Backup.STATE);
    Path warehouse = directory.resolve("warehouse");
    Path disk = Files.move(warehouse, directory.resolve("disk"));
    Files.createDirectory(warehouse);
    fixture.startCluster();
    // The leader has begun its comparison before it runs this query.
    assertThat(fixture.queryRows("SELECT 1")).isEqualTo("[[1]]");

    Files.move(disk, warehouse, StandardCopyOption.ATOMIC_MOVE);

    assertThat(fixture.cancelSuspendedJob(jobId).state()).isEqualTo(JobState.CANCELLED);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void emptyMountPointRunsNoKeyAgain() throws Exception {
    checkKeyOutlivesState("INSERT INTO t SELECT 100");
  }

  private void checkKeyOutlivesState(String laterSql) throws Exception {
    fixture.startWorker();
    fixture.waitForSuccess(fixture.submitJob(APPEND, "key"));
    fixture.runJob(laterSql);
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("state"));

    fixture.startCluster();

    assertThat(fixture.submitJob(APPEND, "key").attached()).isTrue();
  }

  /** Returns the table's sum once the restored job has ended. */
  private String restoreCancelledOverwrite(String laterSql) throws Exception {
    String jobId = fixture.submitJob("INSERT OVERWRITE t SELECT 0", null).jobId();
    String backupUri = createBackup();
    fixture.getService().cancelJob(jobId);
    assertThat(fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT).state())
        .isEqualTo(JobState.CANCELLED);
    fixture.startWorker();
    fixture.runJob(laterSql);
    fixture.stopCluster();
    // Ends the cleanup, which closes the job's transaction and then deletes that decision.
    Directories.deleteRecursively(directory.resolve("warehouse/t/metadata/lineal-" + jobId));

    return restoreAndCancel(backupUri, jobId);
  }

  private String restoreAndCancel(String backupUri, String jobId) throws Exception {
    startRestoredState(backupUri);
    assertThat(fixture.cancelSuspendedJob(jobId).state()).isEqualTo(JobState.CANCELLED);
    fixture.acceptMismatches();
    return fixture.queryRows("SELECT sum(id) FROM t");
  }

  private String createBackup() {
    String warehouseUri = fixture.roots.get(Backup.WAREHOUSE);
    if (!backupHasWarehouse) {
      fixture.roots.remove(Backup.WAREHOUSE);
    }
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.roots.put(Backup.WAREHOUSE, warehouseUri);
    return backupUri;
  }

  private void restoreState(String backupUri) throws Exception {
    startRestoredState(backupUri);
    fixture.acceptMismatches();
  }

  private void startRestoredState(String backupUri) throws Exception {
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("state"));
    fixture.roots.put(Backup.STATE, getUri(restoredStateName));
    if (usesRestoreCommand) {
      fixture.restoreBackup(backupUri, Backup.STATE);
    } else {
      fixture.copyFromBackup(backupUri, Backup.STATE);
    }
    fixture.startCluster();
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
