package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.backup.Backup;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Restores the state, and then the warehouse. */
@Timeout(120)
class RestoredPartsTest {
  private static final String OVERWRITE = "INSERT OVERWRITE t SELECT 2";

  @TempDir private Path directory;
  @AutoClose private BackupFixture fixture;
  private JobStatus pendingJob;
  private String backupUri;

  @BeforeEach
  void setUp() throws Exception {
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
    pendingJob = fixture.submitJob(OVERWRITE, "key");
    backupUri = fixture.createBackup((_, _) -> {});
  }

  @Test
  void pendingJobContinuesIfBothAreFromOneBackup() throws Exception {
    deleteWarehouse();

    assertThat(restoreParts(backupUri)).isEqualTo(JobState.SUCCEEDED);
    assertThat(fixture.queryRows("SELECT id FROM t")).isEqualTo("[[2]]");
  }

  @Test
  void cancelledJobStaysStoppedBesideTheWarehouseOfALaterBackup() throws Exception {
    cancelPendingJob();
    String laterBackupUri = fixture.createBackup((_, _) -> {});
    deleteWarehouse();

    assertThat(restoreParts(laterBackupUri)).isEqualTo(JobState.FAILED);
    assertThat(fixture.queryRows("SELECT id FROM t")).isEqualTo("[[1]]");
  }

  /** The key reports that the rerun's commit is gone, so its user submits the statement again. */
  @Test
  void jobStaysStoppedIfItsKeyBelongsToARerun() throws Exception {
    cancelPendingJob();
    fixture.startWorker();
    fixture.waitForSuccess(fixture.submitJob(OVERWRITE, "key"));

    assertThat(restoreParts(backupUri)).isEqualTo(JobState.FAILED);
    assertThat(fixture.queryRows("SELECT id FROM t")).isEqualTo("[[1]]");
  }

  private void cancelPendingJob() throws Exception {
    Path marker =
        directory.resolve("warehouse/t/metadata/lineal-" + pendingJob.jobId() + "/_backed-up");
    assertThat(marker).exists();
    fixture.getService().cancelJob(pendingJob.jobId());
    assertThat(waitForPendingJob()).isEqualTo(JobState.CANCELLED);
    // The tables show a cancellation once its cleanup has deleted the backup's marker.
    while (Files.exists(marker)) {
      Thread.sleep(10);
    }
  }

  private void deleteWarehouse() throws Exception {
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("warehouse"));
  }

  /** Returns the final state of the pending job. */
  private JobState restoreParts(String warehouseBackupUri) throws Exception {
    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.restoreBackup(warehouseBackupUri, Backup.WAREHOUSE);
    fixture.startCluster();
    return waitForPendingJob();
  }

  private JobState waitForPendingJob() throws Exception {
    return fixture.getService().waitForJob(pendingJob.jobId(), BackupFixture.JOB_TIMEOUT).state();
  }
}
