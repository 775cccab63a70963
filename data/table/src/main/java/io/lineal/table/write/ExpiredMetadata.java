package io.lineal.table.write;

import io.lineal.storage.Store;
import io.lineal.table.iceberg.DefinitionChanges;
import io.lineal.table.iceberg.IcebergSchemas;
import io.lineal.table.iceberg.Manifests;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.iceberg.ManifestContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.PartitionField;
import org.apache.iceberg.TableMetadata;

/**
 * Iceberg's {@code cleanExpiredMetadata} keeps only the schemas of snapshots. A dropped partition
 * source or equality delete key has its type only in an earlier one, and deletes depend on both.
 */
final class ExpiredMetadata {
  private ExpiredMetadata() {}

  /** Removes from {@code table} what Iceberg's result {@code cleaned} lacks, and no file needs. */
  static TableMetadata removeUnused(Store store, TableMetadata table, TableMetadata cleaned) {
    Set<Integer> specIds = new TreeSet<>(table.specsById().keySet());
    Set<Integer> schemaIds = new TreeSet<>(table.schemasById().keySet());
    specIds.removeAll(cleaned.specsById().keySet());
    schemaIds.removeAll(cleaned.schemasById().keySet());
    Stream.concat(
            cleaned.specs().stream()
                .flatMap(spec -> spec.fields().stream())
                .map(PartitionField::sourceId),
            streamEqualityIds(store, table))
        .distinct()
        .filter(fieldId -> IcebergSchemas.findLatestSchema(cleaned, fieldId) == null)
        .flatMap(fieldId -> Stream.ofNullable(IcebergSchemas.findLatestSchema(table, fieldId)))
        .forEach(schema -> schemaIds.remove(schema.schemaId()));
    return DefinitionChanges.removeDefinitions(table, specIds, schemaIds);
  }

  private static Stream<Integer> streamEqualityIds(Store store, TableMetadata table) {
    Manifests manifests = new Manifests(store, table);
    List<ManifestFile> deleteManifests =
        table.snapshots().stream()
            .flatMap(
                snapshot -> manifests.listLiveManifests(snapshot, ManifestContent.DELETES).stream())
            .distinct()
            .toList();
    return manifests.readDeleteFiles(deleteManifests).stream()
        .flatMap(file -> Stream.ofNullable(file.equalityFieldIds()))
        .flatMap(List::stream);
  }
}
