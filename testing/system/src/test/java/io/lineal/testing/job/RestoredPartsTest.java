package io.lineal.testing.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.backup.Backup;
import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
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

    restoreParts(backupUri);

    fixture.acceptMismatches();
    fixture.waitForSuccess(pendingJob);
    assertThat(fixture.queryRows("SELECT id FROM t")).isEqualTo("[[2]]");
  }

  @Test
  void cancelledJobWaitsBesideTheWarehouseOfALaterBackup() throws Exception {
    cancelPendingJob();
    String laterBackupUri = fixture.createBackup((_, _) -> {});
    deleteWarehouse();

    restoreParts(laterBackupUri);

    assertThat(fixture.queryRows("SELECT id FROM t")).isEqualTo("[[1]]");
  }

  @Test
  void jobWaitsIfItsKeyBelongsToARerun() throws Exception {
    cancelPendingJob();
    fixture.startWorker();
    fixture.waitForSuccess(fixture.submitJob(OVERWRITE, "key"));

    restoreParts(backupUri);

    assertThat(fixture.queryRows("SELECT id FROM t")).isEqualTo("[[1]]");
  }

  private void cancelPendingJob() throws Exception {
    fixture.getService().cancelJob(pendingJob.jobId());
    assertThat(waitForPendingJob()).isEqualTo(JobState.CANCELLED);
  }

  private void deleteWarehouse() throws Exception {
    fixture.stopCluster();
    Directories.deleteRecursively(directory.resolve("warehouse"));
  }

  private void restoreParts(String warehouseBackupUri) throws Exception {
    fixture.restoreBackup(backupUri, Backup.STATE);
    fixture.restoreBackup(warehouseBackupUri, Backup.WAREHOUSE);
    fixture.startCluster();
    fixture.waitForSuspension(pendingJob.jobId());
  }

  private JobState waitForPendingJob() throws Exception {
    return fixture.getService().waitForJob(pendingJob.jobId(), BackupFixture.JOB_TIMEOUT).state();
  }
}
