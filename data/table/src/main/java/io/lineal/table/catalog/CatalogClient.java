package io.lineal.table.catalog;

import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.PropertyChange;
import io.lineal.table.location.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.Namespace;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.jspecify.annotations.Nullable;

/**
 * A catalog: the namespaces, tables and views of one {@code --warehouse}. {@link CatalogRegistry}
 * opens it. An instance serves one planning or one commit, and may remember the names that it has
 * resolved.
 *
 * <p>A {@code Namespace} or {@code TableIdentifier} is an exact name; a string from a script
 * matches in any letter case. Every call blocks. A change that the catalog's state forbids throws
 * COMMIT_CONFLICT. After STORE_UNAVAILABLE or a CommitBlockedException its outcome is unknown, and
 * after OUTCOME_UNKNOWN it must not be repeated.
 */
public interface CatalogClient {
  /**
   * How long a catalog keeps a placeholder, which is a hidden table or view that makes the late
   * copy of a request fail. A gateway keeps a request that it has answered far less long.
   */
  Duration PLACEHOLDER_RETENTION = Duration.ofMinutes(10);

  /** Returns the normalized value of {@code --warehouse}. */
  String getUri();

  boolean hasCapability(CatalogCapability capability);

  /** Returns null if the catalog cannot store them. No restore of it is then noticed. */
  default @Nullable CounterMarks openCounterMarks() {
    return null;
  }

  /** Returns the namespace of an unqualified name. */
  List<String> getDefaultNamespace();

  /** Returns the spelling that a namespace has, or would get. */
  List<String> resolveNamespace(List<String> levels);

  /** Returns the definition that {@code name} has, whether or not the table exists. */
  TableDefinition defineTable(String name);

  boolean hasTable(String name);

  /**
   * Returns the identifier under which this instance finds or creates the table or view {@code
   * parts}. It differs only in a catalog that has two spellings of one namespace.
   */
  default List<String> resolveAlias(List<String> parts) {
    return parts;
  }

  /** Returns the existing namespace in which {@link #resolveAlias} also looks, or null. */
  default @Nullable List<String> findNamespaceAlias(List<String> levels) {
    return null;
  }

  /**
   * Returns the address of a table or namespace that has the name of the new table at {@code
   * address} in another letter case, or of a table with the name of one of its namespaces.
   *
   * @param includesPending whether a table counts whose first commit is being published
   */
  @Nullable String findClashingTable(String name, String address, boolean includesPending);

  /** Returns the address of {@code name} if this process has loaded it. Sends no request. */
  default Optional<String> findRecentTable(String name) {
    return Optional.empty();
  }

  /** Returns the address of exactly {@code name}, if a shared listing has it. Thread-safe. */
  default Optional<String> findListedTable(String name) {
    return Optional.empty();
  }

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

  CatalogTable openTable(TableIdentifier identifier);

  /**
   * Removes the table at {@code address} if it is {@linkplain DefinitionChanges#isDropped marked as
   * dropped}.
   *
   * @param uuid of the table that the job has dropped, if known. No later table is purged
   */
  void removeTable(String address, @Nullable String uuid, boolean purges, ChangeContext context);

  /** Returns false unless {@code source} is a table that {@code isExpected} accepts. */
  default boolean renameTable(
      TableIdentifier source,
      Predicate<TableMetadata> isExpected,
      TableIdentifier destination,
      ChangeContext context) {
    throw createException(CatalogCapability.RENAME_TABLES);
  }

  /** Adds a table whose metadata file exists, for the restore of a backup. */
  void registerTable(TableIdentifier identifier, String metadataLocation);

  /** Lets the restored jobs {@code jobIds} repeat their drops and renames in {@code namespace}. */
  default void releaseTransitNames(Namespace namespace, List<String> jobIds) {}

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

  default List<String> listViews(Namespace namespace) {
    return List.of();
  }

  default @Nullable ViewMetadata loadView(TableIdentifier identifier) {
    return null;
  }

  /** Returns the view that an interrupted attempt at the change has left under a temporary name. */
  default @Nullable ViewMetadata loadTransitView(Namespace namespace, ChangeContext context) {
    return null;
  }

  /** Returns {@link io.lineal.core.table.ViewRead#announcementRoot}. It sends no request. */
  default @Nullable String findAnnouncementRoot(ViewMetadata view) {
    return null;
  }

  /** Replaces {@code base}, or creates the view if that is null. */
  default void commitView(
      TableIdentifier identifier,
      @Nullable ViewMetadata base,
      ViewMetadata updated,
      ChangeContext context) {
    throw createException(CatalogCapability.VIEWS);
  }

  /**
   * Returns whether a table has or is taking the name of {@code view}, in any letter case, or a
   * table or view has its {@linkplain #resolveAlias alias}. Always false if the catalog itself
   * refuses a table and a view of one name.
   */
  default boolean hasClashingRelation(TableIdentifier view) {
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
  default void dropView(
      TableIdentifier identifier, CatalogChange.ViewVersion base, ChangeContext context) {
    throw createException(CatalogCapability.VIEWS);
  }

  /** Planning refuses a statement whose capability is missing, so this reports a bug. */
  private RuntimeException createException(CatalogCapability capability) {
    return new UnsupportedOperationException(
        "The catalog %s lacks %s".formatted(getUri(), capability));
  }
}
