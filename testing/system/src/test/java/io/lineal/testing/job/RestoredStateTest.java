package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.backup.Backup;
import io.lineal.client.JobRequest;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.testing.faults.CrashFunctions;
import io.lineal.testing.faults.workload.FunctionJars;
import io.lineal.testsupport.KnownIssue;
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
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Gives a cluster a state directory that is older than its tables. */
@Timeout(120)
class RestoredStateTest {
  private static final String APPEND = "INSERT INTO t SELECT 2";
  private static final String APPEND_AND_EXPIRE =
      "INSERT INTO t SELECT 100; CALL system.expire_snapshots(table => 't', older_than => TIMESTAMP '2100-01-01 00:00:00')";

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;
  private BackupFixture.RequestListener backupListener = (_, _) -> {};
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
  @CsvSource({"INTO, true, [[13]]", "OVERWRITE, true, [[10]]", "OVERWRITE, false, [[10]]"})
  void slowJobContinuesAfterAnotherJobHasWrittenItsTable(
      String mode, boolean isMarked, String expectedRows) throws Exception {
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
    String backupUri =
        fixture.createBackup(isMarked ? backupListener : RestoredStateTest::denyMarkers);
    fixture.startWorker();
    fixture.runJob(APPEND);

    restoreState(backupUri);
    Files.createFile(releaseFile);

    fixture.waitForSuccess(job);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo(expectedRows);
  }

  @Test
  void cancelledOverwriteStaysCancelledAfterACommitToAnotherTable() throws Exception {
    assertThat(restoreCancelledOverwrite("CREATE TABLE u AS SELECT 1 AS id")).isEqualTo("[[1]]");
  }

  @Test
  void cancelledOverwriteKeepsTheRowsOfALaterJob() throws Exception {
    assertThat(restoreCancelledOverwrite(APPEND)).isEqualTo("[[3]]");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "A job that its backup could not mark, as in a backup of 0.4.0, is cancelled afterwards, no commit follows, and only `--state` is restored",
      effect =
          "The job runs after all. `restore` names it; cancel it again before you start the workers")
  @ExpectedToFail(
      value = "The backup and the tables are those of a job that still runs",
      withExceptions = AssertionError.class)
  void cancelledOverwriteStaysCancelledAfterAReadOnlyBackup() throws Exception {
    backupListener = RestoredStateTest::denyMarkers;

    assertThat(restoreCancelledOverwrite("SELECT 1")).isEqualTo("[[1]]");
  }

  @Test
  void unmarkedOverwriteStaysCancelledAfterACommitToAnotherTable() throws Exception {
    backupListener = RestoredStateTest::denyMarkers;

    assertThat(restoreCancelledOverwrite("CREATE TABLE u AS SELECT 1 AS id")).isEqualTo("[[1]]");
  }

  @ParameterizedTest
  @CsvSource({"INTO, [[3]]", "OVERWRITE, [[2]]"})
  void unmarkedJobContinues(String mode, String expectedRows) throws Exception {
    JobStatus job = fixture.submitJob("INSERT %s t SELECT 2".formatted(mode), null);

    restoreState(fixture.createBackup(RestoredStateTest::denyMarkers));

    fixture.waitForSuccess(job);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo(expectedRows);
  }

  /** Like a commit of release 0.4.0, that of another cluster does not list the pending job. */
  @ParameterizedTest
  @CsvSource({
    "INSERT OVERWRITE t SELECT 10, FAILED,    [[3]]",
    "INSERT INTO t SELECT 2,       FAILED,    [[3]]",
    "INSERT INTO t SELECT 10,      SUCCEEDED, [[13]]"
  })
  void unmarkedJobNeitherReplacesNorRepeatsAnotherWritersCommit(
      String sql, JobState expectedState, String expectedRows) throws Exception {
    assertThat(restoreAfterAnotherWriter(sql)).isEqualTo(expectedState);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo(expectedRows);
  }

  private JobState restoreAfterAnotherWriter(String sql) throws Exception {
    String jobId = fixture.submitJob(sql, null).jobId();
    String backupUri = fixture.createBackup(RestoredStateTest::denyMarkers);
    fixture.stopCluster();
    String stateUri = fixture.roots.put(Backup.STATE, getUri("other-state"));
    fixture.startCluster();
    fixture.runJob(APPEND);
    fixture.roots.put(Backup.STATE, stateUri);

    restoreState(backupUri);

    return fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT).state();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "Only `--state` is restored, and a pending job that its backup could not mark would replace or repeat a later commit of release 0.4.0, another cluster, a standalone run or another engine",
      effect =
          "The job fails with `COMMIT_CONFLICT`, even if it had not been cancelled. Submit it again")
  @ExpectedToFail(
      value = "The backup and the tables are those of a cancelled job",
      withExceptions = AssertionError.class)
  void unmarkedOverwriteContinuesAfterAnotherWritersCommit() throws Exception {
    assertThat(restoreAfterAnotherWriter("INSERT OVERWRITE t SELECT 10"))
        .isEqualTo(JobState.SUCCEEDED);
  }

  @Test
  void unmarkedExportOutsideTheBackupKeepsALaterExport() throws Exception {
    Files.createDirectory(directory.resolve("exports"));
    String sql = "INSERT OVERWRITE DIRECTORY '" + getUri("exports/e") + "' USING parquet SELECT ";
    String jobId = fixture.submitJob(sql + "0 AS id", null).jobId();
    String backupUri = fixture.createBackup(RestoredStateTest::denyMarkers);
    fixture.getService().cancelJob(jobId);
    fixture.startWorker();
    fixture.runJob(sql + "5 AS id");

    restoreState(backupUri);

    fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT);
    assertThat(fixture.queryRows("SELECT id FROM parquet.`%s`".formatted(getUri("exports/e"))))
        .isEqualTo("[[5]]");
  }

  @Test
  void relocatedStateKeepsACancellation() throws Exception {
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

    assertThat(fixture.submitJob(APPEND, "key").jobId()).isEqualTo(job.jobId());
  }

  @Test
  void keyWithADataDirectoryOutsideTheBackupIsKnown() throws Exception {
    Files.createDirectory(directory.resolve("bulk"));

    checkKeyOutlivesRestore(
        fixture.createBackup((_, _) -> {}),
        Map.of("t", getUri("warehouse/t") + "?data_directory=" + directory.resolve("bulk")));
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "Only `--state` is restored, a later job with a submission key has its transaction outside the backup's directories, its snapshot has expired, and its table is outside too or has lost that version",
      effect = "The key runs again. Back up each table and data directory with `--include`")
  @ExpectedToFail(
      value = "Nothing that the restore reads names the transaction",
      withExceptions = AssertionError.class)
  void keyOfAnExpiredSnapshotOutsideTheBackupIsKnown() throws Exception {
    String warehouseUri = fixture.roots.remove(Backup.WAREHOUSE);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.roots.put(Backup.WAREHOUSE, warehouseUri);

    checkKeyOutlivesRestore(backupUri, Map.of());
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
    String warehouseUri = fixture.roots.remove(Backup.WAREHOUSE);
    backupListener = (_, _) -> fixture.roots.put(Backup.WAREHOUSE, warehouseUri);

    assertThat(restoreCancelledOverwrite("SELECT 1")).isEqualTo("[[1]]");
  }

  @Test
  void pendingJobContinuesAfterABackupOfTheStateAlone() throws Exception {
    JobStatus job = fixture.submitJob(APPEND, null);
    String warehouseUri = fixture.roots.remove(Backup.WAREHOUSE);
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.roots.put(Backup.WAREHOUSE, warehouseUri);

    restoreState(backupUri);

    fixture.waitForSuccess(job);
  }

  @Test
  void cancelledOverwriteStaysCancelledWithoutItsCleanup() throws Exception {
    // Cleanup lists the job's data files before it deletes anything.
    assertThat(restoreAfterOutage("data")).isEqualTo("[[1]]");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "A job is pending during a backup and is then cancelled, its table is unavailable from then until `--state` is lost, and only `--state` is restored",
      effect = "The job runs after all. Cancel it again before you start the workers")
  @ExpectedToFail(
      value = "Only the lost log had the cancellation",
      withExceptions = AssertionError.class)
  void overwriteThatWasCancelledInAnOutageStaysCancelled() throws Exception {
    assertThat(restoreAfterOutage("metadata")).isEqualTo("[[1]]");
  }

  /** Returns the table's sum after a cancellation during which a link loop hides a directory. */
  private String restoreAfterOutage(String directoryName) throws Exception {
    String jobId = fixture.submitJob("INSERT OVERWRITE t SELECT 0", null).jobId();
    String backupUri = fixture.createBackup((_, _) -> {});
    Path unavailableDirectory = directory.resolve("warehouse/t").resolve(directoryName);
    Path movedDirectory = Files.move(unavailableDirectory, directory.resolve("moved"));
    Files.createSymbolicLink(unavailableDirectory, unavailableDirectory);
    fixture.getService().cancelJob(jobId);
    fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT);
    fixture.stopCluster();
    Files.delete(unavailableDirectory);
    Files.move(movedDirectory, unavailableDirectory);

    restoreState(backupUri);

    fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT);
    return fixture.queryRows("SELECT sum(id) FROM t");
  }

  @Test
  void cleanupOfACancelledJobDeletesItsBackupMarker() throws Exception {
    String jobId = fixture.submitJob("INSERT OVERWRITE t SELECT 0", null).jobId();
    fixture.createBackup((_, _) -> {});
    Path marker = directory.resolve("warehouse/t/metadata/lineal-" + jobId + "/_backed-up");
    assertThat(marker).exists();

    fixture.getService().cancelJob(jobId);

    while (Files.exists(marker)) {
      Thread.sleep(10);
    }
  }

  @Test
  void cancelledOverwriteOfAnUnchangedTableStaysCancelled() throws Exception {
    assertThat(restoreCancelledOverwrite("SELECT 1")).isEqualTo("[[1]]");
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
    String backupUri = fixture.createBackup(backupListener);
    fixture.getService().cancelJob(jobId);
    assertThat(fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT).state())
        .isEqualTo(JobState.CANCELLED);
    fixture.startWorker();
    fixture.runJob(laterSql);
    fixture.stopCluster();
    // Ends the cleanup, which closes the job's transaction and then deletes that decision.
    Directories.deleteRecursively(directory.resolve("warehouse/t/metadata/lineal-" + jobId));

    restoreState(backupUri);

    fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT);
    return fixture.queryRows("SELECT sum(id) FROM t");
  }

  private void restoreState(String backupUri) throws Exception {
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("state"));
    fixture.roots.put(Backup.STATE, getUri(restoredStateName));
    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.startCluster();
  }

  /** Gives a backup no markers, like one of release 0.4.0 or of a user who can only read. */
  private static void denyMarkers(String methodName, String uri) {
    if (methodName.startsWith("put") && uri.endsWith("/_backed-up") && !uri.contains("/backup-")) {
      throw new LinealException(ErrorCode.ACCESS_DENIED, "Cannot write " + uri);
    }
  }

  private String getUri(String name) {
    return Uris.convertToUri(directory.resolve(name));
  }
}
