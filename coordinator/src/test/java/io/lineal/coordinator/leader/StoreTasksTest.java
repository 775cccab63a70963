package io.lineal.coordinator.leader;

import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.client.JobState;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.ExpectedMount;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.table.CommitRequest;
import io.lineal.table.TableCommitter;
import io.lineal.table.WarehouseCatalog;
import io.lineal.table.commit.RecordCopies;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.testsupport.KnownIssue;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A leader loses the warehouse's mount after a commit's preparation. */
class StoreTasksTest {
  private static final JobSubmission JOB =
      new JobSubmission(
          "job", null, new JobPlan("", List.of(), Settings.DEFAULT, 0, List.of()), "", 0, "");

  private final Store store = Stores.create();
  private Path warehouse;
  private StoreTasks tasks;
  private Command.PrepareCommit preparation;
  private Command.PublishCommit publication;

  @BeforeEach
  void prepareCommitAndUnmount(@TempDir Path directory) throws IOException {
    warehouse = directory.resolve("warehouse");
    TableCommitter committer = new TableCommitter(store);
    committer.writeMountProbe("first", planAppend());
    committer.publishCommit(
        committer.prepareCommit(
            new CommitRequest("first", planAppend(), List.of(), List.of(), Map.of())));
    tasks = createTasks(Duration.ZERO);
    preparation =
        new Command.PrepareCommit(
            JOB, 1, 1, planAppend(), List.of(), Map.of(), List.of(), List.of());
    CommitIntent intent = ((Event.CommitPrepared) tasks.prepareCommit(preparation)).intent();
    publication = new Command.PublishCommit(JOB, 2, intent);
    Files.move(warehouse, directory.resolve("disk"));
  }

  @Test
  void missingTableIsAnOutageUntilTheTimeout() {
    StoreTasks waitingTasks = createTasks(Duration.ofDays(1));

    assertThat(waitingTasks.publishCommit(publication))
        .isInstanceOf(Event.CommitOutcomeUnknown.class);
    assertThat(((Event.PrepareFailed) waitingTasks.prepareCommit(preparation)).code())
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
    assertThat(((Event.PrepareFailed) tasks.prepareCommit(preparation)).code())
        .isEqualTo(ErrorCode.TABLE_NOT_FOUND);
    assertThat(warehouse).doesNotExist();
  }

  @Test
  void onlyTheLeaderThatPreparedAnIntentKnowsThatItWasNeverSent() {
    assertThat(createTasks(Duration.ZERO).publishCommit(publication))
        .isInstanceOf(Event.CommitAbandoned.class);
    assertThat(tasks.publishCommit(publication))
        .isInstanceOfSatisfying(
            Event.CommitRefused.class,
            refusal -> assertThat(refusal.message()).contains("changed nothing", "mount"));
  }

  @Test
  void jobWaitsForAMountThatItsLeaderHasLost() throws IOException {
    Files.createDirectory(warehouse);

    assertThat(((Event.PrepareFailed) tasks.prepareCommit(preparation)).code())
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
    assertThat(tasks.publishCommit(publication)).isInstanceOf(Event.CommitOutcomeUnknown.class);

    Files.delete(warehouse);
    Files.move(warehouse.resolveSibling("disk"), warehouse);
    assertThat(tasks.publishCommit(publication))
        .isEqualTo(new Event.CommitResolved("job", 2, true));
  }

  @Test
  void repeatedProbeCheckWritesNothingBelowTheMountPoint() throws IOException {
    Command.WriteMountProbes check = new Command.WriteMountProbes(submitCreation(), 2, true);
    Path disk = Files.move(warehouse, warehouse.resolveSibling("second-disk"));
    assertThat(tasks.writeMountProbes(check))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TABLE_NOT_FOUND);
    Files.createDirectory(warehouse);

    assertThat(tasks.writeMountProbes(check))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(warehouse).isEmptyDirectory();

    Files.move(disk, warehouse, StandardCopyOption.REPLACE_EXISTING);
    assertThat(tasks.writeMountProbes(check)).isInstanceOf(Event.MountProbesWritten.class);
  }

  @Test
  void recordCopyBelowTheMountPointDelaysACreation() throws IOException {
    tasks = createTasks(Duration.ofDays(1));
    JobSubmission job = submitCreation();
    TableTarget target = StoreTasks.listTargets(job).getFirst();
    Command.PrepareCommit creation =
        new Command.PrepareCommit(job, 2, 1, target, List.of(), Map.of(), List.of(), List.of());
    TableCommit commit = ((Event.CommitPrepared) tasks.prepareCommit(creation)).intent().commit();
    byte[] record = Objects.requireNonNull(store.readObject(commit.recordUri()));
    Path disk = Files.move(warehouse, warehouse.resolveSibling("second-disk"));
    RecordCopies.streamCopyUris(target, "job", commit.snapshotId())
        .forEach(uri -> RecordCopies.writeCopy(store, uri, record));

    assertThat(tasks.prepareCommit(creation))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);

    Directories.deleteRecursively(warehouse);
    Files.move(disk, warehouse);
    assertThat(tasks.prepareCommit(creation)).isInstanceOf(Event.CommitPrepared.class);
  }

  @Test
  void creationWaitsIfItsWarehouseIsHiddenDirectlyAfterTheSubmit() throws IOException {
    StoreTasks waitingTasks = createTasks(Duration.ofDays(1));
    Command.WriteMountProbes probes = new Command.WriteMountProbes(submitCreation(), 1, false);
    waitingTasks.addSubmittedJob(probes.job());
    Path disk = Files.move(warehouse, warehouse.resolveSibling("second-disk"));

    assertThat(waitingTasks.writeMountProbes(probes))
        .isInstanceOfSatisfying(
            Event.PrepareFailed.class,
            failure -> assertThat(failure.code()).isEqualTo(ErrorCode.STORE_UNAVAILABLE));
    assertThat(tasks.writeMountProbes(probes))
        .as("after the timeout")
        .isInstanceOf(Event.MountProbesWritten.class);

    Directories.deleteRecursively(warehouse);
    Files.move(disk, warehouse);
    assertThat(waitingTasks.writeMountProbes(probes)).isInstanceOf(Event.MountProbesWritten.class);
  }

  /** Submits a job that creates its table in a new warehouse. */
  private JobSubmission submitCreation() throws IOException {
    Files.createDirectory(warehouse);
    JobSubmission job = createJob(planAppend(), "");
    tasks.addSubmittedJob(job);
    tasks.writeMountProbes(new Command.WriteMountProbes(job, 1, false));
    return job;
  }

  @Test
  void cleanupIsRepeatedAfterAnUnmount() throws IOException {
    assertCleanupWaitsForMount(createCancelledJob(JobAttachment.decodeText("").encodeText()));
  }

  @Test
  void newLeaderRepeatsTheCleanupOfAnArchivedJobAfterAnUnmount() throws IOException {
    EndedJob job = createCancelledJob(encodeMount(1));
    new JobHistory(store, new StateLayout(job.rootUri()))
        .persistJob(new JobRecord(job.status(), job.attachment(), List.of()));
    tasks =
        new StoreTasks(store, job.rootUri(), new CoordinatorMetrics(), new CommitTimeouts(), false);

    assertCleanupWaitsForMount(job.removeDetails());
  }

  private EndedJob createCancelledJob(String attachment) {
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
            null,
            false);
    String stateUri = Uris.convertToUri(warehouse.resolveSibling("state"));
    return new EndedJob(
        status, 0, stateUri, attachment, List.of(), List.of(preparation.target()), List.of(), null);
  }

  private void assertCleanupWaitsForMount(EndedJob job) throws IOException {
    Command.CleanJob cleanup = new Command.CleanJob(job, true, true);
    Files.createDirectory(warehouse);

    assertThat(tasks.finishJob(cleanup)).isEqualTo(new Event.CleanupFinished("job", false));

    Files.deleteIfExists(warehouse);
    Files.move(warehouse.resolveSibling("disk"), warehouse);
    assertThat(tasks.finishJob(cleanup)).isEqualTo(new Event.CleanupFinished("job", true));
  }

  @Test
  void jobWaitsForAMountThatItsNewLeaderHasNeverSeen() throws IOException {
    Files.createDirectory(warehouse);

    assertNewLeaderWaitsForMount("");
  }

  @Test
  void newLeaderWaitsForAMountWhoseMountPointHasEntries() throws IOException {
    Files.createDirectories(warehouse.resolve("other"));

    assertNewLeaderWaitsForMount(encodeMount(1));
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "A new leader has another file system mounted in place of the warehouse",
      effect = "A job that it takes over ends after 20 s instead of waiting")
  @ExpectedToFail(
      value = "Another file system looks like a restored warehouse that lacks the table",
      withExceptions = AssertionError.class)
  void newLeaderWaitsForAMountWhoseMountPointHasAnotherFileSystem() throws IOException {
    Files.createDirectories(warehouse.resolve("other"));

    assertNewLeaderWaitsForMount(encodeMount(0));
  }

  @Test
  void restoredJobDoesNotWaitForItsFormerMount() throws IOException {
    TableTarget target = planAppend();
    new TableCommitter(store).writeMountProbe("job", target);
    Command.WriteMountProbes probes =
        new Command.WriteMountProbes(createJob(target, encodeMount(1)), 1, false);

    assertThat(createTasks(Duration.ZERO).writeMountProbes(probes))
        .isInstanceOf(Event.MountProbesWritten.class);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger = "A pending job's warehouse is restored to its path without its former mount",
      effect = "The job succeeds, but its cleanup logs a failure and is repeated")
  @ExpectedToFail(value = "Cleanup expects the former mount", withExceptions = AssertionError.class)
  void cleanupOfARestoredJobSucceeds() throws IOException {
    EndedJob job = createCancelledJob(encodeMount(1));
    Files.move(warehouse.resolveSibling("disk/t"), Files.createDirectory(warehouse).resolve("t"));
    new TableCommitter(store).writeMountProbe("job", preparation.target());
    Command.CleanJob cleanup = new Command.CleanJob(job, true, true);

    assertThat(tasks.finishJob(cleanup)).isEqualTo(new Event.CleanupFinished("job", true));
  }

  @Test
  void newTableIsNotCreatedBelowAMountPoint() throws IOException {
    Files.createDirectory(warehouse);
    Command.WriteMountProbes probes =
        new Command.WriteMountProbes(createJob(planAppend(), encodeMount(1)), 1, false);
    StoreTasks newTasks = createTasks(Duration.ZERO);

    assertThat(newTasks.writeMountProbes(probes))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(warehouse).isEmptyDirectory();

    Files.delete(warehouse);
    Files.move(warehouse.resolveSibling("disk"), warehouse);
    assertThat(newTasks.writeMountProbes(probes)).isInstanceOf(Event.MountProbesWritten.class);
  }

  /**
   * Returns the attachment of a leader that had {@code extraMountCount} more mounts than this JVM.
   */
  private String encodeMount(int extraMountCount) throws IOException {
    Path disk = warehouse.resolveSibling("disk");
    ExpectedMount actual = ExpectedMount.findMount(Uris.convertToUri(disk));
    ExpectedMount expected =
        new ExpectedMount(
            warehouse.toString(),
            (Long) Files.getAttribute(disk, "unix:ino"),
            (actual == null ? 0 : actual.mountCount()) + extraMountCount);
    return new JobAttachment("", List.of(), null, List.of(expected)).encodeText();
  }

  private static JobSubmission createJob(TableTarget target, String attachment) {
    StagePlan stage =
        new StagePlan(
            1,
            "",
            new PlanNode.Values(List.of(), List.of()),
            1,
            List.of(),
            new StageOutput.TableWrite(target),
            0,
            Determinism.DETERMINISTIC,
            Determinism.DETERMINISTIC,
            List.of(),
            List.of(),
            0);
    return new JobSubmission(
        "job",
        null,
        new JobPlan("", List.of(stage), Settings.DEFAULT, 0, List.of()),
        "",
        0,
        attachment);
  }

  private void assertNewLeaderWaitsForMount(String attachment) throws IOException {
    JobSubmission job = createJob(preparation.target(), attachment);
    Command.PublishCommit resumed = new Command.PublishCommit(job, 2, publication.intent());
    StoreTasks newTasks = createTasks(Duration.ZERO);

    assertThat(newTasks.writeMountProbes(new Command.WriteMountProbes(job, 1, false)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.STORE_UNAVAILABLE);
    assertThat(newTasks.publishCommit(resumed)).isInstanceOf(Event.CommitOutcomeUnknown.class);

    Directories.deleteRecursively(warehouse);
    Files.move(warehouse.resolveSibling("disk"), warehouse);
    assertThat(newTasks.publishCommit(resumed)).isEqualTo(new Event.CommitResolved("job", 2, true));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void replacedTableIsNoLostMount(boolean keepsWarehouse) throws IOException {
    if (keepsWarehouse) {
      Files.move(warehouse.resolveSibling("disk"), warehouse);
      Files.move(warehouse.resolve("t"), warehouse.resolve("old"));
    }
    TableCommitter committer = new TableCommitter(store);
    committer.writeMountProbe("second", planAppend());
    committer.publishCommit(
        committer.prepareCommit(
            new CommitRequest("second", planAppend(), List.of(), List.of(), Map.of())));
    TableTarget target = preparation.target();
    DataFile file =
        new DataFile(
            JobLayout.getDataDirectory(target, "job") + "/0.parquet",
            1,
            1,
            0,
            List.of(),
            List.of());

    Event event =
        tasks.prepareCommit(
            new Command.PrepareCommit(
                JOB, 3, 1, target, List.of(file), Map.of(), List.of(), List.of()));

    assertThat(((Event.PrepareFailed) event).code()).isEqualTo(ErrorCode.TABLE_NOT_FOUND);
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void resumedJobCommitsOnlyIfItsEarlierCommitWasNotUndone(
      boolean isRestored, boolean hasLaterCommit) throws IOException {
    Files.move(warehouse.resolveSibling("disk"), warehouse);
    tasks.publishCommit(publication);
    if (isRestored) {
      store.deleteObjects(List.of(publication.intent().key()));
    }
    TableCommitter committer = new TableCommitter(store);
    if (hasLaterCommit) {
      committer.publishCommit(
          committer.prepareCommit(
              new CommitRequest("later", planAppend(), List.of(), List.of(), Map.of())));
      new TableMaintenance(store, "t", Map.of(), warehouse.toString())
          .expireSnapshots(Instant.now().plusSeconds(60), 1);
    }
    TableTarget next =
        new WarehouseCatalog(store, Map.of(), warehouse.toString(), Settings.DEFAULT)
            .planWrite(
                "next", TableTarget.WriteMode.APPEND, preparation.target().schema(), null, false);
    committer.writeMountProbe("job", next);

    Event event =
        createTasks(Duration.ZERO)
            .prepareCommit(
                new Command.PrepareCommit(
                    createJob(preparation.target(), ""),
                    3,
                    2,
                    next,
                    List.of(),
                    Map.of(),
                    List.of(publication.intent().commit()),
                    List.of()));

    if (isRestored) {
      assertThat(event).hasFieldOrPropertyWithValue("code", ErrorCode.COMMIT_CONFLICT);
    } else {
      assertThat(event).isInstanceOf(Event.CommitPrepared.class);
    }
  }

  private StoreTasks createTasks(Duration blockedTimeout) {
    return new StoreTasks(
        store, "", new CoordinatorMetrics(), new CommitTimeouts(blockedTimeout), false);
  }

  private TableTarget planAppend() {
    return new WarehouseCatalog(store, Map.of(), warehouse.toString(), Settings.DEFAULT)
        .planWrite(
            "t", TableTarget.WriteMode.APPEND, List.of(new Field("id", DataType.INT)), null, false);
  }
}
