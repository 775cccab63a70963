package io.lineal.table.catalog.rest;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.SnapshotChanges;
import io.lineal.table.catalog.TableCreation;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableLocations;
import io.lineal.transaction.CommitBlockedException;
import io.lineal.transaction.CommitRejectedException;
import io.lineal.transaction.CreationAttempts;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.PartitionSpecParser;
import org.apache.iceberg.SchemaParser;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.UpdateRequirements;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.requests.CommitTransactionRequest;
import org.apache.iceberg.rest.requests.CommitTransactionRequestParser;
import org.apache.iceberg.rest.requests.UpdateTableRequest;
import org.apache.iceberg.rest.responses.LoadTableResponseParser;
import org.apache.iceberg.util.JsonUtil;
import org.jspecify.annotations.Nullable;

/** One table of an Iceberg REST catalog. */
public final class RestTable implements CatalogTable {

  static final String DEFAULT_LEVEL_SEPARATOR = "%1F";

  /** The name that an object has during one change of one job. */
  static final Pattern CHANGE_TRANSIT_NAME = Pattern.compile("_lineal_\\w+_\\d+");

  private static final int MAX_SIBLING_COUNT = 4;

  private final String tableUrl;
  private volatile long maxLoadTimeMillis = Long.MAX_VALUE;

  public RestTable(String tableUrl) {
    this.tableUrl = tableUrl;
  }

  @Override
  public String getAddress() {
    return tableUrl;
  }

  @Override
  public boolean hasCapability(CatalogCapability capability) {
    return RestCatalogClient.CAPABILITIES.contains(capability);
  }

  @Override
  public @Nullable TableMetadata loadMetadata() {
    Response response = RestClient.fetchResource(tableUrl);
    maxLoadTimeMillis = response.getMaxTimeMillis();
    return response.isMissingTable() ? null : parseMetadata(response);
  }

  /**
   * Returns the catalog's reply with the credentials for {@code location}. A table that does not
   * exist yet has them only in the reply to a staged creation.
   */
  JsonNode requestAccess(String location, Map<String, String> headers) {
    Response response = RestClient.sendRepeatable("GET", tableUrl, null, headers);
    if (response.isCatalogError(404)) {
      response = stageCreation(createEmptyDefinition().put("location", location), headers);
      if (response.isCatalogError(409)) {
        response = RestClient.sendRepeatable("GET", tableUrl, null, headers);
      }
    }
    var _ = response.getSuccessBody();
    return response.parseBody();
  }

  private static ObjectNode createEmptyDefinition() {
    ObjectNode request = Serialization.JSON.createObjectNode();
    request.putObject("schema").put("type", "struct").putArray("fields");
    return request;
  }

  /** Both requests change nothing, and fail at submit if the token may not write. */
  @Override
  public String resolveWriteLocation(@Nullable TableMetadata base) {
    Response response;
    if (base == null) {
      response = stageCreation(createEmptyDefinition(), Map.of());
      // If another writer has just created the table, the commit decides whether they conflict.
      TableMetadata created = response.isCatalogError(409) ? loadMetadata() : null;
      if (created != null) {
        return resolveWriteLocation(created);
      }
    } else {
      response =
          RestClient.sendRepeatable(
              "POST",
              tableUrl,
              new RestCommit(UpdateRequirements.forUpdateTable(base, List.of()), List.of())
                  .encodeRequest(),
              Map.of());
    }
    return Uris.normalizeUri(parseMetadata(response).location());
  }

  @Override
  public TableCreation openCreation(
      Store store, TableTarget target, String jobId, @Nullable TableMetadata current) {
    return new CreationRecords(store, this, target, jobId, current);
  }

  @Override
  public @Nullable CatalogTable findRenamedTable(String uuid) {
    return RenamedTables.findTable(this, uuid);
  }

  @Override
  public List<String> listCreationLocations() {
    try {
      return List.of(resolveWriteLocation(null));
    } catch (LinealException _) {
      // A token that may only read cannot stage a creation.
      return listDefaultLocations();
    }
  }

  /**
   * Returns where the catalog may put a new table of this name: in the location of its namespace,
   * or else beside the namespace's first tables. It sends only GET requests.
   */
  private List<String> listDefaultLocations() {
    String namespaceLocation = fetchNamespace().findText("/properties/location");
    Stream<String> parentUris =
        namespaceLocation != null
            ? Stream.of(namespaceLocation)
            : listSiblingNames().stream()
                .filter(name -> name.matches("\\w+"))
                .limit(MAX_SIBLING_COUNT)
                .flatMap(name -> Stream.ofNullable(openSibling(name).loadMetadata()))
                .map(table -> table.location().replaceFirst("/[^/]+/?$", ""));
    return parentUris
        .filter(TableLocations::isSupported)
        .map(uri -> Uris.resolveUri(Uris.normalizeUri(uri), getName()))
        .distinct()
        .toList();
  }

  /** Returns the tables of this namespace, or none if the catalog or the token lists none. */
  List<String> listSiblingNames() {
    try {
      Response response =
          OptionalRequests.sendRequest(
              getNamespaceUrl(), () -> RestClient.fetchResource(getNamespaceUrl() + "/tables"));
      return response.isSuccess() ? RestPages.readNames(response) : List.of();
    } catch (LinealException e) {
      throw CommitBlockedException.translateReadFailure(e);
    }
  }

  /**
   * Lets the catalog refuse a new table before its commit is sent. The refusal of that commit would
   * decide nothing, because a gateway may still forward it, and it cannot be revoked.
   *
   * @return the table with the staged UUID; Lakekeeper refuses another UUID or location
   */
  TableMetadata stageTable(TableMetadata table) {
    Response response = sendDefinition(table);
    // After a 409 the commit decides whether it conflicts with the holder of the name.
    if (!response.isSuccess() && !response.isCatalogError(409)) {
      throw CommitBlockedException.translateReadFailure(response.createException());
    }
    return assignStagedUuid(table, response);
  }

  /** Returns null if the catalog refuses the table. */
  @Nullable TableMetadata tryStageTable(TableMetadata table) {
    Response response = sendDefinition(table);
    if (!response.isSuccess() && !response.isRejection()) {
      throw createOutageException(response);
    }
    return response.isSuccess() ? assignStagedUuid(table, response) : null;
  }

  private Response sendDefinition(TableMetadata table) {
    ObjectNode request = Serialization.JSON.createObjectNode().put("location", table.location());
    request.set("schema", JsonUtil.parse(SchemaParser.toJson(table.schema()), node -> node));
    request.set(
        "partition-spec", JsonUtil.parse(PartitionSpecParser.toJson(table.spec()), node -> node));
    table.properties().forEach(request.putObject("properties")::put);
    return stageCreation(request, Map.of());
  }

  private static TableMetadata assignStagedUuid(TableMetadata table, Response response) {
    String uuid = response.findText("/metadata/table-uuid");
    return uuid == null ? table : TableMetadata.buildFrom(table).assignUUID(uuid).build();
  }

  /** Sends the definition in {@code request} as a staged creation, which creates no table. */
  private Response stageCreation(ObjectNode request, Map<String, String> headers) {
    var _ = fetchNamespace();
    request.put("name", getName()).put("stage-create", true);
    return RestClient.sendRepeatable(
        "POST",
        getNamespaceUrl() + "/tables",
        request.toString().getBytes(StandardCharsets.UTF_8),
        headers);
  }

  @Override
  public boolean tryCommit(
      @Nullable TableMetadata base, TableMetadata updated, Predicate<TableMetadata> hasChange) {
    RestCommit commit = RestCommit.createExclusive(base, updated, maxLoadTimeMillis);
    Response response = sendCommit(commit);
    return hasReplied(response, hasChange) || resolveCommit(base, commit, response, hasChange);
  }

  Response sendCreation(TableMetadata table) {
    return sendCommit(RestCommit.createExclusive(null, table, maxLoadTimeMillis));
  }

  boolean hasReplied(Response response, Predicate<TableMetadata> hasChange) {
    TableMetadata replied = findMetadata(response);
    return replied != null && hasChange.test(replied);
  }

  /** Like {@link #resolveCommit}, for a request that would give a new table this name. */
  boolean resolveCreation(Response response, Predicate<TableMetadata> hasChange) {
    return resolveCommit(null, new RestCommit(List.of(), List.of()), response, hasChange);
  }

  /** Returns another table of this namespace. Its commits use the same bound of the clock. */
  RestTable openSibling(String name) {
    RestTable sibling = new RestTable(getNamespaceUrl() + "/tables/" + name);
    sibling.maxLoadTimeMillis = maxLoadTimeMillis;
    return sibling;
  }

  static LinealException createOutageException(Response response) {
    return new LinealException(ErrorCode.STORE_UNAVAILABLE, response.describeReply());
  }

  @Override
  public boolean tryCommit(TableMetadata base, TableMetadata updated) {
    // An expiry must exclude a concurrent tag or cherry-pick of a snapshot that it removes. Only in
    // format version 2 is the placeholder valid, and only such tables have other Lineal commits.
    RestCommit commit =
        base.formatVersion() == 2
            ? RestCommit.createExclusive(base, updated, maxLoadTimeMillis)
            : RestCommit.createUpdate(base, updated, maxLoadTimeMillis);
    Response response = sendCommit(commit);
    return findMetadata(response) != null
        || resolveCommit(
            base, commit, response, current -> SnapshotChanges.hasChanges(current, base, updated));
  }

  @Override
  public void sendIntent(CommitIntent intent) {
    var _ = RestClient.postRequest(tableUrl, intent.content());
  }

  @Override
  public boolean sendTogether(List<Change> changes) {
    if (!changes.stream()
        .allMatch(
            change ->
                change.table() instanceof RestTable other
                    && other.getPrefixUrl().equals(getPrefixUrl()))) {

      return false;
    }
    List<UpdateTableRequest> requests = new ArrayList<>();
    Map<String, List<String>> levelsByUrl = new HashMap<>();
    for (Change change : changes) {
      RestTable catalog = (RestTable) change.table();
      RestCommit commit =
          RestCommit.createExclusive(change.base(), change.updated(), catalog.maxLoadTimeMillis);

      List<String> levels =
          levelsByUrl.computeIfAbsent(
              catalog.getNamespaceUrl(), _ -> catalog.loadNamespaceLevels());
      requests.add(
          UpdateTableRequest.create(
              TableIdentifier.of(Namespace.of(levels.toArray(String[]::new)), catalog.getName()),
              commit.requirements(),
              commit.updates()));
    }
    String body = CommitTransactionRequestParser.toJson(new CommitTransactionRequest(requests));
    Response response =
        RestClient.postRequest(
            getPrefixUrl() + "/transactions/commit", body.getBytes(StandardCharsets.UTF_8));
    return response.isSuccess() || response.isCatalogError(409);
  }

  String getName() {
    return TableDefinition.decodePercentEscapes(Uris.getFileName(tableUrl));
  }

  String getPrefixUrl() {
    String namespaceUrl = getNamespaceUrl();
    return namespaceUrl.substring(0, namespaceUrl.lastIndexOf("/namespaces/"));
  }

  /** Returns the levels as the catalog spells them, since its separator is not known here. */
  List<String> loadNamespaceLevels() {
    Response response = fetchNamespace();
    List<String> levels =
        response.parseBody().path("namespace").valueStream().map(JsonNode::asText).toList();
    if (levels.isEmpty()) {
      throw createOutageException(response);
    }
    return levels;
  }

  /** {@code levelSeparator} is percent-encoded, as in the catalog's configuration. */
  TableIdentifier parseIdentifier(String levelSeparator) {
    return TableIdentifier.of(
        Namespace.of(
            Stream.of(Uris.getFileName(getNamespaceUrl()).split(Pattern.quote(levelSeparator), -1))
                .map(TableDefinition::decodePercentEscapes)
                .toArray(String[]::new)),
        getName());
  }

  private Response sendCommit(RestCommit commit) {
    try {
      return RestClient.postRequest(tableUrl, commit.encodeRequest());
    } catch (RestClient.UnusableTokenException e) {
      throw new CommitRejectedException(e);
    }
  }

  /**
   * Decides a commit from the table. No reply proves a failure, because a gateway can reject a
   * request that it has also forwarded (F30, F31). It does authorize a request before that.
   */
  private boolean resolveCommit(
      @Nullable TableMetadata base,
      RestCommit commit,
      Response response,
      Predicate<TableMetadata> hasChange) {
    TableMetadata current;
    try {
      current = loadMetadata();
    } catch (LinealException e) {
      throw CommitBlockedException.translateReadFailure(
          response.isRejection() && response.status() != 409 ? response.createException() : e);
    }
    if (current != null && hasChange.test(current)) {
      return true;
    }
    if (base != null && (current == null || !Objects.equals(base.uuid(), current.uuid()))) {
      throw CommitBlockedException.createForMissingTable(tableUrl);
    }
    if (current != null && (base == null || isSuperseded(commit, current))) {
      return false;
    }
    if (!response.isRejection()) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE, "The table lacks the commit. " + response.describeReply());
    }
    LinealException reply = response.createException();
    throw response.isDenial() || (current == null && response.isNameConflict() && isView())
        ? new CommitRejectedException(reply)
        : new CommitBlockedException(reply.getCode(), String.valueOf(reply.getMessage()));
  }

  /** A failed requirement may come from a stale cache, or hold again after a rollback. */
  private boolean isSuperseded(RestCommit commit, TableMetadata current) {
    Snapshot snapshot = commit.findAddedSnapshot();
    if (snapshot == null) {
      return !commit.meetsRequirements(current);
    }
    if (current.lastSequenceNumber() >= snapshot.sequenceNumber()) {
      return true;
    }
    if (commit.meetsRequirements(current)
        || current.nextSequenceNumber() < snapshot.sequenceNumber()) {
      return false;
    }
    TableMetadata fenced =
        findMetadata(sendCommit(RestCommit.createExclusive(current, current, maxLoadTimeMillis)));
    return fenced != null
        && fenced.lastSequenceNumber() == snapshot.sequenceNumber()
        && fenced.properties().equals(current.properties());
  }

  /** Tables and views share the names of a namespace. */
  private boolean isView() {
    Response response =
        RestClient.fetchResource(getNamespaceUrl() + "/views/" + Uris.getFileName(tableUrl));
    return response.isSuccess() && response.findText("/metadata/view-uuid") != null;
  }

  String getNamespaceUrl() {
    return tableUrl.substring(0, tableUrl.lastIndexOf("/tables/"));
  }

  /** A gateway can answer 200 with a page of its own. */
  private @Nullable TableMetadata findMetadata(Response response) {
    try {
      return parseMetadata(response);
    } catch (LinealException e) {
      return null;
    }
  }

  private Response fetchNamespace() {
    Response response = RestClient.fetchResource(getNamespaceUrl());
    if (!response.isSuccess()) {
      throw CommitBlockedException.translateReadFailure(response.createException());
    }
    return response;
  }

  private TableMetadata parseMetadata(Response response) {
    var _ = response.getSuccessBody();
    // The parser's errors quote their input, and the other fields can have credentials.
    JsonNode body =
        response.parseBody() instanceof ObjectNode reply
            ? reply.retain("metadata", "metadata-location")
            : Serialization.JSON.createObjectNode();
    TableMetadata table =
        IcebergErrors.translateErrors(
            response.url(), () -> LoadTableResponseParser.fromJson(body).tableMetadata());
    // An intermediate name is about to vanish, so it could not renew the table's credentials.
    if (!CreationAttempts.isTransitName(getName())
        && !CHANGE_TRANSIT_NAME.matcher(getName()).matches()) {
      VendedCredentials.registerTable(tableUrl, table);
    }
    return table;
  }
}
