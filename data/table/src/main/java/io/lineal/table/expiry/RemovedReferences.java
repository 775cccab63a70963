package io.lineal.table.expiry;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Maps;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.iceberg.MetadataFiles;
import io.lineal.table.iceberg.TableChanges;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * The tags and branches of one snapshot that a REST catalog has removed with it. Another engine has
 * created them between an expiry's load and its request, which no requirement can exclude. Only the
 * metadata log still shows them.
 *
 * @param lastVersion the last version of the table that has the references
 */
record RemovedReferences(
    TableMetadata lastVersion, long snapshotId, Map<String, SnapshotRef> refs) {
  /** Returns those of any one snapshot, or null if no readable version shows a loss. */
  static @Nullable RemovedReferences findReferences(
      Store store, TableMetadata table, Collection<ExpiryIntents.Removal> removals) {
    List<String> logUris =
        table.previousFiles().stream().map(TableMetadata.MetadataLogEntry::file).toList();
    // The latest intent decides, since its job may have dropped the reference deliberately.
    Set<Long> decidedIds = new HashSet<>();
    removals.stream()
        .filter(removal -> removal.baseUri() == null)
        .forEach(drop -> drop.snapshots().forEach(old -> decidedIds.add(old.snapshotId())));
    for (int index = logUris.size() - 1; index >= 0; index--) {
      for (ExpiryIntents.Removal removal : removals) {
        if (logUris.get(index).equals(removal.baseUri())) {
          Set<Long> ids = new HashSet<>();
          for (Snapshot old : removal.snapshots()) {
            if (table.snapshot(old.snapshotId()) == null && decidedIds.add(old.snapshotId())) {
              ids.add(old.snapshotId());
            }
          }
          RemovedReferences lost =
              ids.isEmpty()
                  ? null
                  : findAfterBase(store, logUris.subList(index, logUris.size()), removal, ids);
          if (lost != null) {
            return lost;
          }
        }
      }
    }
    return null;
  }

  /** {@code logUris} starts with the base of {@code removal}. */
  private static @Nullable RemovedReferences findAfterBase(
      Store store, List<String> logUris, ExpiryIntents.Removal removal, Set<Long> snapshotIds) {
    TableMetadata lastVersion = null;
    for (String uri : logUris.subList(1, logUris.size())) {
      TableMetadata version = MetadataFiles.readVersion(store, uri);
      if (version == null || snapshotIds.stream().anyMatch(id -> version.snapshot(id) == null)) {
        break;
      }
      if (version.lastSequenceNumber() > removal.baseSequenceNumber()) {
        // Another commit has taken the request's sequence number.
        return null;
      }
      lastVersion = version;
    }
    TableMetadata base =
        lastVersion == null ? null : MetadataFiles.readVersion(store, logUris.getFirst());
    if (lastVersion == null || base == null) {
      return null;
    }
    Map<String, SnapshotRef> newRefs =
        Maps.difference(lastVersion.refs(), base.refs()).entriesOnlyOnLeft();
    for (long id : snapshotIds) {
      Map<String, SnapshotRef> refs = Maps.filterValues(newRefs, ref -> ref.snapshotId() == id);
      if (!refs.isEmpty() && hasManifestList(store, lastVersion.snapshot(id))) {
        return new RemovedReferences(lastVersion, id, refs);
      }
    }
    return null;
  }

  /** A restored snapshot that has expired again has none. */
  private static boolean hasManifestList(Store store, Snapshot snapshot) {
    String uri = snapshot.manifestListLocation();
    return uri != null && store.findObject(Uris.normalizeUri(uri)) != null;
  }

  /**
   * Returns {@code table} with the snapshot and its references. A catalog accepts only a new
   * sequence number and time, which the snapshot's consistency record would contradict. The rows do
   * not change, because the manifest list has the sequence numbers of its files.
   */
  TableMetadata restoreReferences(TableMetadata table) {
    if (table.formatVersion() > TableChanges.FORMAT_VERSION
        || !table.schemasById().keySet().containsAll(lastVersion.schemasById().keySet())
        || !table.specsById().keySet().containsAll(lastVersion.specsById().keySet())) {
      throw createFailure("the table's format, schemas or partition specs do not allow it");
    }
    ObjectNode json =
        JsonUtil.parse(
                SnapshotParser.toJson(lastVersion.snapshot(snapshotId)), ObjectNode.class::cast)
            .put("sequence-number", table.nextSequenceNumber())
            .put("timestamp-ms", Math.max(System.currentTimeMillis(), table.lastUpdatedMillis()));
    if (json.get("summary") instanceof ObjectNode summary) {
      summary.properties().removeIf(property -> property.getKey().startsWith("lineal."));
    }
    TableMetadata.Builder builder =
        TableChanges.startChange(table).addSnapshot(SnapshotParser.fromJson(json.toString()));
    refs.forEach(
        (name, ref) ->
            builder.setRef(table.ref(name) == null ? name : name + "_" + snapshotId, ref));
    return builder.build();
  }

  LinealException createFailure(String reason) {
    return new LinealException(
        ErrorCode.COMMIT_CONFLICT,
        "An expiry has removed snapshot %d with its new references %s, and cannot restore them, because %s. No file was deleted, and %s still has them. To give them up, delete %s/metadata/_lineal-expiry-*"
            .formatted(
                snapshotId,
                refs.keySet(),
                reason,
                lastVersion.metadataFileLocation(),
                lastVersion.location()));
  }
}
