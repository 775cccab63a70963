package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUris;
import io.lineal.fixtures.FaultyProxy;
import io.lineal.fixtures.FaultyProxy.Fault;
import io.lineal.fixtures.RestCatalogServer;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.rest.RestClient;
import io.lineal.table.catalog.rest.RestTable;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.iceberg.StoreFileIO;
import io.lineal.table.maintenance.JobCleaner;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.table.write.RecordCopies;
import io.lineal.testsupport.KnownIssue;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CommitRejectedException;
import io.lineal.transaction.Outcome;
import io.lineal.transaction.StepResult;
import io.lineal.transaction.Transaction;
import io.lineal.transaction.TransactionOwner.History;
import io.lineal.transaction.TransactionRecord;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Instant;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Commits through Iceberg's reference REST server, behind a proxy that injects faults. */
class RestCommitTest extends TransactionContract {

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
  @EnumSource(names = {"REPLY_503", "REPLY_409", "LOSE_REPLY", "REPLY_PAGE"})
  void unknownOutcomeIsResolvedByRepeatingTheRequest(Fault fault) { // F30, F31
    PendingCommit pending = prepareAppend("a", 1);
    proxy.addFaults("POST", fault);

    assertFailure(ErrorCode.STORE_UNAVAILABLE, "Catalog request", () -> pending.trySend());
    assertThat(pending.trySend()).isTrue();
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
    PendingCommit pending = prepareAppend("a", 1);
    proxy.addFaults("POST", Fault.REPLACE_REPLY_WITH_503);

    assertThat(pending.trySend()).isTrue();
    assertThat(warehouse.openMaintenance().listHistory()).hasSize(1);
  }

  @Test
  void outcomeIsResolvedAfterItsSnapshotAndSuccessorExpired() {
    warehouse.commitRow(CREATE, "a", 1);
    PendingCommit lostRequest = prepareAppend("lost", 9);
    PendingCommit pending = prepareAppend("b", 2);
    assertThat(pending.trySend()).isTrue();
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    assertThat(
            warehouse
                .openMaintenance()
                .expireSnapshots(Instant.now().plusSeconds(60), 1)
                .snapshotIds())
        .hasSize(3);

    assertThat(pending.trySend()).isTrue();
    assertThat(lostRequest.trySend()).isFalse();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L, 4L);
  }

  @Test
  void filesAtTheLocationOfALostCreationAreVerifiedAndExpired() {
    TableTarget planned = warehouse.planWrite(APPEND);
    String location = planned.location() + "-unique";
    TableTarget target =
        new TableTarget(
            planned.name(),
            APPEND,
            new TableUris(location, location + "/data", planned.catalogUrl(), planned.warehouse()),
            planned.layout(),
            null,
            planned.base(),
            false,
            List.of(),
            null);
    warehouse.commitRow(APPEND, "a", 1);
    warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();

    warehouse.commitRow(TableTarget.WriteMode.OVERWRITE, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1);

    assertThat(warehouse.listFiles(location)).isEmpty();
    assertThat(warehouse.readIds()).containsExactly(3L, 4L);
  }

  @Test
  void jobThatNamesTwoSpellingsOfDifferentTablesIsRefused() {
    String definition = proxy.getUrl() + "?table=analytics.T";
    warehouse.commitRow(CREATE, "a", 1);
    WarehouseCatalog single = warehouse.createCatalog();
    assertThat(single.findTable("t", null)).isSameAs(single.findTable("T", null));
    warehouse.commitFiles(
        new WarehouseCatalog(warehouse.store, Map.of("u", definition), null, Settings.DEFAULT)
            .planWrite("u", CREATE, TestWarehouse.SCHEMA, null, false),
        "b");
    WarehouseCatalog catalog = warehouse.createCatalog();
    catalog.findTable("t", null);

    assertFailure(ErrorCode.INVALID_ARGUMENT, "letter case", () -> catalog.findTable("T", null));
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
    PendingCommit pending = prepareAppend("a", 1);
    proxy.addFaults("POST", Fault.REPLY_CATALOG_400);

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "injected refusal", () -> pending.trySend());
  }

  @Test
  void missingTableDoesNotDecideAnAppliedCommit() {
    warehouse.commitRow(CREATE, "a", 1);
    PendingCommit pending = prepareAppend("b", 2);
    proxy.addFaults("POST", Fault.REPLACE_REPLY_WITH_503);
    proxy.addFaults("GET", Fault.REPLY_CATALOG_404);

    assertBlocked(pending);
    assertThat(pending.trySend()).isTrue();
  }

  @ParameterizedTest
  @EnumSource(names = {"REPLY_CATALOG_400", "REPLY_CATALOG_404"})
  void refusalDoesNotDecideWhileAnEarlierCopyMayBeInFlight(Fault fault) {
    warehouse.commitRow(CREATE, "a", 1);
    PendingCommit pending = prepareAppend("b", 2);
    proxy.addFaults("POST", Fault.REPLY_503, fault);
    assertFailure(ErrorCode.STORE_UNAVAILABLE, "503", () -> pending.trySend());

    assertBlocked(pending);
  }

  @ParameterizedTest
  @CsvSource({
    "400, false",
    "404, false",
    "405, false",
    "409, false",
    "413, false",
    "422, false",
    "400, true",
    "404, true",
    "405, true",
    "413, true",
    "422, true"
  })
  void rejectionByAGatewayRequiresARevocation(int status, boolean rejectsReads) {
    warehouse.commitRow(CREATE, "a", 1);
    PendingCommit pending = prepareAppend("b", 2);

    server.setGate(request -> rejectsReads || request.method().equals("POST") ? status : 0);
    assertBlocked(pending);
    server.setGate(_ -> 0);
    assertThat(pending.revoke()).isFalse();

    assertThat(pending.trySend()).isFalse();
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @ParameterizedTest
  @CsvSource({
    "true, 400, BadRequestException",
    "true, 404, NoSuchTableException",
    "true, 409, AlreadyExistsException",
    "true, 409, CommitFailedException",
    "false, 400, BadRequestException",
    "false, 409, AlreadyExistsException"
  })
  void errorBodyDoesNotDecideAForwardedCommit(boolean tableExists, int status, String type) {
    if (tableExists) {
      warehouse.commitRow(CREATE, "a", 1);
    }
    TableTarget target = warehouse.planWrite(APPEND);
    PendingCommit pending = prepareAppend("b", 2);
    rejectNextPost(status, type, () -> {});

    assertBlocked(pending);
    warehouse.cleanJob("b", List.of(target), List.of(), JobCleaner.LogState.UNINTERRUPTED);

    // Cleanup has revoked this attempt of a creation, but has kept the files.
    assertThat(pending.trySend()).isEqualTo(tableExists);
    assertThat(pending.resolve().isCommitted()).isTrue();
    assertThat(warehouse.readIds()).containsOnlyOnce(2L);
  }

  @Test
  void conflictReplyDoesNotDecideACommitThatHasExpired() {
    warehouse.commitRow(CREATE, "a", 1);
    PendingCommit pending = prepareAppend("b", 2);
    rejectNextPost(
        409,
        "CommitFailedException",
        () -> {
          assertThat(pending.trySend()).isTrue();
          Stream.of("c", "d", "e")
              .forEach(jobId -> warehouse.commitRow(TableTarget.WriteMode.OVERWRITE, jobId, 2));
          expireHistory();
        });

    assertThat(pending.trySend()).isTrue();
  }

  @Test
  void commitWithAFailedRequirementCannotApplyOnceThatHoldsAgain() {
    long firstSnapshotId = warehouse.commitRow(CREATE, "a", 1).snapshotId();
    long baseSnapshotId = warehouse.commitRow(APPEND, "b", 2).snapshotId();
    PendingCommit pending = prepareAppend("c", 3);
    setCurrentSnapshot(warehouse.planWrite(APPEND).catalogUrl(), firstSnapshotId);
    assertThat(pending.trySend()).isFalse();
    setCurrentSnapshot(warehouse.planWrite(APPEND).catalogUrl(), baseSnapshotId);

    assertThat(pending.trySend()).isFalse();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  private void setCurrentSnapshot(String tableUrl, long snapshotId) {
    RestTable catalog = new RestTable(tableUrl);
    TableMetadata table = catalog.loadMetadata();
    TableMetadata updated =
        TableMetadata.buildFrom(table).setBranchSnapshot(snapshotId, "main").build();
    assertThat(catalog.tryCommit(table, updated)).isTrue();
  }

  /** Replies with the error body of Iceberg's specification, after {@code action} has run. */
  private void rejectNextPost(int status, String type, Runnable action) {
    AtomicBoolean isRejected = new AtomicBoolean();
    proxy.setInterceptor(
        (header, _, _) -> {
          if (!header.startsWith("POST") || isRejected.getAndSet(true)) {
            return null;
          }
          action.run();
          return FaultyProxy.createErrorReply(
              status,
              "{\"error\": {\"message\": \"injected\", \"type\": \"%s\", \"code\": %d}}"
                  .formatted(type, status));
        });
  }

  @Test
  void deniedCleanupDeletesOnlyTheFilesOfAJobThatHasSentNoCommit() {
    warehouse.commitRow(CREATE, "a", 1);
    List<TableTarget> targets = List.of(warehouse.planWrite(APPEND));
    DataFile file = warehouse.stageFile(targets.getFirst(), "unsent", 2);
    prepareAppend("sent", 3);
    server.setGate(_ -> 401);

    assertThat(warehouse.cleanJob("sent", targets, List.of(), JobCleaner.LogState.UNINTERRUPTED))
        .isZero();
    assertFailure(
        ErrorCode.ACCESS_DENIED, "401", () -> warehouse.cleanJob("unsent", targets, List.of()));
    warehouse.cleanJob("unsent", targets, List.of(), JobCleaner.LogState.UNINTERRUPTED);

    assertThat(warehouse.store.findObject(file.uri())).isNull();
  }

  @ParameterizedTest
  @CsvSource({
    "/t, 200",
    "/t, 400",
    "/t, 404",
    "/analytics, 404",
    "/config, 404",
    "/config, 200",
    "/tables, 200"
  })
  void replyOfAGatewayOnlyBlocksAPreparation(String pathSuffix, int status) {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    server.setGate(request -> request.path().endsWith(pathSuffix) ? status : 0);

    assertThatThrownBy(() -> warehouse.prepareCommit(target, "a", file))
        .isInstanceOf(CommitBlockedException.class);
  }

  @ParameterizedTest
  @ValueSource(ints = {401, 403, 419})
  void rejectionCountsOnlyIfTheTableConfirmsIt(int status) {
    warehouse.commitRow(CREATE, "a", 1);
    PendingCommit pending = prepareAppend("b", 2);

    server.setGate(_ -> status);
    assertBlocked(pending);
    server.setGate(request -> request.method().equals("POST") ? status : 0);
    assertThatThrownBy(pending::trySend).isInstanceOf(CommitRejectedException.class);
  }

  @Test
  void nameOfAViewIsRefused() throws Exception {
    PendingCommit pending = prepareAppend("a", 1);
    createView();

    assertThatThrownBy(() -> pending.trySend())
        .isInstanceOf(CommitRejectedException.class)
        .hasMessageContaining("View already exists");
  }

  @Test
  void delayedReplacementDoesNotApplyAfterARollback() {
    long firstSnapshotId = warehouse.commitRow(CREATE, "a", 1).snapshotId();
    TableTarget target = warehouse.planWrite(TableTarget.WriteMode.REPLACE, "region");
    PendingCommit pending =
        warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2, "eu"));
    warehouse.commitRow(APPEND, "c", 3);
    assertThat(pending.trySend()).isFalse();
    setCurrentSnapshot(warehouse.planWrite(APPEND).catalogUrl(), firstSnapshotId);

    assertThat(pending.trySend()).isFalse();
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void cleanupKeepsARenamedTableWhoseNameHasANewOne() throws Exception {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    TableCommit commit = warehouse.commitFiles(target, "a", file);
    warehouse.store.deleteObjects(List.of(commit.recordUri()));
    renameTable("t", "old");
    warehouse.commitRow(CREATE, "b", 2);

    assertThat(warehouse.cleanJob("a", List.of(target), List.of(commit))).isZero();
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void restoredLogKeepsATableThatItsJobCreatedBeforeARename(
      boolean reusesName, boolean isEarlierRelease) throws Exception {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    TableCommit commit = warehouse.commitFiles(target, "a", file);
    if (isEarlierRelease) {
      new JobCleaner(warehouse.store)
          .deleteDirectory(
              RecordCopies.getCopyDirectory(JobLayout.getMetadataDirectory(target, "a")));
      writeMetadataFile(target);
    }
    renameTable("t", "old");
    warehouse.getCommits("a").clear();
    if (reusesName) {
      warehouse.commitRow(CREATE, "b", 2);
    } else {
      assertThat(resolveTransaction(target).commits()).containsExactly(commit);
    }

    List<String> uris =
        isEarlierRelease ? List.of() : List.of(JobLayout.getTransactionDirectory(target, "a", 0));
    new JobCleaner(warehouse.store)
        .cleanTables(
            new JobCleaner.Job(
                "a", List.of(target), List.of(), uris, JobCleaner.LogState.RESUMED, false));
    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @Test
  void outcomeDoesNotProveACreationThatTheCatalogLacks() {
    TableTarget target = warehouse.planWrite(CREATE);
    warehouse.commitFiles(target, "a", warehouse.stageFile(target, "a", 1));
    RestClient.deleteResource(target.getAddress());

    assertFailure(ErrorCode.TABLE_NOT_FOUND, "moved", () -> resolveTransaction(target));
  }

  private Outcome resolveTransaction(TableTarget target) {
    return new Transaction(
            TestWarehouse.createContext(warehouse.store),
            JobLayout.getTransactionDirectory(target, "a", 0))
        .resolve();
  }

  @Test
  void nextLeaderRebasesACreationThatLostItsRace() {
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "a", 1);
    PendingCommit pending = warehouse.prepareCommit(target, "a", file);
    warehouse.commitRow(CREATE, "b", 2);
    writeMetadataFile(target);

    assertThat(pending.trySend()).isFalse();
    warehouse.commitFiles(target, "a", file);

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void cleanupDeletesFailedAttemptsAtTheLocationOfADroppedTable() throws Exception {
    assertThat(keepsFailedAttempt(true)).isFalse();
  }

  @Test
  void cleanupKeepsARenamedTableWhoseCreationHasExpiredUnlisted() throws Exception {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    warehouse.commitFiles(target, "a", file);
    warehouse.commitRow(APPEND, "b", 2);
    expireHistory();
    writeMetadataFile(target);
    // An earlier release wrote no copy of its record.
    new JobCleaner(warehouse.store)
        .deleteDirectory(
            RecordCopies.getCopyDirectory(JobLayout.getMetadataDirectory(target, "a")));
    renameTable("t", "old");
    warehouse.commitRow(CREATE, "c", 3);

    assertThat(warehouse.cleanJob("a", List.of(target), List.of())).isZero();
    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @Test
  void cleanupDeletesFailedAttemptsBesideADroppedTableWithoutItsHistory() throws Exception {
    assertThat(keepsFailedAttempt(false)).isFalse();
  }

  /** Creates a table at the location of one that has an expired snapshot, and cleans that job. */
  private boolean keepsFailedAttempt(boolean hasEarlierVersion) throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    if (hasEarlierVersion) {
      writeMetadataFile(warehouse.planWrite(APPEND));
    }
    warehouse.commitRow(APPEND, "b", 2);
    expireHistory();
    writeMetadataFile(warehouse.planWrite(APPEND));
    renameTable("t", "old");
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile unusedFile = warehouse.stageFile(target, "c", 9);
    TableCommit commit = warehouse.commitFiles(target, "c", warehouse.stageFile(target, "c", 3));

    warehouse.cleanJob("c", List.of(target), List.of(commit), JobCleaner.LogState.SUCCEEDED);

    assertThat(warehouse.readIds()).containsExactly(3L);
    return warehouse.store.findObject(unusedFile.uri()) != null;
  }

  /** Unlike a persistent catalog, the test's server keeps its metadata files in memory. */
  private void writeMetadataFile(TableTarget target) {
    TableMetadata table = CatalogRegistry.openTable(warehouse.store, target).loadMetadata();
    TableMetadataParser.write(
        table, new StoreFileIO(warehouse.store).newOutputFile(table.metadataFileLocation()));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void loggedRequestKeepsItsRenamedTableWhoseNameHasANewOne(boolean hasMetadataFiles)
      throws Exception {
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "a", 1);
    PendingCommit pending = warehouse.prepareCommit(target, "a", file);
    assertThat(pending.trySend()).isTrue();
    if (hasMetadataFiles) {
      writeMetadataFile(target);
    }
    renameTable("t", "old");
    warehouse.commitRow(CREATE, "b", 2);
    if (hasMetadataFiles) {
      writeMetadataFile(target);
    }

    pending.trySend();

    pending.revoke();
    assertThat(warehouse.cleanJob("a", List.of(target), List.of())).isZero();
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.FAILURE,
      trigger =
          "A REST catalog that allows no rename accepts the definition of a new table and then rejects its commit, for example with HTTP 400",
      effect = "`OUTCOME_UNKNOWN` after 20 s, with the catalog's message, and the files stay")
  @ExpectedToFail(
      value = "A gateway may still forward a direct creation, which cannot be revoked",
      withExceptions = AssertionError.class)
  void directCreationThatTheCatalogRejectsIsAborted() {
    assertRejectedCreationIsAborted("(?s).*(assert-create|/rename ).*");
  }

  @Test
  void creationThatTheCatalogRejectsIsAborted() {
    assertRejectedCreationIsAborted("(?s).*assert-create.*");
  }

  private void assertRejectedCreationIsAborted(String requestPattern) {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    proxy.setInterceptor(
        (header, body, _) ->
            (header + new String(body, StandardCharsets.UTF_8)).matches(requestPattern)
                ? FaultyProxy.createErrorReply(
                    400, "{\"error\": {\"message\": \"policy\", \"type\": \"Error\"}}")
                : null);

    assertThat(warehouse.runOwnerStep(target, "a", file))
        .isInstanceOfSatisfying(
            StepResult.Aborted.class, result -> assertThat(result.message()).contains("policy"));
    warehouse.cleanJob("a", List.of(target), List.of(), JobCleaner.LogState.UNINTERRUPTED);

    assertThat(warehouse.listFiles(target.location())).noneMatch(uri -> uri.endsWith(".parquet"));
  }

  @Test
  void definitionThatTheCatalogRejectsFailsBeforeItsCommitIsSent() {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    proxy.setInterceptor(
        (_, body, _) ->
            new String(body, StandardCharsets.UTF_8).contains("\"long\"")
                ? FaultyProxy.createErrorReply(400, "{\"error\": {\"message\": \"no BIGINT\"}}")
                : null);

    assertThat(((StepResult.Aborted) warehouse.runOwnerStep(target, "a", file)).message())
        .contains("no BIGINT");
    warehouse.cleanJob("a", List.of(target), List.of(), JobCleaner.LogState.UNINTERRUPTED);

    assertThat(warehouse.store.listObjects(target.location())).isEmpty();
  }

  @Test
  void refusedCreationLeavesNoFile() throws Exception {
    TableTarget target = warehouse.planWrite(CREATE);
    createView();

    assertThat(warehouse.runOwnerStep(target, "a", warehouse.stageFile(target, "a", 1)))
        .isInstanceOf(StepResult.Aborted.class);
    warehouse.cleanJob("a", List.of(target), List.of(), JobCleaner.LogState.UNINTERRUPTED);

    assertThat(warehouse.store.listObjects(target.location())).isEmpty();
  }

  @Test
  void creationOfALostJobDoesNotBlockAnotherLetterCase() {
    TableTarget target =
        warehouse.createCatalog().planWrite("T", APPEND, TestWarehouse.SCHEMA, null, false);
    PendingCommit pending =
        warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    proxy.addFaults("POST", Fault.REPLY_503);
    assertFailure(ErrorCode.STORE_UNAVAILABLE, "503", () -> pending.trySend());

    assertThat(prepareAppend("b", 2).trySend()).isTrue();
    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @Test
  void onlyOneOfTwoCreationsInDifferentLetterCasesApplies() throws Exception {
    TableTarget target =
        warehouse.createCatalog().planWrite("T", APPEND, TestWarehouse.SCHEMA, null, false);
    PendingCommit first = warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    PendingCommit second = prepareAppend("b", 2);
    proxy.addFaults("POST", Fault.DELAY_REQUEST);
    assertFailure(ErrorCode.STORE_UNAVAILABLE, "504", () -> first.trySend());

    proxy.forwardDelayedRequests();

    assertThat(target.catalogUrl()).endsWith("/tables/t");
    // The delayed request has created only a transit table.
    assertThat(second.trySend()).isTrue();
    assertThat(first.trySend()).isFalse();
    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @Test
  void delayedCreationDoesNotApplyAfterOneInAnotherLetterCase() {
    TableTarget target =
        warehouse.createCatalog().planWrite("T", APPEND, TestWarehouse.SCHEMA, null, false);
    PendingCommit pending =
        warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    proxy.addFaults("POST", Fault.REPLY_503);
    var _ = catchThrowable(() -> pending.trySend());
    warehouse.cleanJob("a", List.of(target), List.of(), JobCleaner.LogState.UNINTERRUPTED);
    warehouse.commitRow(APPEND, "b", 2);

    assertThat(pending.trySend()).isFalse();
  }

  @Test
  void nextExpiryDeletesTheFilesOfOneThatLostItsReply() {
    TableCommit expired = warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(TableTarget.WriteMode.OVERWRITE, "b", 2);
    TestWarehouse faultyWarehouse =
        warehouse.interceptRequests(
            uri -> {
              if (uri.contains("_lineal-expiry-")) {
                proxy.addFaults("POST", Fault.LOSE_REPLY);
              }
            });
    assertFailure(
        ErrorCode.STORE_UNAVAILABLE,
        "Catalog request",
        () -> faultyWarehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1));
    assertThat(warehouse.openMaintenance().listHistory()).hasSize(1);

    expireHistory();

    assertThat(warehouse.store.findObject(expired.recordUri())).isNull();
  }

  @Test
  void registeredTableIsNotItsOriginal() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableMetadata original =
        CatalogRegistry.openTable(warehouse.store, warehouse.planWrite(APPEND)).loadMetadata();
    postRequest(
        "namespaces/analytics/register",
        "{\"name\": \"backup\", \"metadata-location\": \"%s\"}"
            .formatted(original.metadataFileLocation()));
    warehouse.commitRow(APPEND, "b", 2);
    WarehouseCatalog catalog = warehouse.createCatalog();

    assertThat(catalog.findTable("t", null).estimateRowCount()).isEqualTo(2);
    assertThat(catalog.findTable("backup", null).estimateRowCount()).isEqualTo(1);
  }

  @Test
  void cleanupKeepsTwoTablesThatShareALocationInAnObjectStore() throws Exception {
    stopServers();
    server = new RestCatalogServer("s3://bucket");
    proxy = new FaultyProxy(server.getUrl());
    warehouse = new TestWarehouse(new MemoryStore(), proxy.getUrl() + "?namespace=analytics");
    warehouse.commitRow(CREATE, "a", 1);
    renameTable("t", "old");
    WarehouseCatalog catalog =
        new WarehouseCatalog(
            warehouse.store,
            Map.of("t", proxy.getUrl() + "?table=analytics.t&data_directory=s3://bulk/t"),
            warehouse.location,
            Settings.DEFAULT);
    List<TableTarget> targets =
        Stream.of("old", "t")
            .map(name -> catalog.planWrite(name, APPEND, TestWarehouse.SCHEMA, null, false))
            .toList();
    targets.forEach(
        target -> warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2)));

    assertThat(
            warehouse.cleanJob(
                "b", targets, warehouse.getCommits("b"), JobCleaner.LogState.SUCCEEDED))
        .as("the batch's manifest in the data directory, and the record of the creation's request")
        .isEqualTo(2);
    assertThat(targets.getFirst().location()).isEqualTo(targets.getLast().location());
  }

  private void createView() throws Exception {
    postRequest(
        "namespaces/analytics/views",
        """
        {"name": "t", "properties": {}, "schema": {"type": "struct", "schema-id": 0, "fields": []},
         "view-version": {"version-id": 1, "timestamp-ms": 1, "schema-id": 0, "summary": {},
           "default-namespace": [],
           "representations": [{"type": "sql", "sql": "SELECT 1", "dialect": "spark"}]}}""");
  }

  @Test
  void cleanupKeepsATableWhoseNameAnotherTableOfItsTransactionHasTaken() throws Exception {
    TableTarget first = warehouse.planWrite(CREATE);
    TableTarget second =
        warehouse.createCatalog().planWrite("u", CREATE, TestWarehouse.SCHEMA, null, false);
    DataFile file = warehouse.stageFile(second, "a", 2);
    var update = warehouse.createUpdate(second, file);
    var record =
        warehouse.createRecord(
            "a",
            List.of(),
            warehouse.createUpdate(first, warehouse.stageFile(first, "a", 1)),
            update);
    assertThat(new PendingCommit(warehouse.store, record).trySend()).isTrue();
    assertThat(
            new IcebergCatalog(warehouse.store)
                .loadTable(second)
                .stageUpdate(record, update, List.of(), false)
                .tryCommit())
        .isTrue();
    renameTable("u", "old");
    renameTable("t", "u");

    int deletedCount = warehouse.cleanJob("a", List.of(first, second), List.of());

    assertThat(warehouse.store.findObject(file.uri()))
        .as("deletedCount=" + deletedCount)
        .isNotNull();
  }

  /** Unlike an update, a creation applies again once another engine has freed the name. */
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void cleanupKeepsARenamedTableWhoseCreationHasAppliedTwice(
      boolean isResolved, boolean hasMetadataFiles) throws Exception {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    var record = warehouse.createRecord("a", List.of(), warehouse.createUpdate(target, file));
    PendingCommit first = new PendingCommit(warehouse.store, record);
    PendingCommit second = new PendingCommit(warehouse.store, record);
    assertThat(first.trySend()).isTrue();
    if (hasMetadataFiles) {
      writeMetadataFile(target);
    }
    renameTable("t", "old");
    assertThat(second.trySend()).isTrue();
    if (hasMetadataFiles) {
      writeMetadataFile(target);
    }

    warehouse.cleanJob("a", List.of(target), isResolved ? second.resolve().commits() : List.of());

    renameTable("t", "second");
    renameTable("old", "t");
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  private void renameTable(String source, String destination) throws Exception {
    postRequest(
        "tables/rename",
        """
        {"source": {"namespace": ["analytics"], "name": "%s"},
         "destination": {"namespace": ["analytics"], "name": "%s"}}"""
            .formatted(source, destination));
  }

  private static void assertBlocked(PendingCommit pending) {
    assertThatThrownBy(pending::trySend).isInstanceOf(CommitBlockedException.class);
  }

  private void postRequest(String path, String body) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      HttpRequest request =
          HttpRequest.newBuilder(URI.create(server.getUrl() + "v1/" + path))
              .header("Content-Type", "application/json")
              .POST(HttpRequest.BodyPublishers.ofString(body))
              .build();
      HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
      assertThat(response.statusCode() / 100).as(response.body()).isEqualTo(2);
    }
  }

  @Test
  void throttledReadIsRetried() {
    warehouse.commitRow(CREATE, "a", 1);
    proxy.addFaults("GET", Fault.REPLY_503, Fault.REPLY_503);

    assertThat(warehouse.readIds()).containsExactly(1L);
    assertThat(proxy.countPendingFaults()).isZero();
  }

  /** {@link #hideTable} leaves the namespace, so the contract does not cover this rename. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void nextLeaderAbortsOnlyAnUnappliedCommitInARenamedTable(boolean isApplied) throws Exception {
    TransactionRecord record = stageAppend();
    PendingCommit pending = new PendingCommit(warehouse.store, record);
    if (isApplied) {
      assertThat(pending.trySend()).isTrue();
    }
    renameTable("t", "old");
    hasTimedOut = true;

    assertThat(createOwner(record, History.INHERITED).commitTransaction("", () -> record))
        .isInstanceOf(isApplied ? StepResult.Unknown.class : StepResult.Aborted.class);

    renameTable("old", "t");
    assertThat(pending.trySend()).isEqualTo(isApplied);
    assertThat(warehouse.readIds()).isEqualTo(isApplied ? List.of(1L, 2L) : List.of(1L));
  }

  private PendingCommit prepareAppend(String jobId, long id) {
    TableTarget target = warehouse.planWrite(APPEND);
    return warehouse.prepareCommit(target, jobId, warehouse.stageFile(target, jobId, id));
  }

  @Override
  void hideTable() throws Exception {
    // A revocation would find the table in its own namespace.
    postRequest("namespaces", "{\"namespace\": [\"other\"]}");
    postRequest(
        "tables/rename",
        """
        {"source": {"namespace": ["analytics"], "name": "t"},
         "destination": {"namespace": ["other"], "name": "t"}}""");
  }
}
