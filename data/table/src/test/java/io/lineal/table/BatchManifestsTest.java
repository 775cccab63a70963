package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.CREATE;
import static io.lineal.core.table.TableTarget.WriteMode.REPLACE;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.core.type.DataType;
import io.lineal.storage.MemoryStore;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.iceberg.ManifestPrefetcher;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.write.BatchManifests;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;

class BatchManifestsTest {
  private final TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");

  @Test
  void concatenationKeepsEntriesTotalsAndPartitionRanges() {
    TableTarget target = warehouse.planWrite(CREATE, "region");
    DataFile unaccepted = warehouse.stageFile(target, "a", 99, "x");
    warehouse.writeManifests(target, unaccepted);

    TableCommit commit = commitBatches(target, stageBatches(target, "m", null, "b", "z", "c"));
    warehouse.cleanJob("a", List.of(target), List.of(commit));

    ManifestFile manifest = getOnlyAddedManifest();
    assertThat(manifest.partitions().getFirst())
        .returns(true, ManifestFile.PartitionFieldSummary::containsNull)
        .returns(StandardCharsets.UTF_8.encode("b"), ManifestFile.PartitionFieldSummary::lowerBound)
        .returns(
            StandardCharsets.UTF_8.encode("z"), ManifestFile.PartitionFieldSummary::upperBound);
    assertThat(loadTable().currentSnapshot().summary())
        .containsEntry("total-data-files", "5")
        .containsEntry("total-records", "5")
        .containsEntry("total-files-size", "5");
    assertThat(readRegion("z")).containsExactly(3L);
    assertThat(warehouse.listFiles("s3://bucket/t"))
        .doesNotContain(unaccepted.uri())
        .filteredOn(uri -> uri.matches(".*-m0\\.avro"))
        .containsExactly(manifest.path());
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
  }

  @Test
  void manifestGetsTheIdsThatTheCommitGivesANewPartitionSpec() {
    warehouse.commitFiles(warehouse.planWrite(CREATE, "id"), "first");
    TableTarget target = warehouse.planWrite(REPLACE, "region");

    commitBatches(target, stageBatches(target, "m"));

    assertThat(loadTable().spec().fields().getFirst().fieldId()).isEqualTo(1001);
    assertThat(getOnlyAddedManifest().partitionSpecId()).isEqualTo(1);
    assertThat(readRegion("m")).containsExactly(0L);
  }

  @Test
  void overwriteRecordsEachRemovedFile() {
    TableTarget target = warehouse.planWrite(CREATE, "region");
    commitBatches(target, stageBatches(target, "a", "b", "c"));
    TableTarget overwrite = warehouse.planWrite(TableTarget.WriteMode.OVERWRITE);

    warehouse.commitFiles(overwrite, "b", warehouse.stageFile(overwrite, "b", 10, "d"));

    assertThat(loadTable().currentSnapshot().summary())
        .containsEntry("deleted-data-files", "3")
        .containsEntry("total-data-files", "1")
        .containsEntry("total-records", "1")
        .containsEntry("total-files-size", "2");
    assertThat(
            new Manifests(warehouse.store, loadTable())
                .listManifests(loadTable().currentSnapshot()))
        .extracting(ManifestFile::deletedFilesCount)
        .containsExactly(0, 3);
    assertThat(warehouse.readIds()).containsExactly(10L);
  }

  @Test
  void replacedManifestFailsTheCommit() {
    TableTarget target = warehouse.planWrite(CREATE, "region");
    List<OutputManifest> manifests = stageBatches(target, "a", "b");
    warehouse.store.putObject(
        manifests.getFirst().uri(),
        List.of(ByteBuffer.wrap(warehouse.store.readObject(manifests.getLast().uri()))));

    TestWarehouse.assertFailure(
        ErrorCode.COMMIT_CONFLICT,
        manifests.getFirst().uri(),
        () -> commitBatches(target, manifests));
    ManifestPrefetcher prefetcher = new ManifestPrefetcher(warehouse.store, Runnable::run, 1 << 20);
    manifests.forEach(prefetcher::prefetchManifest);
    TestWarehouse.assertFailure(
        ErrorCode.COMMIT_CONFLICT,
        manifests.getFirst().uri(),
        () -> commitBatches(target, manifests, prefetcher));
  }

  @Test
  void commitReadsOnlyTheManifestsThatThePrefetcherHasEvicted() {
    TableTarget target = warehouse.planWrite(CREATE, "region");
    List<OutputManifest> manifests = stageBatches(target, "a", "b", "c");
    ManifestPrefetcher prefetcher =
        new ManifestPrefetcher(
            warehouse.store, Runnable::run, manifests.get(1).length() + manifests.get(2).length());
    manifests.forEach(prefetcher::prefetchManifest);
    assertThat(prefetcher.takeContent(manifests.getFirst())).isNull();
    warehouse.store.deleteObjects(List.of(manifests.get(1).uri(), manifests.get(2).uri()));

    commitBatches(target, manifests, prefetcher);

    assertThat(warehouse.readIds()).containsExactlyInAnyOrder(0L, 1L, 2L);
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
  }

  private List<OutputManifest> stageBatches(TableTarget target, String... regions) {
    return IntStream.range(0, regions.length)
        .boxed()
        .flatMap(
            id ->
                warehouse
                    .writeManifests(target, warehouse.stageFile(target, "a", id, regions[id]))
                    .stream())
        .toList();
  }

  private TableCommit commitBatches(TableTarget target, List<OutputManifest> manifests) {
    return commitBatches(
        target, manifests, new ManifestPrefetcher(warehouse.store, Runnable::run, 0));
  }

  private TableCommit commitBatches(
      TableTarget target, List<OutputManifest> manifests, ManifestPrefetcher prefetcher) {
    TableUpdate update =
        BatchManifests.concatenateManifests(
            warehouse.store,
            "a",
            TestWarehouse.createUpdate(target, OutputFiles.createForTable(manifests, List.of())),
            prefetcher);
    return warehouse
        .commitRecord(warehouse.createRecord("a", List.of(), update))
        .commits()
        .getFirst();
  }

  private List<Long> readRegion(String region) {
    return warehouse.readIds(null, TestWarehouse.createComparison("=", 1, DataType.STRING, region));
  }

  private ManifestFile getOnlyAddedManifest() {
    List<ManifestFile> manifests =
        new Manifests(warehouse.store, loadTable())
            .listLiveManifests(loadTable().currentSnapshot());
    assertThat(manifests).hasSize(1);
    return manifests.getFirst();
  }

  private TableMetadata loadTable() {
    return new DirectoryTable(warehouse.store, "s3://bucket/t").loadMetadata();
  }
}
