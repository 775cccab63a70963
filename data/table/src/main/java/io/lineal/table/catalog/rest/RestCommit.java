package io.lineal.table.catalog.rest;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** A request that changes one table of a REST catalog. */
record RestCommit(List<UpdateRequirement> requirements, List<MetadataUpdate> updates) {
  private static final int LAST_ADDED = -1;

  /**
   * Returns a request that applies at most once, and excludes all other such requests for {@code
   * base}. The protocol has no requirement on a table's version or properties, but a catalog gives
   * each sequence number to one snapshot. It checks only the number of a snapshot with a parent. A
   * change without such a snapshot therefore adds a placeholder, which the same request removes.
   *
   * @param maxTimeMillis an upper bound of the catalog's clock
   */
  static RestCommit createExclusive(
      @Nullable TableMetadata base, TableMetadata updated, long maxTimeMillis) {
    if (base == null) {
      return createTable(updated, maxTimeMillis);
    }
    RestCommit commit = createUpdate(base, updated, maxTimeMillis);
    Snapshot added = commit.findAddedSnapshot();
    if (added != null && added.parentId() != null) {
      return commit;
    }
    Snapshot current = base.currentSnapshot();
    long placeholderId = UUID.randomUUID().getLeastSignificantBits() & Long.MAX_VALUE;
    ObjectNode placeholder =
        JsonUtil.mapper()
            .createObjectNode()
            .put("snapshot-id", placeholderId)
            .put(
                "parent-snapshot-id",
                current == null ? placeholderId ^ Long.MAX_VALUE : current.snapshotId())
            .put(
                "sequence-number",
                added == null ? base.nextSequenceNumber() : added.sequenceNumber())
            .put(
                "timestamp-ms",
                added != null
                    ? added.timestampMillis()
                    : Math.max(
                        base.lastUpdatedMillis(),
                        Math.min(System.currentTimeMillis(), maxTimeMillis)))
            .put(
                "manifest-list",
                current == null
                    ? base.location() + "/metadata/placeholder.avro"
                    : current.manifestListLocation());
    placeholder.putObject("summary").put("operation", "append");
    List<MetadataUpdate> updates = new ArrayList<>(commit.updates());
    updates.addAll(
        added == null ? updates.size() : 0,
        List.of(
            new MetadataUpdate.AddSnapshot(SnapshotParser.fromJson(placeholder.toString())),
            new MetadataUpdate.RemoveSnapshots(placeholderId)));
    if (added != null) {
      return new RestCommit(commit.requirements(), updates);
    }
    List<UpdateRequirement> requirements = new ArrayList<>(commit.requirements());
    requirements.add(
        new UpdateRequirement.AssertRefSnapshotID(
            SnapshotRef.MAIN_BRANCH, current == null ? null : current.snapshotId()));
    return new RestCommit(requirements, updates);
  }

  static RestCommit createUpdate(TableMetadata base, TableMetadata updated, long maxTimeMillis) {
    return new RestCommit(
        createRequirements(base, updated),
        listChanges(updated, Math.max(maxTimeMillis, base.lastUpdatedMillis())));
  }

  private static RestCommit createTable(TableMetadata updated, long maxTimeMillis) {
    List<MetadataUpdate> changes = listChanges(updated, maxTimeMillis);
    // The builder's own changes omit whatever equals the Java library's defaults.
    List<MetadataUpdate> updates =
        new ArrayList<>(
            List.of(
                new MetadataUpdate.AssignUUID(updated.uuid()),
                new MetadataUpdate.UpgradeFormatVersion(updated.formatVersion()),
                new MetadataUpdate.AddSchema(updated.schema()),
                new MetadataUpdate.SetCurrentSchema(LAST_ADDED),
                new MetadataUpdate.AddPartitionSpec(updated.spec()),
                new MetadataUpdate.SetDefaultPartitionSpec(LAST_ADDED),
                new MetadataUpdate.AddSortOrder(updated.sortOrder()),
                new MetadataUpdate.SetDefaultSortOrder(LAST_ADDED),
                new MetadataUpdate.SetLocation(updated.location()),
                new MetadataUpdate.SetProperties(updated.properties())));
    changes.stream()
        .dropWhile(update -> !(update instanceof MetadataUpdate.AddSnapshot))
        .forEach(updates::add);
    return new RestCommit(UpdateRequirements.forCreateTable(updates), updates);
  }

  byte[] encodeRequest() {
    return UpdateTableRequestParser.toJson(new UpdateTableRequest(requirements, updates))
        .getBytes(StandardCharsets.UTF_8);
  }

  boolean meetsRequirements(TableMetadata table) {
    try {
      requirements.forEach(requirement -> requirement.validate(table));
      return true;
    } catch (CommitFailedException _) {
      return false;
    }
  }

  @Nullable Snapshot findAddedSnapshot() {
    for (MetadataUpdate update : updates) {
      if (update instanceof MetadataUpdate.AddSnapshot addition) {
        return addition.snapshot();
      }
    }
    return null;
  }

  private static List<MetadataUpdate> listChanges(TableMetadata updated, long maxTimeMillis) {
    return updated.changes().stream().map(update -> adaptSnapshot(update, maxTimeMillis)).toList();
  }

  private static MetadataUpdate adaptSnapshot(MetadataUpdate update, long maxTimeMillis) {
    if (!(update instanceof MetadataUpdate.AddSnapshot addition)) {
      return update;
    }
    Snapshot snapshot = addition.snapshot();
    // A catalog refuses a snapshot that is over a minute ahead of its own clock.
    ObjectNode json =
        JsonUtil.parse(SnapshotParser.toJson(snapshot), ObjectNode.class::cast)
            .put("timestamp-ms", Math.min(snapshot.timestampMillis(), maxTimeMillis));
    return new MetadataUpdate.AddSnapshot(SnapshotParser.fromJson(json.toString()));
  }

  /**
   * Iceberg's own requirements would let an expiry race with a rollback to an expired snapshot, and
   * would add a snapshot to a table whose columns or partitioning another engine has just replaced.
   */
  private static List<UpdateRequirement> createRequirements(
      TableMetadata base, TableMetadata updated) {
    List<UpdateRequirement> requirements =
        new ArrayList<>(UpdateRequirements.forUpdateTable(base, updated.changes()));
    if (updated.changes().stream().anyMatch(MetadataUpdate.AddSnapshot.class::isInstance)) {
      requirements.removeIf(
          requirement ->
              requirement instanceof UpdateRequirement.AssertCurrentSchemaID
                  || requirement instanceof UpdateRequirement.AssertDefaultSpecID);
      requirements.add(new UpdateRequirement.AssertCurrentSchemaID(base.currentSchemaId()));
      requirements.add(new UpdateRequirement.AssertDefaultSpecID(base.defaultSpecId()));
    }
    if (base.snapshots().stream().anyMatch(old -> updated.snapshot(old.snapshotId()) == null)) {
      base.refs()
          .forEach(
              (name, ref) ->
                  requirements.add(
                      new UpdateRequirement.AssertRefSnapshotID(name, ref.snapshotId())));
    }
    return requirements;
  }
}
