package io.lineal.table.iceberg;

import io.lineal.core.file.ExportFormat;
import io.lineal.core.table.DefinitionChange;
import io.lineal.core.table.DefinitionChange.Structure;
import io.lineal.core.table.TableTarget;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpec;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.Schema;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.SortOrder;
import org.apache.iceberg.SortOrderParser;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Applies a {@link DefinitionChange} to the metadata that a table has at the commit. */
public final class DefinitionChanges {

  /** The first sequence number of a table that one commit has dropped and created again. */
  private static final String RECREATION_PROPERTY = "lineal.recreation-sequence-number";

  private DefinitionChanges() {}

  /** Returns whether only Lineal itself may set the property. */
  static boolean isInternalProperty(String key) {
    return MarkerProperties.isTransactionProperty(key)
        || key.startsWith(DeclaredTypes.PROPERTY_PREFIX)
        || ExportFormat.isFormatProperty(key)
        || key.startsWith(RetypedFields.PROPERTY_PREFIX)
        || key.equals(RECREATION_PROPERTY)
        || key.equals(DefinitionChange.DROPPED_PROPERTY);
  }

  public static Structure describeStructure(TableMetadata table) {
    return new Structure(
        SchemaParser.toJson(table.schema()),
        PartitionSpecParser.toJson(table.spec()),
        SortOrderParser.toJson(table.sortOrder()),
        table.lastColumnId(),
        table.lastAssignedPartitionId());
  }

  /**
   * Returns a table without history or columns. A catalog cannot replace a table's UUID atomically,
   * so {@link #isRecreatedAfter} tells the two tables apart.
   */
  public static TableMetadata clearDefinition(TableMetadata table) {
    TableMetadata unpartitioned =
        TableChanges.startChange(discardHistory(table))
            .setDefaultPartitionSpec(PartitionSpec.unpartitioned())
            .setDefaultSortOrder(SortOrder.unsorted())
            .build();
    return TableChanges.startChange(unpartitioned)
        .setCurrentSchema(new Schema(), table.lastColumnId())
        .discardChanges()
        .withMetadataLocation(table.metadataFileLocation())
        .build();
  }

  /** Removes all snapshots, branches, tags and properties. */
  static TableMetadata discardHistory(TableMetadata table) {
    TableMetadata.Builder builder = TableChanges.startChange(table);
    table.refs().keySet().forEach(builder::removeRef);
    return builder
        .removeSnapshots(table.snapshots())
        .removeProperties(
            table.properties().keySet().stream()
                .filter(key -> !MarkerProperties.isTransactionProperty(key))
                .collect(Collectors.toSet()))
        .setProperties(TableChanges.DEFAULT_PROPERTIES)
        .setProperties(Map.of(RECREATION_PROPERTY, Long.toString(table.nextSequenceNumber())))
        .build();
  }

  /** A number beyond the table's own was copied with the properties of another table. */
  public static boolean isRecreatedAfter(TableMetadata table, long sequenceNumber) {
    long recreationNumber = table.propertyAsLong(RECREATION_PROPERTY, 0);
    return recreationNumber > sequenceNumber && recreationNumber <= table.lastSequenceNumber();
  }

  /** Applies the parts of {@code change} that follow the definition of the commit's write. */
  static TableMetadata applyChange(TableMetadata table, DefinitionChange change) {
    TableMetadata.Builder builder = TableChanges.startChange(table);
    if (change.structure() != null) {
      setStructure(builder, change.structure(), table.lastColumnId());
    }
    TableMetadata changed = applyProperties(builder.build(), change);
    return change.discardsHistory() ? removeEarlierDefinitions(changed) : changed;
  }

  public static TableMetadata applyProperties(TableMetadata table, DefinitionChange change) {
    return TableChanges.startChange(table)
        .removeProperties(Set.copyOf(change.properties().removals()))
        .setProperties(change.properties().updates())
        .build();
  }

  /**
   * A REST catalog gets only the current schema and spec of a new table, and gives them the first
   * ids. The commit's manifests must have those ids, so the result has no intermediate ones.
   */
  static TableMetadata applyToNewTable(TableMetadata table, DefinitionChange change) {
    TableMetadata.Builder builder =
        TableMetadata.buildFromEmpty(table.formatVersion())
            .assignUUID(table.uuid())
            .setLocation(table.location());
    setStructure(
        builder,
        Objects.requireNonNullElseGet(change.structure(), () -> describeStructure(table)),
        table.lastColumnId());
    return builder.setProperties(change.properties().applyTo(table.properties())).build();
  }

  /**
   * Returns whether DROP TABLE has committed, so that only the removal from the catalog remains.
   */
  public static boolean isDropped(@Nullable TableMetadata table) {
    return table != null && table.properties().containsKey(DefinitionChange.DROPPED_PROPERTY);
  }

  private static void setStructure(
      TableMetadata.Builder builder, Structure structure, int lastColumnId) {
    Schema schema = SchemaParser.fromJson(structure.schema());
    builder
        .setCurrentSchema(schema, Math.max(structure.lastColumnId(), lastColumnId))
        .setDefaultPartitionSpec(PartitionSpecParser.fromJson(schema, structure.partitionSpec()))
        .setDefaultSortOrder(SortOrderParser.fromJson(schema, structure.sortOrder()));
  }

  /** Returns why the commit of {@code target} cannot follow {@code table}, or null if it can. */
  public static @Nullable String findConflict(TableMetadata table, TableTarget target) {
    DefinitionChange change = target.change();
    if (isDropped(table)) {
      return "another job has dropped it";
    }
    return change != null
            && (change.structure() != null || change.baseStructure() != null)
            && !hasStructure(table, change.baseStructure())
        ? "another writer has changed its schema, partitioning or sort order"
        : null;
  }

  /** The ids of schemas and specs can differ, because a commit omits the intermediate ones. */
  private static boolean hasStructure(TableMetadata table, @Nullable Structure expected) {
    if (expected == null) {
      return false;
    }
    Schema schema = SchemaParser.fromJson(expected.schema());
    return table.schema().sameSchema(schema)
        && table
            .spec()
            .fields()
            .equals(PartitionSpecParser.fromJson(schema, expected.partitionSpec()).fields())
        && table.sortOrder().sameOrder(SortOrderParser.fromJson(schema, expected.sortOrder()))
        && table.lastColumnId() <= expected.lastColumnId()
        && table.lastAssignedPartitionId() <= expected.lastPartitionId();
  }

  private static TableMetadata removeEarlierDefinitions(TableMetadata table) {
    Set<Integer> specIds = new TreeSet<>(table.specsById().keySet());
    Set<Integer> schemaIds = new TreeSet<>(table.schemasById().keySet());
    specIds.remove(table.defaultSpecId());
    schemaIds.remove(table.currentSchemaId());
    return removeDefinitions(table, specIds, schemaIds);
  }

  public static TableMetadata removeDefinitions(
      TableMetadata table, Set<Integer> specIds, Set<Integer> schemaIds) {
    TableMetadata.Builder builder = TableChanges.startChange(table);
    if (!specIds.isEmpty()) {
      new MetadataUpdate.RemovePartitionSpecs(specIds).applyTo(builder);
    }
    if (!schemaIds.isEmpty()) {
      new MetadataUpdate.RemoveSchemas(schemaIds).applyTo(builder);
    }
    return builder.build();
  }
}
