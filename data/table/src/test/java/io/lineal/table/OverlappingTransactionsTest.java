package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.file.Directories;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.maintenance.JobCleaner;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CommitRejectedException;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.LoadedTable;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionContext;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A transaction beside other jobs, operators, cleanup and restores, in a warehouse directory. */
class OverlappingTransactionsTest {
  @TempDir private Path directory;
  private TestWarehouse warehouse;

  @BeforeEach
  void createWarehouse() {
    warehouse = new TestWarehouse(Stores.create(), directory.toString());
  }

  @Test
  void cycleOfThreeTransactionsThroughANewTableEndsWithoutAnAbort() throws IOException {
    List<TableTarget> creations = Stream.of("t", "u", "v").map(this::planAppend).toList();
    creations.forEach(target -> warehouse.commitFiles(target, "create" + target.name()));
    List<TableTarget> sorted =
        creations.stream().sorted(Comparator.comparing(t -> loadTable(t).findUuid())).toList();
    List<TableTarget> tables = sorted.stream().map(target -> planAppend(target.name())).toList();
    // The first job prepares the last table while the first table is missing.
    Path version = directory.resolve(sorted.getFirst().name() + "/metadata/v1.metadata.json");
    Path hiddenVersion = Files.move(version, directory.resolve(".hidden"));
    TransactionRecord first = createRecord("a", tables.get(2), sorted.getFirst());
    var _ = new PendingCommit(warehouse.store, first);
    Files.move(hiddenVersion, version);
    TransactionRecord second = createRecord("b", tables.get(1), tables.get(2));
    TransactionRecord third = createRecord("c", tables.get(0), tables.get(1));
    for (TransactionRecord record : List.of(second, third)) {
      assertThatThrownBy(() -> commitAt(record, 0)).hasMessageContaining("is committing to table");
    }

    assertThat(Stream.of(first, second, third).map(record -> commitAt(record, 0)))
        .allMatch(Outcome::isCommitted);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void onlyAJobOfAnotherLeaderAbortsALiveTransaction(boolean hasSameLeader) {
    Stream.of("t", "u").forEach(name -> warehouse.commitFiles(planAppend(name), "create" + name));
    TransactionRecord slow = createRecord("a", planAppend("t"), planAppend("u"));
    Store failing = interceptRequest("/decision.json", () -> failIfPrepared(slow));
    assertThatThrownBy(() -> openTransaction(failing, slow, 0).commit(slow)).hasMessage("Outage");
    TransactionRecord waiter = createRecord("b", planAppend("t"));

    if (hasSameLeader) {
      assertThatThrownBy(() -> commitAt(waiter, 600_000))
          .hasMessageContaining("is committing to table");
    } else {
      JobIdentity job = new JobIdentity("b", null, "", "other", waiter.job().transactionUris());
      commitAt(
          new TransactionRecord(job, 0, 0, "", waiter.updates(), List.of(), List.of()), 600_000);
    }

    assertThat(commitAt(slow, 0).isCommitted()).isEqualTo(hasSameLeader);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void creationWaitsForADecidedTransactionThatCreatesItsTable(boolean hasSecondTable) {
    TransactionRecord first = createRecord("b", planAppend("t"), planAppend("u"));
    TransactionRecord second =
        hasSecondTable
            ? createRecord("a", planAppend("t"), planAppend("u"))
            : createRecord("a", planAppend("u"));
    PendingCommit owner = new PendingCommit(warehouse.store, first);
    assertThat(owner.trySend()).isTrue();

    assertThatThrownBy(() -> commitAt(second, 0)).hasMessageContaining("b-0 is committing");

    assertThat(owner.resolve().commits()).allMatch(TableCommit::createsTable);
    assertThat(commitAt(second, 0).commits()).isNotEmpty().noneMatch(TableCommit::createsTable);
  }

  @Test
  void laterOfTwoUndecidedCreationsGivesWay() {
    List<TransactionRecord> records =
        Stream.of("a", "b").map(id -> createRecord(id, planAppend("t"), planAppend("u"))).toList();
    // The later transaction is interrupted after it has announced its creations.
    Store failing =
        interceptRequest(
            "/decision.json",
            () -> {
              throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Outage");
            });
    assertThatThrownBy(
            () -> openTransaction(failing, records.getLast(), 0).commit(records.getLast()))
        .hasMessage("Outage");

    for (TransactionRecord record : records) {
      assertThatThrownBy(() -> commitAt(record, 0)).hasMessageContaining("is committing to table");
    }

    assertThat(records.stream().map(record -> commitAt(record, 0))).allMatch(Outcome::isCommitted);
  }

  @Test
  void markersOfDeletedTransactionsDoNotAccumulate() throws IOException {
    warehouse.commitFiles(planAppend("t"), "create");
    for (int index = 0; index < 8; index++) {
      warehouse.commitRecord(createRecord("a" + index, planAppend("u" + index), planAppend("t")));
      Directories.deleteRecursively(directory.resolve("u" + index));
    }

    assertThat(loadTable(planAppend("t")).listMarkers()).hasSize(4);
  }

  @Test
  void abandonmentKeepsTheOutcomeOfAnOwnerThatHasOvertakenIt() {
    TransactionRecord record = createRecord("a", planAppend("t"), planAppend("u"));
    PendingCommit owner = new PendingCommit(warehouse.store, record);
    AtomicBoolean hasLoadedTables = new AtomicBoolean();
    int[] outcomeRequestCount = {0};
    Store store =
        warehouse.interceptRequests(
                uri -> {
                  if (uri.endsWith("/u/metadata")) {
                    hasLoadedTables.set(true);
                  }
                  // The first request reads the outcome after the load, and the second writes it.
                  if (hasLoadedTables.get()
                      && uri.endsWith("/outcome.json")
                      && ++outcomeRequestCount[0] == 2) {
                    owner.resolve();
                  }
                })
            .store;

    assertThat(openTransaction(store, record, 0).abandon().state())
        .isEqualTo(Outcome.State.COMMITTED);
  }

  @Test
  void abandonmentFencesACreationInFlight() {
    TransactionRecord record = createRecord("a", planAppend("t"), planAppend("u"));
    PendingCommit owner = new PendingCommit(warehouse.store, record);

    assertThat(openTransaction(warehouse.store, record, 0).abandon().commits()).isEmpty();

    assertThatThrownBy(owner::trySend).isInstanceOf(CommitBlockedException.class);
    assertThat(loadTable(planAppend("t")).exists()).isFalse();
  }

  @Test
  void pausedProcessDoesNotPublishAWithdrawnCreationAfterItsCleanup() {
    TableTarget target = planAppend("t");
    TransactionRecord record = createRecord("a", target);
    Store denying =
        interceptRequest(
            "/v1.metadata.json",
            () -> {
              if (new TransactionDirectory(warehouse.store, record.getUri()).isDecided()) {
                throw new CommitRejectedException(
                    new LinealException(ErrorCode.ACCESS_DENIED, "Denied"));
              }
            });
    Transaction owner = openTransaction(denying, record, 0);
    assertThatThrownBy(() -> owner.commit(record)).hasMessageContaining("Denied");
    AtomicBoolean isCleaned = new AtomicBoolean();
    Store paused =
        interceptRequest(
            "/handover.json",
            () -> {
              if (!isCleaned.getAndSet(true)) {
                assertThat(owner.revoke().isCommitted()).isFalse();
                warehouse.cleanJob(
                    "a", List.of(target), List.of(), JobCleaner.LogState.UNINTERRUPTED);
              }
            });

    assertThat(openTransaction(paused, record, 0).resolve().isCommitted()).isFalse();

    assertThat(loadTable(target).exists()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void resumedJobTellsAnUndoneCommitFromAnExpiredOne(boolean isUndone) throws IOException {
    warehouse.commitRow(APPEND, "create", 1);
    TransactionRecord staged = createRecord("a", planAppend("t"));
    JobIdentity job =
        new JobIdentity("a", null, "", "", List.of(staged.getUri(), staged.getUri() + "1"));
    Outcome first =
        warehouse.commitRecord(
            new TransactionRecord(job, 0, 0, "", staged.updates(), List.of(), List.of()));
    if (isUndone) {
      Files.delete(directory.resolve("t/metadata/v2.metadata.json"));
    }
    warehouse.commitRow(APPEND, "b", 2);
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1);
    List<TableUpdate> updates = createRecord("a", planAppend("u")).updates();
    TransactionRecord second =
        new TransactionRecord(job, 1, 0, "", updates, List.of(), first.commits());

    assertThat(
            new TransactionOwner(
                    TestWarehouse.createContext(warehouse.store),
                    second.getUri(),
                    TransactionOwner.History.RESUMED,
                    _ -> true)
                .commitTransaction("", () -> second))
        .isInstanceOf(isUndone ? StepResult.Aborted.class : StepResult.Committed.class);
  }

  private void failIfPrepared(TransactionRecord record) {
    if (loadTable(planAppend("t")).findMarker(record.getId()) != null) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Outage");
    }
  }

  private Store interceptRequest(String uriSuffix, Runnable action) {
    return warehouse.interceptRequests(
            uri -> {
              if (uri.endsWith(uriSuffix)) {
                action.run();
              }
            })
        .store;
  }

  private TableTarget planAppend(String name) {
    return warehouse.createCatalog().planWrite(name, APPEND, TestWarehouse.SCHEMA, null, false);
  }

  private LoadedTable loadTable(TableTarget target) {
    return new IcebergCatalog(warehouse.store).loadTable(target);
  }

  private TransactionRecord createRecord(String jobId, TableTarget... targets) {
    return warehouse.createRecord(
        jobId,
        List.of(),
        Stream.of(targets)
            .map(target -> warehouse.createUpdate(target, warehouse.stageFile(target, jobId, 9)))
            .toArray(TableUpdate[]::new));
  }

  private Outcome commitAt(TransactionRecord record, long timeMillis) {
    return openTransaction(warehouse.store, record, timeMillis).commit(record);
  }

  /** All owners are alive, and all records have the start time 0. */
  private static Transaction openTransaction(
      Store store, TransactionRecord record, long timeMillis) {
    return new Transaction(
        new TransactionContext(store, new IcebergCatalog(store), _ -> true, () -> timeMillis),
        record.getUri());
  }
}
