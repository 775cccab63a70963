package io.lineal.table.scan;

import io.lineal.core.column.JavaValues;
import io.lineal.core.file.DeleteFile;
import io.lineal.core.task.Cancellation;
import io.lineal.core.type.Field;
import io.lineal.format.deletes.DeleteFileReader;
import io.lineal.table.iceberg.Manifests;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.MetadataColumns;
import org.apache.iceberg.Partitioning;
import org.apache.iceberg.Table;
import org.apache.iceberg.util.PartitionUtil;
import org.jspecify.annotations.Nullable;

/** The rows of the metadata table {@code position_deletes}, which Iceberg leaves to each engine. */
record PositionDeleteRows(
    DeleteFileReader reader,
    Manifests manifests,
    Table table,
    List<Field> schema,
    Map<String, Integer> fieldIds) {
  /** The first columns are those of a delete file: file_path, pos and the optional row. */
  private static final List<Integer> STORED_COLUMNS = List.of(0, 1, 2);

  void forEachRow(Consumer<List<@Nullable Object>> consumer) {
    manifests
        .readDeleteFiles(
            manifests.listLiveManifests(table.currentSnapshot(), ManifestContent.DELETES))
        .stream()
        .filter(file -> file.content() == FileContent.POSITION_DELETES)
        .forEach(file -> readFile(file, consumer));
  }

  private void readFile(
      org.apache.iceberg.DeleteFile file, Consumer<List<@Nullable Object>> consumer) {
    Cancellation.checkCancelled();
    DeleteFile converted = DeleteIndex.convertFile(table.name(), manifests.getRelocation(), file);
    List<@Nullable Object> constants = new ArrayList<>();
    for (Field field : schema.subList(STORED_COLUMNS.size(), schema.size())) {
      constants.add(MetadataTable.convertValue(field.type(), getConstant(field.name(), file)));
    }
    if (converted.vectorOffset() != null) {
      for (int position : reader.readVector(converted)) {
        List<@Nullable Object> row = new ArrayList<>();
        row.addAll(Arrays.asList(file.referencedDataFile(), (long) position, null));
        row.addAll(constants);
        consumer.accept(row);
      }
      return;
    }
    reader.readPages(
        converted,
        schema,
        fieldIds,
        List.of(
            MetadataColumns.DELETE_FILE_PATH.fieldId(), MetadataColumns.DELETE_FILE_POS.fieldId()),
        STORED_COLUMNS,
        page -> {
          for (int index = 0; index < page.rowCount(); index++) {
            List<@Nullable Object> row = new ArrayList<>();
            for (int column : STORED_COLUMNS) {
              row.add(
                  JavaValues.getValue(schema.get(column).type(), page.getColumn(column), index));
            }
            row.addAll(constants);
            consumer.accept(row);
          }
        });
  }

  private @Nullable Object getConstant(String columnName, org.apache.iceberg.DeleteFile file) {
    return switch (columnName) {
      case "partition" ->
          PartitionUtil.coercePartition(
              Partitioning.partitionType(table),
              table.specs().get(file.specId()),
              file.partition());
      case "spec_id" -> file.specId();
      case "delete_file_path" -> file.location();
      case "content_offset" -> file.contentOffset();
      case "content_size_in_bytes" -> file.contentSizeInBytes();
      default -> throw new IllegalStateException("position_deletes has the column " + columnName);
    };
  }
}
