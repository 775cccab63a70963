package io.lineal.table.commit;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.TableTarget;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.IcebergSchemas;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Derives new table metadata from old, without I/O. */
public final class TableChanges {
  static final int FORMAT_VERSION = 2;
  static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(TableProperties.PARQUET_COMPRESSION, "zstd");

  private TableChanges() {}

  /** Returns the table to which the write's snapshot is added. */
  public static TableMetadata applyDefinition(@Nullable TableMetadata base, TableTarget target) {
    DefinitionChange change = target.change();
    if (change == null) {
      return applyWriteMode(base, target);
    }
    if (base == null) {
      return DefinitionChanges.applyToNewTable(applyWriteMode(null, target), change);
    }
    TableMetadata kept = change.discardsHistory() ? DefinitionChanges.discardHistory(base) : base;
    return DefinitionChanges.applyChange(applyWriteMode(kept, target), change);
  }

  /** Only REPLACE changes an existing table; it keeps the properties, tags and other branches. */
  private static TableMetadata applyWriteMode(@Nullable TableMetadata base, TableTarget target) {
    if (base != null && target.mode() != TableTarget.WriteMode.REPLACE) {
      return DeclaredTypes.areObsolete(base)
          ? startChange(base).removeProperties(DeclaredTypes.getProperties(base).keySet()).build()
          : base;
    }
    Schema schema = IcebergSchemas.createSchema(target);
    TableMetadata.Builder builder =
        base == null
            ? TableMetadata.buildFromEmpty(FORMAT_VERSION)
                .setLocation(target.location())
                .setProperties(DEFAULT_PROPERTIES)
            : startChange(base).removeProperties(DeclaredTypes.getProperties(base).keySet());
    if (base != null && !hasDefinition(base, target)) {
      // The files of the ancestors do not fit the new definition, so a rollback must not reach
      // them.
      builder.removeRef(SnapshotRef.MAIN_BRANCH);
    }
    try {
      builder.setCurrentSchema(
          schema, Math.max(schema.highestFieldId(), base == null ? 0 : base.lastColumnId()));
    } catch (IllegalArgumentException e) {
      // Iceberg binds each earlier partition spec, with its field names, to the new schema.
      throw IcebergErrors.createUnsupportedException(
          target.name(),
          "cannot have a column with the name of another column's partition field (%s); choose another name"
              .formatted(e.getMessage()));
    }
    return builder
        .setProperties(DeclaredTypes.createProperties(target))
        .setProperties(target.layout().newProperties())
        .setDefaultPartitionSpec(
            PartitionSpecs.createSpec(
                target.name(), base, schema, target.layout().partitionFields()))
        .setDefaultSortOrder(SortOrder.unsorted())
        .build();
  }

  /** Returns whether files written for {@code target} fit the table's schema and partitioning. */
  static boolean hasDefinition(TableMetadata table, TableTarget target) {
    Schema schema = IcebergSchemas.createSchema(target);
    List<String> tableRequired = WritePlanner.listRequiredPaths(table.schema());
    List<String> targetRequired = target.layout().requiredPaths();
    // REPLACE must fit the table's old rows, and any other write's new rows must fit the table.
    boolean satisfiesNotNull =
        target.mode() == TableTarget.WriteMode.REPLACE
            ? tableRequired.containsAll(targetRequired)
            : targetRequired.containsAll(tableRequired);
    return satisfiesNotNull
        && describeFields(schema).equals(describeFields(table.schema()))
        && WritePlanner.findUnwritableField(table.schema()) == null
        && PartitionSpecs.readFields(target.name(), table)
            .equals(target.layout().partitionFields());
  }

  private record FieldDescription(int id, String path, String type) {}

  private static List<FieldDescription> describeFields(Schema schema) {
    return IcebergSchemas.indexFields(schema).entrySet().stream()
        .map(
            entry ->
                new FieldDescription(
                    entry.getValue().fieldId(),
                    entry.getKey(),
                    IcebergSchemas.describeType(entry.getValue().type())))
        .toList();
  }

  static TableMetadata addSnapshot(
      TableMetadata table, Snapshot snapshot, String branch, Map<String, String> summary) {
    ObjectNode json = JsonUtil.parse(SnapshotParser.toJson(snapshot), ObjectNode.class::cast);
    json.put("timestamp-ms", Math.max(snapshot.timestampMillis(), table.lastUpdatedMillis()));
    new TreeMap<>(summary).forEach(json.withObjectProperty("summary")::put);
    return startChange(table)
        .setBranchSnapshot(SnapshotParser.fromJson(json.toString()), branch)
        .build();
  }

  /** Iceberg rejects timestamps that go back, so a slow clock reuses the last update's time. */
  public static TableMetadata.Builder startChange(TableMetadata table) {
    TableMetadata.Builder builder = TableMetadata.buildFrom(table);
    return table.lastUpdatedMillis() <= System.currentTimeMillis()
        ? builder
        : builder.withMetadataLocation(null).setPreviousFileLocation(table.metadataFileLocation());
  }
}
