package io.lineal.core.table;

import io.lineal.core.file.ExportFormat;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The names and definitions in a job's warehouse, as the script's earlier statements have left
 * them. Like {@link Catalog#planWrite}, its methods only plan changes. Except in {@link Names}, a
 * {@code name} is a result of {@link Names#resolveName}, and {@code levels} are a result of {@link
 * Names#resolveNamespace}.
 */
public interface Metastore {
  interface Names {
    String getCatalogName();

    /** Returns the namespace that is current before any USE. */
    List<String> getDefaultNamespace();

    /**
     * Returns the job's one name for a table or view: {@code spark_catalog.db.t}, {@code db.t}, and
     * {@code t} after {@code USE db} all give {@code db.t}. A null {@code namespace} is the
     * default.
     */
    String resolveName(List<String> parts, @Nullable List<String> namespace);

    /**
     * Resolves a name in a view of the catalog. A definition of the job, such as {@code --table t},
     * does not hide the table {@code t} of the view's {@code namespace}.
     */
    String resolveStoredName(List<String> parts, @Nullable List<String> namespace);

    /** Throws if a name in a view with that default catalog denotes a table of another catalog. */
    void checkViewCatalog(List<String> parts, @Nullable String defaultCatalog);

    /** Returns {@code levels}, and the other namespace whose tables and views it also names. */
    List<List<String>> listAliases(List<String> levels);

    /** Removes the catalog's name, and returns the levels in the catalog's letter case. */
    List<String> resolveNamespace(List<String> parts);

    /** Returns the levels of the namespace of {@code name}, followed by its last part. */
    List<String> qualifyName(String name);
  }

  interface Namespaces {
    /** Returns null if the namespace does not exist. */
    @Nullable Map<String, String> findProperties(List<String> levels);

    /** Returns the last level of each child, in order. */
    List<String> listNamespaces(List<String> levels);

    void createNamespace(List<String> levels, Map<String, String> properties);

    void updateNamespace(List<String> levels, PropertyChange properties);

    void dropNamespace(List<String> levels);
  }

  interface Views {
    @Nullable ViewDefinition findView(String name);

    List<String> listViews(List<String> levels);

    /** Like {@link #listViews}, for DROP NAMESPACE, which needs no working view endpoints. */
    List<String> listViewsToDrop(List<String> levels);

    /** Notes that a query uses the view. One that the script has defined does not count. */
    void recordRead(String name);

    ViewAccess describeAccess();

    /** Creates or replaces a view, or drops it if {@code definition} is null. */
    void setView(String name, @Nullable ViewDefinition definition);

    /** Makes the job conflict with another one that drops or renames the view first. */
    void requireView(String name);

    /** Unlike {@link #findView}, this accepts a view whose SQL is only in other dialects. */
    boolean isView(String name);

    void renameView(String name, String newName);
  }

  interface Tables {
    /** Returns whether an Iceberg table has the name. That does not count as reading it. */
    boolean isIcebergTable(String name);

    /** Returns null unless an Iceberg table has the name. */
    @Nullable TableDescription describeTable(String name);

    List<String> listTables(List<String> levels);

    void alterTable(String name, TableAlteration alteration);

    /** A later write of the name in the same commit group makes a new table, in one commit. */
    void dropTable(String name, boolean purges);

    void renameTable(String name, List<String> levels, String newName);

    /** Makes the group's commit fail if another job has changed what this one read of the table. */
    void validateReads(String name);

    /** Gives a renamed table a commit in this group, if the rename can be part of write skew. */
    void addRenameTarget(String name);

    /** Ends a commit group, and returns an ALTER target for each table that it alters or drops. */
    List<TableTarget> finishGroup();
  }

  /**
   * Branches, tags and maintenance. A {@code name} of a write may end with {@code .branch_NAME}.
   */
  interface Snapshots {
    /** The write of a compaction, and the files whose rows it gets. */
    record Compaction(TableTarget target, Catalog.Table files) {}

    /**
     * Sets {@code spark.wap.branch} and {@code spark.wap.id}, which may be empty. Returns the names
     * that the job has read, and that may now denote another branch.
     */
    Set<String> setAudit(String branch, String wapId);

    /**
     * Returns the job's one name for the branch that {@code name} denotes under {@code
     * spark.wap.branch}. That of the main branch has no suffix.
     */
    String applyAuditBranch(String name);

    /** Refuses CREATE TABLE AS if a WAP setting applies to the table that it has just defined. */
    void checkUnaudited(String name);

    /** Returns the name without the suffix of a branch. */
    String removeBranch(String name);

    /**
     * Plans another write of {@code name}, for which {@link Catalog#planWrite} has given {@code
     * target}.
     */
    TableTarget repeatWrite(String name, TableTarget target);

    /** Returns the branches and tags that could be read before, and that the operation moves. */
    Set<String> applyOperation(String name, SnapshotOperation operation);

    /** Returns null if no file needs to be rewritten. */
    @Nullable Compaction planCompaction(String name, CompactionRequest request);

    /** Returns whether a recent job that wrote one of this job's tables speculated wrongly. */
    boolean hasRefutedSpeculation(long nowMillis);

    void setResult(CatalogUpdate.ProcedureResult result);
  }

  interface Exports {
    /** Returns whether the directory has an entry. */
    boolean hasFiles(String directory);

    /** Returns the table in which a commit stages the files that then replace {@code directory}. */
    TableTarget planExport(String directory, List<Field> schema, ExportFormat format);
  }

  Exports getExports();

  Snapshots getSnapshots();

  Names getNames();

  Namespaces getNamespaces();

  Views getViews();

  Tables getTables();

  /** Returns the changes that are no table commits, or null if the script has none. */
  @Nullable CatalogUpdate createUpdate();
}
