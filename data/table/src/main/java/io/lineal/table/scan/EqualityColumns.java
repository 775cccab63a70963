package io.lineal.table.scan;

import io.lineal.core.file.DeleteGroup;
import io.lineal.core.file.ScanDeletes;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.IcebergSchemas;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.TypeUtil;
import org.apache.iceberg.types.Types;

/** Finds the columns that a scan must read to apply its equality deletes. */
final class EqualityColumns {
  private EqualityColumns() {}

  static ScanDeletes describeDeletes(
      String tableName,
      TableMetadata table,
      Schema visibleSchema,
      Map<Integer, DeleteGroup> groups) {
    Map<Integer, List<String>> keyPaths = new TreeMap<>();
    List<Types.NestedField> hiddenColumns = new ArrayList<>();
    List<Integer> fieldIds =
        groups.values().stream().flatMap(group -> group.equalityIds().stream()).distinct().toList();
    Map<String, Integer> hiddenFieldIds = new TreeMap<>();
    for (int fieldId : fieldIds) {
      Schema keySchema;
      if (visibleSchema.findField(fieldId) != null) {
        keySchema = TypeUtil.select(visibleSchema, Set.of(fieldId));
      } else {
        keySchema = createHiddenSchema(tableName, table, fieldId);
        hiddenColumns.addAll(keySchema.columns());
        hiddenFieldIds.putAll(IcebergSchemas.getFieldIds(keySchema));
      }
      keyPaths.put(fieldId, findPath(tableName, keySchema, fieldId));
    }
    return new ScanDeletes(
        keyPaths, IcebergSchemas.convertFields(tableName, hiddenColumns), hiddenFieldIds);
  }

  /** The column is renamed, because a visible one may have its name by now. */
  private static Schema createHiddenSchema(String tableName, TableMetadata table, int fieldId) {
    Schema schema = IcebergSchemas.findLatestSchema(table, fieldId);
    // Imported files are matched by name.
    if (schema == null || table.properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING)) {
      throw createKeyError(
          tableName,
          fieldId,
          "is in no schema, or is dropped or excluded in a table with a name mapping");
    }
    Types.NestedField column = TypeUtil.select(schema, Set.of(fieldId)).columns().getFirst();
    return new Schema(
        Types.NestedField.from(column).withName("<equality field " + fieldId + ">").build());
  }

  /** {@code keySchema} has only the field and its parents. */
  private static List<String> findPath(String tableName, Schema keySchema, int fieldId) {
    Types.NestedField field = keySchema.columns().getFirst();
    List<String> path = new ArrayList<>(List.of(field.name()));
    while (field.fieldId() != fieldId && field.type().isStructType()) {
      field = field.type().asStructType().fields().getFirst();
      path.add(field.name());
    }
    if (!field.type().isPrimitiveType()) {
      throw createKeyError(tableName, fieldId, "is not primitive, or is in an array or map");
    }
    return path;
  }

  private static RuntimeException createKeyError(String tableName, int fieldId, String reason) {
    return IcebergErrors.createUnsupportedException(
        tableName,
        "has equality deletes on the field with id %d, which %s; compact the table with the engine that wrote them"
            .formatted(fieldId, reason));
  }
}
