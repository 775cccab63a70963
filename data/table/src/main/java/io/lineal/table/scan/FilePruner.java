package io.lineal.table.scan;

import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.format.pruning.BoundsPruner;
import io.lineal.format.pruning.ColumnBounds;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.IcebergValues;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.iceberg.DataFile;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/** Excludes manifests and data files by identity partition values and column metrics. */
final class FilePruner {
  private final List<Field> schema;
  private final List<Types.NestedField> columns;
  private final Map<Integer, PartitionSpec> specsById;
  private final Map<Integer, String> nestedPathsById = new HashMap<>();

  /**
   * Imported files have metrics that were copied from footers of any writer. With a name mapping,
   * which an import adds, only the scan prunes by statistics, because it knows the writer.
   */
  private final boolean trustsMetrics;

  FilePruner(List<Field> schema, List<Types.NestedField> columns, TableMetadata table) {
    this.trustsMetrics = !table.properties().containsKey(TableProperties.DEFAULT_NAME_MAPPING);
    this.schema = schema;
    this.columns = columns;
    this.specsById = table.specsById();
    IcebergSchemas.getFieldIds(new Schema(columns))
        .forEach((path, id) -> nestedPathsById.put(id, path));
    columns.forEach(column -> nestedPathsById.remove(column.fieldId()));
  }

  boolean mayMatchManifest(@Nullable Expression predicate, ManifestFile manifest) {
    return BoundsPruner.mayMatch(
        predicate,
        column -> {
          int index = findPartitionIndex(manifest.partitionSpecId(), column);
          if (index < 0 || manifest.partitions() == null) {
            return ColumnBounds.UNKNOWN;
          }
          ManifestFile.PartitionFieldSummary summary = manifest.partitions().get(index);
          Expression.Literal minimum = decodeBound(column, summary.lowerBound());
          Expression.Literal maximum = decodeBound(column, summary.upperBound());
          return ColumnBounds.isInverted(minimum, maximum)
              ? ColumnBounds.UNKNOWN
              : new ColumnBounds(minimum, maximum, summary.containsNull(), true);
        });
  }

  boolean mayMatchFile(@Nullable Expression predicate, DataFile file) {
    return BoundsPruner.mayMatch(predicate, column -> getBounds(file, column));
  }

  /** Returns the identity partition values, which an imported file may not store. */
  Map<String, Expression.Literal> getPartitionValues(DataFile file) {
    Map<String, Expression.Literal> values = new HashMap<>();
    for (int column = 0; column < schema.size(); column++) {
      Expression.Literal value = findPartitionValue(file, column);
      if (value != null) {
        values.put(schema.get(column).name(), value);
      }
    }
    List<PartitionField> fields = Objects.requireNonNull(specsById.get(file.specId())).fields();
    for (int i = 0; i < fields.size(); i++) {
      String path = nestedPathsById.get(fields.get(i).sourceId());
      Object value = path == null ? null : file.partition().get(i, Object.class);
      if (value != null && fields.get(i).transform().isIdentity()) {
        values.put(
            InputFile.NESTED_PARTITION_PREFIX + path,
            new Expression.Literal(value.toString(), DataType.STRING));
      }
    }
    return Map.copyOf(values);
  }

  private ColumnBounds getBounds(DataFile file, int column) {
    Expression.Literal partitionValue = findPartitionValue(file, column);
    if (partitionValue != null) {
      return ColumnBounds.createConstant(partitionValue);
    }
    if (!trustsMetrics || columns.get(column).type().isNestedType()) {
      return ColumnBounds.UNKNOWN;
    }
    int fieldId = columns.get(column).fieldId();
    ColumnBounds bounds =
        ColumnBounds.createIfConsistent(
            decodeBound(column, findMetric(file.lowerBounds(), fieldId)),
            decodeBound(column, findMetric(file.upperBounds(), fieldId)),
            findMetric(file.nullValueCounts(), fieldId),
            file.recordCount());
    return Objects.equals(findMetric(file.nanValueCounts(), fieldId), 0L)
        ? bounds.excludeNaNs()
        : bounds;
  }

  private Expression.@Nullable Literal findPartitionValue(DataFile file, int column) {
    int index = findPartitionIndex(file.specId(), column);
    return index < 0
        ? null
        : IcebergValues.createLiteral(
            schema.get(column).type(), file.partition().get(index, Object.class));
  }

  private int findPartitionIndex(int specId, int column) {
    List<PartitionField> fields = Objects.requireNonNull(specsById.get(specId)).fields();
    for (int i = 0; i < fields.size(); i++) {
      if (fields.get(i).sourceId() == columns.get(column).fieldId()
          && fields.get(i).transform().isIdentity()) {
        return i;
      }
    }
    return -1;
  }

  private Expression.@Nullable Literal decodeBound(int column, @Nullable ByteBuffer bound) {
    return IcebergValues.decodeBound(schema.get(column).type(), columns.get(column).type(), bound);
  }

  private static <T> @Nullable T findMetric(@Nullable Map<Integer, T> metrics, int fieldId) {
    return metrics == null ? null : metrics.get(fieldId);
  }
}
