package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.JobCleaner.LogState.RESUMED;
import static io.lineal.table.JobCleaner.LogState.UNINTERRUPTED;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.table.iceberg.CommitBlockedException;
import io.lineal.table.iceberg.MetadataCatalog;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits and cleanup, in every kind of catalog, with a job log that does not match the table. */
abstract class RestoredStateContract extends CommitContract {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanupKeepsACommitThatTheLogLacks(boolean expiresSnapshot) {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2));
    DataFile unusedFile = warehouse.stageFile(target, "b", 9);
    warehouse.commitRow(APPEND, "c", 3);
    if (expiresSnapshot) {
      expireHistory();
    }

    new JobCleaner(warehouse.store).cleanTables("b", List.of(target), List.of());

    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L);
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
    assertThat(warehouse.store.findObject(unusedFile.uri())).isNull();
  }

  @Test
  void jobAdoptsEachCommitThatItsLogLacks() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    TableCommit first = commitAppend(target, 2, List.of());
    TableCommit second = commitAppend(target, 3, List.of(first));

    TableCommit repeatedFirst = commitAppend(target, 2, List.of());
    TableCommit repeatedSecond = commitAppend(target, 3, List.of(repeatedFirst));
    new JobCleaner(warehouse.store)
        .cleanTables("b", List.of(target), List.of(repeatedFirst, repeatedSecond));

    assertThat(repeatedFirst.snapshotId()).isEqualTo(first.snapshotId());
    assertThat(repeatedSecond.snapshotId()).isEqualTo(second.snapshotId());
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void newCommitOfARandomStageDoesNotFollowAnAdoptedOne() {
    TableTarget target = warehouse.planWrite(APPEND);
    commitAppend(target, 1, List.of());
    TableCommit adopted = commitAppend(target, 1, List.of());

    assertFailure(
        ErrorCode.CONSUMER_ALREADY_COMMITTED,
        "restored or copied",
        () -> commitAppend(target, 2, List.of(adopted)));
  }

  @Test
  void newCommitOfAnotherRandomStageFollowsAnAdoptedOne() {
    TableTarget target = warehouse.planWrite(APPEND);
    commitAppend(target, 1, List.of());
    TableCommit adopted = commitAppend(target, 1, List.of());

    commitAppend(target, 2, 3, List.of(adopted));

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void expiredCommitThatTheLogLacksIsNotRepeated() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    commitAppend(target, 2, List.of());
    warehouse.commitRow(APPEND, "c", 3);
    expireHistory();

    assertFailure(
        ErrorCode.OUTCOME_UNKNOWN, "expired snapshot", () -> commitAppend(target, 2, List.of()));
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void expiredSecondCommitIsMadeOnlyOnce(boolean isCommitted) {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    List<TableCommit> loggedCommits = List.of(commitAppend(target, 2, List.of()));
    if (isCommitted) {
      commitAppend(target, 3, loggedCommits);
    }
    warehouse.commitRow(APPEND, "c", 4);
    warehouse.commitRow(APPEND, "d", 5);
    expireHistory();

    if (isCommitted) {
      assertFailure(
          ErrorCode.OUTCOME_UNKNOWN,
          "expired snapshot",
          () -> commitAppend(target, 3, loggedCommits));
    } else {
      commitAppend(target, 3, loggedCommits);
    }
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void searchFindsOnlyACommitThatTheLogLacks() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(warehouse.committer.findUnloggedCommit("b", target, List.of())).isNull();
    TableCommit commit = commitAppend(target, 2, List.of());

    assertThat(warehouse.committer.findUnloggedCommit("b", target, List.of()).commit().snapshotId())
        .isEqualTo(commit.snapshotId());
    assertThat(warehouse.committer.findUnloggedCommit("b", target, List.of(commit))).isNull();
  }

  @Test
  void expiryDuringTheSearchForAnExpiredCommitIsTransient() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "b", 2);
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    expireHistory();
    AtomicBoolean isExpired = new AtomicBoolean();
    TestWarehouse racingWarehouse =
        warehouse.interceptRequests(
            uri -> {
              if (uri.endsWith(".avro") && !isExpired.getAndSet(true)) {
                warehouse.commitRow(APPEND, "e", 5);
                expireHistory();
              }
            });

    assertFailure(
        ErrorCode.STORE_UNAVAILABLE,
        "has expired",
        () -> racingWarehouse.prepareCommit(target, "b", file));
  }

  @Test
  void cleanupKeepsAnUndecidedCommitUntilItIsImpossible() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile unusedFile = warehouse.stageFile(target, "b", 9);
    DataFile file = warehouse.stageFile(target, "b", 2);
    TableCommit commit = warehouse.prepareCommit(target, "b", file).commit();
    JobCleaner cleaner = new JobCleaner(warehouse.store);

    assertThat(cleaner.cleanTables("b", List.of(target), List.of(), commit, RESUMED)).isEqualTo(1);
    assertThat(warehouse.store.findObject(unusedFile.uri())).isNull();
    warehouse.commitRow(APPEND, "c", 3);
    cleaner.cleanTables("b", List.of(target), List.of(), commit, RESUMED);

    assertThat(warehouse.store.findObject(file.uri())).isNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intentIsNotPublishedWithoutItsFiles(boolean isNewLeader) {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "b", 2);
    CommitIntent intent = warehouse.prepareCommit(target, "b", file);
    warehouse.store.deleteObjects(List.of(file.uri()));
    TableCommitter committer =
        isNewLeader ? new TableCommitter(warehouse.store) : warehouse.committer;

    assertThat(committer.publishCommit(intent)).isFalse();
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedIntentCannotApply(boolean replacesSchema) {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target =
        replacesSchema
            ? warehouse.planWrite(TableTarget.WriteMode.REPLACE, "region")
            : warehouse.planWrite(APPEND);
    CommitIntent intent = warehouse.prepareCommit(target, "b");

    assertThat(new TableCommitter(warehouse.store).revokeCommit(intent)).isFalse();

    assertThat(warehouse.committer.publishCommit(intent)).isFalse();
    assertThat(warehouse.openMaintenance().listHistory()).hasSize(1);
    warehouse.commitRow(APPEND, "c", 3);
    assertThat(warehouse.readIds()).containsExactly(1L, 3L);
  }

  @Test
  void revocationFindsAnAppliedIntent() {
    TableTarget target = warehouse.planWrite(OVERWRITE);
    CommitIntent intent = warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();

    assertThat(new TableCommitter(warehouse.store).revokeCommit(intent)).isTrue();
  }

  @Test
  void appliedIntentIsFoundAfterExpiryAndOrphanRemoval() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    CommitIntent intent = warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    expireHistory();
    warehouse.store.deleteObjects(List.of(intent.commit().recordUri()));
    deleteOldVersions();

    assertThat(new TableCommitter(warehouse.store).publishCommit(intent)).isTrue();
  }

  @Test
  void appliedDeleteWithoutADataFileIsFoundByItsManifest() throws Exception {
    TableTarget create = warehouse.planWrite(CREATE, "region");
    warehouse.commitFiles(
        create,
        "a",
        warehouse.stageFile(create, "a", 1, "eu"),
        warehouse.stageFile(create, "a", 2, "us"));
    TableTarget target =
        warehouse
            .planWrite(TableTarget.WriteMode.OVERWRITE_PARTITIONS)
            .withClearedPartitions(List.of(List.of(new Literal("eu", DataType.STRING))));
    CommitIntent intent = warehouse.prepareCommit(target, "b");
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    for (String jobId : List.of("c", "d")) {
      TableTarget append = warehouse.planWrite(APPEND);
      warehouse.commitFiles(append, jobId, warehouse.stageFile(append, jobId, 3, "us"));
    }
    expireHistory();
    deleteOldVersions();

    assertThat(new TableCommitter(warehouse.store).publishCommit(intent)).isTrue();
  }

  @Test
  void appliedIntentWithoutAnyTraceHasAnUnknownOutcome() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    CommitIntent intent = warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    for (String jobId : List.of("c", "d", "e")) {
      warehouse.commitRow(OVERWRITE, jobId, 2);
    }
    expireHistory();
    deleteOldVersions();

    assertFailure(
        ErrorCode.OUTCOME_UNKNOWN,
        "no longer shows",
        () -> new TableCommitter(warehouse.store).publishCommit(intent));
  }

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "OVERWRITE"})
  void resumedJobDoesNotRepeatACommitThatHasLeftNoTrace(TableTarget.WriteMode mode)
      throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(mode);
    warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2));
    warehouse.commitRow(OVERWRITE, "c", 3);
    expireHistory();
    deleteOldVersions();

    assertFailure(
        ErrorCode.OUTCOME_UNKNOWN, "expired snapshot", () -> prepareResumedCommit(target, "b"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedJobOfAnEarlierReleaseDoesNotRepeatAnExpiredCommit(boolean hasLoggedCommit)
      throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND).withBase(null);
    List<TableCommit> loggedCommits =
        hasLoggedCommit ? List.of(commitAsEarlierRelease(target)) : List.of();
    warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2));
    warehouse.commitRow(OVERWRITE, "c", 3);
    expireHistory();
    deleteOldVersions();

    assertFailure(
        ErrorCode.OUTCOME_UNKNOWN,
        "expired snapshot",
        () -> prepareResumedCommit(target, "b", loggedCommits));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedJobOfAnEarlierReleaseIgnoresAnExpiryBeforeItsSubmit(boolean hasLoggedCommit)
      throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(OVERWRITE, "c", 3);
    expireHistory();
    deleteOldVersions();
    TableTarget target = warehouse.planWrite(APPEND).withBase(null);
    List<TableCommit> loggedCommits =
        hasLoggedCommit ? List.of(commitAsEarlierRelease(target)) : List.of();

    assertThat(prepareResumedCommit(target, "b", loggedCommits).commit().adopted()).isFalse();
  }

  /** Returns the commit without its sequence number, as log version 2 has it. */
  private TableCommit commitAsEarlierRelease(TableTarget target) {
    TableCommit commit = warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 9));
    return new TableCommit("t", commit.snapshotId(), 1, commit.recordUri(), false);
  }

  @Test
  void resumedJobCommitsAfterTheUntracedOverwritesOfOthers() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    warehouse.commitRow(OVERWRITE, "c", 3);
    warehouse.commitRow(OVERWRITE, "d", 4);
    warehouse.commitRow(OVERWRITE, "e", 5);
    expireHistory();
    deleteOldVersions();

    assertThat(prepareResumedCommit(target, "b").commit().adopted()).isFalse();
  }

  @Test
  void resumedJobCommitsAfterTheExpiredAppendsOfOthers() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    expireHistory();
    deleteOldVersions();

    assertThat(prepareResumedCommit(target, "b").commit().adopted()).isFalse();
  }

  /**
   * The job is cancelled in one copy of its log, and commits in the other at each step of cleanup.
   */
  @Test
  void cleanupAndTheCommitOfALiveCopyExcludeEachOther() {
    warehouse.commitRow(CREATE, "a", 1);
    AtomicInteger remainingCount = new AtomicInteger(-1);
    List<Boolean> outcomes = new ArrayList<>();
    while (remainingCount.get() < 0) {
      String jobId = "job" + outcomes.size();
      TableTarget target = warehouse.planWrite(APPEND);
      DataFile file = warehouse.stageFile(target, jobId, 2);
      CommitIntent intent = warehouse.prepareCommit(target, jobId, file);
      remainingCount.set(outcomes.size());
      TestWarehouse racingWarehouse =
          warehouse.interceptRequests(
              _ -> {
                if (remainingCount.getAndDecrement() == 0) {
                  try {
                    outcomes.add(warehouse.committer.publishCommit(intent));
                  } catch (CommitBlockedException e) {
                    outcomes.add(!e.isUnapplied());
                  }
                }
              });

      new JobCleaner(racingWarehouse.store)
          .cleanTables(jobId, List.of(target), List.of(), null, UNINTERRUPTED);

      assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
    }
    assertThat(outcomes).contains(true, false);
  }

  @Test
  void cleanupKeepsACommitThatALiveCopyHasInFlight() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    CommitIntent intent = warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    warehouse.writeRecordCopy(intent);

    new JobCleaner(warehouse.store)
        .cleanTables("b", List.of(target), List.of(), null, UNINTERRUPTED);

    assertThat(
            MetadataCatalog.openForTarget(warehouse.store, target)
                .applyProposal(new MetadataCatalog.Proposal(intent.key(), intent.content())))
        .isTrue();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void creationThatLostItsRaceLeavesNoFile() {
    TableTarget target = warehouse.planWrite(CREATE);
    CommitIntent intent = warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    warehouse.commitRow(CREATE, "b", 2);
    assertThat(warehouse.committer.publishCommit(intent)).isFalse();

    new JobCleaner(warehouse.store).cleanTables("a", List.of(target), List.of());

    assertThat(warehouse.store.listObjects(target.location()))
        .noneMatch(object -> object.uri().contains("/lineal-a/"));
  }

  CommitIntent prepareResumedCommit(TableTarget target, String jobId) {
    return prepareResumedCommit(target, jobId, List.of());
  }

  private CommitIntent prepareResumedCommit(
      TableTarget target, String jobId, List<TableCommit> loggedCommits) {
    return warehouse.committer.prepareCommit(
        new CommitRequest(
            jobId,
            target,
            List.of(warehouse.stageFile(target, jobId, 2)),
            List.of(),
            Map.of(),
            loggedCommits,
            true));
  }

  /** Deletes every metadata file but the current one, if the catalog could read them. */
  void deleteOldVersions() throws Exception {}

  void expireHistory() {
    warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(3600), 1);
  }

  private TableCommit commitAppend(TableTarget target, long id, List<TableCommit> earlierCommits) {
    return commitAppend(target, id, 2, earlierCommits);
  }

  private TableCommit commitAppend(
      TableTarget target, long id, int randomStageId, List<TableCommit> earlierCommits) {
    CommitIntent intent =
        warehouse.committer.prepareCommit(
            new CommitRequest(
                "b",
                target,
                List.of(warehouse.stageFile(target, "b", id)),
                List.of(),
                Map.of(randomStageId, 77L),
                earlierCommits));
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    return intent.commit();
  }
}
