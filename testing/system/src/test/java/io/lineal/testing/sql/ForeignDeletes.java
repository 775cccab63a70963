package io.lineal.testing.sql;

import io.lineal.storage.Uris;
import io.lineal.testing.faults.commit.ForeignMaintenance;
import io.lineal.testing.tables.LinealWarehouse;
import java.nio.file.Path;
import java.sql.SQLException;
import org.apache.iceberg.FileMetadata;
import org.apache.iceberg.PartitionSpec;

/** Commits delete files to an unpartitioned table, as another engine would. */
record ForeignDeletes(LinealWarehouse warehouse, String table, Path file) {
  /** {@code query} is DuckDB's, and selects {@code file_path} and {@code pos}. */
  void deletePositions(String query, int rowCount) throws SQLException {
    commitFile(
        writeFile(query, "file_path: 2147483546, pos: 2147483545", rowCount).ofPositionDeletes());
  }

  /** {@code query} is DuckDB's, and selects {@code column}. */
  void deleteValues(String query, String column, int rowCount) throws SQLException {
    int fieldId = warehouse.loadMetadata(table).schema().findField(column).fieldId();
    commitFile(writeFile(query, column + ": " + fieldId, rowCount).ofEqualityDeletes(fieldId));
  }

  private FileMetadata.Builder writeFile(String query, String fieldIds, int rowCount)
      throws SQLException {
    try (ReferenceDatabase database = new ReferenceDatabase()) {
      database.execute("COPY (%s) TO '%s' (FIELD_IDS {%s})".formatted(query, file, fieldIds));
    }
    return FileMetadata.deleteFileBuilder(PartitionSpec.unpartitioned())
        .withPath(Uris.convertToUri(file))
        .withFileSizeInBytes(file.toFile().length())
        .withRecordCount(rowCount);
  }

  private void commitFile(FileMetadata.Builder deletes) {
    new ForeignMaintenance(
            PlanRunner.STORE, warehouse.openCatalog(table), table, warehouse.getUri())
        .commitSnapshot(target -> target.newRowDelta().addDeletes(deletes.build()).apply());
  }
}
