package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.DataFile;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.storage.file.Directories;
import io.lineal.table.files.Globs;
import io.lineal.table.iceberg.CommitBlockedException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class DirectoryCommitTest extends RestoredStateContract {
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
    new JobCleaner(warehouse.store)
        .cleanTables("b", List.of(warehouse.planWrite(APPEND)), List.of(commit));
    assertThat(hintFile).hasContent("2");
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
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

    assertThat(new JobCleaner(warehouse.store).cleanTables("a", List.of(target), List.of(commit)))
        .isZero();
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

    assertThat(new JobCleaner(warehouse.store).cleanTables("b", List.of(target), List.of(commit)))
        .isZero();
    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @Test
  void cleanupKeepsTheDataDirectoryOfATableThatWasMovedAndCreatedAgain() throws IOException {
    TableTarget target = planWriteWithDataDirectory(directory.resolveSibling("bulk").toString());
    DataFile file = warehouse.stageFile(target, "a", 1);
    TableCommit commit = warehouse.commitFiles(target, "a", file);
    Files.move(directory.resolve("t"), directory.resolve("old"));
    warehouse.commitRow(CREATE, "b", 2);

    new JobCleaner(warehouse.store).cleanTables("a", List.of(target), List.of(commit));

    assertThat(warehouse.store.findObject(file.uri())).isNotNull();
  }

  @Test
  @ExpectedToFail(
      value = "Neither the log nor the data directory shows that the job created a table",
      withExceptions = AssertionError.class)
  void restoredLogKeepsTheDataDirectoryOfANewTableThatWasMoved(@TempDir Path other)
      throws IOException {
    TableTarget target = planWriteWithDataDirectory(other.resolve("data").toString());
    DataFile file = warehouse.stageFile(target, "a", 1);
    warehouse.commitFiles(target, "a", file);
    Files.move(Uris.convertToPath(target.location()), other.resolve("moved"));

    new JobCleaner(warehouse.store).cleanTables("a", List.of(target), List.of());

    assertThat(Uris.convertToPath(file.uri())).exists();
  }

  private TableTarget planWriteWithDataDirectory(String dataDirectory) {
    String definition = Globs.escapeText(warehouse.location) + "/t?data_directory=" + dataDirectory;
    return new WarehouseCatalog(warehouse.store, Map.of("t", definition), null, Settings.DEFAULT)
        .planWrite("t", APPEND, TestWarehouse.SCHEMA, null, false);
  }

  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void nothingIsWrittenBelowAnEmptyMountPoint(boolean tableExists, boolean isNewLeader)
      throws IOException {
    if (tableExists) {
      warehouse.commitRow(CREATE, "a", 1);
    }
    TableTarget target = warehouse.planWrite(OVERWRITE);
    CommitIntent intent = warehouse.prepareCommit(target, "b");
    TableCommitter committer =
        isNewLeader ? new TableCommitter(warehouse.store) : warehouse.committer;
    CommitRequest request = new CommitRequest("b", target, List.of(), List.of(), Map.of());
    Path disk = Files.move(directory, directory.resolveSibling("disk"));
    Files.createDirectory(directory);

    assertThatThrownBy(
            () -> {
              assertThat(committer.publishCommit(intent)).isFalse();
              committer.prepareCommit(request);
            })
        .isInstanceOf(CommitBlockedException.class)
        .hasMessageContaining("mount");
    assertThat(directory).isEmptyDirectory();

    Files.delete(directory);
    Files.move(disk, directory);
    assertThat(committer.publishCommit(intent)).isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void intentIsNotPublishedOnARestoredTable(boolean hasNewCommit) throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(APPEND, "b", 2);
    TableTarget target = warehouse.planWrite(APPEND);
    CommitIntent intent = warehouse.prepareCommit(target, "c", warehouse.stageFile(target, "c", 3));
    Files.delete(getVersionPath(2));
    if (hasNewCommit) {
      warehouse.commitRow(APPEND, "d", 4);
    }

    assertThatThrownBy(() -> new TableCommitter(warehouse.store).publishCommit(intent))
        .isInstanceOf(CommitBlockedException.class);
    assertThat(getVersionPath(3)).doesNotExist();
  }

  @Test
  void outcomeIsFoundAlthoughTheManifestsOfTheNextVersionHaveExpired() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    CommitIntent intent = warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    assertThat(warehouse.committer.publishCommit(intent)).isTrue();
    warehouse.commitRow(APPEND, "c", 3);
    warehouse.commitRow(APPEND, "d", 4);
    expireHistory();
    deleteOldVersions();
    warehouse.commitRow(APPEND, "e", 5);
    expireHistory();

    assertThat(new TableCommitter(warehouse.store).publishCommit(intent)).isTrue();
  }

  @Test
  void failedFirstJobLeavesNothing() throws IOException {
    TableTarget target = warehouse.planWrite(OVERWRITE);
    warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    Files.writeString(directory.resolve("t/metadata/.lineal-0123456789abcdef.tmp"), "partial");

    new JobCleaner(warehouse.store).cleanTables("a", List.of(target), List.of());

    assertThat(directory).isEmptyDirectory();
  }

  @Test
  void commitSucceedsWhenThePreviousWritersClockWasAhead() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path metadataFile = directory.resolve("t/metadata/v1.metadata.json");
    long futureMillis = System.currentTimeMillis() + Duration.ofHours(1).toMillis();
    Files.writeString(
        metadataFile,
        Files.readString(metadataFile).replaceAll("-ms\":\\d+", "-ms\":" + futureMillis));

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
            warehouse.committer.prepareCommit(
                new CommitRequest("c", target, List.of(), List.of(scan), Map.of())));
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
    TableCommitter.preloadClasses();

    assertThat(Path.of("/preload")).doesNotExist();
  }
}
