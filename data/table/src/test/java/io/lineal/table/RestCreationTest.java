package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.rest.CreationRecords;
import io.lineal.table.catalog.rest.RestClient;
import io.lineal.table.catalog.rest.RestTable;
import io.lineal.testsupport.KnownIssue;
import io.lineal.transaction.CreationAttempts;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.TransactionOwner;
import io.lineal.transaction.TransactionRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/**
 * A leader that creates a table is interrupted at each of its requests in turn. A successor ends
 * the transaction, and the table is dropped. It must stay dropped. Without renames the drop may be
 * refused instead, and the table must then stay unchanged.
 */
class RestCreationTest {
  enum Interruption {
    /** The leader continues with its request after the drop. */
    PAUSE,
    /** A gateway answers with 504, and forwards the request after the drop. */
    DELAY,
    /** The request applies, and its reply and the leader are lost. */
    KILL
  }

  /** What another job does to the name before the successor starts. */
  enum Rival {
    NONE,
    ALLOWS_APPEND,
    CAUSES_CONFLICT
  }

  private RestCatalogServer server;
  private FaultyProxy proxy;
  private TestWarehouse warehouse;
  private final List<FaultyProxy.Forwarder> delayedRequests = new CopyOnWriteArrayList<>();
  private final AtomicInteger remainingCount = new AtomicInteger(-1);
  private volatile FaultyProxy.Interceptor fault;
  private volatile int renameStatus;
  private int runCount;
  private boolean ignoresReservation;
  private @Nullable String reservedVersion;

  @BeforeEach
  void startServers(@TempDir Path directory) throws Exception {
    server = new RestCatalogServer(Uris.convertToUri(directory));
    proxy = new FaultyProxy(server.getUrl());
    warehouse = new TestWarehouse(new MemoryStore(), proxy.getUrl() + "?namespace=analytics");
    proxy.setInterceptor(
        (header, body, forwarder) -> {
          String json = new String(body, StandardCharsets.UTF_8);
          // The destination of a probe is not the table.
          boolean isRename = header.contains("/rename ") && json.contains("\"t\"");
          if (header.contains("/rename ")
              && renameStatus != 0
              && (isRename || renameStatus != 403)) {
            return FaultyProxy.createErrorReply(renameStatus, "");
          }
          boolean isChange =
              isRename || header.startsWith("DELETE") || json.contains("assert-create");
          return isChange && remainingCount.getAndDecrement() == 0
              ? fault.interceptRequest(header, body, forwarder)
              : null;
        });
  }

  @AfterEach
  void stopServers() throws Exception {
    proxy.close();
    server.close();
  }

  @ParameterizedTest
  @CsvSource({
    "PAUSE, NONE", "PAUSE, ALLOWS_APPEND", "PAUSE, CAUSES_CONFLICT",
    "DELAY, NONE", "DELAY, ALLOWS_APPEND", "DELAY, CAUSES_CONFLICT",
    "KILL, NONE", "KILL, ALLOWS_APPEND", "KILL, CAUSES_CONFLICT"
  })
  void successorEndsTheTransactionAndRevokesTheRequest(Interruption interruption, Rival rival)
      throws IOException {
    // The requests create the transit table and rename it.
    for (int index = 0; index < 2; index++) {
      boolean isPublished = interruption == Interruption.KILL && index == 1;

      StepResult result = interruptRequest(index, interruption, isPublished ? Rival.NONE : rival);

      assertThat(result)
          .isInstanceOf(
              rival == Rival.CAUSES_CONFLICT && !isPublished
                  ? StepResult.Aborted.class
                  : StepResult.Committed.class);
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 405})
  void leaderThatPausesAtAnyStoreRequestDoesNotCreateTheTableAgain(int status) {
    renameStatus = status;
    for (int index = 0; ; index++) {
      TransactionRecord record = createRecord(Rival.NONE);
      AtomicInteger storeCount = new AtomicInteger(index);
      List<StepResult> results = new ArrayList<>();
      Consumer<String> interceptor =
          argument -> {
            if (argument.matches(".*/_(creation-|transaction-0/outcome).*")
                && storeCount.getAndDecrement() == 0) {
              results.add(runSuccessor(record, Rival.NONE));
            }
          };

      runLeader(warehouse.interceptRequests(interceptor).store, record);

      if (results.isEmpty()) {
        assertThat(index).isGreaterThan(4);
        return;
      }
      assertThat(results.getFirst()).isInstanceOf(StepResult.Committed.class);
      if (status == 0) {
        assertThat(mayHaveAppliedTwice(record)).as("Store request %d", index).isFalse();
      }
      checkEnd(record);
    }
  }

  /** With 403 the catalog accepts the probe, whose source is missing. */
  @ParameterizedTest
  @ValueSource(ints = {403, 405, 501})
  void catalogWithoutRenamesGetsAnUnansweredCreationAgain(int status) throws IOException {
    renameStatus = status;
    TransactionRecord record = createRecord(Rival.NONE);
    assertThat(runLeader(warehouse.store, record)).isInstanceOf(StepResult.Committed.class);
    assertThat(runSuccessor(record, Rival.NONE)).isInstanceOf(StepResult.Committed.class);
    assertThat(reservedVersion).isNull();
    checkEnd(record);
    int index = status == 403 ? 2 : 0;

    assertThat(interruptRequest(index, Interruption.KILL, Rival.NONE))
        .isInstanceOf(StepResult.Committed.class);
    for (Rival rival : Rival.values()) {
      assertThat(interruptRequest(index, Interruption.DELAY, rival))
          .isInstanceOf(
              rival == Rival.CAUSES_CONFLICT
                  ? StepResult.Aborted.class
                  : StepResult.Committed.class);
    }
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.WRONG_RESULT,
      trigger =
          "A REST catalog [allows no rename](ddl.md#commits), a request that creates a table is delayed beyond its retry, and another engine drops the table meanwhile",
      effect = "The table exists again, with the rows of the job that created it")
  @ExpectedToFail(
      value = "The protocol's only requirement for a creation is a free name",
      withExceptions = AssertionError.class)
  void directCreationDoesNotUndoTheDropOfAnotherEngine() throws IOException {
    renameStatus = 405;
    ignoresReservation = true;

    var _ = interruptRequest(0, Interruption.DELAY, Rival.NONE);
  }

  @Test
  void cleanupKeepsTheFilesOfADirectCreationThatMayStillApply() throws IOException {
    renameStatus = 405;
    TransactionRecord record = createRecord(Rival.NONE);
    fault =
        (_, _, forwarder) -> {
          delayedRequests.add(forwarder);
          return FaultyProxy.createErrorReply(504, "");
        };
    remainingCount.set(0);
    assertThat(runLeader(warehouse.store, record)).isInstanceOf(StepResult.Interrupted.class);
    ignoresReservation = true;
    assertThat(runSuccessor(record, Rival.NONE)).isInstanceOf(StepResult.Committed.class);

    cleanJob(record);
    var _ = delayedRequests.removeFirst().forwardRequest();

    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void cleanupDropsTheTransitTableOfAnUnfinishedTransaction() {
    TransactionRecord record = createRecord(Rival.NONE);
    fault =
        (_, _, _) -> {
          server.setGate(request -> request.method().equals("DELETE") ? 503 : 0);
          return FaultyProxy.createErrorReply(503, "");
        };
    remainingCount.set(1);
    assertThat(runLeader(warehouse.store, record)).isInstanceOf(StepResult.Interrupted.class);
    server.setGate(_ -> 0);
    assertThat(listTables()).contains("_lineal_new_");

    cleanJob(record);

    assertThat(listTables()).doesNotContain("_lineal_new_");
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "The replies to both the rename and the deletion of a [new REST table's](ddl.md#commits) intermediate name are lost, and the next attempt succeeds",
      effect = "The first attempt's manifests stay as unreferenced files")
  @ExpectedToFail(
      value = "The rename may have applied, and another engine may have moved that table",
      withExceptions = AssertionError.class)
  void cleanupDeletesTheManifestsOfAnAttemptWhoseRevocationIsUnanswered() {
    assertRevokedAttemptIsDeleted(false);
  }

  @Test
  void cleanupDeletesTheManifestsOfARevokedAttempt() {
    assertRevokedAttemptIsDeleted(true);
  }

  private void assertRevokedAttemptIsDeleted(boolean isDeletionAnswered) {
    TransactionRecord record = createRecord(Rival.NONE);
    fault =
        (header, _, forwarder) -> {
          if (header.startsWith("DELETE")) {
            assertThatCode(forwarder::forwardRequest).doesNotThrowAnyException();
          } else if (!isDeletionAnswered) {
            remainingCount.set(0);
          }
          return FaultyProxy.createErrorReply(504, "");
        };
    remainingCount.set(1);
    runLeader(warehouse.store, record);
    runLeader(warehouse.store, record);
    TableTarget target = record.updates().getFirst().target();

    cleanJob(record);

    assertThat(warehouse.listFiles(target.location()))
        .filteredOn(uri -> uri.contains("/snap-"))
        .hasSize(1);
  }

  /** Cleanup then keeps the metadata files of all attempts. */
  private boolean mayHaveAppliedTwice(TransactionRecord record) {
    String directoryUri =
        JobLayout.getMetadataDirectory(record.updates().getFirst().target(), record.job().jobId());
    return CreationAttempts.mayHaveAppliedTwice(
        warehouse.listFiles(directoryUri).stream().map(Uris::getFileName));
  }

  private StepResult interruptRequest(int index, Interruption interruption, Rival rival)
      throws IOException {
    TransactionRecord record = createRecord(rival);
    List<StepResult> results = new CopyOnWriteArrayList<>();
    fault =
        (_, _, forwarder) -> {
          if (interruption == Interruption.PAUSE) {
            results.add(runSuccessor(record, rival));
            return null;
          }
          delayedRequests.add(forwarder);
          // The leader cannot resolve or revoke its request.
          server.setGate(_ -> 401);
          return FaultyProxy.createErrorReply(504, "");
        };
    remainingCount.set(index);

    runLeader(warehouse.store, record);
    server.setGate(_ -> 0);
    assertThat(remainingCount).hasNegativeValue();
    if (interruption == Interruption.KILL) {
      var _ = delayedRequests.removeFirst().forwardRequest();
    }
    if (interruption != Interruption.PAUSE) {
      results.add(runSuccessor(record, rival));
    }
    if (interruption == Interruption.DELAY) {
      var _ = delayedRequests.removeFirst().forwardRequest();
    }

    checkEnd(record);
    return results.getFirst();
  }

  private TransactionRecord createRecord(Rival rival) {
    String jobId = "job" + ++runCount;
    TableTarget target = warehouse.planWrite(rival == Rival.ALLOWS_APPEND ? APPEND : CREATE);
    return warehouse.createRecord(
        jobId, List.of(), warehouse.createUpdate(target, warehouse.stageFile(target, jobId, 1)));
  }

  private static StepResult runLeader(Store store, TransactionRecord record) {
    return new TransactionOwner(
            TestWarehouse.createContext(store),
            record.getUri(),
            TransactionOwner.History.UNINTERRUPTED,
            _ -> false)
        .commitTransaction("", () -> record);
  }

  /** Ends the transaction, checks the table's rows, and drops it. */
  private StepResult runSuccessor(TransactionRecord record, Rival rival) {
    List<Long> expectedIds = new ArrayList<>();
    if (rival != Rival.NONE) {
      warehouse.commitRow(CREATE, "rival" + runCount, 2);
      expectedIds.add(2L);
    }
    StepResult result =
        new TransactionOwner(
                TestWarehouse.createContext(warehouse.store),
                record.getUri(),
                TransactionOwner.History.INHERITED,
                _ -> true)
            .commitTransaction("", () -> record);
    if (result instanceof StepResult.Committed) {
      expectedIds.add(1L);
    }
    if (!expectedIds.isEmpty()) {
      assertThat(warehouse.readIds()).containsExactlyInAnyOrderElementsOf(expectedIds);
      dropUnlessReserved();
    }
    return result;
  }

  private void dropUnlessReserved() {
    TableMetadata table = new RestTable(getTableUrl()).loadMetadata();
    if (!ignoresReservation
        && catchThrowable(() -> CreationRecords.checkNameIsUnreserved(warehouse.store, table))
            instanceof LinealException) {
      assertThat(renameStatus).isNotZero();
      reservedVersion = table.metadataFileLocation();
    } else {
      assertThat(RestClient.deleteResource(getTableUrl()).isSuccess()).isTrue();
    }
  }

  private void checkEnd(TransactionRecord record) {
    if (reservedVersion != null) {
      TableMetadata table = new RestTable(getTableUrl()).loadMetadata();
      assertThat(table.metadataFileLocation()).isEqualTo(reservedVersion);
      reservedVersion = null;
      warehouse.store.deleteObjects(
          List.of(Uris.normalizeUri(table.location()) + "/metadata/_lineal-unanswered-creation"));
      assertThat(RestClient.deleteResource(getTableUrl()).isSuccess()).isTrue();
    }
    assertThat(new RestTable(getTableUrl()).loadMetadata()).isNull();
    cleanJob(record);
    assertThat(listTables()).doesNotContain("_lineal_new_");
  }

  private void cleanJob(TransactionRecord record) {
    warehouse.cleanJob(
        record.job().jobId(), List.of(record.updates().getFirst().target()), List.of());
  }

  private String listTables() {
    return RestClient.fetchResource(server.getUrl() + "v1/namespaces/analytics/tables").body();
  }

  private String getTableUrl() {
    return server.getUrl() + "v1/namespaces/analytics/tables/t";
  }
}
