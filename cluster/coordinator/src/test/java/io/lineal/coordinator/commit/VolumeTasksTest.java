package io.lineal.coordinator.commit;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.cleanup.CleanupTasks;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Volume;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.storage.file.VolumeGuard;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A new leader, whose timeouts are zero, finds an empty directory in place of a job's volume. */
class VolumeTasksTest {
  private static final Event CHECKED = new Event.VolumesChecked("job", 1);

  private final Store store = Stores.create();
  private Path warehouse;
  private Path disk;
  private StateLayout layout;
  private Volume volume;

  @BeforeEach
  void pinAndUnmountVolume(@TempDir Path directory) throws IOException {
    warehouse = directory.resolve("warehouse");
    layout = new StateLayout(Uris.convertToUri(directory.resolve("state")));
    volume = new VolumeGuard(store).pinVolume(Uris.convertToUri(warehouse));
    disk = Files.move(warehouse, directory.resolve("disk"));
    Files.createDirectory(warehouse);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void jobAndCleanupWaitForTheVolume(boolean hasOtherFileSystem, boolean isArchived)
      throws IOException {
    if (hasOtherFileSystem) {
      // This mount never returns, so the move below is a restore without the former mount.
      volume = new Volume(volume.rootUri(), volume.id(), "server:/lake[/] on /lake type nfs");
      Files.createDirectory(warehouse.resolve("other"));
    }

    assertThat(checkVolumes(Duration.ZERO))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(cleanJob(isArchived)).isEqualTo(new Event.CleanupFinished("job", false));
    assertThat(store.listObjects(volume.rootUri())).isEmpty();

    Directories.deleteRecursively(warehouse);
    Files.move(disk, warehouse);
    assertThat(checkVolumes(Duration.ZERO)).isEqualTo(CHECKED);
    assertThat(cleanJob(isArchived)).isEqualTo(new Event.CleanupFinished("job", true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedVolumeIsAnOutageOnlyUntilTheTimeout(boolean isCreatedAgain) throws IOException {
    Files.delete(warehouse);
    if (isCreatedAgain) {
      new VolumeGuard(store).pinVolume(volume.rootUri());
    }

    assertThat(checkVolumes(Duration.ofDays(1)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(checkVolumes(Duration.ZERO))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TABLE_NOT_FOUND);
    assertThat(cleanJob(false)).isEqualTo(new Event.CleanupFinished("job", true));
    assertThat(Files.exists(warehouse)).isEqualTo(isCreatedAgain);
  }

  private Event checkVolumes(Duration timeout) {
    JobSubmission job =
        new JobSubmission("job", null, createPlan(), layout.rootUri(), 0, encodeAttachment());
    return new VolumeTasks(
            store,
            layout.rootUri(),
            new CommitTimeouts(timeout, CoordinatorClock.SYSTEM),
            CoordinatorClock.SYSTEM)
        .checkVolumes(new Command.CheckVolumes(job, 1));
  }

  private Event cleanJob(boolean isArchived) {
    JobStatus status =
        new JobStatus(
            "job",
            JobState.CANCELLED,
            null,
            null,
            "",
            null,
            0,
            0,
            0,
            0,
            List.of(),
            List.of(),
            List.of(),
            Map.of(),
            null,
            false);
    EndedJob job =
        new EndedJob(
            status,
            0,
            layout.rootUri(),
            encodeAttachment(),
            List.of(),
            List.of(),
            List.of(),
            List.of());
    if (isArchived) {
      new JobHistory(store, layout).persistJob(new JobRecord(status, job.attachment(), List.of()));
    }
    return new CleanupTasks(
            store,
            layout,
            new CoordinatorMetrics(),
            new CommitTimeouts(Duration.ZERO, CoordinatorClock.SYSTEM),
            CoordinatorClock.SYSTEM)
        .finishJob(new Command.CleanJob(isArchived ? job.removeDetails() : job, true, true));
  }

  private String encodeAttachment() {
    return JobAttachment.describePlan("", createPlan(), layout.rootUri()).encodeText();
  }

  private JobPlan createPlan() {
    return new JobPlan("", List.of(), Settings.DEFAULT, 0, List.of()).withVolumes(List.of(volume));
  }
}
