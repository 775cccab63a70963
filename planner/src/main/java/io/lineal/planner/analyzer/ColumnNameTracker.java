package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.ColumnRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Tells each table which of its column names the script uses, also through views and subqueries.
 */
final class ColumnNameTracker {
  private record TableColumn(Catalog.Table table, int index) {}

  private final Map<ColumnReference, TableColumn> scannedColumns = new HashMap<>();
  private final Set<ColumnReference> visitedColumns = new HashSet<>();

  /** {@code columns} has one entry per field of the table's schema. */
  void addScan(Catalog.Table table, List<ColumnReference> columns) {
    for (int i = 0; i < columns.size(); i++) {
      scannedColumns.put(columns.get(i), new TableColumn(table, i));
    }
  }

  /** Notes that the script takes all of {@code columns} but some, as in {@code * EXCEPT}. */
  void addOpenSelection(List<ColumnReference> columns, ColumnRegistry registry) {
    IdentityHashMap<Catalog.Table, Set<Integer>> indexesByTable = new IdentityHashMap<>();
    Set<ColumnReference> visited = new HashSet<>();
    for (ColumnReference column : columns) {
      visitSources(
          registry.getName(column),
          column,
          registry,
          visited,
          scanned ->
              indexesByTable
                  .computeIfAbsent(scanned.table(), _ -> new HashSet<>())
                  .add(scanned.index()));
    }
    indexesByTable.forEach(
        (table, indexes) -> {
          if (indexes.size() == table.getSchema().size()) {
            table.requireAllColumns();
          }
        });
  }

  /** Notes that {@code name} in the script has resolved to {@code column}. */
  void addReference(String name, ColumnReference column, ColumnRegistry registry) {
    visitSources(
        name,
        column,
        registry,
        visitedColumns,
        scanned -> scanned.table().confirmColumnName(scanned.index()));
  }

  /** Visits the tables' columns from which {@code column} derives under the same {@code name}. */
  private void visitSources(
      String name,
      ColumnReference column,
      ColumnRegistry registry,
      Set<ColumnReference> visited,
      Consumer<TableColumn> visitor) {
    Deque<ColumnReference> pending = new ArrayDeque<>(List.of(column));
    while (!pending.isEmpty()) {
      ColumnReference current = pending.pop();
      if (registry.getName(current).equalsIgnoreCase(name) && visited.add(current)) {
        TableColumn scanned = scannedColumns.get(current);
        if (scanned != null) {
          visitor.accept(scanned);
        }
        pending.addAll(registry.getSourceColumns(current));
      }
    }
  }
}
