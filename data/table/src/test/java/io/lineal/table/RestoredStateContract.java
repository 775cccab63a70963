package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static io.lineal.table.maintenance.JobCleaner.LogState.RESUMED;
import static io.lineal.table.maintenance.JobCleaner.LogState.UNINTERRUPTED;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionOwner;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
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

    warehouse.cleanJob("b", List.of(target), List.of());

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
    warehouse.cleanJob("b", List.of(target), List.of(repeatedFirst, repeatedSecond));

    assertThat(repeatedFirst.snapshotId()).isEqualTo(first.snapshotId());
    assertThat(repeatedSecond.snapshotId()).isEqualTo(second.snapshotId());
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void expiredCommitThatTheLogLacksIsNotRepeated() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    commitAppend(target, 2, List.of());
    warehouse.commitRow(APPEND, "c", 3);
    expireHistory();

    commitAppend(target, 2, List.of());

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

    commitAppend(target, 3, loggedCommits);

    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void stoppedJobReportsACommitThatItsRestoredLogLacks() {
    TableTarget target = warehouse.planWrite(APPEND);
    Supplier<StepResult> stop =
        () ->
            new TransactionOwner(
                    TestWarehouse.createContext(warehouse.store),
                    JobLayout.getTransactionDirectory(target, "b", 0),
                    TransactionOwner.History.RESUMED,
                    _ -> true)
                .stopTransaction("other outputs", false);
    assertThat(stop.get()).isInstanceOf(StepResult.Aborted.class);

    TableCommit commit = commitAppend(target, 2, List.of());
    warehouse.commitRow(OVERWRITE, "c", 3);
    expireHistory();

    assertThat(stop.get()).isEqualTo(new StepResult.Committed(List.of(commit.markAdopted())));
  }

  @Test
  void expiryDuringACommitIsTransient() {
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
              if (uri.contains("/snap-") && !isExpired.getAndSet(true)) {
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
  void cleanupKeepsAnUndecidedCommitUntilItIsRevoked() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile unusedFile = warehouse.stageFile(target, "b", 9);
    DataFile file = warehouse.stageFile(target, "b", 2);
    PendingCommit pending = warehouse.prepareCommit(target, "b", file);

    assertThat(warehouse.cleanJob("b", List.of(target), List.of(), RESUMED)).isEqualTo(1);
    assertThat(warehouse.store.findObject(unusedFile.uri())).isNull();
    assertThat(pending.revoke()).isFalse();
    warehouse.cleanJob("b", List.of(target), List.of(), RESUMED);

    assertThat(warehouse.store.findObject(file.uri())).isNull();
  }

  @Test
  void ownerDoesNotPublishAFileThatIsDeletedDuringItsDecision() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "b", 2);
    TestWarehouse faultyWarehouse =
        warehouse.interceptRequests(
            uri -> {
              if (uri.endsWith("/decision.json")) {
                warehouse.store.deleteObjects(List.of(file.uri()));
              }
            });

    assertThat(faultyWarehouse.runOwnerStep(target, "b", file))
        .isInstanceOf(StepResult.Aborted.class);
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void requestIsNotPublishedWithoutItsFiles() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "b", 2);
    PendingCommit pending = warehouse.prepareCommit(target, "b", file);
    warehouse.store.deleteObjects(List.of(file.uri()));

    assertFailure(ErrorCode.COMMIT_CONFLICT, "missing", pending::resolve);
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void revokedRequestCannotApply(boolean replacesSchema) {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target =
        replacesSchema
            ? warehouse.planWrite(TableTarget.WriteMode.REPLACE, "region")
            : warehouse.planWrite(APPEND);
    PendingCommit pending = warehouse.prepareCommit(target, "b");

    assertThat(pending.revoke()).isFalse();

    assertThat(pending.trySend()).isFalse();
    assertThat(warehouse.openMaintenance().listHistory()).hasSize(1);
    warehouse.commitRow(APPEND, "c", 3);
    assertThat(warehouse.readIds()).containsExactly(1L, 3L);
  }

  @Test
  void revocationFindsAnAppliedRequest() {
    TableTarget target = warehouse.planWrite(OVERWRITE);
    PendingCommit pending =
        warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    assertThat(pending.trySend()).isTrue();

    assertThat(pending.revoke()).isTrue();
  }

  @Test
  void appliedRequestIsFoundAfterExpiryAndOrphanRemoval() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    PendingCommit pending =
        warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(pending.trySend()).isTrue();
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    expireHistory();
    warehouse.store.deleteObjects(List.of(pending.getCommit().recordUri()));
    deleteOldVersions();

    assertThat(pending.trySend()).isTrue();
  }

  @Test
  void appliedDeleteWithoutADataFileIsFoundAfterExpiry() throws Exception {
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
    PendingCommit pending = warehouse.prepareCommit(target, "b");
    assertThat(pending.trySend()).isTrue();
    for (String jobId : List.of("c", "d")) {
      TableTarget append = warehouse.planWrite(APPEND);
      warehouse.commitFiles(append, jobId, warehouse.stageFile(append, jobId, 3, "us"));
    }
    expireHistory();
    deleteOldVersions();

    assertThat(pending.trySend()).isTrue();
  }

  @Test
  void appliedRequestWithoutAnyTraceIsFoundByItsMarker() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    PendingCommit pending =
        warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(pending.trySend()).isTrue();
    for (String jobId : List.of("c", "d", "e")) {
      warehouse.commitRow(OVERWRITE, jobId, 2);
    }
    expireHistory();
    deleteOldVersions();

    assertThat(pending.resolve().commits()).containsExactly(pending.getCommit());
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

    commitResumedJob(target, "b");

    assertThat(warehouse.readIds()).containsExactly(3L);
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

    commitResumedJob(target, "b");

    assertThat(warehouse.readIds()).containsOnlyOnce(2L);
  }

  @Test
  void resumedJobCommitsAfterTheExpiredAppendsOfOthers() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    expireHistory();
    deleteOldVersions();

    commitResumedJob(target, "b");

    assertThat(warehouse.readIds()).containsOnlyOnce(2L);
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
      remainingCount.set(outcomes.size());
      TestWarehouse racingWarehouse =
          warehouse.interceptRequests(
              _ -> {
                if (remainingCount.getAndDecrement() == 0) {
                  outcomes.add(
                      warehouse.runOwnerStep(target, jobId, file) instanceof StepResult.Committed);
                }
              });

      racingWarehouse.cleanJob(jobId, List.of(target), List.of(), UNINTERRUPTED);

      assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
    }
    assertThat(outcomes).contains(true, false);
  }

  @Test
  void cleanupKeepsACommitThatALiveCopyHasInFlight() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    PendingCommit pending =
        warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));

    warehouse.cleanJob("b", List.of(target), List.of(), UNINTERRUPTED);

    assertThat(pending.trySend()).isTrue();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void creationThatLostItsRaceLeavesNoFile() {
    TableTarget target = warehouse.planWrite(CREATE);
    AtomicBoolean hasRaced = new AtomicBoolean();
    TestWarehouse racingWarehouse =
        warehouse.interceptRequests(
            uri -> {
              if (uri.endsWith("/decision.json") && !hasRaced.getAndSet(true)) {
                warehouse.commitRow(CREATE, "b", 2);
              }
            });

    assertThat(racingWarehouse.runOwnerStep(target, "a", warehouse.stageFile(target, "a", 1)))
        .isInstanceOf(StepResult.Aborted.class);
    warehouse.cleanJob("a", List.of(target), List.of(), UNINTERRUPTED);

    assertThat(warehouse.store.listObjects(target.location()))
        .noneMatch(object -> object.uri().contains("/lineal-a/"));
  }

  /** Commits the row 2 for a job whose log has no commit. */
  TableCommit commitResumedJob(TableTarget target, String jobId) {
    warehouse.getCommits(jobId).clear();
    return warehouse.commitFiles(target, jobId, warehouse.stageFile(target, jobId, 2));
  }

  /** Deletes every metadata file but the current one, if the catalog could read them. */
  void deleteOldVersions() throws Exception {}

  void expireHistory() {
    warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(3600), 1);
  }

  private TableCommit commitAppend(TableTarget target, long id, List<TableCommit> loggedCommits) {
    warehouse.getCommits("b").clear();
    warehouse.getCommits("b").addAll(loggedCommits);
    return warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", id));
  }
}
