package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.cli.backup.Backup;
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

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;
  private BackupFixture.RequestListener backupListener = (_, _) -> {};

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

  @Test
  void cancelledOverwriteStaysCancelledAfterACommitToAnotherTable() throws Exception {
    assertThat(restoreCancelledOverwrite("CREATE TABLE u AS SELECT 1 AS id")).isEqualTo("[[1]]");
  }

  @Test
  void cancelledOverwriteKeepsTheRowsOfALaterJob() throws Exception {
    assertThat(restoreCancelledOverwrite(APPEND)).isEqualTo("[[3]]");
  }

  @Test
  void cancelledOverwriteStaysCancelledAfterAReadOnlyBackup() throws Exception {
    backupListener =
        (methodName, uri) -> {
          if (methodName.startsWith("put")
              && uri.contains("/warehouse/t/metadata/")
              && !uri.contains("/backup-")) {
            throw new LinealException(ErrorCode.ACCESS_DENIED, "Cannot write " + uri);
          }
        };

    assertThat(restoreCancelledOverwrite("SELECT 1")).isEqualTo("[[1]]");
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
  @KnownIssue(
      category = KnownIssue.Category.LOST_DATA,
      trigger =
          "A job is pending during a backup and is then cancelled, `--state` is lost before the job's cleanup has reached its table, and only `--state` is restored",
      effect = "The job runs after all. Cancel it again before you start the workers")
  @ExpectedToFail(
      value = "Only the lost log had the cancellation",
      withExceptions = AssertionError.class)
  void cancelledOverwriteStaysCancelledWithoutItsCleanup() throws Exception {
    String jobId = fixture.submitJob("INSERT OVERWRITE t SELECT 0", null).jobId();
    String backupUri = fixture.createBackup((_, _) -> {});
    fixture.getService().cancelJob(jobId);
    fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT);
    fixture.stopCluster();
    // Returns the job's directory to its state before the cleanup.
    Path jobDirectory = directory.resolve("warehouse/t/metadata/lineal-" + jobId);
    Directories.deleteRecursively(jobDirectory);
    Files.createFile(Files.createDirectories(jobDirectory).resolve("_backed-up"));

    restoreState(backupUri);

    fixture.getService().waitForJob(jobId, BackupFixture.JOB_TIMEOUT);
    assertThat(fixture.queryRows("SELECT sum(id) FROM t")).isEqualTo("[[1]]");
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
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A coordinator starts while the file system of `--state` is not mounted, and neither `/etc/fstab` nor a mount unit lists it",
      effect =
          "It starts a new cluster, in which a used submission key runs again unless a table still has a snapshot of its job")
  @ExpectedToFail(
      value = "An empty mount point looks like a new directory",
      withExceptions = AssertionError.class)
  void emptyMountPointRunsNoKeyOfAnExpiredSnapshotAgain() throws Exception {
    checkKeyOutlivesState(
        "INSERT INTO t SELECT 100; CALL system.expire_snapshots(table => 't', older_than => TIMESTAMP '2100-01-01 00:00:00')");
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
    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.startCluster();
  }
}
