package io.lineal.table.catalog;

import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.PropertyChange;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * The namespaces, table names and views of a warehouse directory or a REST catalog. Names are
 * exact; {@link CatalogNames} finds them in any letter case. Every call blocks. A change that the
 * catalog's state forbids throws COMMIT_CONFLICT, and after STORE_UNAVAILABLE or a
 * CommitBlockedException its outcome is unknown. After OUTCOME_UNKNOWN it must not be repeated.
 */
public interface CatalogClient {
  enum Capability {
    /** A table's name is independent of its location. */
    RENAME_TABLES,
    /** Creating a table also creates its namespace. */
    IMPLICIT_NAMESPACES,
    /** The catalog refuses a table with the name of a view. */
    UNIQUE_NAMES
  }

  boolean hasCapability(Capability capability);

  /** Returns the properties of a namespace, or null if it does not exist. */
  @Nullable Map<String, String> loadNamespace(Namespace namespace);

  /** Returns the last level of each child. Like all listings, it is empty for a missing parent. */
  List<String> listNamespaces(Namespace parent);

  /** Returns whether the catalog shows the change to have applied, even if it was undone since. */
  default boolean hasNamespaceChange(Namespace namespace, ChangeContext context) {
    return false;
  }

  /** Succeeds if the namespace exists with these properties. */
  void createNamespace(Namespace namespace, Map<String, String> properties, ChangeContext context);

  void updateNamespace(
      Namespace namespace, PropertyChange properties, boolean mustExist, ChangeContext context);

  /** Removes an empty namespace; a missing one is no error. */
  void dropNamespace(Namespace namespace, ChangeContext context);

  List<String> listTables(Namespace namespace);

  /** Like {@link #listTables}, but may include placeholders, and so needs no request for each. */
  default List<String> listTablesAndPlaceholders(Namespace namespace) {
    return listTables(namespace);
  }

  MetadataCatalog openTable(TableIdentifier identifier);

  /**
   * Removes the table at {@code address} if it is {@linkplain DroppedTables marked as dropped}.
   *
   * @param uuid of the table that the job has dropped, if known. No later table is purged
   */
  void removeTable(String address, @Nullable String uuid, boolean purges, ChangeContext context);

  /** Returns false unless {@code source} is a table that {@code isExpected} accepts. */
  boolean renameTable(
      TableIdentifier source,
      Predicate<TableMetadata> isExpected,
      TableIdentifier destination,
      ChangeContext context);

  /**
   * Runs {@code action}, which applies {@code change}. No new table gets a name that is swapped.
   */
  default void guardNames(
      CatalogChange change, List<CatalogChange> laterChanges, String jobId, Runnable action) {
    action.run();
  }

  /** Deletes the expired placeholders of the namespaces in which {@code changes} free a name. */
  default void deleteExpiredPlaceholders(List<CatalogChange> changes) {}

  /**
   * Runs {@code reader} before a change that the catalog itself refuses if a view is in its way.
   * Returns {@code fallback} if a gateway forwards no request for the views of {@code namespace}.
   */
  default <T> T readViewsIfRouted(Namespace namespace, Supplier<T> reader, T fallback) {
    return reader.get();
  }

  List<String> listViews(Namespace namespace);

  @Nullable ViewMetadata loadView(TableIdentifier identifier);

  /** Returns {@link io.lineal.core.table.ViewRead#announcementRoot}. It sends no request. */
  @Nullable String findAnnouncementRoot(ViewMetadata view);

  /** Replaces {@code base}, or creates the view if that is null. */
  void commitView(
      TableIdentifier identifier,
      @Nullable ViewMetadata base,
      ViewMetadata updated,
      ChangeContext context);

  /**
   * Returns whether a table has or is taking the name of {@code view}, in any letter case. Always
   * false if the catalog itself refuses a table and a view of one name.
   */
  default boolean hasClashingTable(TableIdentifier view) {
    return false;
  }

  /**
   * Returns the states that the view's name has had, the latest first, also those before a drop.
   * Returns null if the catalog forgets a dropped view.
   */
  default @Nullable Stream<ViewMetadata> streamViewHistory(TableIdentifier identifier) {
    return null;
  }

  /** Makes the catalog refuse delayed requests of a change that has applied or failed. */
  default void revokeViewRequests(CatalogChange.SetView change, ChangeContext context) {}

  /** Removes the view if its current version is {@code base}. */
  void dropView(TableIdentifier identifier, CatalogChange.ViewVersion base, ChangeContext context);
}
