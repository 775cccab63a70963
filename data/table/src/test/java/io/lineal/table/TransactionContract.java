package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionOwner.History;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a job's leader concludes from a transaction, in every kind of catalog. */
abstract class TransactionContract extends RestoredStateContract {
  boolean hasTimedOut;

  /** Makes table t disappear without its files. */
  abstract void hideTable() throws Exception;

  @Test
  void missingTableIsAnOutageUntilTheTimeout() throws Exception {
    TransactionRecord record = stageAppend();
    TransactionOwner owner = createOwner(record, History.UNINTERRUPTED);
    hideTable();

    assertThat(owner.commitTransaction("", () -> record))
        .isInstanceOf(StepResult.Interrupted.class);
    hasTimedOut = true;
    assertThat(owner.commitTransaction("", () -> record))
        .isInstanceOfSatisfying(
            StepResult.Aborted.class,
            aborted -> assertThat(aborted.code()).isEqualTo(ErrorCode.TABLE_NOT_FOUND));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextLeaderKnowsTheOutcomeInAMissingTableOnlyBeforeTheDecision(boolean isDecided)
      throws Exception {
    TransactionRecord record = stageAppend();
    if (isDecided) {
      var _ = new PendingCommit(warehouse.store, record);
    }
    hideTable();
    hasTimedOut = true;

    assertThat(createOwner(record, History.INHERITED).commitTransaction("", () -> record))
        .isInstanceOf(isDecided ? StepResult.Unknown.class : StepResult.Aborted.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedJobCommitsOnlyIfItsEarlierCommitWasNotUndone(boolean isUndone) throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget other =
        warehouse.createCatalog().planWrite("u", CREATE, TestWarehouse.SCHEMA, null, false);
    TransactionRecord record =
        warehouse.createRecord("a", List.of(), new TableUpdate.MetadataChange(other));
    if (isUndone) {
      hideTable();
    }
    hasTimedOut = true;

    assertThat(createOwner(record, History.RESUMED).commitTransaction("", () -> record))
        .isInstanceOf(isUndone ? StepResult.Aborted.class : StepResult.Committed.class);
  }

  @Test
  void attemptsToPublishShareTheSnapshotIdButNotTheRecord() {
    TransactionRecord record = stageAppend();
    PendingCommit first = new PendingCommit(warehouse.store, record);
    PendingCommit second = new PendingCommit(warehouse.store, record);

    assertThat(second.getCommit().snapshotId()).isEqualTo(first.getCommit().snapshotId());
    assertThat(first.trySend()).isTrue();
    assertThat(second.trySend()).isFalse();
    assertThat(warehouse.commitRecord(record).commits()).containsExactly(first.getCommit());
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
  }

  @Test
  void cleanupDeletesTheOtherAttemptsOnceADelayedRequestHasApplied() {
    TransactionRecord record = stageAppend();
    PendingCommit delayed = new PendingCommit(warehouse.store, record);
    String otherRecordUri = new PendingCommit(warehouse.store, record).getCommit().recordUri();
    List<TableTarget> targets = List.of(record.updates().getFirst().target());
    warehouse.cleanJob("b", targets, List.of());
    assertThat(warehouse.store.findObject(otherRecordUri)).isNotNull();

    assertThat(delayed.trySend()).isTrue();
    warehouse.cleanJob("b", targets, List.of());

    assertThat(warehouse.store.findObject(otherRecordUri)).isNull();
    assertThat(warehouse.readIds()).containsExactlyInAnyOrder(1L, 2L);
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
    assertThat(delayed.resolve().commits()).containsExactly(delayed.getCommit());
  }

  @Test
  void metadataChangeAddsNoSnapshotAndExcludesACommitOnTheSameVersion() {
    PendingCommit append = new PendingCommit(warehouse.store, stageAppend());
    PendingCommit change =
        new PendingCommit(
            warehouse.store,
            warehouse.createRecord(
                "c", List.of(), new TableUpdate.MetadataChange(warehouse.planWrite(APPEND))));

    assertThat(change.trySend()).isTrue();

    assertThat(append.trySend()).isFalse();
    assertThat(warehouse.openMaintenance().listHistory()).hasSize(1);
    assertThat(append.resolve().isCommitted()).isTrue();
    assertThat(change.resolve().commits()).containsExactly(change.getCommit());
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void storeThatIgnoresPutIfAbsentIsRefusedBeforeAnyChange(
      boolean addsRows, boolean hasSecondTable) {
    List<TableUpdate> updates = new ArrayList<>(stageAppend().updates());
    TableTarget target = updates.getFirst().target();
    if (!addsRows) {
      updates.set(0, new TableUpdate.MetadataChange(target));
    }
    if (hasSecondTable) {
      updates.add(
          new TableUpdate.MetadataChange(
              warehouse.createCatalog().planWrite("u", CREATE, TestWarehouse.SCHEMA, null, false)));
    }
    TransactionRecord record =
        warehouse.createRecord("b", List.of(), updates.toArray(TableUpdate[]::new));
    CatalogTable table = CatalogRegistry.openTable(warehouse.store, target);
    String metadataUri = table.loadMetadata().metadataFileLocation();
    Store store = warehouse.ignorePutIfAbsent().store;

    assertThat(
            new TransactionOwner(
                    TestWarehouse.createContext(store),
                    record.getUri(),
                    History.UNINTERRUPTED,
                    _ -> false)
                .commitTransaction("", () -> record))
        .isInstanceOfSatisfying(
            StepResult.Aborted.class,
            aborted -> assertThat(aborted.code()).isEqualTo(ErrorCode.STORE_UNSUPPORTED));
    assertThat(table.loadMetadata().metadataFileLocation()).isEqualTo(metadataUri);
    assertThat(warehouse.createCatalog().findTable("u", null)).isNull();
  }

  TransactionRecord stageAppend() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    return warehouse.createRecord(
        "b", List.of(), warehouse.createUpdate(target, warehouse.stageFile(target, "b", 2)));
  }

  TransactionOwner createOwner(TransactionRecord record, History history) {
    return new TransactionOwner(
        TestWarehouse.createContext(warehouse.store), record.getUri(), history, _ -> hasTimedOut);
  }
}
