package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.plan.Settings;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.storage.Stores;
import io.lineal.table.planning.WarehouseCatalog;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DataFiles;
import org.apache.iceberg.Metrics;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableProperties;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Covers table directories that another engine configures, cleans or manages. */
class ForeignEngineTest {
  private static final Instant FUTURE = Instant.parse("2200-01-01T00:00:00Z");

  @TempDir Path directory;
  private TestWarehouse warehouse;
  private long firstSnapshotId;

  @BeforeEach
  void createTable() {
    warehouse = new TestWarehouse(Stores.create(), directory.toString());
    firstSnapshotId = warehouse.commitRow(CREATE, "a", 1).snapshotId();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4})
  void pausedLeaderLosesAVersionThatWasDeleted(int lastDeletedVersion) throws IOException {
    PendingCommit pending = prepareAppend(9);
    appendRows(2, 5);
    deleteVersions(lastDeletedVersion);

    assertThat(pending.trySend()).isFalse();
    assertThat(pending.trySend()).isFalse();
    Files.writeString(directory.resolve("t/metadata/version-hint.text"), "2");
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L, 4L, 5L);
  }

  @Test
  void commitIsRecognizedAfterItsVersionAndSnapshotAreDeleted() throws IOException {
    PendingCommit loser = prepareAppend(8);
    PendingCommit winner = prepareAppend(9);
    assertThat(winner.trySend()).isTrue();
    appendRows(3, 5);
    deleteVersions(4);
    assertThat(loser.trySend()).isFalse();
    assertThat(winner.trySend()).isTrue();

    warehouse.openMaintenance().expireSnapshots(FUTURE, 1);
    deleteVersions(5);

    assertThat(winner.trySend()).isTrue();
    assertThat(warehouse.readIds()).containsExactly(1L, 3L, 4L, 5L, 9L);
  }

  @Test
  void commitIsRebasedAlthoughAllHistorySinceItsBaseHasExpired() throws IOException {
    PendingCommit pending = prepareAppend(9);
    appendRows(2, 3);
    warehouse.commitRow(OVERWRITE, "b", 4);
    warehouse.openMaintenance().expireSnapshots(FUTURE, 1);
    deleteVersions(4);

    assertThat(pending.trySend()).isFalse();
    assertThat(pending.resolve().isCommitted()).isTrue();
    assertThat(warehouse.readIds()).containsExactly(4L, 9L);
  }

  @Test
  void pausedLeaderDoesNotHideATableThatWasCreatedAgain() throws IOException {
    PendingCommit pending = prepareAppend(9);
    deleteVersions(1);
    warehouse.commitRow(CREATE, "b", 2);

    assertFailure(ErrorCode.TABLE_NOT_FOUND, "no longer exists", pending::trySend);
    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @Test
  void nextLeaderRemovesAVersionThatHidesATableThatWasCreatedAgain() throws IOException {
    PendingCommit pending = prepareAppend(9);
    assertThat(pending.trySend()).isTrue();
    Path path = directory.resolve("t/metadata/v2.metadata.json");
    byte[] delayedVersion = Files.readAllBytes(path);
    deleteVersions(2);
    warehouse.commitRow(CREATE, "b", 2);
    Files.write(path, delayedVersion);

    assertFailure(ErrorCode.TABLE_NOT_FOUND, "no longer exists", pending::resolve);

    assertThat(warehouse.readIds()).containsExactly(2L);
  }

  @Test
  void directoryOfAnotherCatalogIsReadOnlyByMetadataFile() throws IOException {
    Path metadata = directory.resolve("t/metadata");
    Path foreign = metadata.resolve("00003-5f2c7a10-0000-4000-8000-000000000000.metadata.json");
    Files.copy(metadata.resolve("v1.metadata.json"), foreign);
    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "Another catalog", warehouse::readIds);

    deleteVersions(1);

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, foreign.toString(), warehouse::readIds);
    assertThat(
            new WarehouseCatalog(
                    warehouse.store, Map.of("t", foreign.toString()), null, Settings.DEFAULT)
                .findTable("t", null)
                .estimateRowCount())
        .isEqualTo(1);
  }

  @Test
  void temporaryFileOfAHadoopCatalogIsIgnored() throws IOException {
    Files.writeString(
        directory.resolve("t/metadata/12345678-0000-4000-8000-000000000000.metadata.json"), "{");

    assertThat(warehouse.readIds()).containsExactly(1L);
  }

  @Test
  void readsManifestsThatAreCompressedWithSnappy() throws IOException {
    setProperty(TableProperties.MANIFEST_COMPRESSION, "snappy");
    appendForeignFile(2, new Metrics(1L, null, null, null, null));
    warehouse.commitRow(APPEND, "c", 3);

    assertThat(readManifest("t/metadata")).contains("snappy");
    assertThat(readManifest("t/metadata/lineal-c")).contains("deflate");
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void pinsTheVersionOfAnImportedFile() throws IOException {
    Path file = Files.writeString(directory.resolve("imported.parquet"), "7");
    warehouse.commitForeignSnapshot(
        table ->
            table
                .newAppend()
                .appendFile(
                    DataFiles.builder(table.spec())
                        .withPath(file.toString())
                        .withFileSizeInBytes(1)
                        .withRecordCount(1)
                        .build()));
    setProperty(TableProperties.DEFAULT_NAME_MAPPING, "[]");

    assertThat(
            warehouse
                .createCatalog()
                .findTable("t", null)
                .planScan(List.of(0), null)
                .getFileList()
                .streamFiles())
        .filteredOn(input -> input.version() != null)
        .singleElement()
        .matches(input -> input.uri().endsWith("imported.parquet"));
  }

  @Test
  void metricsPruneOnlyIfConsistentAndNotImported() {
    Expression predicate = TestWarehouse.createComparison("=", 0, DataType.BIGINT, "7");
    appendForeignFile(7, new Metrics(1L, null, null, Map.of(1, 2L), null));
    assertThat(warehouse.readIds(null, predicate)).containsExactly(7L);

    setProperty(TableProperties.DEFAULT_NAME_MAPPING, "[]");

    assertThat(warehouse.readIds(null, predicate)).containsExactly(1L, 7L);
  }

  @Test
  void refusesAColumnWithTheNameOfADroppedImportedOneInAnotherLetterCase() {
    setProperty(
        TableProperties.DEFAULT_NAME_MAPPING,
        """
        [{"field-id": 99, "names": ["ID"]}, {"field-id": 1, "names": ["id"]}]
        """);

    assertThatThrownBy(warehouse::readIds).hasMessageContaining("another letter case");
  }

  @Test
  void estimatesNeedNoReadableDataFile() {
    // The data files of this warehouse are not Parquet.
    assertThat(
            warehouse
                .createCatalog()
                .findTable("t", null)
                .estimateStatistics(0)
                .uncompressedBytes())
        .isPositive();
  }

  @Test
  void expiryDefaultsToTheTablesProperties() {
    appendRows(2, 3);
    assertThat(expireSnapshots(null, null)).isEmpty();

    setProperty(TableProperties.MIN_SNAPSHOTS_TO_KEEP, "10");
    assertThat(expireSnapshots(FUTURE, null)).isEmpty();

    // A negative age puts the cutoff in the future.
    setProperty(TableProperties.MAX_SNAPSHOT_AGE_MS, "-3600000");
    assertThat(expireSnapshots(null, 2)).containsExactly(firstSnapshotId);

    setProperty(TableProperties.GC_ENABLED, "false");
    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "gc.enabled", () -> expireSnapshots(FUTURE, 1));
  }

  @Test
  void expiryFollowsTheRetentionOfBranchesAndTags() {
    long secondSnapshotId = warehouse.commitRow(APPEND, "b", 2).snapshotId();
    long thirdSnapshotId = warehouse.commitRow(OVERWRITE, "c", 3).snapshotId();
    warehouse.commitRow(OVERWRITE, "d", 4);
    SnapshotRef branch =
        SnapshotRef.branchBuilder(secondSnapshotId)
            .minSnapshotsToKeep(2)
            .maxRefAgeMs(Long.MAX_VALUE)
            .build();
    warehouse.changeMetadata(
        builder ->
            builder
                .setRef("audit", branch)
                .setRef("old", SnapshotRef.tagBuilder(thirdSnapshotId).build()));
    assertThat(expireSnapshots(FUTURE, 1)).isEmpty();

    setProperty(TableProperties.MAX_REF_AGE_MS, "-3600000");

    assertThat(expireSnapshots(FUTURE, 1)).containsExactly(thirdSnapshotId);
    assertThat(warehouse.readIds(firstSnapshotId, null)).containsExactly(1L);
  }

  private List<Long> expireSnapshots(Instant cutoff, Integer retainedCount) {
    return warehouse.openMaintenance().expireSnapshots(cutoff, retainedCount).snapshotIds();
  }

  private void appendForeignFile(long id, Metrics metrics) {
    DataFile file = warehouse.stageFile(warehouse.planWrite(APPEND), "foreign", id);
    warehouse.commitForeignSnapshot(
        table ->
            table
                .newAppend()
                .appendFile(
                    DataFiles.builder(table.spec())
                        .withPath(file.uri())
                        .withFileSizeInBytes(file.size())
                        .withMetrics(metrics)
                        .build()));
  }

  private String readManifest(String relativeDirectory) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve(relativeDirectory))) {
      return Files.readString(
          files.filter(file -> file.toString().endsWith("-m0.avro")).findAny().orElseThrow(),
          StandardCharsets.ISO_8859_1);
    }
  }

  private void setProperty(String name, String value) {
    warehouse.changeMetadata(builder -> builder.setProperties(Map.of(name, value)));
  }

  private PendingCommit prepareAppend(long id) {
    TableTarget target = warehouse.planWrite(APPEND);
    String jobId = "paused" + id;
    return warehouse.prepareCommit(target, jobId, warehouse.stageFile(target, jobId, id));
  }

  private void appendRows(long firstId, long lastId) {
    LongStream.rangeClosed(firstId, lastId)
        .forEach(id -> warehouse.commitRow(APPEND, "j" + id, id));
  }

  private void deleteVersions(int lastVersion) throws IOException {
    for (int version = 1; version <= lastVersion; version++) {
      Files.deleteIfExists(directory.resolve("t/metadata/v" + version + ".metadata.json"));
    }
  }
}
