package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.ColumnRegistry;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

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

  /** Notes that {@code name} in the script has resolved to {@code column}. */
  void addReference(String name, ColumnReference column, ColumnRegistry registry) {
    Deque<ColumnReference> pending = new ArrayDeque<>(List.of(column));
    while (!pending.isEmpty()) {
      ColumnReference current = pending.pop();
      if (registry.getName(current).equalsIgnoreCase(name) && visitedColumns.add(current)) {
        TableColumn scanned = scannedColumns.get(current);
        if (scanned != null) {
          scanned.table().confirmColumnName(scanned.index());
        }
        pending.addAll(registry.getSourceColumns(current));
      }
    }
  }
}
