package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.CompactionRequest;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.table.location.TableSuffix;
import io.lineal.table.maintenance.CompactionPlanner;
import io.lineal.table.scan.CompactedFiles;
import io.lineal.table.scan.IcebergTable;
import io.lineal.table.write.RefutedSpeculations;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import org.apache.iceberg.SnapshotRef;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableProperties;
import org.jspecify.annotations.Nullable;

/** Plans one job's statements on branches, tags and snapshots. */
final class WarehouseSnapshots implements Metastore.Snapshots {
  private final WarehouseCatalog catalog;
  private final PlannedTables tables;
  private final Set<String> expiredTableNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
  private CatalogUpdate.@Nullable ProcedureResult result;
  private String auditBranch = "";
  private String wapId = "";

  WarehouseSnapshots(WarehouseCatalog catalog, PlannedTables tables) {
    this.catalog = catalog;
    this.tables = tables;
  }

  @Override
  public boolean hasRefutedSpeculation(long nowMillis) {
    return catalog.getWrittenTables().stream()
        .anyMatch(table -> RefutedSpeculations.hasRecentRefutation(table.metadata, nowMillis));
  }

  @Override
  public Set<String> setAudit(String branch, String newWapId) {
    if (branch.contains(".")) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "spark.wap.branch is '%s', but must not contain a period".formatted(branch));
    }
    boolean changesBranch = !branch.equals(auditBranch);
    auditBranch = branch;
    wapId = newWapId;
    return catalog.getPinnedTables().stream()
        .filter(table -> changesBranch && isAudited(table))
        .flatMap(table -> table.readNames.stream())
        .collect(Collectors.toSet());
  }

  @Override
  public String applyAuditBranch(String name) {
    TableSuffix suffix = catalog.findSuffix(name);
    if (suffix != null) {
      return SnapshotRef.MAIN_BRANCH.equals(suffix.findBranch(name))
              && !catalog.hasSnapshotOption(suffix.tableName())
          ? suffix.tableName()
          : name;
    }
    PinnedTables.PinnedTable table = hasAuditBranch() ? catalog.findPinnedTable(name) : null;
    if (table == null || !isAudited(table)) {
      return name;
    }
    table.planned.snapshots.addAuditBranch(auditBranch);
    return TableSuffix.formatBranch(name, auditBranch);
  }

  @Override
  public void checkUnaudited(String name) {
    if ((hasAuditBranch() || !wapId.isEmpty()) && isAudited(getTable(name))) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Table %s has write.wap.enabled, but CREATE TABLE AS would publish its rows to main despite %s; create the table without rows in an earlier job, and use INSERT"
              .formatted(name, wapId.isEmpty() ? "spark.wap.branch" : "spark.wap.id"));
    }
  }

  @Override
  public String removeBranch(String name) {
    TableSuffix suffix = catalog.findSuffix(name);
    return suffix == null || suffix.findBranch(name) == null ? name : suffix.tableName();
  }

  /** Returns where a write of {@code name} goes, given the table before it. */
  BranchWrite resolveBranch(
      String name, PinnedTables.PinnedTable table, TableTarget.WriteMode mode) {
    TableSuffix suffix = catalog.findSuffix(name);
    String branch =
        suffix == null ? SnapshotRef.MAIN_BRANCH : Objects.requireNonNull(suffix.findBranch(name));
    boolean isAudited = isAudited(table) && mode != TableTarget.WriteMode.COMPACT;
    if (mode.definesTable()
        && (suffix != null
            || (isAudited
                && mode == TableTarget.WriteMode.REPLACE
                && !(auditBranch + wapId).isEmpty()))) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "All branches share the definition of %s, so it cannot be created or replaced in a branch or under a WAP id; use INSERT OVERWRITE"
              .formatted(name));
    }
    if (mode == TableTarget.WriteMode.REPLACE) {
      table.planned.snapshots.checkRedefinable(name);
    }
    if (isAudited && !wapId.isEmpty() && !auditBranch.isEmpty()) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "A write of %s cannot have both spark.wap.id (%s) and spark.wap.branch (%s)"
              .formatted(name, wapId, auditBranch));
    }
    return new BranchWrite(
        branch,
        table.planned.snapshots.isAuditBranch(branch),
        isAudited && !wapId.isEmpty() ? wapId : null);
  }

  @Override
  public TableTarget repeatWrite(String name, TableTarget target) {
    PinnedTables.PinnedTable table = getTable(name);
    // The mode may be that of the earlier write.
    BranchWrite branch = resolveBranch(name, table, TableTarget.WriteMode.APPEND);
    table.planned.snapshots.addWrite(name, branch, target.mode());
    return target.withBranch(branch);
  }

  @Override
  public Set<String> applyOperation(String name, SnapshotOperation operation) {
    if (operation instanceof SnapshotOperation.ExpireSnapshots) {
      expiredTableNames.add(name);
    }
    PlannedDefinition planned = tables.addTarget(name);
    // The planner may serve a read of this name from the rows of a branch.
    getTable(name).readNames.add(name.toLowerCase(Locale.ROOT));
    return planned.snapshots.applyOperation(name, operation);
  }

  @Override
  public @Nullable Compaction planCompaction(String name, CompactionRequest request) {
    catalog.checkWritable("table " + name);
    TableMetadata metadata = Objects.requireNonNull(getTable(name).planned.findDefinition());
    CompactionPlanner planner = new CompactionPlanner(name, metadata, request);
    CompactedFiles files =
        planner.selectFiles((IcebergTable) Objects.requireNonNull(catalog.findTable(name, null)));
    if (files == null) {
      return null;
    }
    TableLayout layout = planner.planLayout(files);
    if (!layout.schema().equals(files.getSchema())) {
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "Table %s has the option exclude_columns, so its files cannot be rewritten"
              .formatted(name));
    }
    return new Compaction(
        catalog
            .planWrite(name, TableTarget.WriteMode.COMPACT, layout.schema(), null, false)
            .withLayout(layout),
        files);
  }

  @Override
  public void setResult(CatalogUpdate.ProcedureResult newResult) {
    result = newResult;
  }

  /** Returns null if nothing follows the last commit. */
  @Nullable CatalogUpdate createUpdate(
      @Nullable String warehouse, List<CatalogChange> changes, List<String> exportUris) {
    // The files of a dropped table are left to its removal.
    List<String> expiredNames =
        expiredTableNames.stream()
            .filter(name -> catalog.getWrittenTable(name).planned.findDefinition() != null)
            .toList();
    return changes.isEmpty() && expiredNames.isEmpty() && exportUris.isEmpty() && result == null
        ? null
        : new CatalogUpdate(warehouse, changes, expiredNames, exportUris, result);
  }

  private boolean hasAuditBranch() {
    return !auditBranch.isEmpty() && !auditBranch.equals(SnapshotRef.MAIN_BRANCH);
  }

  private PinnedTables.PinnedTable getTable(String name) {
    return Objects.requireNonNull(catalog.findPinnedTable(removeBranch(name)));
  }

  private static boolean isAudited(PinnedTables.PinnedTable table) {
    TableMetadata metadata = table.planned.findDefinition();
    return metadata != null
        && metadata.propertyAsBoolean(TableProperties.WRITE_AUDIT_PUBLISH_ENABLED, false);
  }
}
