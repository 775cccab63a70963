package io.lineal.table.iceberg;

import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableDescription;
import io.lineal.core.table.Transform;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SortField;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;

/** Describes table metadata as Spark's Iceberg catalog does. */
public final class TableDescriber {
  private TableDescriber() {}

  public static TableDescription describeTable(String name, TableMetadata table) {
    Schema schema = table.schema();
    Map<String, String> properties = new TreeMap<>(table.properties());
    properties.keySet().removeIf(DefinitionChanges::isInternalProperty);
    properties.put(
        "current-snapshot-id",
        table.currentSnapshot() == null
            ? "none"
            : Long.toString(table.currentSnapshot().snapshotId()));
    properties.put(
        "format", "iceberg/" + table.property(TableProperties.DEFAULT_FILE_FORMAT, "parquet"));
    properties.put(TableProperties.FORMAT_VERSION, Integer.toString(table.formatVersion()));
    if (!schema.identifierFieldIds().isEmpty()) {
      properties.put(
          "identifier-fields",
          "[" + String.join(",", new TreeSet<>(schema.identifierFieldNames())) + "]");
    }
    if (table.sortOrder().isSorted()) {
      properties.put(
          "sort-order",
          table.sortOrder().fields().stream()
              .map(field -> formatSortField(name, schema, field))
              .collect(Collectors.joining(", ")));
    }
    List<PartitionField> partitionFields =
        table.spec().fields().stream()
            .filter(field -> !field.transform().isVoid())
            .map(
                field ->
                    PartitionSpecs.convertField(
                        name, schema, field.transform().toString(), field.sourceId()))
            .toList();
    return new TableDescription(
        IcebergColumns.describeColumns(name, schema),
        partitionFields,
        table.location(),
        properties);
  }

  private static String formatSortField(String name, Schema schema, SortField field) {
    PartitionField key =
        PartitionSpecs.convertField(name, schema, field.transform().toString(), field.sourceId());
    // Only in a sort order, Spark shows the width of truncate last.
    String call =
        key.transform().kind() == Transform.Kind.TRUNCATE
            ? "truncate(%s, %d)".formatted(key.getSourcePath(), key.transform().parameter())
            : key.formatCall(UnaryOperator.identity());
    return "%s %s %s".formatted(call, field.direction(), field.nullOrder());
  }
}
