package io.lineal.table.iceberg;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Schema;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.exceptions.ValidationException;
import org.apache.iceberg.types.Types;
import org.jspecify.annotations.Nullable;

/**
 * A field that CREATE OR REPLACE gives an incompatible type gets a new id, so the files of earlier
 * snapshots would read it as NULL. These checks keep such files away from the new schema.
 */
public final class RetypedFields {
  /** Followed by the new id. The value is the old id. */
  static final String PROPERTY_PREFIX = "lineal.retyped-field.";

  private RetypedFields() {}

  /** Returns the properties that record the change from {@code before} to {@code after}. */
  static Map<String, String> createProperties(Schema before, Schema after) {
    Map<String, String> properties = new TreeMap<>();
    Map<String, Integer> oldIds = indexIds(before);
    IcebergSchemas.getFieldIds(after)
        .forEach(
            (path, id) -> {
              Integer oldId = oldIds.get(path);
              if (oldId != null && after.findField(oldId) == null) {
                properties.put(PROPERTY_PREFIX + id, oldId.toString());
              }
            });
    return properties;
  }

  /** Returns the keys of the fields of {@code before} that {@code after} lacks. */
  static Set<String> listObsoleteKeys(Schema before, Schema after) {
    return before.idToName().keySet().stream()
        .filter(id -> after.findField(id) == null)
        .map(id -> PROPERTY_PREFIX + id)
        .collect(Collectors.toSet());
  }

  /**
   * Refuses to read files with a retyped field. No request to a REST catalog can exclude that
   * another engine creates a branch just before the replacement.
   */
  public static void checkReadable(
      String name, TableMetadata table, Schema schema, List<ManifestFile> manifests) {
    for (Map.Entry<Integer, String> field : schema.idToName().entrySet()) {
      int oldId = table.propertyAsInt(PROPERTY_PREFIX + field.getKey(), -1);
      for (ManifestFile manifest : oldId < 0 ? List.<ManifestFile>of() : manifests) {
        Schema written =
            manifest.snapshotId() == null
                ? null
                : findSchema(table, table.snapshot(manifest.snapshotId()));
        if (written != null && written.findField(oldId) != null) {
          throw IcebergErrors.createUnsupportedException(
              name,
              "has files of snapshot %d, in which column %s has the type %s that CREATE OR REPLACE has changed since; read that snapshot with VERSION AS OF"
                  .formatted(manifest.snapshotId(), field.getValue(), written.findType(oldId)));
        }
      }
    }
  }

  /**
   * Refuses to give a branch the rows of {@code snapshot}, if a replacement of the table has since
   * given one of their columns another id or NOT NULL.
   */
  public static void checkRestorable(TableMetadata table, Snapshot snapshot) {
    Schema written = findSchema(table, snapshot);
    if (written == null) {
      return;
    }
    Map<String, Integer> writtenIds = indexIds(written);
    IcebergSchemas.indexFields(table.schema())
        .forEach(
            (path, field) -> {
              Integer oldId = writtenIds.get(path);
              Types.NestedField oldField = written.findField(field.fieldId());
              boolean isReplaced =
                  oldId != null && table.schema().findField(oldId) == null && oldField == null;
              boolean mayBeNull =
                  oldField == null
                      ? table.schema().asStruct().field(field.fieldId()) != null
                      : oldField.isOptional();
              ValidationException.check(
                  !isReplaced && !(field.isRequired() && mayBeNull),
                  "Column %s was %s after snapshot %s; insert the rows of VERSION AS OF %3$s instead",
                  path,
                  isReplaced ? "replaced" : "made NOT NULL",
                  snapshot.snapshotId());
            });
  }

  /** A name in another letter case also gets a new id, although queries cannot tell it apart. */
  static Map<String, Integer> indexIds(Schema schema) {
    Map<String, Integer> idsByPath = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    idsByPath.putAll(IcebergSchemas.getFieldIds(schema));
    return idsByPath;
  }

  private static @Nullable Schema findSchema(TableMetadata table, @Nullable Snapshot snapshot) {
    return snapshot == null || snapshot.schemaId() == null
        ? null
        : table.schemasById().get(snapshot.schemaId());
  }
}
