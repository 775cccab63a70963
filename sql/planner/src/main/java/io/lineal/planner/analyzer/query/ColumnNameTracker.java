package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.ColumnRegistry;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Tells each table which of its column names the script uses, also through views and subqueries.
 */
public final class ColumnNameTracker {
  private record TableColumn(Catalog.Table table, int index, List<ColumnReference> scan) {}

  private final Map<ColumnReference, TableColumn> scannedColumns = new HashMap<>();
  private final Set<ColumnReference> visitedColumns = new HashSet<>();
  private final Set<ColumnReference> omittedColumns = new HashSet<>();
  private final Map<String, Set<String>> oldNamesByNewName =
      new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  /** {@code columns} has one entry per field of the table's schema. */
  void addScan(Catalog.Table table, List<ColumnReference> columns) {
    for (int i = 0; i < columns.size(); i++) {
      scannedColumns.put(columns.get(i), new TableColumn(table, i, columns));
    }
  }

  /** Notes that the script takes all columns but {@code omitted}, as in {@code * EXCEPT}. */
  void addOmissions(Collection<ColumnReference> omitted, ColumnRegistry registry) {
    for (ColumnReference column : omitted) {
      // A renamed column has another name than its source.
      visitSources(
          _ -> true,
          column,
          registry,
          omittedColumns,
          scanned -> scanned.table().omitColumn(scanned.index()));
    }
  }

  /** Notes a rename that had no effect, because its input lacks {@code oldName}. */
  public void addSkippedRename(String oldName, String newName) {
    oldNamesByNewName.computeIfAbsent(newName, _ -> new HashSet<>()).add(oldName);
  }

  /**
   * Notes that the script relies on the absence of {@code names} from the relation with {@code
   * columns}. That concerns each scan whose further columns would have reached the relation: all of
   * its known ones have, or were omitted by name.
   */
  void addAbsences(List<String> names, List<ColumnReference> columns, ColumnRegistry registry) {
    Set<String> allNames = new HashSet<>();
    for (Deque<String> pending = new ArrayDeque<>(names); !pending.isEmpty(); ) {
      String name = pending.pop();
      if (allNames.add(name)) {
        pending.addAll(oldNamesByNewName.getOrDefault(name, Set.of()));
      }
    }
    Set<ColumnReference> sources = new HashSet<>();
    Map<ColumnReference, TableColumn> scansByFirstColumn = new HashMap<>();
    for (ColumnReference column : columns) {
      visitSources(
          _ -> true,
          column,
          registry,
          sources,
          scanned -> scansByFirstColumn.put(scanned.scan().getFirst(), scanned));
    }
    for (TableColumn scanned : scansByFirstColumn.values()) {
      if (scanned.scan().stream()
          .allMatch(column -> sources.contains(column) || omittedColumns.contains(column))) {
        allNames.forEach(scanned.table()::assumeAbsent);
      }
    }
  }

  /** Notes that {@code name} in the script has resolved to {@code column}. */
  void addReference(String name, ColumnReference column, ColumnRegistry registry) {
    visitSources(
        name::equalsIgnoreCase,
        column,
        registry,
        visitedColumns,
        scanned -> scanned.table().confirmColumnName(scanned.index()));
  }

  /** Visits the tables' columns from which {@code column} derives under matching names. */
  private void visitSources(
      Predicate<String> nameFilter,
      ColumnReference column,
      ColumnRegistry registry,
      Set<ColumnReference> visited,
      Consumer<TableColumn> visitor) {
    Deque<ColumnReference> pending = new ArrayDeque<>(List.of(column));
    while (!pending.isEmpty()) {
      ColumnReference current = pending.pop();
      if (nameFilter.test(registry.getName(current)) && visited.add(current)) {
        TableColumn scanned = scannedColumns.get(current);
        if (scanned != null) {
          visitor.accept(scanned);
        }
        pending.addAll(registry.getSourceColumns(current));
      }
    }
  }
}
