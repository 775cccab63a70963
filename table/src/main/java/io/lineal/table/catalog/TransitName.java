package io.lineal.table.catalog;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.DroppedTables;
import io.lineal.table.iceberg.RestClient.Response;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A name that one change of one job uses, and that an object takes on its way out of its own name.
 *
 * <p>The REST protocol has no conditional drop or rename, and a gateway can forward a request after
 * its retry has succeeded. {@code DELETE t} would then drop a later table. So the only request with
 * a reusable source is the rename to this name. If a copy of it stays unanswered, an empty
 * placeholder table keeps this name occupied, and the catalog refuses that copy.
 */
final class TransitName {
  private static final String PREFIX = "_lineal_";
  private static final Pattern NAME = Pattern.compile(PREFIX + "\\w+_\\d+");
  private static final String PLACEHOLDER_PROPERTY = "lineal.placeholder";

  private final RestCatalogClient client;
  private final Store store;
  private final Runnable leadershipCheck;
  private final TableIdentifier source;
  private final TableIdentifier identifier;

  /** Has one object for each rename to this name that may still reach the catalog. */
  private final String requestDirectory;

  TransitName(RestCatalogClient client, ChangeContext context, TableIdentifier source) {
    this.client = client;
    this.store = context.store();
    this.leadershipCheck = context.leadershipCheck();
    this.source = source;
    String name = PREFIX + context.jobId().replace('-', '_') + "_" + context.changeIndex();
    identifier = TableIdentifier.of(source.namespace(), name);
    requestDirectory = context.requestDirectory() + "/" + name;
  }

  static boolean matchesName(String name) {
    return NAME.matcher(name).matches();
  }

  static boolean isPlaceholder(@Nullable TableMetadata table) {
    return table != null && table.properties().containsKey(PLACEHOLDER_PROPERTY);
  }

  /**
   * Renames the source table if {@code isExpected} accepts it, and then passes this name to {@code
   * action}, which must free it. Returns whether it called {@code action}.
   */
  boolean moveTable(Predicate<TableMetadata> isExpected, Consumer<TableIdentifier> action) {
    return moveObject(
        "tables",
        name -> {
          TableMetadata table = client.openTable(name).loadMetadata();
          return table == null || isPlaceholder(table) ? null : table;
        },
        isExpected,
        action);
  }

  boolean moveView(Predicate<ViewMetadata> isExpected, Consumer<TableIdentifier> action) {
    return moveObject("views", client::loadView, isExpected, action);
  }

  private <T> boolean moveObject(
      String kind,
      Function<TableIdentifier, @Nullable T> loader,
      Predicate<T> isExpected,
      Consumer<TableIdentifier> action) {
    sendRename(
        kind, () -> Optional.ofNullable(loader.apply(source)).filter(isExpected).isPresent());
    T moved = loader.apply(identifier);
    boolean isMoved = moved != null && isExpected.test(moved);
    try {
      if (isMoved) {
        action.accept(identifier);
      } else if (moved != null) {
        // Another writer replaced the object between the check and the rename.
        client.renameObject(kind, identifier, source);
      }
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE || !isMoved) {
        throw new LinealException(
            e.getCode(),
            "%s; %s may now have the name %s".formatted(e.getMessage(), source, identifier),
            e);
      }
      client.renameObject(kind, identifier, source);
      occupyIfUnanswered();
      throw e;
    }
    occupyIfUnanswered();
    return isMoved;
  }

  /**
   * Records the request before its checks, so whoever moves the object first sees the record. A
   * successor that has missed the record may have finished, and a later job may have renamed the
   * object back, so a former leader must not send.
   */
  private void sendRename(String kind, BooleanSupplier hasExpectedSource) {
    String requestUri = requestDirectory + "/" + UUID.randomUUID();
    store.putObject(requestUri, List.of());
    boolean isUnanswered = false;
    try {
      leadershipCheck.run();
      if (hasExpectedSource.getAsBoolean()) {
        isUnanswered = true;
        Response response = client.sendRename(kind, source, identifier);
        isUnanswered = !response.isSuccess() && !response.isCatalogError(response.status());
        // After a 404, another leader or writer has moved the object.
        if (!response.isCatalogError(404)) {
          RestCatalogClient.checkApplied(response);
        }
      }
    } finally {
      if (!isUnanswered) {
        store.deleteObjects(List.of(requestUri));
        store.deleteEmptyDirectories(requestDirectory);
      }
    }
  }

  private void occupyIfUnanswered() {
    if (!store.listObjects(requestDirectory).isEmpty()
        && !isPlaceholder(client.openTable(identifier).loadMetadata())) {
      client.createEmptyTable(
          identifier, Map.of(DroppedTables.PROPERTY, "true", PLACEHOLDER_PROPERTY, "true"));
    }
  }
}
