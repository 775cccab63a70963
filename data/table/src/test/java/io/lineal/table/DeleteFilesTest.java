package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.Serialization;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.CompactionRequest;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.FileScans;
import io.lineal.storage.MemoryStore;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.StoreFileIO;
import io.lineal.table.scan.TableResolver;
import io.lineal.transaction.TransactionRecord;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.DeleteFile;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.deletes.BaseDVFileWriter;
import org.apache.iceberg.types.Types;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Reads tables to which Iceberg's library has committed deletes. */
class DeleteFilesTest {
  private static final List<Field> SCHEMA =
      List.of(
          new Field("id", DataType.BIGINT),
          new Field("region", DataType.STRING),
          new Field(
              "user",
              DataType.createStruct(
                  List.of(new Field("age", DataType.INT), new Field("token", DataType.BINARY)))));
  private static final Schema POSITION_SCHEMA =
      new Schema(MetadataColumns.DELETE_FILE_PATH, MetadataColumns.DELETE_FILE_POS);

  private final Store store = new MemoryStore();

  /** Delete files are cached by URI, so each test has its own. */
  private final TestWarehouse warehouse =
      new TestWarehouse(store, "s3://bucket/" + UUID.randomUUID());

  @ParameterizedTest
  @ValueSource(ints = {1, 7, 200})
  void positionDeletesKeepRowIdsInAnyDivisionIntoTasks(int taskCount) {
    String first = appendRange(0, 20_000);
    String second = appendRange(20_000, 30_000);
    TableScan before = planScan(0).withRowIds(List.of(0), List.of());
    List<List<Object>> positions = new ArrayList<>();
    LongStream.range(0, 20_000)
        .filter(DeleteFilesTest::isDeleted)
        .forEach(position -> positions.add(List.of(first, position)));
    commitDeletes(describePositions(positions).withReferencedDataFile(first).build());
    commitDeletes(describePositions(List.of(List.of(first, 0L), List.of(second, 9999L))).build());

    List<List<Long>> expected =
        readLongs(before, taskCount).stream()
            .filter(row -> !isDeleted(row.getFirst()) && row.getFirst() != 29_999)
            .toList();
    assertThat(readLongs(planScan(0).withRowIds(List.of(0), List.of()), taskCount))
        .isEqualTo(expected);
    assertThat(readLongs(planScan(), taskCount)).hasSameSizeAs(expected);
  }

  private static boolean isDeleted(long id) {
    return id < 20_000 && (id % 97 == 0 || (id > 4000 && id < 13_000) || id == 19_999);
  }

  @Test
  void equalityDeletesSpareRowsOfTheSameAndLaterCommits() {
    appendRange(0, 4);
    commitDeletes(describeKeys("id", List.of(1L), List.of(2L)).build());
    appendRange(1, 3);
    DeleteFile deletes = describeKeys("id", List.of(2L), List.of(3L)).build();
    DataFile upsert = writeFile(loadMetadata().schema(), List.of(Arrays.asList(3L, "eu", null)));
    warehouse.commitForeignSnapshot(
        table ->
            table
                .newRowDelta()
                .addDeletes(deletes)
                .addRows(
                    org.apache.iceberg.DataFiles.builder(table.spec())
                        .withPath(upsert.uri())
                        .withFileSizeInBytes(upsert.size())
                        .withRecordCount(1)
                        .build()));

    assertThat(readIds()).containsExactly(0L, 1L, 3L);
    assertThat(readLongs(planScan(), 3)).hasSize(3);
  }

  @Test
  void equalityDeletesMatchNullsAndNestedFieldsThatWereDropped() {
    appendRows(
        null,
        Arrays.asList(1L, null, List.of(1L, new byte[] {1})),
        Arrays.asList(2L, "eu", List.of(1L, new byte[] {1})),
        Arrays.asList(3L, "eu", Arrays.asList(1L, null)),
        Arrays.asList(4L, "eu", null),
        Arrays.asList(5L, "us", List.of(1L, new byte[] {2})),
        Arrays.asList(6L, "us", List.of(1L, new byte[] {3})));
    commitDeletes(
        describeKeys(
                "region,user.token",
                Arrays.asList(null, List.of(new byte[] {1})),
                List.of("eu", Arrays.asList((Object) null)),
                List.of("us", List.of(new byte[] {2})))
            .build());
    assertThat(readIds()).containsExactly(2L, 4L, 6L);

    // A new column takes the name of a dropped one.
    changeSchema(
        new Schema(
            loadMetadata().schema().findField("id"),
            Types.NestedField.optional(9, "region", Types.StringType.get())));
    assertThat(readIds()).containsExactly(2L, 4L, 6L);
  }

  @Test
  void equalityDeletesApplyToTheirPartitionOrToAll() {
    appendRows(
        List.of("region"),
        Arrays.asList(1L, "eu", null),
        Arrays.asList(2L, "eu", null),
        Arrays.asList(1L, "us", null),
        Arrays.asList(2L, "us", null),
        Arrays.asList(3L, "us", null));
    commitDeletes(
        describeKeys("id", List.of(1L), List.of(3L)).withPartitionPath("region=eu").build());
    assertThat(readIds()).containsExactly(1L, 2L, 2L, 3L);

    warehouse.changeMetadata(
        builder -> builder.setDefaultPartitionSpec(PartitionSpec.unpartitioned()));
    commitDeletes(describeKeys("id", List.of(2L)).build());
    assertThat(readIds()).containsExactly(1L, 3L);

    changeSchema(loadMetadata().schema().select("id"));
    assertThat(readIds()).containsExactly(1L, 3L);
  }

  @Test
  void deletionVectorsAreReadAndTheirChecksumIsVerified() throws IOException {
    String first = appendRange(0, 4);
    String second = appendRange(4, 8);
    commitDeletes(describePositions(List.of(List.of(first, 0L))).build());
    warehouse.changeMetadata(builder -> builder.upgradeFormatVersion(3));
    String uri = warehouse.location + "/t/data/vectors.puffin";
    BaseDVFileWriter writer =
        new BaseDVFileWriter(() -> new StoreFileIO(store).newOutputFile(uri), _ -> null);
    try (writer) {
      writer.delete(first, 0, PartitionSpec.unpartitioned(), null);
      writer.delete(first, 2, PartitionSpec.unpartitioned(), null);
      writer.delete(second, 3, PartitionSpec.unpartitioned(), null);
    }
    List<DeleteFile> vectors = writer.result().deleteFiles();
    vectors.forEach(this::commitDeletes);

    byte[] content = store.readObject(uri);
    byte[] damaged = content.clone();
    damaged[
            (int)
                (vectors.getFirst().contentOffset()
                    + vectors.getFirst().contentSizeInBytes()
                    - 6)] ^=
        1;
    store.putObject(uri, List.of(ByteBuffer.wrap(damaged)));
    assertFailure(ErrorCode.CORRUPT_INPUT, "CRC-32", this::readIds);
    store.putObject(uri, List.of(ByteBuffer.wrap(content)));
    assertThat(readIds()).containsExactly(1L, 3L, 4L, 5L, 6L);
    Map<String, Long> offsets =
        vectors.stream()
            .collect(Collectors.toMap(DeleteFile::referencedDataFile, DeleteFile::contentOffset));
    assertThat(readPositionDeletes("pos", "content_offset"))
        .containsExactlyInAnyOrder(
            Arrays.asList(0L, null),
            List.of(0L, offsets.get(first)),
            List.of(2L, offsets.get(first)),
            List.of(3L, offsets.get(second)));
  }

  @Test
  void positionDeletesTableHasTheStoredRowsAndNoEqualityDeletes() {
    String uri = appendRange(0, 4);
    List<Types.NestedField> fields = new ArrayList<>(POSITION_SCHEMA.columns());
    fields.add(
        Types.NestedField.optional(
            MetadataColumns.DELETE_FILE_ROW_FIELD_ID,
            "row",
            loadMetadata().schema().select("id").asStruct()));
    commitDeletes(
        describeFile(new Schema(fields), List.of(List.of(uri, 2L, List.of(2L))))
            .ofPositionDeletes()
            .build());
    commitDeletes(describeKeys("id", List.of(3L)).build());

    TableScan scan = findPositionDeletes().planScan(List.of(0, 1, 2), null);
    try (TaskInput input = FileScans.open(store, scan, 1, new TaskRange(0, 1))) {
      Page page = input.readPage(0);
      assertThat(page.rowCount()).isEqualTo(1);
      assertThat(JavaValues.getValue(DataType.STRING, page.getColumn(0), 0)).isEqualTo(uri);
      assertThat((List<?>) JavaValues.getValue(scan.schema().get(2).type(), page.getColumn(2), 0))
          .first()
          .isEqualTo(2L);
    }
  }

  private Catalog.Table findPositionDeletes() {
    return warehouse.createCatalog().findTable("t.position_deletes", null);
  }

  private List<List<Long>> readPositionDeletes(String... columnNames) {
    Catalog.Table table = findPositionDeletes();
    List<String> names = table.getSchema().stream().map(Field::name).toList();
    return readLongs(table.planScan(Stream.of(columnNames).map(names::indexOf).toList(), null), 1);
  }

  @Test
  void missingDeleteFileFailsTheScan() {
    DeleteFile deletes = describePositions(List.of(List.of(appendRange(0, 4), 1L))).build();
    commitDeletes(deletes);
    store.deleteObjects(List.of(deletes.location()));
    assertFailure(ErrorCode.INPUT_CHANGED, deletes.location(), this::readIds);
  }

  @Test
  void deleteFileWithFewerRowsThanItsManifestFailsTheScan() {
    commitDeletes(
        describePositions(List.of(List.of(appendRange(0, 4), 1L))).withRecordCount(2).build());
    assertFailure(ErrorCode.CORRUPT_INPUT, "its manifest says 2", this::readIds);
  }

  @Test
  void deleteFileWithoutItsKeyColumnFailsTheScan() {
    appendRange(0, 4);
    commitDeletes(describeKeys("id", List.of(1L)).ofEqualityDeletes(2).build());
    assertFailure(ErrorCode.CORRUPT_INPUT, "Cannot apply the delete file", this::readIds);
  }

  @Test
  void planNamesASharedDeleteFileOnce() throws IOException {
    for (int i = 0; i < 10; i++) {
      appendRange(2L * i, 2L * i + 2);
    }
    DeleteFile deletes = describeKeys("id", List.of(1L)).build();
    commitDeletes(deletes);
    String json = Serialization.JSON.writeValueAsString(planScan(0));
    assertThat(json).containsOnlyOnce(deletes.location());
    assertThat(readLongs(Serialization.JSON.readValue(json, TableScan.class), 2)).hasSize(19);
  }

  @Test
  void expiryKeepsLiveDeleteFilesAndOverwriteDoesNotApplyThemAgain() {
    appendRange(0, 3);
    commitDeletes(describeKeys("id", List.of(1L)).build());
    appendRange(3, 4);
    warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1);
    assertThat(readIds()).containsExactly(0L, 2L, 3L);

    TableRows.commitRows(
        warehouse,
        warehouse.createCatalog().planWrite("t", OVERWRITE, SCHEMA, null, false),
        List.of(Arrays.asList(1L, "eu", null)));
    assertThat(readIds()).containsExactly(1L);
  }

  @ParameterizedTest
  @ValueSource(strings = {"position", "key", "rollback", "other file"})
  void compactionConflictsOnlyWithAChangeOfItsFilesDeletes(String change) {
    String uri = appendRange(0, 3);
    long firstId = loadMetadata().currentSnapshot().snapshotId();
    commitDeletes(describePositions(List.of(List.of(uri, 0L))).withReferencedDataFile(uri).build());
    Metastore.Snapshots.Compaction compaction =
        warehouse
            .createCatalog()
            .findMetastore()
            .getSnapshots()
            .planCompaction("t", new CompactionRequest(null, null, false, Map.of()));
    TableTarget target = compaction.target();
    List<DataFile> files =
        TableRows.writeFiles(
            store,
            target,
            JobLayout.getDataDirectory(target, "a"),
            TableRows.readRows(store, compaction.files(), null));
    TransactionRecord record =
        warehouse.createRecord(
            "a",
            List.of(compaction.files().planScan(List.of(), null)),
            warehouse.createUpdate(target, files.toArray(DataFile[]::new)));

    switch (change) {
      case "key" -> commitDeletes(describeKeys("id", List.of(1L)).build());
      case "rollback" ->
          warehouse.changeMetadata(builder -> builder.setBranchSnapshot(firstId, "main"));
      default -> {
        String deletedUri = change.equals("position") ? uri : appendRange(3, 5);
        commitDeletes(
            describePositions(List.of(List.of(deletedUri, 1L)))
                .withReferencedDataFile(deletedUri)
                .build());
      }
    }

    if (change.equals("other file")) {
      assertThat(warehouse.commitRecord(record).isCommitted()).isTrue();
      assertThat(readIds()).containsExactly(1L, 2L, 3L);
    } else {
      TestWarehouse.assertFailure(
          ErrorCode.COMMIT_CONFLICT, "changed the deletes", () -> warehouse.commitRecord(record));
    }
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "position",
        "shared position",
        "key",
        "rollback",
        "other file",
        "other file removed"
      })
  void readConflictsOnlyWithAChangeOfItsFilesDeletes(String change) {
    String uri = appendRange(0, 3);
    String otherUri = appendRange(10, 13);
    commitDeletes(
        describePositions(List.of(List.of(otherUri, 0L))).withReferencedDataFile(otherUri).build());
    commitDeletes(describeKeys("id", List.of(99L)).build());
    long earlierId = loadMetadata().currentSnapshot().snapshotId();
    commitDeletes(describePositions(List.of(List.of(uri, 0L))).withReferencedDataFile(uri).build());
    TableScan scan =
        warehouse
            .createCatalog()
            .findTable("t", null)
            .planScan(List.of(0), TestWarehouse.createComparison("<", 0, DataType.BIGINT, "5"));
    TableTarget target = warehouse.createCatalog().planWrite("t", APPEND, SCHEMA, null, true);
    TransactionRecord record =
        warehouse.createRecord("a", List.of(scan), warehouse.createUpdate(target));

    switch (change) {
      case "shared position" -> commitDeletes(describePositions(List.of(List.of(uri, 1L))).build());
      case "key" -> commitDeletes(describeKeys("id", List.of(1L)).build());
      case "rollback" ->
          warehouse.changeMetadata(builder -> builder.setBranchSnapshot(earlierId, "main"));
      case "other file removed" ->
          warehouse.commitForeignSnapshot(table -> table.newDelete().deleteFile(otherUri));
      default -> {
        String deletedUri = change.equals("position") ? uri : otherUri;
        commitDeletes(
            describePositions(List.of(List.of(deletedUri, 1L)))
                .withReferencedDataFile(deletedUri)
                .build());
      }
    }

    if (change.startsWith("other file")) {
      assertThat(warehouse.commitRecord(record).isCommitted()).isTrue();
    } else {
      TestWarehouse.assertFailure(
          ErrorCode.COMMIT_CONFLICT,
          "may change what it read",
          () -> warehouse.commitRecord(record));
    }
  }

  /** Returns the URI of the new file. */
  private String appendRange(long start, long end) {
    List<InputFile> oldFiles =
        warehouse.createCatalog().findTable("t", null) == null
            ? List.of()
            : planScan().getFileList().decodeFiles();
    TableRows.commitRows(
        warehouse,
        warehouse.createCatalog().planWrite("t", APPEND, SCHEMA, null, false),
        LongStream.range(start, end)
            .mapToObj(id -> Arrays.<Object>asList(id, "eu", null))
            .toList());
    return planScan().getFileList().decodeFiles().stream()
        .filter(file -> !oldFiles.contains(file))
        .findFirst()
        .orElseThrow()
        .uri();
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  private void appendRows(List<String> partitionColumns, List<Object>... rows) {
    TableRows.commitRows(
        warehouse,
        warehouse
            .createCatalog()
            .planWrite("t", TableTarget.WriteMode.CREATE, SCHEMA, partitionColumns, false),
        List.of(rows));
  }

  private FileMetadata.Builder describePositions(List<List<Object>> rows) {
    return describeFile(POSITION_SCHEMA, rows).ofPositionDeletes();
  }

  @SafeVarargs
  @SuppressWarnings("varargs")
  private FileMetadata.Builder describeKeys(String paths, List<Object>... rows) {
    Schema schema = loadMetadata().schema();
    List<String> names = List.of(paths.split(",", -1));
    return describeFile(schema.select(names), List.of(rows))
        .ofEqualityDeletes(
            names.stream().mapToInt(name -> schema.findField(name).fieldId()).toArray());
  }

  private FileMetadata.Builder describeFile(Schema schema, List<List<Object>> rows) {
    DataFile file = writeFile(schema, rows);
    return FileMetadata.deleteFileBuilder(loadMetadata().spec())
        .withPath(file.uri())
        .withFileSizeInBytes(file.size())
        .withRecordCount(file.rowCount());
  }

  private DataFile writeFile(Schema schema, List<List<Object>> rows) {
    String directoryUri = warehouse.location + "/t/data";
    TableTarget target =
        new TableTarget(
            "t",
            APPEND,
            directoryUri,
            new TableLayout(
                IcebergSchemas.convertSchema("t", schema),
                IcebergSchemas.getFieldIds(schema),
                List.of()));
    return TableRows.writeFiles(store, target, directoryUri, rows).getFirst();
  }

  private void commitDeletes(DeleteFile file) {
    warehouse.commitForeignSnapshot(table -> table.newRowDelta().addDeletes(file));
  }

  private void changeSchema(Schema schema) {
    warehouse.changeMetadata(builder -> builder.setCurrentSchema(schema, 9));
  }

  private TableMetadata loadMetadata() {
    return new TableResolver(store, Map.of(), warehouse.location).getCatalog("t").loadMetadata();
  }

  private TableScan planScan(Integer... columns) {
    return warehouse.createCatalog().findTable("t", null).planScan(List.of(columns), null);
  }

  private List<Long> readIds() {
    return readLongs(planScan(0), 1).stream().map(List::getFirst).sorted().toList();
  }

  /** Reads each task in a batch of its own. */
  private List<List<Long>> readLongs(TableScan scan, int taskCount) {
    List<List<Long>> rows = new ArrayList<>();
    for (int task = 0; task < taskCount; task++) {
      try (TaskInput input =
          FileScans.open(store, scan, taskCount, new TaskRange(task, task + 1))) {
        for (Page page = input.readPage(task); page != null; page = input.readPage(task)) {
          for (int row = 0; row < page.rowCount(); row++) {
            List<Long> values = new ArrayList<>();
            for (int column = 0; column < page.columns().length; column++) {
              values.add((Long) JavaValues.getValue(DataType.BIGINT, page.getColumn(column), row));
            }
            rows.add(values);
          }
        }
      }
    }
    return rows;
  }
}
