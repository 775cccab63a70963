package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.file.DataFile;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Stores;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.directory.DirectoryCatalogClient;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.catalog.directory.DroppedTables;
import io.lineal.testsupport.KnownIssue;
import io.lineal.transaction.CommitBlockedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Requests that reach the directory of table t after DROP TABLE, or beside another engine's. */
class DroppedDirectoryTest {
  @TempDir private Path directory;
  private TestWarehouse warehouse;
  private String location;

  @BeforeEach
  void createWarehouse() {
    warehouse = new TestWarehouse(Stores.create(), directory.toString());
    location = Uris.convertToUri(directory.resolve("t"));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void delayedVersionDoesNotRestoreTheTable(boolean isHintDelayed) throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    byte[] content = Files.readAllBytes(getPath("v1.metadata.json"));
    dropTable();

    Files.write(getPath("v1.metadata.json"), content);
    if (isHintDelayed) {
      Files.writeString(getPath("version-hint.text"), "1");
    }

    assertThat(warehouse.createCatalog().findTable("t", null)).isNull();
    assertThat(listTables()).isEmpty();
    warehouse.commitRow(CREATE, "b", 2);
    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @Test
  void cleanupDeletesTheDelayedVersionOfItsJob() throws IOException {
    List<TableTarget> targets = List.of(warehouse.planWrite(CREATE));
    warehouse.commitRow(CREATE, "a", 1);
    byte[] content = Files.readAllBytes(getPath("v1.metadata.json"));
    dropTable();
    Path version = Files.write(getPath("v1.metadata.json"), content);

    warehouse.cleanJob("b", targets, List.of());
    assertThat(version).exists();
    warehouse.cleanJob("a", targets, warehouse.getCommits("a"));
    assertThat(version).doesNotExist();
  }

  @Test
  void tableOfAnotherEngineMayReuseNumbers() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    String json = Files.readString(getPath("v1.metadata.json"));
    dropTable();

    // Only Lineal ends a file with a checksum, which is whitespace.
    Files.writeString(getPath("v1.metadata.json"), json.strip());

    assertThat(listTables()).containsExactly("t");
  }

  @Test
  void restoredTableMayReuseNumbers() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Map<Path, byte[]> contentsByPath = new HashMap<>();
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.filter(Files::isRegularFile).toList()) {
        contentsByPath.put(path, Files.readAllBytes(path));
      }
    }
    dropTable();

    for (Map.Entry<Path, byte[]> file : contentsByPath.entrySet()) {
      Files.createDirectories(file.getKey().getParent());
      Files.write(file.getKey(), file.getValue());
    }

    assertThat(listTables()).containsExactly("t");
    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void delayedVersionAndHintDoNotRestoreATableWithoutSnapshots() throws IOException {
    writeDroppedTableWithoutSnapshots();

    assertThat(listTables()).isEmpty();
    assertThat(warehouse.createCatalog().findTable("t", null)).isNull();
    warehouse.commitRow(CREATE, "b", 2);
    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restoredTableWithoutSnapshotsOpensWithoutAFinalMarker(boolean hasEarlierMarker)
      throws IOException {
    writeDroppedTableWithoutSnapshots();

    Files.delete(getPath("_dropped-v2"));
    if (hasEarlierMarker) {
      Files.createFile(getPath("_dropped-v2"));
    }

    assertThat(listTables()).containsExactly("t");
  }

  /** Creates and drops a table, and then writes its first version and its hint again. */
  private void writeDroppedTableWithoutSnapshots() throws IOException {
    TableMetadata table =
        TableMetadata.newTableMetadata(
            new Schema(), PartitionSpec.unpartitioned(), location, Map.of());
    assertThat(new DirectoryTable(warehouse.store, location).tryCommit(null, table, _ -> true))
        .isTrue();
    byte[] content = Files.readAllBytes(getPath("v1.metadata.json"));
    dropTable();

    Files.write(getPath("v1.metadata.json"), content);
    Files.writeString(getPath("version-hint.text"), "1");
  }

  /** A hadoop catalog deletes the hint before it writes the next, and can die between the two. */
  @Test
  void commitToAnotherEnginesTableWithoutAHintKeepsTheTable() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Files.writeString(
        getPath("v1.metadata.json"), Files.readString(getPath("v1.metadata.json")).strip());
    Files.createFile(getPath("_dropped-v5"));
    Files.delete(getPath("version-hint.text"));

    warehouse.commitRow(APPEND, "b", 2);

    assertThat(listTables()).containsExactly("t");
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void pausedCreationDoesNotFollowTheDropOfItsTable() {
    TableTarget target = warehouse.planWrite(CREATE);
    PendingCommit paused =
        warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    paused.resolve();
    dropTable();

    assertThatThrownBy(paused::trySend).isInstanceOf(CommitBlockedException.class);

    assertThat(listTables()).isEmpty();
  }

  @Test
  void delayedDropDoesNotMakeTheNextTableLookDelayed() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    byte[] dropContent = dropTable();
    TableTarget target = warehouse.planWrite(CREATE);
    PendingCommit paused =
        warehouse.prepareCommit(target, "b", warehouse.stageFile(target, "b", 2));
    paused.resolve();

    Files.write(getPath("v2.metadata.json"), dropContent);
    paused.resolve();

    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  /** The faster removal has listed the directory before job b staged its file, the slower after. */
  @Test
  void slowRemovalKeepsTheFilesOfACreationThatWasPlannedBeforeTheTable() throws Exception {
    TableTarget target = warehouse.planWrite(CREATE);
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.changeMetadata(
        table -> table.setProperties(Map.of(DefinitionChange.DROPPED_PROPERTY, "true")));

    Callable<?> faster = startRemovalAndPause();
    DataFile file = warehouse.stageFile(target, "b", 2);
    Callable<?> slower = startRemovalAndPause();
    faster.call();
    warehouse.commitFiles(target, "b", file);
    slower.call();

    assertThat(Uris.convertToPath(file.uri())).exists();
    assertThat(warehouse.readIds()).containsExactly(2L);
    try (Stream<Path> files = Files.walk(directory)) {
      assertThat(files.map(Path::toString))
          .noneMatch(path -> path.matches(".*(lineal-a/.*parquet|_deleting.*)"));
    }
  }

  /** Returns an action that resumes the removal at its deletion of data files, and awaits it. */
  private Callable<?> startRemovalAndPause() {
    CompletableFuture<Void> paused = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    Store store =
        warehouse.interceptRequests(
                argument -> {
                  if (argument.startsWith("[") && argument.contains(".parquet")) {
                    paused.complete(null);
                    resumed.join();
                  }
                })
            .store;
    CompletableFuture<Void> removal =
        CompletableFuture.runAsync(
            () -> DroppedTables.deleteDirectory(store, location), Thread::startVirtualThread);
    CompletableFuture.anyOf(paused, removal).join();
    assertThat(paused).isDone();
    return () -> {
      resumed.complete(null);
      return removal.get();
    };
  }

  @Test
  void hintThatIsWrittenAfterTheDropIsDeleted() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Files.delete(getPath("version-hint.text"));
    AtomicBoolean isDropped = new AtomicBoolean();
    // The probe for a second version follows the listing.
    TestWarehouse slow =
        warehouse.interceptRequests(
            uri -> {
              if (uri.endsWith("/v2.metadata.json") && !isDropped.getAndSet(true)) {
                dropTable();
              }
            });

    new DirectoryTable(slow.store, location).updateVersionHint();

    assertThat(isDropped).isTrue();
    assertThat(getPath("version-hint.text")).doesNotExist();
  }

  @Test
  void hintAloneIsNoTableOfPlainFiles() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    dropTable();

    Files.writeString(getPath("version-hint.text"), "1");

    assertThat(warehouse.createCatalog().findTable("t", null)).isNull();
  }

  @Test
  void commitFailsThePendingRenameOfAHadoopCatalog() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path temporary =
        Files.copy(getPath("v1.metadata.json"), getPath(UUID.randomUUID() + ".metadata.json"));

    warehouse.commitRow(APPEND, "b", 2);

    assertThat(temporary).doesNotExist();
  }

  @Test
  void commitIsRepeatedIfAHadoopCatalogHasRenamedAFileOverIt() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    String otherJson = Files.readString(getPath("v1.metadata.json")).strip();
    AtomicBoolean isReplaced = new AtomicBoolean();
    TestWarehouse racing =
        warehouse.interceptRequests(
            _ -> {
              if (Files.exists(getPath("v2.metadata.json")) && !isReplaced.getAndSet(true)) {
                warehouse.store.deleteObjects(List.of(location + "/metadata/v2.metadata.json"));
                warehouse.store.putIfAbsent(
                    location + "/metadata/v2.metadata.json",
                    otherJson.getBytes(StandardCharsets.UTF_8));
              }
            });

    racing.commitRow(APPEND, "b", 2);

    assertThat(isReplaced).isTrue();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  @KnownIssue(
      category = KnownIssue.Category.PROTOCOL_LIMIT,
      spark =
          "The same between two of its own jobs, because that catalog overwrites without a condition",
      trigger =
          "A `hadoop` catalog and Lineal commit to one S3 table at the same time, and that catalog's copy request is delayed after it has read its source",
      effect =
          "The copy replaces a version that Lineal has confirmed, whose rows are lost. Use a REST catalog")
  @ExpectedToFail(
      value = "That catalog's write is unconditional",
      withExceptions = AssertionError.class)
  void commitSurvivesACopyThatHasAlreadyReadItsSource() throws IOException {
    warehouse.commitRow(CREATE, "a", 1);
    Path temporary =
        Files.copy(getPath("v1.metadata.json"), getPath(UUID.randomUUID() + ".metadata.json"));
    byte[] content = Files.readAllBytes(temporary);
    warehouse.commitRow(APPEND, "b", 2);

    Files.write(getPath("v2.metadata.json"), content);

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  /** Drops a table with one version, and returns the second version, which marks it as dropped. */
  private byte[] dropTable() {
    warehouse.changeMetadata(
        table -> table.setProperties(Map.of(DefinitionChange.DROPPED_PROPERTY, "true")));
    try {
      byte[] content = Files.readAllBytes(getPath("v2.metadata.json"));
      DroppedTables.deleteDirectory(warehouse.store, location);
      return content;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private List<String> listTables() {
    return new DirectoryCatalogClient(warehouse.store, Uris.convertToUri(directory))
        .listTables(Namespace.empty());
  }

  private Path getPath(String name) {
    return directory.resolve("t/metadata").resolve(name);
  }
}
