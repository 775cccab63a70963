package io.lineal.table.scan;

import io.lineal.storage.Store;
import io.lineal.table.iceberg.MetadataFiles;
import io.lineal.table.iceberg.Relocation;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.apache.iceberg.Schema;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The earlier orders of a table's columns. A renamed column has its current name.
 *
 * @param excludedIds the field ids of the columns that the table does not show
 */
record ColumnOrderHistory(Store store, TableMetadata table, Set<Integer> excludedIds) {
  List<List<String>> listPastNames() {
    return table.schemas().stream().map(this::listNames).toList();
  }

  /** A schema has no timestamp, so this reads the metadata file that was current at the time. */
  @Nullable List<String> findNames(long timeMillis) {
    TableMetadata version =
        table.lastUpdatedMillis() <= timeMillis
            ? table
            : table.previousFiles().reversed().stream()
                .filter(entry -> entry.timestampMillis() <= timeMillis)
                .findFirst()
                .map(entry -> Relocation.create(table).resolveUri(entry.file()))
                .map(uri -> MetadataFiles.readVersion(store, uri))
                .orElse(null);
    Schema schema = version == null ? findSnapshotSchema(timeMillis) : version.schema();
    return schema == null ? null : listNames(schema);
  }

  /** Returns the schema of the snapshots before and after the time, or null if they differ. */
  private @Nullable Schema findSnapshotSchema(long timeMillis) {
    NavigableMap<Long, Integer> idsByTime = new TreeMap<>();
    table.snapshots().stream()
        .filter(snapshot -> snapshot.schemaId() != null)
        .forEach(snapshot -> idsByTime.put(snapshot.timestampMillis(), snapshot.schemaId()));
    idsByTime.put(Long.MAX_VALUE, table.currentSchemaId());
    Map.Entry<Long, Integer> before = idsByTime.floorEntry(timeMillis);
    Map.Entry<Long, Integer> after = idsByTime.higherEntry(timeMillis);
    return before != null && after != null && before.getValue().equals(after.getValue())
        ? table.schemasById().get(before.getValue())
        : null;
  }

  private List<String> listNames(Schema past) {
    Schema current = table.schema();
    return past.columns().stream()
        .filter(column -> !excludedIds.contains(column.fieldId()))
        .map(
            column ->
                current.findField(column.name()) == null
                    ? Objects.requireNonNullElse(current.findField(column.fieldId()), column).name()
                    : column.name())
        .toList();
  }
}
