package io.lineal.table.catalog.rest;

import com.google.common.base.Strings;
import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CatalogChange;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.catalog.IcebergViews;
import io.lineal.table.catalog.ViewOrigin;
import io.lineal.table.catalog.rest.RestClient.Response;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.iceberg.MetadataUpdate;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CreateViewRequestParser;
import org.apache.iceberg.rest.requests.ImmutableCreateViewRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.requests.UpdateTableRequestParser;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewProperties;
import org.apache.iceberg.view.ViewVersion;

/**
 * Creates or replaces a view of a REST catalog with requests that can be revoked.
 *
 * <p>A new view is created under a {@link TransitName}. A replacement can require only the view's
 * UUID, so its first update selects the base version, which fails once that version has expired. It
 * then adds a claim, a copy of that version, and selects the version that it has added last. That
 * fails if another job has added the same claim. Other engines add none, so a version of theirs
 * that arrives after the job's check is made current again.
 */
record RestViewWriter(RestCatalogClient client, TableIdentifier identifier, ChangeContext context) {
  private static final String HISTORY_SIZE = ViewProperties.VERSION_HISTORY_SIZE;
  private static final String ONLY_CURRENT_VERSION = "1";
  private static final int LAST_ADDED = -1;

  void createView(ViewMetadata view) {
    new TransitName(client, context, identifier).createView(name -> sendCreation(name, view));
  }

  void replaceView(ViewMetadata base, ViewMetadata updated) {
    Response response = sendReplacement(base, updated.changes());
    if (response.getMeaning() == RestClient.Meaning.REFUSAL && !isCurrent(base)) {
      throw createConflict();
    }
    RestCatalogClient.checkApplied(response);
    ViewMetadata view = client.loadView(identifier);
    if (view != null && IcebergViews.findOverwrittenVersion(view, context.jobId()) != null) {
      restoreOverwrittenVersion(revertProperties(base, updated));
      throw createConflict();
    }
  }

  private static List<MetadataUpdate> revertProperties(ViewMetadata base, ViewMetadata updated) {
    MapDifference<String, String> difference =
        Maps.difference(base.properties(), updated.properties());
    return List.of(
        new MetadataUpdate.RemoveProperties(difference.entriesOnlyOnRight().keySet()),
        new MetadataUpdate.SetProperties(
            Maps.filterKeys(
                base.properties(), key -> !difference.entriesInCommon().containsKey(key))));
  }

  private Response sendReplacement(ViewMetadata base, List<MetadataUpdate> changes) {
    List<MetadataUpdate> updates =
        new ArrayList<>(
            List.of(
                new MetadataUpdate.SetCurrentViewVersion(base.currentVersionId()),
                new MetadataUpdate.AddViewVersion(IcebergViews.createClaim(base)),
                new MetadataUpdate.SetCurrentViewVersion(LAST_ADDED)));
    updates.addAll(changes);
    return new RequestRecords(context)
        .sendRecorded(() -> isCurrent(base), () -> sendUpdates(base, updates))
        .orElseThrow(RestViewWriter::createConflict);
  }

  private void restoreOverwrittenVersion(List<MetadataUpdate> propertyUpdates) {
    ViewMetadata view = client.loadView(identifier);
    ViewVersion overwritten =
        view == null ? null : IcebergViews.findOverwrittenVersion(view, context.jobId());
    if (view != null
        && overwritten != null
        && IcebergViews.isOfJob(view.currentVersion(), context.jobId())) {
      List<MetadataUpdate> updates = new ArrayList<>(propertyUpdates);
      updates.add(new MetadataUpdate.SetCurrentViewVersion(overwritten.versionId()));
      updates.add(new MetadataUpdate.RemoveProperties(IcebergViews.VERSION_PROPERTIES));
      RestCatalogClient.checkApplied(sendReplacement(view, updates));
    }
  }

  private static LinealException createConflict() {
    return new LinealException(ErrorCode.COMMIT_CONFLICT, "another writer has changed the view");
  }

  void revokeRequests(CatalogChange.SetView change) {
    CatalogChange.ViewVersion base = change.base();
    if (base == null) {
      new TransitName(client, context, identifier).revokeCreation();
      return;
    }
    restoreOverwrittenVersion(List.of());
    if (new RequestRecords(context).hasUnansweredRequest()) {
      ViewMetadata view = client.loadView(identifier);
      if (view != null
          && ViewOrigin.getVersion(view).uuid().equals(base.uuid())
          && !ViewOrigin.getVersion(view).equals(base)) {
        expireEarlierVersions(view, change.definition().properties());
      }
    }
  }

  private void expireEarlierVersions(ViewMetadata view, Map<String, String> definedProperties) {
    // An interrupted call can have left its own value in the view.
    String historySize =
        (ONLY_CURRENT_VERSION.equals(view.properties().get(HISTORY_SIZE))
                ? definedProperties
                : view.properties())
            .get(HISTORY_SIZE);
    for (MetadataUpdate update :
        List.of(
            new MetadataUpdate.SetProperties(Map.of(HISTORY_SIZE, ONLY_CURRENT_VERSION)),
            historySize == null
                ? new MetadataUpdate.RemoveProperties(Set.of(HISTORY_SIZE))
                : new MetadataUpdate.SetProperties(Map.of(HISTORY_SIZE, historySize)))) {
      Response response = sendUpdates(view, List.of(update));
      // A concurrent change yields STORE_UNAVAILABLE, after which the change is repeated.
      if (!response.isCatalogError(404)) {
        var _ = response.getSuccessBody();
      }
    }
  }

  private boolean isCurrent(ViewMetadata base) {
    ViewMetadata view = client.loadView(identifier);
    return view != null
        && view.uuid().equals(base.uuid())
        && view.currentVersionId() == base.currentVersionId();
  }

  private Response sendCreation(TableIdentifier name, ViewMetadata view) {
    return postText(
        client.formatUrl(name.namespace()) + "/views",
        CreateViewRequestParser.toJson(
            ImmutableCreateViewRequest.builder()
                .name(name.name())
                .location(Strings.emptyToNull(view.location()))
                .schema(view.schema())
                .viewVersion(view.currentVersion())
                .properties(view.properties())
                .build()));
  }

  private Response sendUpdates(ViewMetadata base, List<MetadataUpdate> updates) {
    return postText(
        client.formatUrl(identifier, "views"),
        UpdateTableRequestParser.toJson(
            new UpdateTableRequest(UpdateRequirements.forReplaceView(base, updates), updates)));
  }

  private static Response postText(String url, String json) {
    return RestClient.postRequest(url, json.getBytes(StandardCharsets.UTF_8));
  }
}
