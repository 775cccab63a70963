package io.lineal.table;

import static io.lineal.core.table.TableTarget.WriteMode.APPEND;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.storage.MemoryStore;
import io.lineal.table.catalog.directory.DirectoryTable;
import io.lineal.table.catalog.directory.VersionExpiry;
import io.lineal.table.maintenance.JobCleaner;
import java.time.Instant;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;

class VersionExpiryTest {
  private final TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");
  private final DirectoryTable catalog = new DirectoryTable(warehouse.store, "s3://bucket/t");

  @Test
  void emptiedVersionsStillFenceAPausedWriter() {
    appendRows(0, 1);
    TableMetadata staleBase = catalog.loadMetadata();
    appendRows(1, 10);

    warehouse.openMaintenance().expireSnapshots(Instant.now().plusSeconds(60), 1);

    assertThat(IntStream.rangeClosed(1, 10).filter(version -> getSize(version) == 0))
        .containsExactly(1, 2, 3, 4, 5);
    assertThat(
            catalog.tryCommit(
                staleBase,
                TableMetadata.buildFrom(staleBase).setProperties(Map.of("a", "b")).build(),
                current -> current.properties().containsKey("a")))
        .isFalse();
    assertThat(getSize(2)).isZero();
    appendRows(10, 11);
    assertThat(warehouse.readIds()).hasSize(11);
    assertThat(warehouse.openMaintenance().verifySnapshot(null).problems()).isEmpty();
  }

  @Test
  void pausedExpiryLeavesATableThatWasCreatedAgain() {
    appendRows(0, 10);
    TableMetadata deleted = catalog.loadMetadata();
    new JobCleaner(warehouse.store).deleteDirectory("s3://bucket/t");
    appendRows(10, 11);

    assertThat(VersionExpiry.emptyOldVersions(warehouse.store, catalog, deleted)).isZero();
    assertThat(warehouse.readIds()).containsExactly(10L);
  }

  private void appendRows(int start, int end) {
    IntStream.range(start, end).forEach(id -> warehouse.commitRow(APPEND, "job" + id, id));
  }

  private long getSize(int version) {
    return warehouse
        .store
        .findObject("s3://bucket/t/metadata/v" + version + ".metadata.json")
        .size();
  }
}
