package io.lineal.table.catalog.rest;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.catalog.CatalogErrors;
import io.lineal.table.catalog.ChangeContext;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.transaction.CommitBlockedException;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.rest.Endpoint;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A name that one change of one job uses, and that an object takes on its way into or out of its
 * own name.
 *
 * <p>The REST protocol has no conditional drop or rename, and a gateway can forward a request after
 * its retry has succeeded. {@code DELETE t} would then drop a later table. So the only request with
 * a reusable source is the rename to this name. If a copy of it stays unanswered, an empty
 * placeholder table keeps this name occupied, and the catalog refuses that copy. The same holds for
 * the creation of a view, which would otherwise undo a later drop.
 *
 * <p>A delayed request that frees this name would also remove its placeholder. A table therefore
 * leaves such a name by a rename to the next transit name, which is protected in the same way.
 *
 * <p>A reply does not prove that a gateway has no second copy, so an answered rename is recorded in
 * the namespace's {@link NameTombstones}.
 */
final class TransitName {
  private static final String PREFIX = "_lineal_";
  private static final Pattern NAME_WITH_JOB_ID =
      Pattern.compile(PREFIX + "\\d{8}_\\d{9}_\\w+_\\d+");

  private final RestCatalogClient client;
  private final RequestRecords requests;
  private final ChangeContext context;
  private final TableIdentifier source;
  private final TableIdentifier identifier;

  TransitName(RestCatalogClient client, ChangeContext context, TableIdentifier source) {
    this.client = client;
    this.context = context;
    this.source = source;
    requests = new RequestRecords(context);
    identifier = TableIdentifier.of(source.namespace(), formatName(context));
  }

  static String formatName(ChangeContext context) {
    return formatPrefix(context.jobId()) + context.changeIndex();
  }

  static String formatPrefix(String jobId) {
    return PREFIX + jobId.replace('-', '_') + "_";
  }

  static boolean matchesName(String name) {
    return RestTable.CHANGE_TRANSIT_NAME.matcher(name).matches();
  }

  static boolean hasJobId(String name) {
    return NAME_WITH_JOB_ID.matcher(name).matches();
  }

  /**
   * Renames the source table if {@code isExpected} accepts it, and then passes this name to {@code
   * action}, which must free it. Returns whether it called {@code action}.
   */
  boolean moveTable(Predicate<TableMetadata> isExpected, Consumer<TableIdentifier> action) {
    return moveObject(
        "tables",
        source,
        name -> {
          TableMetadata table = client.openTable(name).loadMetadata();
          return table == null || Placeholders.isPlaceholder(table) ? null : table;
        },
        isExpected,
        action);
  }

  boolean moveView(Predicate<ViewMetadata> isExpected, Consumer<TableIdentifier> action) {
    return moveObject("views", source, client::loadView, isExpected, action);
  }

  /** Creates a view under this name and renames it. {@link #revokeCreation} must follow. */
  void createView(Function<TableIdentifier, Response> creation) {
    checkNotUndone(() -> client.loadView(identifier) == null);
    requests
        .sendRecorded(
            () -> client.loadView(identifier) == null && client.loadView(source) == null,
            () -> creation.apply(identifier))
        // After a 409, an earlier copy has created the view.
        .filter(response -> !response.isCatalogError(409))
        .ifPresent(RestCatalogClient::checkApplied);
    context.recordStep(ChangeContext.Step.IN_TRANSIT);
    Response response = client.sendRename("views", identifier, source);
    if (response.isCatalogError(404)) {
      throw new LinealException(
          ErrorCode.COMMIT_CONFLICT, "another writer has created or dropped the view");
    }
    RestCatalogClient.checkApplied(response);
  }

  /**
   * An object that was in transit has left by the change's last request, or by its revocation. If
   * the catalog looks as before the change, a repetition could undo another writer's change.
   */
  void checkNotUndone(BooleanSupplier isAsBefore) {
    if (context.hasStep(ChangeContext.Step.IN_TRANSIT) && isAsBefore.getAsBoolean()) {
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          "an interrupted attempt may have applied it, and another writer has then undone it");
    }
  }

  /** Leaves no view under this name that a delayed rename could move, and lets none arrive. */
  void revokeCreation() {
    // A creation that has no record by now has applied, so the next request finds its view.
    boolean isUnanswered = requests.hasUnansweredRequest();
    do {
      if (client.loadView(identifier) != null) {
        client.deleteView(identifier);
      }
    } while (isUnanswered && !tryOccupyName());
  }

  /** Returns false if a view has taken this name. */
  private boolean tryOccupyName() {
    try {
      occupyIfUnanswered();
      return true;
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.COMMIT_CONFLICT && client.loadView(identifier) != null) {
        return false;
      }
      throw e;
    }
  }

  /** Fails definitely only if the object has its own name, and no request can still move it. */
  private <T> boolean moveObject(
      String kind,
      TableIdentifier origin,
      Function<TableIdentifier, @Nullable T> loader,
      Predicate<T> isExpected,
      Consumer<TableIdentifier> action) {
    LinealException refusal = null;
    boolean isMoved;
    try {
      Response response =
          requests
              .sendRecorded(
                  () -> Optional.ofNullable(loader.apply(source)).filter(isExpected).isPresent(),
                  () -> client.sendRename(kind, source, identifier))
              .orElse(null);
      // After a 404, another leader or writer has moved the object.
      if (response != null && !response.isCatalogError(404)) {
        refusal = findRefusal(() -> RestCatalogClient.checkApplied(response));
      }
      // The catalog refuses a gateway's second copy if the first one has applied.
      T moved = loader.apply(identifier);
      isMoved = moved != null && isExpected.test(moved);
      if ((isMoved || moved == null) && kind.equals("tables") && requests.hasUnansweredRequest()) {
        // A repetition must follow the table, also if a former leader then gets its reply.
        requests.addPermanentRecord();
        try {
          isMoved = openNextName().moveObject(kind, origin, loader, isExpected, action);
          refusal = isMoved ? null : refusal;
        } catch (LinealException e) {
          if (CatalogErrors.isRepeatable(e)) {
            throw e;
          }
          refusal = e;
        }
        moved = loader.apply(identifier);
      } else if (isMoved) {
        context.recordStep(ChangeContext.Step.IN_TRANSIT);
        refusal = findRefusal(() -> action.accept(identifier));
      }
      // If it is not the expected object, another writer has replaced that since the check.
      if (moved != null && (!isMoved || refusal != null)) {
        context.leadershipCheck().run();
        client.renameObject(kind, identifier, origin);
      }
      occupyIfUnanswered();
      if (!requests.hasUnansweredRequest()
          && (response != null || isMoved || context.hasStep(ChangeContext.Step.IN_TRANSIT))
          && (kind.equals("views") || client.advertisesEndpoint(Endpoint.V1_CREATE_VIEW))) {
        // A source that is a transit name is about to get its own placeholder.
        BooleanSupplier isReused = () -> !source.equals(origin) || loader.apply(source) != null;
        client
            .openTombstones(source.namespace())
            .recordName(kind, source.name(), identifier.name(), isReused);
        if (loader.apply(identifier) != null) {
          // The repetition gives the object its name back.
          throw new LinealException(
              ErrorCode.STORE_UNAVAILABLE, "a second copy of the rename has moved a later object");
        }
      }
    } catch (LinealException e) {
      throw CatalogErrors.replaceMessage(
          CommitBlockedException.translateReadFailure(e),
          "%s; %s may now have the name %s".formatted(e.getMessage(), source, identifier));
    }
    if (refusal != null) {
      throw refusal;
    }
    return isMoved;
  }

  private TransitName openNextName() {
    return new TransitName(
        client,
        new ChangeContext(
            context.store(),
            context.requestDirectory(),
            context.jobId() + "-" + context.changeIndex(),
            0,
            context.leadershipCheck(),
            context.progressUri()),
        identifier);
  }

  /** Returns the definite failure of {@code request}, and throws any other. */
  private static @Nullable LinealException findRefusal(Runnable request) {
    try {
      request.run();
      return null;
    } catch (LinealException e) {
      if (CatalogErrors.isRepeatable(e)) {
        throw e;
      }
      return e;
    }
  }

  private void occupyIfUnanswered() {
    if (requests.hasUnansweredRequest()
        && !Placeholders.isPlaceholder(client.openTable(identifier).loadMetadata())
        && !client.hasPlaceholderView(identifier)) {
      RestCatalogClient.checkApplied(client.createPlaceholderTable(identifier));
    }
  }
}
