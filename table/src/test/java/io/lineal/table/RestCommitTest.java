package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableTarget;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.FaultyProxy.Fault;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Commits through Iceberg's reference REST server, behind a proxy that injects faults. */
class RestCommitTest extends CommitContract {

  private RestCatalogServer server;
  private FaultyProxy proxy;

  @Override
  TestWarehouse createWarehouse(Path directory) throws Exception {
    server = new RestCatalogServer(Uris.convertToUri(directory));
    proxy = new FaultyProxy(server.getUrl());
    return new TestWarehouse(Stores.create(), proxy.getUrl() + "?namespace=analytics");
  }

  @AfterEach
  void stopServers() throws Exception {
    proxy.close();
    server.close();
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLY_503", "REPLY_409", "LOSE_REPLY"})
  void unknownOutcomeIsResolvedByRepeatingTheIntent(Fault fault) { // F30, F31
    CommitIntent intent = prepareAppend("a", 1);
    proxy.addFaults("POST", fault);

    assertFailure(
        ErrorCode.STORE_UNAVAILABLE,
        "Catalog request",
        () -> warehouse.committer.publishCommit(intent));
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void snapshotIsNotAheadOfTheCatalogsClock() {
    Instant catalogTime = Instant.parse("2020-01-01T00:00:00Z");
    server.setDateClock(Clock.fixed(catalogTime, ZoneOffset.UTC));

    warehouse.commitRow(CREATE, "a", 1);

    assertThat(warehouse.openMaintenance().listHistory().getFirst().commitTimeMillis())
        .isEqualTo(catalogTime.plusSeconds(1).toEpochMilli());
  }

  @Test
  void errorReplyAfterAnAppliedCommitIsASuccess() { // F30
    CommitIntent intent = prepareAppend("a", 1);
    proxy.addFaults("POST", Fault.REPLACE_REPLY_WITH_503);

    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    assertThat(warehouse.openMaintenance().listHistory()).hasSize(1);
  }

  @Test
  void outcomeIsResolvedAfterItsSnapshotAndSuccessorExpired() {
    warehouse.commitRow(CREATE, "a", 1);
    CommitIntent lostIntent = prepareAppend("lost", 9);
    CommitIntent intent = prepareAppend("b", 2);
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    assertThat(
            warehouse
                .openMaintenance()
                .expireSnapshots(Instant.now().plusSeconds(60), 1)
                .snapshotIds())
        .hasSize(3);

    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    assertThat(warehouse.committer.publishCommit(lostIntent)).isFalse();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void missingNamespaceFailsAtPlanning() {
    TestWarehouse other = new TestWarehouse(warehouse.store, proxy.getUrl() + "?namespace=missing");

    assertFailure(ErrorCode.TABLE_NOT_FOUND, "missing", () -> other.planWrite(CREATE));
  }

  @Test
  void appendIsRebasedIfTheTableIsCreatedDuringPlanning() {
    WarehouseCatalog catalog = warehouse.createCatalog();
    assertThat(catalog.findTable("t", null)).isNull();
    warehouse.commitRow(CREATE, "a", 1);

    TableTarget target = catalog.planWrite("t", APPEND, TestWarehouse.SCHEMA, null, false);
    warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2));

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void refusedCommitIsNotALostRace() {
    CommitIntent intent = prepareAppend("a", 1);
    proxy.addFaults("POST", Fault.REPLY_CATALOG_400);

    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED,
        "injected refusal",
        () -> warehouse.committer.publishCommit(intent));
  }

  @Test
  void throttledReadIsRetried() {
    warehouse.commitRow(CREATE, "a", 1);
    proxy.addFaults("GET", Fault.REPLY_503, Fault.REPLY_503);

    assertThat(warehouse.readIds()).containsExactly(1L);
    assertThat(proxy.countPendingFaults()).isZero();
  }

  private CommitIntent prepareAppend(String jobId, long id) {
    TableTarget target = warehouse.planWrite(APPEND);
    return warehouse.prepareCommit(target, jobId, warehouse.stageFile(target, jobId, id));
  }
}
