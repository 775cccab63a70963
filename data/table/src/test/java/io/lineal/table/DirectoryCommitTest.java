package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.DataFile;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.table.commit.CommitWarmup;
import io.lineal.table.location.Globs;
import io.lineal.table.maintenance.JobCleaner.LogState;
import io.lineal.table.maintenance.TableMaintenance;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.transaction.StepResult;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.iceberg.GenericStatisticsFile;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DirectoryCommitTest extends TransactionContract {
  private Path directory;

  @Override
  TestWarehouse createWarehouse(Path directory) {
    this.directory = directory.resolve("a warehouse, [1]");
    return new TestWarehouse(Stores.create(), this.directory.toString());
  }

  @ParameterizedTest
  @ValueSource(strings = {"1", "", "99", "text"})
  void wrongVersionHintIsIgnoredAndRepaired(String hint) throws IOException { // F35
    warehouse.commitRow(CREATE, "a", 1);
    TableCommit commit = warehouse.commitRow(APPEND, "b", 2);
    Path hintFile = Files.writeString(directory.resolve("t/metadata/version-hint.text"), hint);

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
    warehouse.cleanJob("b", List.of(warehouse.planWrite(APPEND)), List.of(commit));
    assertThat(hintFile).hasContent("2");
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"t/.lineal-write-probe-1", "t/.lineal-0123456789abcdef.tmp"})
  void cleanupDeletesTheWriteProbeOfAKilledCoordinator(String relativePath) throws IOException {
    TableCommit commit = warehouse.commitRow(CREATE, "a", 1);
    Path probe = Files.createFile(directory.resolve(relativePath));
    Path userFile = Files.createFile(directory.resolve("t/.notes"));

    warehouse.cleanJob("a", List.of(warehouse.planWrite(APPEND)), List.of(commit));

    assertThat(userFile).exists();
    assertThat(probe).doesNotExist();
  }

  @Test
  void cleanupDeletesAWriteProbeInTheWarehouse() throws IOException {
    cleanupDeletesTheWriteProbeOfAKilledCoordinator(".lineal-write-probe-1");
  }

  @Test
  void newTableDoesNotClashWithItselfThroughALink() throws IOException {
    Files.createSymbolicLink(
        directory.resolve("SALES"), Files.createDirectories(directory.resolve("sales")));
    TableTarget target =
        warehouse.createCatalog().planWrite("sales.t", CREATE, TestWarehouse.SCHEMA, null, false);

    warehouse.commitFiles(target, "a", warehouse.stageFile(target, "a", 1));

    assertThat(warehouse.createCatalog().findTable("sales.t", null).estimateRowCount()).isOne();
  }

  @Test
  void expiryDeletesTheRecordCopyOfAJobWhoseDataFilesExpiredEarlier() {
    Path dataDirectory = directory.resolveSibling("bulk");
    Map<String, String> definitions =
        Map.of("t", directory.resolveSibling("t") + "?data_directory=" + dataDirectory);
    TableMaintenance maintenance = new TableMaintenance(warehouse.store, "t", definitions, null);
    // Job b rewrites the manifest of job a, and that manifest outlives the data file of job b.
    for (String jobId : List.of("a", "b", "c", "d")) {
      TableTarget target =
          new WarehouseCatalog(warehouse.store, definitions, null, Settings.DEFAULT)
              .planWrite(
                  "t",
                  jobId.equals("d") ? OVERWRITE : TableTarget.WriteMode.OVERWRITE_PARTITIONS,
                  TestWarehouse.SCHEMA,
                  List.of("region"),
                  false);
      warehouse.commitFiles(
          target,
          jobId,
          (jobId.equals("a") ? Stream.of("eu", "us") : Stream.of("eu"))
              .map(region -> warehouse.stageFile(target, jobId, 1, region))
              .toArray(DataFile[]::new));
      maintenance.expireSnapshots(Instant.now().plusSeconds(60), 1);
      assertThat(maintenance.verifySnapshot(null).problems()).isEmpty();
    }

    assertThat(dataDirectory.resolve("lineal-b/_published")).doesNotExist();
    assertThat(dataDirectory.resolve("lineal-d/_published")).isNotEmptyDirectory();
  }

  @Test
  void historyRepairsTheVersionHintOfAKilledRun() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(APPEND, "b", 2);
    Path hintFile = Files.writeString(directory.resolve("t/metadata/version-hint.text"), "1");

    assertThat(warehouse.openMaintenance().listHistory()).hasSize(2);
    assertThat(hintFile).hasContent("2");
  }

  @Test
  void cleanupDeletesNothingWithoutTheRecordAndTheTable() {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile file = warehouse.stageFile(target, "a", 1);
    TableCommit commit = warehouse.commitFiles(target, "a", file);
    warehouse.store.deleteObjects(
        List.of(commit.recordUri(), target.location() + "/metadata/v1.metadata.json"));

    assertThat(warehouse.cleanJob("a", List.of(target), List.of(commit))).isZero();
    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @Override
  void deleteOldVersions() throws IOException {
    for (int version = 1; Files.exists(getVersionPath(version + 1)); version++) {
      Files.delete(getVersionPath(version));
    }
  }

  private Path getVersionPath(int version) {
    return directory.resolve("t/metadata/v" + version + ".metadata.json");
  }

  @Test
  void cleanupKeepsDataFilesThatARestoreHasExtractedBeforeTheirMetadata() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "b", 2);
    TableCommit commit = warehouse.commitFiles(target, "b", file);
    Files.delete(getVersionPath(2));
    Directories.deleteRecursively(directory.resolve("t/metadata/lineal-b"));

    assertThat(warehouse.cleanJob("b", List.of(target), List.of(commit))).isZero();
    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @Test
  void cleanupKeepsTheDataDirectoryOfATableThatWasMovedAndCreatedAgain() throws IOException {
    TableTarget target = planWriteWithDataDirectory(directory.resolveSibling("bulk").toString());
    DataFile file = warehouse.stageFile(target, "a", 1);
    TableCommit commit = warehouse.commitFiles(target, "a", file);
    Files.move(directory.resolve("t"), directory.resolve("old"));
    warehouse.commitRow(CREATE, "b", 2);

    warehouse.cleanJob("a", List.of(target), List.of(commit));

    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredLogKeepsTheDataDirectoryOfANewTableThatWasMoved(
      boolean reusesName, @TempDir Path other) throws IOException {
    TableTarget target = planWriteWithDataDirectory(other.resolve("data").toString());
    DataFile file = warehouse.stageFile(target, "a", 1);
    warehouse.commitFiles(target, "a", file);
    Files.move(Uris.convertToPath(target.location()), other.resolve("moved"));
    warehouse.getCommits("a").clear();
    if (reusesName) {
      warehouse.commitRow(CREATE, "b", 2);
    }

    warehouse.cleanJob("a", List.of(target), List.of());

    assertThat(Uris.convertToPath(file.uri())).exists();
    assertThat(warehouse.runOwnerStep(target, "a", file)).isInstanceOf(StepResult.Unknown.class);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanupDeletesFailedAttemptsOfAMovedTable(boolean isCommitted) throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = planWriteWithDataDirectory(directory.resolveSibling("bulk").toString());
    DataFile unusedFile = warehouse.stageFile(target, "b", 9);
    DataFile file = warehouse.stageFile(target, "b", 2);
    if (isCommitted) {
      warehouse.commitFiles(target, "b", file);
    }
    Files.move(directory.resolve("t"), directory.resolve("old"));

    warehouse.cleanJob(
        "b",
        List.of(target),
        warehouse.getCommits("b"),
        isCommitted ? LogState.SUCCEEDED : LogState.UNINTERRUPTED);

    assertThat(Uris.convertToPath(unusedFile.uri())).doesNotExist();
    assertThat(Files.exists(Uris.convertToPath(file.uri()))).isEqualTo(isCommitted);
  }

  @Test
  void expiryDeletesTheRecordCopyInADataDirectory() {
    Path dataDirectory = directory.resolveSibling("bulk");
    TableTarget target = planWriteWithDataDirectory(dataDirectory.toString());
    TableCommit commit = warehouse.commitFiles(target, "a", warehouse.stageFile(target, "a", 1));
    warehouse.cleanJob("a", List.of(target), List.of(commit));
    warehouse.store.deleteObjects(List.of(commit.recordUri()));
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
    warehouse.commitRow(OVERWRITE, "b", 2);

    expireHistory();

    assertThat(warehouse.listFiles(Uris.convertToUri(dataDirectory))).isEmpty();
  }

  @Test
  void resumedJobAdoptsAnExpiredOverwrite() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(OVERWRITE);
    TableCommit commit = warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2));
    warehouse.commitRow(OVERWRITE, "c", 3);
    warehouse.commitRow(OVERWRITE, "d", 4);
    expireHistory();

    assertThat(commitResumedJob(target, "b")).isEqualTo(commit);
    assertThat(warehouse.readIds()).containsExactly(4L);
  }

  @Test
  void onlyOneOfTwoConcurrentPublicationsInTwoLetterCasesApplies() {
    TableTarget target =
        warehouse.createCatalog().planWrite("T", APPEND, TestWarehouse.SCHEMA, null, false);
    TableTarget other = warehouse.planWrite(APPEND);
    PendingCommit pending =
        warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    DataFile file = warehouse.stageFile(other, "b", 2);

    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "is creating", () -> warehouse.commitFiles(other, "b", file));
    assertThat(pending.trySend()).isTrue();
    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "has its name", () -> warehouse.commitFiles(other, "b", file));
  }

  @ParameterizedTest
  @ValueSource(strings = {"Sales.daily sales", "Sales.eu.daily sales", "sales Sales.daily"})
  void tableAndNamespaceInTwoLetterCasesAreNotBothCreated(String names) throws IOException {
    if (names.startsWith("Sales.eu")) {
      // A nested namespace needs its first level, and each spelling must keep its own directory.
      Files.createDirectories(directory.resolve("Sales"));
      Files.createDirectories(directory.resolve("sales"));
    }
    List<TableTarget> targets =
        Stream.of(names.split(" ", -1))
            .map(
                name ->
                    warehouse
                        .createCatalog()
                        .planWrite(name, APPEND, TestWarehouse.SCHEMA, null, false))
            .toList();
    TableTarget first = targets.getFirst();
    TableTarget second = targets.getLast();
    DataFile file = warehouse.stageFile(second, "b", 2);
    PendingCommit pending = warehouse.prepareCommit(first, "a", warehouse.stageFile(first, "a", 1));

    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "namespace", () -> warehouse.prepareCommit(second, "b", file));
    assertThat(pending.trySend()).isTrue();
    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "namespace", () -> warehouse.prepareCommit(second, "b", file));
  }

  @Test
  void tableThatWasCreatedThroughALinkExpiresByItsRealPath() throws IOException {
    Path link =
        Files.createSymbolicLink(
            directory.resolveSibling("link"), Files.createDirectory(directory));
    new TestWarehouse(warehouse.store, link.toString()).commitRow(CREATE, "a", 1);
    warehouse.commitRow(OVERWRITE, "b", 2);

    expireHistory();

    assertThat(directory.resolve("t/data/lineal-a")).doesNotExist();
    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @Test
  void expiryDeletesNothingInTheBackupToWhichALinkNowLeads() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path link = Files.createSymbolicLink(directory.resolveSibling("link"), directory);
    // An earlier release kept the path that the job was given.
    TableTarget target =
        new TableTarget(
            "t",
            APPEND,
            Uris.convertToUri(link) + "/t",
            new TableLayout(TestWarehouse.SCHEMA, Map.of("id", 1, "region", 2), List.of()));
    DataFile file = warehouse.stageFile(target, "b", 2);
    warehouse.commitFiles(target, "b", file);
    warehouse.commitRow(OVERWRITE, "c", 3);
    Path backup = directory.resolveSibling("backup");
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList()) {
        Files.copy(path, backup.resolve(directory.relativize(path)));
      }
    }
    Files.delete(link);
    Files.createSymbolicLink(link, backup);

    expireHistory();

    assertThat(Uris.convertToPath(file.uri())).exists();
    assertThat(directory.resolve("t/data/lineal-b")).doesNotExist();
  }

  @Test
  void expiryDeletesTheStatisticsFilesOfItsSnapshots() throws IOException {
    for (String jobId : List.of("a", "b")) {
      long snapshotId = warehouse.commitRow(APPEND, jobId, 1).snapshotId();
      String uri =
          Uris.convertToUri(Files.createFile(directory.resolve("t/metadata/" + jobId + ".stats")));
      warehouse.changeMetadata(
          builder ->
              builder.setStatistics(new GenericStatisticsFile(snapshotId, uri, 0, 0, List.of())));
    }

    expireHistory();

    assertThat(directory.resolve("t/metadata/a.stats")).doesNotExist();
    assertThat(directory.resolve("t/metadata/b.stats")).exists();
  }

  @Test
  void droppedOutputTableDoesNotEndTheCleanupOfAnother() throws IOException {
    TableTarget dropped = warehouse.planWrite(CREATE);
    TableTarget other =
        warehouse.createCatalog().planWrite("u", CREATE, TestWarehouse.SCHEMA, null, false);
    DataFile unusedFile = warehouse.stageFile(other, "a", 9);
    warehouse.commitFiles(dropped, "a", warehouse.stageFile(dropped, "a", 1));
    warehouse.commitFiles(other, "a", warehouse.stageFile(other, "a", 2));
    Directories.deleteRecursively(directory.resolve("t"));

    warehouse.cleanJob("a", List.of(dropped, other), warehouse.getCommits("a"));

    assertThat(Uris.convertToPath(unusedFile.uri())).doesNotExist();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void cleanupKeepsTablesThatShareADataDirectoryUnderTwoPaths(boolean isLogged) throws IOException {
    Path dataDirectory = Files.createDirectory(directory.resolveSibling("bulk"));
    Path link = Files.createSymbolicLink(directory.resolveSibling("link"), dataDirectory);
    List<TableTarget> targets =
        List.of(
            planWriteWithDataDirectory("t", dataDirectory.toString()),
            planWriteWithDataDirectory("u", link.toString()));
    DataFile unusedFile = warehouse.stageFile(targets.getFirst(), "a", 9);
    for (TableTarget target : targets) {
      warehouse.commitFiles(target, "a", warehouse.stageFile(target, "a", 1));
    }

    warehouse.cleanJob("a", targets, isLogged ? warehouse.getCommits("a") : List.of());

    for (String name : List.of("t", "u")) {
      assertThat(
              new TableMaintenance(warehouse.store, name, Map.of(), warehouse.location)
                  .verifySnapshot(null)
                  .problems())
          .isEmpty();
    }
    assertThat(Uris.convertToPath(unusedFile.uri())).doesNotExist();
  }

  @Test
  void resumedJobCommitsAfterTheUntracedCommitOfAnotherEngine() throws Exception {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    warehouse.commitForeignSnapshot(table -> table.newFastAppend());
    warehouse.commitRow(OVERWRITE, "d", 4);
    warehouse.commitRow(OVERWRITE, "e", 5);
    expireHistory();
    deleteOldVersions();

    commitResumedJob(target, "b");

    assertThat(warehouse.readIds()).containsExactly(2L, 5L);
  }

  @Test
  void restoredJobCreatesATableWhoseBackupHasOnlyItsFiles() throws IOException {
    TableTarget target = warehouse.planWrite(CREATE);
    DataFile lostFile = warehouse.stageFile(target, "a", 1);
    warehouse.commitFiles(target, "a", lostFile);
    Files.delete(getVersionPath(1));

    warehouse.cleanJob("a", List.of(target), List.of(commitResumedJob(target, "a")));

    assertThat(warehouse.readIds()).containsExactly(1L);
    assertThat(warehouse.listFiles(JobLayout.getDataDirectory(target, "a")))
        .containsExactly(lostFile.uri());
  }

  @Test
  void repeatedPublicationSyncsTheVersionThatItFinds() {
    TableTarget target = warehouse.planWrite(CREATE);
    Store unsyncedStore =
        (Store)
            Proxy.newProxyInstance(
                Store.class.getClassLoader(),
                new Class<?>[] {Store.class},
                (_, method, arguments) -> {
                  Object result = method.invoke(warehouse.store, arguments);
                  if (method.getName().equals("putIfAbsent")
                      && arguments[0].equals(Uris.convertToUri(getVersionPath(1)))) {
                    throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "Injected sync error");
                  }
                  return result;
                });

    for (int attempt = 0; attempt < 2; attempt++) {
      assertFailure(
          ErrorCode.STORE_UNAVAILABLE,
          "sync",
          () -> new TestWarehouse(unsyncedStore, warehouse.location).commitFiles(target, "a"));
    }
  }

  private TableTarget planWriteWithDataDirectory(String dataDirectory) {
    return planWriteWithDataDirectory("t", dataDirectory);
  }

  private TableTarget planWriteWithDataDirectory(String name, String dataDirectory) {
    String definition =
        Globs.escapeText(warehouse.location) + "/" + name + "?data_directory=" + dataDirectory;
    return new WarehouseCatalog(warehouse.store, Map.of(name, definition), null, Settings.DEFAULT)
        .planWrite(name, APPEND, TestWarehouse.SCHEMA, null, false);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void requestIsNotPublishedOnARestoredTable(boolean hasNewCommit) throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(APPEND, "b", 2);
    TableTarget target = warehouse.planWrite(APPEND);
    PendingCommit pending =
        warehouse.prepareCommit(target, "c", warehouse.stageFile(target, "c", 3));
    Files.delete(getVersionPath(2));
    if (hasNewCommit) {
      warehouse.commitRow(APPEND, "d", 4);
    }

    assertThat(pending.trySend()).isFalse();
    assertThat(getVersionPath(3)).doesNotExist();
  }

  @Test
  void outcomeIsFoundAlthoughTheManifestsOfTheNextVersionHaveExpired() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    PendingCommit pending =
        warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(pending.trySend()).isTrue();
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    expireHistory();
    deleteOldVersions();
    warehouse.commitRow(APPEND, "e", 5);
    expireHistory();

    assertThat(pending.trySend()).isTrue();
  }

  @Test
  void failedFirstJobLeavesNothing() throws IOException {
    TableTarget target = warehouse.planWrite(OVERWRITE);
    warehouse.stageFile(target, "a", 1);
    Files.createDirectories(directory.resolve("t/metadata"));
    Files.writeString(directory.resolve("t/metadata/.lineal-0123456789abcdef.tmp"), "partial");

    warehouse.cleanJob("a", List.of(target), List.of());

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void commitSucceedsWhenThePreviousWritersClockWasAhead() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path metadataFile = directory.resolve("t/metadata/v1.metadata.json");
    long futureMillis = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
    Files.writeString(
        metadataFile,
        Files.readString(metadataFile).strip().replaceAll("-ms\":\\d+", "-ms\":" + futureMillis));

    warehouse.commitRow(APPEND, "b", 2);
    TableTarget target = warehouse.planWrite(TableTarget.WriteMode.REPLACE, "region");
    warehouse.commitFiles(target, "c", warehouse.stageFile(target, "c", 3, "eu"));

    assertThat(warehouse.readIds()).containsExactly(3L);
    assertThat(directory.resolve("t/metadata/v3.metadata.json"))
        .content()
        .contains("v1.metadata.json", "v2.metadata.json");
  }

  @Test
  void jobThatReadItsTargetUnderAnotherNameConflicts() {
    warehouse.commitRow(CREATE, "a", 1);
    Catalog catalog =
        new WarehouseCatalog(
            warehouse.store,
            Map.of("alias", Globs.escapeText(warehouse.location) + "/t"),
            warehouse.location,
            Settings.DEFAULT);
    TableScan scan = catalog.findTable("alias", null).planScan(List.of(0), null);
    warehouse.commitRow(APPEND, "b", 2);
    TableTarget target = catalog.planWrite("t", OVERWRITE, TestWarehouse.SCHEMA, null, false);

    assertFailure(
        ErrorCode.COMMIT_CONFLICT,
        "the job read snapshot",
        () ->
            warehouse.commitRecord(
                warehouse.createRecord("c", List.of(scan), warehouse.createUpdate(target))));
  }

  @Test
  void corruptMetadataIsNamed() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Files.writeString(directory.resolve("t/metadata/v1.metadata.json"), "{");

    assertFailure(ErrorCode.CORRUPT_INPUT, "v1.metadata.json", warehouse::readIds);
  }

  @Test
  void refusesToWriteAmongPlainFiles() throws IOException {
    Files.writeString(
        Files.createDirectories(directory.resolve("t")).resolve("part-0.csv"), "a\n1\n");

    assertFailure(
        ErrorCode.TABLE_UNSUPPORTED, "not an Iceberg table", () -> warehouse.planWrite(OVERWRITE));
  }

  @ParameterizedTest
  @ValueSource(strings = {"../t", "a/b", ".hidden", "..", "", "t?x=1", "t*"})
  void refusesUnsafeNames(String name) {
    assertThat(warehouse.createCatalog().findTable(name, null)).isNull();
    assertFailure(
        ErrorCode.INVALID_ARGUMENT,
        "is invalid",
        () -> warehouse.createCatalog().planWrite(name, CREATE, TestWarehouse.SCHEMA, null, false));
  }

  @Test
  void newTableConflictsWithOneThatIsCreatedInAnotherLetterCase() {
    TableTarget target =
        warehouse.createCatalog().planWrite("T", APPEND, TestWarehouse.SCHEMA, null, false);
    TableTarget other = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "a", 1);
    warehouse.commitFiles(other, "b", warehouse.stageFile(other, "b", 2));

    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "has its name", () -> warehouse.commitFiles(target, "a", file));
  }

  @Test
  void namesIgnoreLetterCase() {
    warehouse.commitRow(CREATE, "a", 1);

    assertThat(warehouse.createCatalog().findTable("T", null).estimateRowCount()).isEqualTo(1);
  }

  @Test
  void readOnlyJobCannotWrite() {
    Catalog catalog =
        new WarehouseCatalog(
            warehouse.store,
            Map.of(),
            warehouse.location,
            Settings.parse(Map.of("read_only", "true")));

    assertFailure(
        ErrorCode.INVALID_ARGUMENT,
        "lineal run",
        () -> catalog.planWrite("t", CREATE, TestWarehouse.SCHEMA, null, false));
  }

  @Test
  void refusesColumnsThatATableCannotStore() {
    Field field = new Field("x", DataType.INT);
    assertFailure(
        ErrorCode.SQL_INVALID,
        "two columns named X",
        () ->
            warehouse
                .createCatalog()
                .planWrite("t", CREATE, List.of(field, new Field("X", DataType.INT)), null, false));
    assertFailure(
        ErrorCode.SQL_INVALID,
        "has type NULL",
        () ->
            warehouse
                .createCatalog()
                .planWrite("t", CREATE, List.of(new Field("x", DataType.NULL)), null, false));
    assertFailure(
        ErrorCode.SQL_INVALID,
        "Partition column y",
        () ->
            warehouse.createCatalog().planWrite("t", CREATE, List.of(field), List.of("y"), false));
  }

  @Test
  void preloadingWritesNoFile() {
    CommitWarmup.preloadClasses();

    assertThat(Path.of("/preload")).doesNotExist();
  }

  @Override
  void hideTable() throws IOException {
    Files.delete(getVersionPath(1));
  }
}
