package io.lineal.table.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.SnapshotEffects;
import io.lineal.core.table.TableTarget;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.SnapshotSummary;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.apache.iceberg.TableProperties;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** Derives new table metadata from old, without I/O. */
public final class TableChanges {
  public static final int FORMAT_VERSION = 2;
  static final Map<String, String> DEFAULT_PROPERTIES =
      Map.of(TableProperties.PARQUET_COMPRESSION, "zstd");

  /** Iceberg refuses a change that is a minute older than the last entry of a log. */
  private static final long MAX_LOG_LEAD_MILLIS = 55_000;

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

  /** Returns null if no branch besides main would read other values after the replacement. */
  public static @Nullable String findColumnChangedInBranch(
      TableMetadata table, TableTarget target) {
    if (WritePlanner.findOtherBranch(table) == null) {
      return null;
    }
    Map<String, Types.NestedField> oldFields = IcebergSchemas.indexFields(table.schema());
    for (var entry : IcebergSchemas.indexFields(IcebergSchemas.createSchema(target)).entrySet()) {
      Types.NestedField field = entry.getValue();
      Types.NestedField oldField = oldFields.get(entry.getKey());
      boolean isDropped =
          field.fieldId() <= table.lastColumnId()
              && table.schema().findField(field.fieldId()) == null;
      if (isDropped
          || (oldField != null && !IcebergSchemas.canPromote(oldField.type(), field.type()))) {
        return entry.getKey();
      }
    }
    return null;
  }

  /** Only REPLACE changes an existing table; it keeps the properties, tags and other branches. */
  private static TableMetadata applyWriteMode(@Nullable TableMetadata base, TableTarget target) {
    if (base != null && target.mode() != TableTarget.WriteMode.REPLACE) {
      return base;
    }
    Schema schema = IcebergSchemas.createSchema(target);
    TableMetadata.Builder builder =
        base == null
            ? TableMetadata.buildFromEmpty(FORMAT_VERSION)
                .setLocation(target.location())
                .setProperties(DEFAULT_PROPERTIES)
            : startChange(base).removeProperties(DeclaredTypes.getProperties(base).keySet());
    if (base != null && !hasDefinition(base, target)) {
      builder.removeProperties(RetypedFields.listObsoleteKeys(base.schema(), schema));
      // The files of the ancestors do not fit the new definition, so a rollback must not reach
      // them.
      builder.removeRef(SnapshotRef.MAIN_BRANCH);
      // With a branch, only a DROP COLUMN of the same script can have led to a new id.
      if (!base.snapshots().isEmpty() && WritePlanner.findOtherBranch(base) == null) {
        builder.setProperties(RetypedFields.createProperties(base.schema(), schema));
      }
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
  public static boolean hasDefinition(TableMetadata table, TableTarget target) {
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

  /** Returns metadata that configures Iceberg's manifest writers and is never published. */
  public static TableMetadata addWriterDefaults(TableMetadata table, boolean mergesManifests) {
    Map<String, String> properties = new HashMap<>();
    // The default of gzip level 9 takes most of a commit's time; see journal/commit-protocol.md.
    properties.put(TableProperties.MANIFEST_COMPRESSION_LEVEL, "1");
    properties.put(TableProperties.MANIFEST_MERGE_ENABLED, Boolean.toString(mergesManifests));
    properties.putAll(table.properties());
    // Snappy can only be read, and gzip is the default.
    properties.computeIfPresent(
        TableProperties.MANIFEST_COMPRESSION,
        (_, codec) -> codec.equalsIgnoreCase("snappy") ? "gzip" : codec);
    return DroppedSources.restoreSources(startChange(table).setProperties(properties).build());
  }

  /** Returns the snapshot that a write to {@code target} would follow in {@code table}. */
  public static @Nullable Snapshot findLatestSnapshot(
      @Nullable TableMetadata table, TableTarget target) {
    return findLatestSnapshot(table, target.branch().name());
  }

  /** A missing branch would start at the current snapshot. */
  public static @Nullable Snapshot findLatestSnapshot(
      @Nullable TableMetadata table, String branch) {
    if (table == null) {
      return null;
    }
    SnapshotRef ref = table.ref(branch);
    return ref == null ? table.currentSnapshot() : table.snapshot(ref.snapshotId());
  }

  public static long getSnapshotId(@Nullable TableMetadata table, String refName) {
    SnapshotRef ref = table == null ? null : table.ref(refName);
    return ref == null ? SnapshotEffects.NO_SNAPSHOT : ref.snapshotId();
  }

  /** Returns {@link SnapshotEffects#changedRefs}. */
  public static Map<String, Long> compareRefs(@Nullable TableMetadata before, TableMetadata after) {
    Map<String, Long> changedRefs = new TreeMap<>();
    Stream.concat(Stream.ofNullable(before), Stream.of(after))
        .flatMap(table -> table.refs().keySet().stream())
        .filter(name -> getSnapshotId(before, name) != getSnapshotId(after, name))
        .forEach(name -> changedRefs.put(name, getSnapshotId(after, name)));
    return changedRefs;
  }

  public static TableMetadata addSnapshot(
      TableMetadata table, Snapshot snapshot, BranchWrite branch, Map<String, String> summary) {
    ObjectNode json = JsonUtil.parse(SnapshotParser.toJson(snapshot), ObjectNode.class::cast);
    json.put("timestamp-ms", Math.max(snapshot.timestampMillis(), table.lastUpdatedMillis()));

    new TreeMap<>(summary).forEach(json.withObjectProperty("summary")::put);
    if (branch.isStaged()) {
      json.withObjectProperty("summary").put(SnapshotSummary.STAGED_WAP_ID_PROP, branch.wapId());
      return startChange(table).addSnapshot(SnapshotParser.fromJson(json.toString())).build();
    }
    return startChange(table)
        .setBranchSnapshot(SnapshotParser.fromJson(json.toString()), branch.name())
        .build();
  }

  /** Returns {@code changed} as if it were stored in the metadata file of {@code stored}. */
  @SuppressWarnings("ReferenceEquality") // A builder without changes returns its base.
  public static TableMetadata keepLocation(TableMetadata changed, TableMetadata stored) {
    return changed == stored
        ? stored
        : TableMetadata.buildFrom(changed)
            .discardChanges()
            .withMetadataLocation(stored.metadataFileLocation())
            .build();
  }

  /**
   * Applies an update of Iceberg's API, which takes the time from this process's clock. If the
   * table's logs are too far ahead of that, it runs on a copy, and its changes are replayed.
   */
  public static TableMetadata applyUpdate(
      TableMetadata table, UnaryOperator<TableMetadata> update) {
    if (table.lastUpdatedMillis() <= System.currentTimeMillis() + MAX_LOG_LEAD_MILLIS) {
      return update.apply(table);
    }
    ObjectNode json = JsonUtil.parse(TableMetadataParser.toJson(table), ObjectNode.class::cast);
    for (String log : List.of("snapshot-log", "metadata-log")) {
      json.path(log).forEach(entry -> ((ObjectNode) entry).put("timestamp-ms", 0));
    }
    TableMetadata.Builder builder = startChange(table);
    update
        .apply(TableMetadataParser.fromJson(json.toString()))
        .changes()
        .forEach(change -> change.applyTo(builder));
    return builder.build();
  }

  /** Iceberg rejects timestamps that go back, so a slow clock reuses the last update's time. */
  public static TableMetadata.Builder startChange(TableMetadata table) {
    TableMetadata.Builder builder = TableMetadata.buildFrom(table);
    return table.lastUpdatedMillis() <= System.currentTimeMillis()
        ? builder
        : builder.withMetadataLocation(null).setPreviousFileLocation(table.metadataFileLocation());
  }
}
