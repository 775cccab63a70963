package io.lineal.table.iceberg;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.TableDefinition;
import io.lineal.table.iceberg.CommitBlockedException.Evidence;
import io.lineal.table.iceberg.RestClient.Response;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.SnapshotParser;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirement;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.exceptions.CommitFailedException;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/**
 * One table of an Iceberg REST catalog. A proposal is a request whose requirements pin its base
 * version, so it can take effect at most once, however often and however late it arrives.
 */
public final class RestCatalog implements MetadataCatalog {
  private static final int LAST_ADDED = -1;

  private final Store store;
  private final String tableUrl;
  private volatile long maxLoadTimeMillis = Long.MAX_VALUE;

  public RestCatalog(Store store, String tableUrl) {
    this.store = store;
    this.tableUrl = tableUrl;
  }

  @Override
  public String getAddress() {
    return tableUrl;
  }

  @Override
  public @Nullable TableMetadata loadMetadata() {
    Response response = RestClient.fetchResource(tableUrl);
    maxLoadTimeMillis = response.getMaxTimeMillis();
    return response.isCatalogError(404) ? null : parseMetadata(response);
  }

  /** Both requests change nothing, and fail at submit if the token may not write. */
  @Override
  public String resolveWriteLocation(@Nullable TableMetadata base) {
    Response response;
    if (base == null) {
      ObjectNode request = Serialization.JSON.createObjectNode();
      request.putObject("schema").put("type", "struct").putArray("fields");
      response = stageCreation(request);
      // If another writer has just created the table, the commit decides whether they conflict.
      TableMetadata created = response.isCatalogError(409) ? loadMetadata() : null;
      if (created != null) {
        return resolveWriteLocation(created);
      }
    } else {
      response =
          RestClient.postRequest(
              tableUrl,
              encodeRequest(UpdateRequirements.forUpdateTable(base, List.of()), List.of()));
    }
    return Uris.normalizeUri(parseMetadata(response).location());
  }

  /**
   * Lets the catalog refuse a new table before its commit is sent. The refusal of that commit would
   * decide nothing, because a gateway may still forward it, and it cannot be revoked.
   */
  public void checkDefinitionAccepted(TableMetadata table) {
    ObjectNode request = Serialization.JSON.createObjectNode();
    request.set("schema", JsonUtil.parse(SchemaParser.toJson(table.schema()), node -> node));
    request.set(
        "partition-spec", JsonUtil.parse(PartitionSpecParser.toJson(table.spec()), node -> node));
    table.properties().forEach(request.putObject("properties")::put);
    Response response = stageCreation(request);
    // After a 409 the commit decides whether it conflicts with the holder of the name.
    if (!response.isSuccess() && !response.isCatalogError(409)) {
      throw CommitBlockedException.translateReadFailure(response.createException());
    }
  }

  /** Sends the definition in {@code request} as a staged creation, which creates no table. */
  private Response stageCreation(ObjectNode request) {
    checkNamespaceExists();
    request
        .put("name", TableDefinition.decodePercentEscapes(Uris.getFileName(tableUrl)))
        .put("stage-create", true);
    return RestClient.postRequest(
        getNamespaceUrl() + "/tables", request.toString().getBytes(StandardCharsets.UTF_8));
  }

  @Override
  public Proposal proposeChange(@Nullable TableMetadata base, TableMetadata updated) {
    long maxTimeMillis = Math.max(maxLoadTimeMillis, base == null ? 0 : base.lastUpdatedMillis());
    List<MetadataUpdate> changes =
        updated.changes().stream()
            .map(update -> adaptSnapshot(update, maxTimeMillis, base != null))
            .toList();
    if (base != null) {
      return new Proposal(tableUrl, encodeRequest(createRequirements(base, updated), changes));
    }
    checkDefinitionAccepted(updated);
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
    return new Proposal(
        tableUrl, encodeRequest(UpdateRequirements.forCreateTable(updates), updates));
  }

  @Override
  public boolean applyProposal(Proposal proposal) {
    Response response;
    try {
      response = RestClient.postRequest(tableUrl, proposal.content());
    } catch (RestClient.UnusableTokenException e) {
      throw new CommitBlockedException(e, Evidence.UNSENT);
    }
    UpdateTableRequest request = decodeRequest(proposal);
    if (isConfirmation(response, request)) {
      return true;
    }
    // No reply proves a failure: another copy of the request may have succeeded (F30, F31).
    // A gateway can reject a request that it has also forwarded, but it authorizes before that.
    Evidence evidence = response.isDenial() ? Evidence.REJECTED : Evidence.NONE;
    TableMetadata table;
    CommitOutcome outcome;
    try {
      table = loadMetadata();
      outcome = findOutcome(request, table);
      if (outcome == CommitOutcome.PENDING && table != null && !meetsRequirements(request, table)) {
        // A failed requirement may come from a stale cache, or hold again after a rollback.
        outcome = revokeRequest(request, table) ? CommitOutcome.IMPOSSIBLE : findOutcome(proposal);
      }
    } catch (CommitBlockedException e) {
      throw new CommitBlockedException(e, evidence);
    } catch (LinealException e) {
      throw response.isRejection() && response.status() != 409
          ? new CommitBlockedException(response.createException(), evidence)
          : e;
    }
    if (outcome == CommitOutcome.APPLIED || outcome == CommitOutcome.IMPOSSIBLE) {
      return outcome == CommitOutcome.APPLIED;
    }
    if (outcome == CommitOutcome.UNDECIDED) {
      throw CommitBlockedException.createForUndecidedCommit(tableUrl, evidence);
    }
    if (!response.isRejection()) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE, "The table lacks the commit. " + response.describeReply());
    }
    if (table == null && response.status() == 404) {
      // Whatever hides the table from this request can also hide one that it has created.
      throw new CommitBlockedException(response.createException(), evidence);
    }
    throw table == null && response.isNameConflict() && isView()
        ? new CommitRefusedException(response.createException())
        : new CommitBlockedException(
            response.createException(),
            evidence == Evidence.REJECTED ? Evidence.UNAPPLIED : evidence);
  }

  @Override
  public CommitOutcome findOutcome(Proposal proposal) {
    return findOutcome(decodeRequest(proposal), loadMetadata());
  }

  @Override
  public void revokeProposal(Proposal proposal) {
    UpdateTableRequest request = decodeRequest(proposal);
    TableMetadata table = loadMetadata();
    if (table != null && findOutcome(request, table) == CommitOutcome.PENDING) {
      var _ = revokeRequest(request, table);
    }
  }

  /**
   * Uses up the sequence number of a pending request with a snapshot that the same request removes.
   * Returns whether the reply shows the table after that change.
   */
  private boolean revokeRequest(UpdateTableRequest request, TableMetadata table) {
    Snapshot snapshot = findAddedSnapshot(request);
    if (snapshot == null) {
      return false;
    }
    long placeholderId = snapshot.snapshotId() + 1;
    ObjectNode json = convertToJson(snapshot).put("snapshot-id", placeholderId);
    json.putObject("summary").put("operation", snapshot.operation());
    Snapshot current = table.currentSnapshot();
    TableMetadata updated =
        findMetadata(
            RestClient.postRequest(
                tableUrl,
                encodeRequest(
                    List.of(
                        new UpdateRequirement.AssertTableUUID(table.uuid()),
                        new UpdateRequirement.AssertRefSnapshotID(
                            SnapshotRef.MAIN_BRANCH,
                            current == null ? null : current.snapshotId())),
                    List.of(
                        new MetadataUpdate.AddSnapshot(SnapshotParser.fromJson(json.toString())),
                        new MetadataUpdate.RemoveSnapshots(placeholderId)))));
    return updated != null
        && updated.lastSequenceNumber() == snapshot.sequenceNumber()
        && updated.snapshot(snapshot.snapshotId()) == null;
  }

  /** Tables and views share the names of a namespace. */
  private boolean isView() {
    Response response =
        RestClient.fetchResource(getNamespaceUrl() + "/views/" + Uris.getFileName(tableUrl));
    return response.isSuccess() && response.findText("/metadata/view-uuid") != null;
  }

  private String getNamespaceUrl() {
    return tableUrl.substring(0, tableUrl.lastIndexOf("/tables/"));
  }

  /** A gateway can answer 200 with a page of its own. */
  private static @Nullable TableMetadata findMetadata(Response response) {
    try {
      return parseMetadata(response);
    } catch (LinealException e) {
      return null;
    }
  }

  private static boolean isConfirmation(Response response, UpdateTableRequest request) {
    TableMetadata table = findMetadata(response);
    if (table == null) {
      return false;
    }
    Snapshot snapshot = findAddedSnapshot(request);
    return snapshot != null
        ? table.snapshot(snapshot.snapshotId()) != null
        : request.updates().stream()
            .noneMatch(
                update ->
                    update instanceof MetadataUpdate.RemoveSnapshots removal
                        && removal.snapshotIds().stream()
                            .anyMatch(id -> table.snapshot(id) != null));
  }

  private CommitOutcome findOutcome(UpdateTableRequest request, @Nullable TableMetadata table) {
    if (table == null) {
      if (createsTable(request)) {
        return CommitOutcome.PENDING;
      }
      throw CommitBlockedException.createForMissingTable(tableUrl);
    }
    Snapshot snapshot = findAddedSnapshot(request);
    if (snapshot == null) {
      return meetsRequirements(request, table) ? CommitOutcome.PENDING : CommitOutcome.IMPOSSIBLE;
    }
    if (!hasUuid(request, table.uuid()) && table.snapshot(snapshot.snapshotId()) == null) {
      return createsTable(request) ? CommitOutcome.IMPOSSIBLE : CommitOutcome.UNDECIDED;
    }
    CommitOutcome outcome = CommitAncestry.findOutcome(store, snapshot, table);
    // A restore or a stale cache shows a version before the request's base.
    return outcome == CommitOutcome.PENDING
            && table.lastSequenceNumber() < snapshot.sequenceNumber() - 1
            && !meetsRequirements(request, table)
        ? CommitOutcome.UNDECIDED
        : outcome;
  }

  private static MetadataUpdate adaptSnapshot(
      MetadataUpdate update, long maxTimeMillis, boolean tableExists) {
    if (!(update instanceof MetadataUpdate.AddSnapshot addition)) {
      return update;
    }
    Snapshot snapshot = addition.snapshot();
    // A catalog refuses a snapshot that is over a minute ahead of its own clock.
    ObjectNode json =
        convertToJson(snapshot)
            .put("timestamp-ms", Math.min(snapshot.timestampMillis(), maxTimeMillis));
    if (tableExists && snapshot.parentId() == null) {
      // A catalog checks the sequence number only of a snapshot with a parent, so a delayed request
      // could apply after a rollback. Readers take an unknown parent for an expired one.
      json.put("parent-snapshot-id", snapshot.snapshotId() ^ Long.MAX_VALUE);
    }
    return new MetadataUpdate.AddSnapshot(SnapshotParser.fromJson(json.toString()));
  }

  private static ObjectNode convertToJson(Snapshot snapshot) {
    return JsonUtil.parse(SnapshotParser.toJson(snapshot), ObjectNode.class::cast);
  }

  private void checkNamespaceExists() {
    Response response = RestClient.fetchResource(getNamespaceUrl());
    if (!response.isSuccess()) {
      throw CommitBlockedException.translateReadFailure(response.createException());
    }
  }

  /** Iceberg's own requirements would let an expiry race with a rollback to an expired snapshot. */
  private static List<UpdateRequirement> createRequirements(
      TableMetadata base, TableMetadata updated) {
    List<UpdateRequirement> requirements =
        new ArrayList<>(UpdateRequirements.forUpdateTable(base, updated.changes()));
    if (updated.snapshots().size() < base.snapshots().size()) {
      base.refs()
          .forEach(
              (name, ref) ->
                  requirements.add(
                      new UpdateRequirement.AssertRefSnapshotID(name, ref.snapshotId())));
    }
    return requirements;
  }

  private static boolean createsTable(UpdateTableRequest request) {
    return request.requirements().stream()
        .anyMatch(UpdateRequirement.AssertTableDoesNotExist.class::isInstance);
  }

  /** Returns whether the request changes or creates the table with {@code uuid}. */
  private static boolean hasUuid(UpdateTableRequest request, String uuid) {
    return request.requirements().stream()
            .anyMatch(
                requirement ->
                    requirement instanceof UpdateRequirement.AssertTableUUID assertion
                        && assertion.uuid().equalsIgnoreCase(uuid))
        || request.updates().stream()
            .anyMatch(
                update ->
                    update instanceof MetadataUpdate.AssignUUID assignment
                        && assignment.uuid().equalsIgnoreCase(uuid));
  }

  private static boolean meetsRequirements(UpdateTableRequest request, TableMetadata table) {
    try {
      request.requirements().forEach(requirement -> requirement.validate(table));
      return true;
    } catch (CommitFailedException e) {
      return false;
    }
  }

  private static UpdateTableRequest decodeRequest(Proposal proposal) {
    return UpdateTableRequestParser.fromJson(
        new String(proposal.content(), StandardCharsets.UTF_8));
  }

  private static @Nullable Snapshot findAddedSnapshot(UpdateTableRequest request) {
    for (MetadataUpdate update : request.updates()) {
      if (update instanceof MetadataUpdate.AddSnapshot addition) {
        return addition.snapshot();
      }
    }
    return null;
  }

  private static TableMetadata parseMetadata(Response response) {
    String body = response.getSuccessBody();
    return IcebergErrors.translateErrors(
        response.url(), () -> LoadTableResponseParser.fromJson(body).tableMetadata());
  }

  private static byte[] encodeRequest(
      List<UpdateRequirement> requirements, List<MetadataUpdate> updates) {
    return UpdateTableRequestParser.toJson(new UpdateTableRequest(requirements, updates))
        .getBytes(StandardCharsets.UTF_8);
  }
}
