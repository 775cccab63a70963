package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE;
import static io.lineal.core.table.TableTarget.WriteMode.OVERWRITE_PARTITIONS;
import static io.lineal.core.table.TableTarget.WriteMode.REPLACE;
import static io.lineal.core.table.TableTarget.WriteMode.REWRITE;
import static io.lineal.table.TestWarehouse.SCHEMA;
import static io.lineal.table.TestWarehouse.assertFailure;
import static io.lineal.table.TestWarehouse.createComparison;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.file.DataFile;
import io.lineal.core.file.FileList;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.transaction.TransactionRecord;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Gatherers;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The behavior of commits in every kind of catalog. */
abstract class CommitContract {
  TestWarehouse warehouse;

  abstract TestWarehouse createWarehouse(Path directory) throws Exception;

  @BeforeEach
  void setUp(@TempDir Path directory) throws Exception {
    warehouse = createWarehouse(directory);
  }

  @Test
  void appendsAndOverwritesAndKeepsEarlierSnapshots() {
    TableCommit first = warehouse.commitRow(CREATE, "a", 1);
    TableCommit second = warehouse.commitRow(APPEND, "b", 2);
    warehouse.commitRow(OVERWRITE, "c", 3);

    assertThat(warehouse.readIds()).containsExactly(3L);
    assertThat(warehouse.readIds(first.snapshotId(), null)).containsExactly(1L);
    assertThat(warehouse.readIds(second.snapshotId(), null)).containsExactly(1L, 2L);
    assertFailure(ErrorCode.TABLE_NOT_FOUND, "no snapshot 5", () -> warehouse.readIds(5L, null));
  }

  @Test
  void preparedCommitIsInvisible() {
    TableTarget target = warehouse.planWrite(OVERWRITE);
    String jobId = "20270101-120000000-0123456789";
    warehouse.prepareCommit(target, jobId, warehouse.stageFile(target, jobId, 1));

    assertThat(warehouse.createCatalog().findTable("t", null)).isNull();
  }

  @ParameterizedTest
  @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "COMPACT")
  void emptyOutputCreatesAnEmptyTable(TableTarget.WriteMode mode) {
    warehouse.commitFiles(warehouse.planWrite(mode, "region"), "a");

    Catalog.Table table = warehouse.createCatalog().findTable("t", null);
    assertThat(table.getSchema()).isEqualTo(SCHEMA);
    assertThat(table.estimateRowCount()).isZero();
    assertThat(table.estimateStatistics(0).uncompressedBytes()).isZero();
  }

  @Test
  void emptyOverwriteRemovesAllRows() {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitFiles(warehouse.planWrite(OVERWRITE), "b");

    assertThat(warehouse.readIds()).isEmpty();
  }

  @Test
  void repeatedRequestFindsItsOwnCommitAfterLaterOnes() { // F31
    TableTarget target = warehouse.planWrite(APPEND);
    PendingCommit pending =
        warehouse.prepareCommit(target, "a", warehouse.stageFile(target, "a", 1));
    assertThat(pending.trySend()).isTrue();
    warehouse.commitRow(APPEND, "b", 2);

    assertThat(pending.trySend()).isTrue();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void requestThatLostItsVersionNeverCommits() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "b", 2);
    PendingCommit lostRequest = warehouse.prepareCommit(target, "b", file);
    warehouse.commitRow(APPEND, "c", 3);

    assertThat(lostRequest.trySend()).isFalse();
    warehouse.commitFiles(target, "b", file);
    assertThat(lostRequest.trySend()).isFalse();
    assertThat(warehouse.readIds()).containsExactly(1L, 2L, 3L);
  }

  @Test
  void concurrentAppendsAreAllKept() {
    warehouse.commitRow(CREATE, "first", 0);
    LongStream.range(1, 13)
        .boxed()
        .gather(Gatherers.mapConcurrent(4, id -> warehouse.commitRow(APPEND, "job" + id, id)))
        .forEach(commit -> assertThat(commit.rowCount()).isEqualTo(1));

    assertThat(warehouse.readIds()).isEqualTo(LongStream.range(0, 13).boxed().toList());
  }

  /** Plans a rewrite that replaces the file with the id 1 by one with the id 9. */
  private TransactionRecord planRewrite() {
    WarehouseCatalog catalog = warehouse.createCatalog();
    TableScan scan =
        catalog
            .findTable("t", null)
            .planScan(List.of(0), createComparison("=", 0, DataType.BIGINT, "1"));
    InputFile file =
        scan.getFileList()
            .decodeFiles()
            .getFirst()
            .addPartitionValue(RowAddresses.FILE_KEY.name(), new Literal("5", DataType.BIGINT));
    TableTarget target = catalog.planWrite("t", REWRITE, SCHEMA, null, true);
    return warehouse.createRecord(
        "rewrite",
        List.of(
            scan.withSchema(List.of(RowAddresses.FILE_KEY), List.of(), null)
                .withSplits(FileList.encodeFiles(List.of(file)))),
        warehouse.createUpdate(
            target,
            OutputFiles.createForTable(
                warehouse.writeManifests(target, warehouse.stageFile(target, "rewrite", 9)),
                List.of(5L))));
  }

  @Test
  void rewriteRemovesOnlyTheReportedFiles() {
    warehouse.commitRow(CREATE, "a", 1);
    warehouse.commitRow(APPEND, "b", 2);
    PendingCommit pending = new PendingCommit(warehouse.store, planRewrite());

    assertThat(pending.trySend()).isTrue();
    assertThat(pending.trySend()).isTrue();
    assertThat(warehouse.readIds()).containsExactly(2L, 9L);
  }

  /** A snapshot of the same job passes ConflictChecker, so only Iceberg's validation finds it. */
  @ParameterizedTest
  @ValueSource(strings = {"other", "rewrite"})
  void rewriteNeverLosesAConcurrentChange(String concurrentJobId) {
    warehouse.commitRow(CREATE, "a", 1);
    PendingCommit pending = new PendingCommit(warehouse.store, planRewrite());
    warehouse.getCommits("rewrite").add(pending.getCommit());
    warehouse.commitRow(APPEND, concurrentJobId, 2);

    assertThat(pending.trySend()).isFalse();
    assertFailure(ErrorCode.COMMIT_CONFLICT, "Cannot commit to table t", pending::resolve);
    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void jobThatReadItsTargetConflictsWithAnyOtherCommit() {
    warehouse.commitRow(CREATE, "a", 1);
    WarehouseCatalog catalog = warehouse.createCatalog();
    catalog.findTable("t", null);
    warehouse.commitRow(APPEND, "c", 3);
    TableTarget target = catalog.planWrite("t", OVERWRITE, SCHEMA, null, true);

    assertFailure(
        ErrorCode.COMMIT_CONFLICT,
        "the job read snapshot",
        () -> warehouse.commitFiles(target, "b"));
    assertThat(warehouse.readIds()).containsExactly(1L, 3L);
  }

  @Test
  void jobDoesNotConflictWithItsOwnEarlierWrite() {
    warehouse.commitRow(CREATE, "a", 1);
    WarehouseCatalog catalog = warehouse.createCatalog();
    catalog.findTable("t", null);
    List<Field> newSchema = List.of(new Field("key", DataType.INT));
    TableTarget overwrite = catalog.planWrite("t", REPLACE, newSchema, null, true);
    TableTarget append = catalog.planWrite("t", APPEND, SCHEMA, null, true);
    warehouse.commitFiles(overwrite, "b", warehouse.stageFile(overwrite, "b", 2));
    warehouse.commitFiles(append, "b", warehouse.stageFile(append, "b", 3));

    assertThat(append.schema()).isEqualTo(newSchema);
    assertThat(warehouse.readIds()).containsExactly(2L, 3L);
    assertFailure(
        ErrorCode.SQL_UNSUPPORTED, "earlier statement", () -> catalog.findTable("t", null));
  }

  @Test
  void nameInAnotherLetterCaseIsTheSameTable() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget target = warehouse.createCatalog().planWrite("T", APPEND, SCHEMA, null, false);
    warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2));

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void secondCreateFails() {
    TableTarget target = warehouse.planWrite(CREATE);
    PendingCommit pending = warehouse.prepareCommit(target, "b");
    warehouse.commitRow(CREATE, "a", 1);

    assertThat(pending.trySend()).isFalse();
    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "has created it", () -> warehouse.commitFiles(target, "b"));
    assertFailure(ErrorCode.SQL_INVALID, "already exists", () -> warehouse.planWrite(CREATE));
  }

  @Test
  void replaceChangesSchemaAndPartitioning() {
    TableTarget original = warehouse.planWrite(CREATE, "region");
    TableCommit first =
        warehouse.commitFiles(original, "a", warehouse.stageFile(original, "a", 1, "eu"));
    TableTarget staleAppend = warehouse.planWrite(APPEND);
    List<Field> schema =
        List.of(
            SCHEMA.getFirst(),
            new Field("region", DataType.createArray(DataType.INT)),
            new Field("day", DataType.STRING));
    TableTarget target =
        warehouse.createCatalog().planWrite("t", REPLACE, schema, List.of("DAY"), false);
    warehouse.commitFiles(target, "b", warehouse.stageFile(target, "b", 2, "monday"));

    assertThat(target.fieldIds())
        .isEqualTo(Map.of("id", 1, "region", 3, "day", 4, "region.element", 5));
    assertThat(warehouse.createCatalog().findTable("t", null).getSchema()).isEqualTo(schema);
    assertThat(warehouse.readIds()).containsExactly(2L);
    assertThat(
            warehouse.readIds(first.snapshotId(), createComparison("=", 1, DataType.STRING, "eu")))
        .containsExactly(1L);
    assertFailure(
        ErrorCode.COMMIT_CONFLICT,
        "changed its schema",
        () -> warehouse.commitFiles(staleAppend, "c"));
  }

  @Test
  void concurrentSchemaChangesCannotShareAFieldId() {
    warehouse.commitRow(CREATE, "a", 1);
    TableTarget first =
        warehouse
            .createCatalog()
            .planWrite("t", REPLACE, List.of(new Field("x", DataType.INT)), null, false);
    TableTarget second =
        warehouse
            .createCatalog()
            .planWrite("t", REPLACE, List.of(new Field("y", DataType.DATE)), null, false);
    warehouse.commitFiles(first, "b");

    assertFailure(
        ErrorCode.COMMIT_CONFLICT, "changed its schema", () -> warehouse.commitFiles(second, "c"));
  }

  @Test
  void partitionOverwriteReplacesOnlyWrittenPartitions() {
    TableTarget create = warehouse.planWrite(CREATE, "region");
    warehouse.commitFiles(
        create,
        "a",
        warehouse.stageFile(create, "a", 1, "eu"),
        warehouse.stageFile(create, "a", 2, "us"),
        warehouse.stageFile(create, "a", 3, (String) null));
    TableTarget target = warehouse.planWrite(OVERWRITE_PARTITIONS);
    warehouse.commitFiles(
        target,
        "b",
        warehouse.stageFile(target, "b", 4, "us"),
        warehouse.stageFile(target, "b", 5, (String) null));
    warehouse.commitFiles(target, "c");

    assertThat(warehouse.readIds()).containsExactly(1L, 4L, 5L);
    assertThat(warehouse.readIds(null, createComparison("=", 1, DataType.STRING, "us")))
        .containsExactly(4L);
    assertThat(warehouse.readIds(null, createComparison(">", 0, DataType.BIGINT, "1")))
        .containsExactly(4L, 5L);
  }

  @Test
  void twoFirstJobsOverwriteDifferentPartitions() {
    TableTarget first = warehouse.planWrite(OVERWRITE_PARTITIONS, "region");
    TableTarget second = warehouse.planWrite(OVERWRITE_PARTITIONS, "region");
    warehouse.commitFiles(first, "a", warehouse.stageFile(first, "a", 1, "eu"));
    warehouse.commitFiles(second, "b", warehouse.stageFile(second, "b", 2, "us"));

    assertThat(warehouse.readIds()).containsExactly(1L, 2L);
  }

  @Test
  void missingStagedFileFailsTheCommit() {
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile file = warehouse.stageFile(target, "a", 1);
    warehouse.store.deleteObjects(List.of(file.uri()));

    assertFailure(
        ErrorCode.COMMIT_CONFLICT, file.uri(), () -> warehouse.commitFiles(target, "a", file));
  }

  @Test
  void cleanupKeepsCommittedFilesAndOtherJobsFiles() { // F28, F29, F34, F36
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile runningJobFile = warehouse.stageFile(target, "ab", 7);
    DataFile failedAttemptFile = warehouse.stageFile(target, "a", 8);
    DataFile committedFile = warehouse.stageFile(target, "a", 1);
    PendingCommit abandonedRequest = warehouse.prepareCommit(target, "a", committedFile);
    TableCommit commit = warehouse.commitFiles(target, "a", committedFile);
    warehouse.commitRow(OVERWRITE, "b", 2);

    warehouse.cleanJob("a", List.of(target), List.of(commit));
    DataFile lateFile = warehouse.stageFile(target, "a", 9);
    assertThat(warehouse.cleanJob("a", List.of(target), List.of(commit))).isEqualTo(1);

    assertThat(
            Stream.of(
                    failedAttemptFile.uri(),
                    lateFile.uri(),
                    abandonedRequest.getCommit().recordUri())
                .map(warehouse.store::findObject))
        .containsOnlyNulls();
    assertThat(warehouse.listFiles(JobLayout.getMetadataDirectory(target, "a"))).hasSize(4);
    assertThat(warehouse.store.findObject(runningJobFile.uri())).isNotNull();
    assertThat(warehouse.readIds(commit.snapshotId(), null)).containsExactly(1L);
  }

  @Test
  void cleanupKeepsCommittedFilesWithoutTheirRecord() {
    TableTarget target = warehouse.planWrite(APPEND);
    DataFile failedAttemptFile = warehouse.stageFile(target, "a", 8);
    TableCommit commit = warehouse.commitFiles(target, "a", warehouse.stageFile(target, "a", 1));
    warehouse.store.deleteObjects(List.of(commit.recordUri()));

    warehouse.cleanJob("a", List.of(target), List.of(commit));

    assertThat(warehouse.readIds()).containsExactly(1L);
    assertThat(warehouse.store.findObject(failedAttemptFile.uri())).isNull();
  }
}
