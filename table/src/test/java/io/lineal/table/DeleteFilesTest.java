package io.lineal.table;

import static io.lineal.table.TestWarehouse.assertFailure;
import static org.assertj.core.api.Assertions.assertThat;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.MemoryStore;
import io.lineal.table.commit.StagingOperations;
import io.lineal.table.iceberg.DirectoryCatalog;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.junit.jupiter.api.Test;

class DeleteFilesTest {
  @Test
  void snapshotWithDeleteFilesIsRefusedAndCanBeOverwritten() {
    TestWarehouse warehouse = new TestWarehouse(new MemoryStore(), "s3://bucket");
    TableCommit first = warehouse.commitRow(TableTarget.WriteMode.CREATE, "a", 1);
    DirectoryCatalog catalog = new DirectoryCatalog(warehouse.store, "s3://bucket/t");
    TableMetadata base = catalog.loadMetadata();
    Snapshot deletion =
        StagingOperations.createTable(warehouse.store, base, catalog.getMetadataDirectory(), 42)
            .newRowDelta()
            .addDeletes(
                FileMetadata.deleteFileBuilder(base.spec())
                    .ofEqualityDeletes(1)
                    .withPath("s3://bucket/t/data/deletes.parquet")
                    .withFileSizeInBytes(1)
                    .withRecordCount(1)
                    .build())
            .apply();
    catalog.applyProposal(
        catalog.proposeChange(
            base, TableMetadata.buildFrom(base).setBranchSnapshot(deletion, "main").build()));

    assertFailure(ErrorCode.TABLE_UNSUPPORTED, "delete files", warehouse::readIds);
    assertThat(warehouse.readIds(first.snapshotId(), null)).containsExactly(1L);
    warehouse.commitRow(TableTarget.WriteMode.OVERWRITE, "b", 2);
    assertThat(warehouse.readIds()).containsExactly(2L);
  }
}
