package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.CompactionRequest;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableTarget.WriteMode;
import io.lineal.core.type.DataType;
import io.lineal.storage.MemoryStore;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.planning.WarehouseCatalog;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A large commit races against a writer that commits during each of its long steps. */
class FrequentWriterTest {
  private static final int FILE_COUNT = 1001;
  private static final String JOB_ID = "large";

  private final TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");
  private final List<Long> concurrentIds = new ArrayList<>();
  private final Set<String> largeObjectUris = new HashSet<>();
  private TableTarget target;

  @ParameterizedTest
  @EnumSource(names = {"APPEND", "OVERWRITE", "OVERWRITE_PARTITIONS", "COMPACT"})
  void retryReadsNothingThatGrowsWithTheCommit(WriteMode mode) {
    TransactionRecord record = stageLargeCommit(mode);

    TableCommit commit = commitBeside(record, this::appendRow);
    warehouse.cleanJob(JOB_ID, List.of(target), List.of(commit));

    Stream<Long> keptIds =
        switch (mode) {
          case APPEND -> Stream.concat(concurrentIds.stream(), streamIds(0));
          case OVERWRITE -> Stream.empty();
          default -> concurrentIds.stream();
        };
    List<Long> expectedIds = Stream.concat(keptIds, streamIds(FILE_COUNT)).sorted().toList();
    assertThat(concurrentIds).isNotEmpty();
    assertThat(warehouse.readIds()).isEqualTo(expectedIds);
    assertThat(loadTable().currentSnapshot().summary())
        .containsEntry("total-data-files", Integer.toString(expectedIds.size()));
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
  }

  @ParameterizedTest
  @EnumSource(names = {"OVERWRITE", "OVERWRITE_PARTITIONS", "COMPACT"})
  void retryRemovesFilesThatHaveMovedToAnotherManifest(WriteMode mode) {
    TransactionRecord record = stageLargeCommit(mode);

    commitAfterLostRace(
        record,
        () -> warehouse.commitForeignSnapshot(table -> table.rewriteManifests().clusterBy(_ -> 0)));

    assertThat(warehouse.readIds()).isEqualTo(streamIds(FILE_COUNT).toList());
    assertThat(loadTable().currentSnapshot().summary())
        .containsEntry("deleted-data-files", Integer.toString(FILE_COUNT));
  }

  @Test
  void validationOfAScanReadsOnlyTheNewManifests() {
    stageLargeCommit(APPEND);
    WarehouseCatalog catalog = warehouse.createCatalog();
    // A scan that read the large manifest now would cache it for the validation.
    TableScan empty = catalog.findTable("t", null).planScan(List.of(0), matchRegion("c"));
    TableScan scan = empty.withSchema(empty.schema(), List.of(0), matchRegion("a"));
    TableTarget reader = catalog.planWrite("t", APPEND, TestWarehouse.SCHEMA, null, true);
    appendRow();

    commitBeside(
        warehouse.createRecord("reader", List.of(scan), warehouse.createUpdate(reader)),
        this::appendRow);

    assertThat(concurrentIds).hasSize(1);
  }

  @Test
  void retryOfACompactionFindsThatItsFilesWereRemoved() {
    TransactionRecord record = stageLargeCommit(WriteMode.COMPACT);
    Runnable overwrite = () -> warehouse.commitFiles(warehouse.planWrite(WriteMode.OVERWRITE), "x");

    TestWarehouse.assertFailure(
        ErrorCode.COMMIT_CONFLICT,
        "has removed a file",
        () -> commitAfterLostRace(record, overwrite));
    assertThat(warehouse.readIds()).isEmpty();
  }

  private TransactionRecord stageLargeCommit(WriteMode mode) {
    TableTarget creation = warehouse.planWrite(CREATE, "region");
    warehouse.commitFiles(creation, "first", stageFiles(creation, "first", 0));
    new Manifests(warehouse.store, loadTable())
        .listManifests(loadTable().currentSnapshot()).stream()
            .map(ManifestFile::path)
            .forEach(largeObjectUris::add);
    List<TableScan> inputs = List.of();
    if (mode == WriteMode.COMPACT) {
      Metastore.Snapshots.Compaction compaction =
          warehouse
              .createCatalog()
              .findMetastore()
              .getSnapshots()
              .planCompaction("t", new CompactionRequest(null, null, false, Map.of()));
      target = compaction.target();
      inputs = List.of(compaction.files().planScan(List.of(), null));
    } else {
      target = warehouse.planWrite(mode);
    }
    DataFile[] files = stageFiles(target, JOB_ID, FILE_COUNT);
    warehouse.writeManifests(target, files).forEach(file -> largeObjectUris.add(file.uri()));
    largeObjectUris.add(JobLayout.getDataDirectory(target, JOB_ID));
    return warehouse.createRecord(JOB_ID, inputs, warehouse.createUpdate(target, files));
  }

  private TableCommit commitBeside(TransactionRecord record, Runnable otherWriter) {
    return warehouse
        .interceptRequests(
            uri -> {
              if (largeObjectUris.contains(uri)) {
                otherWriter.run();
              }
            })
        .commitRecord(record)
        .commits()
        .getFirst();
  }

  /** The decision follows the first staging, and precedes its request. */
  private void commitAfterLostRace(TransactionRecord record, Runnable otherWriter) {
    List<Runnable> pendingWriters = new ArrayList<>(List.of(otherWriter));
    warehouse
        .interceptRequests(
            uri -> {
              if (uri.endsWith("/decision.json") && !pendingWriters.isEmpty()) {
                pendingWriters.removeFirst().run();
              }
            })
        .commitRecord(record);
    assertThat(pendingWriters).isEmpty();
  }

  private synchronized void appendRow() {
    long id = -1L - concurrentIds.size();
    TableTarget append = warehouse.planWrite(APPEND);
    warehouse.commitFiles(append, "small" + id, warehouse.stageFile(append, "small" + id, id, "b"));
    concurrentIds.add(id);
  }

  private DataFile[] stageFiles(TableTarget table, String jobId, long firstId) {
    return streamIds(firstId)
        .map(id -> warehouse.stageFile(table, jobId, id, "a"))
        .toArray(DataFile[]::new);
  }

  private static Expression matchRegion(String region) {
    return TestWarehouse.createComparison("=", 1, DataType.STRING, region);
  }

  private static Stream<Long> streamIds(long firstId) {
    return LongStream.range(firstId, firstId + FILE_COUNT).boxed();
  }

  private TableMetadata loadTable() {
    return new DirectoryTable(warehouse.store, "s3://bucket/t").loadMetadata();
  }
}
