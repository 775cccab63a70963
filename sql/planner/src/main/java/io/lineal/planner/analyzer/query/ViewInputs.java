package io.lineal.planner.analyzer.query;

import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/**
 * Gives the columns of a view's inputs the order that they had when the view was defined, because
 * UNION, a column list and ORDER BY 1 use the positions of a star's columns.
 */
final class ViewInputs {
  /** {@code table} is null for a view. */
  private record Input(List<String> names, Catalog.@Nullable Table table) {
    boolean hasMovedSince(List<String> pastNames) {
      List<Integer> indexes = ViewColumns.findOriginalOrder(pastNames, names);
      return IntStream.range(0, indexes.size()).anyMatch(i -> indexes.get(i) != i);
    }

    /** Returns null if the table has never had its columns in another order. */
    @Nullable List<String> findOtherOrder() {
      return table == null
          ? null
          : table.listPastColumnNames().stream()
              .filter(this::hasMovedSince)
              .findFirst()
              .orElse(null);
    }
  }

  /** The column names of two operands of a set operation, in lower case. */
  private record OperandPair(List<String> left, List<String> right) {
    boolean hasEqualNames() {
      return left.equals(right);
    }

    boolean hasPermutedName() {
      return IntStream.range(0, Math.min(left.size(), right.size()))
          .anyMatch(i -> !left.get(i).equals(right.get(i)) && right.contains(left.get(i)));
    }
  }

  private final Map<String, List<String>> originalNames = new TreeMap<>();
  private final Map<String, Input> inputs = new TreeMap<>();
  private final List<OperandPair> operandPairs = new ArrayList<>();
  private final boolean recordsNames;

  /** Creates the inputs of a view that the script defines, whose first analysis gives the order. */
  ViewInputs() {
    this.recordsNames = true;
  }

  ViewInputs(Map<String, List<String>> storedNames) {
    this.recordsNames = false;
    originalNames.putAll(storedNames);
  }

  Map<String, List<String>> getOriginalNames() {
    return new TreeMap<>(originalNames);
  }

  Relation restoreColumnOrder(String key, Relation rows, Catalog.@Nullable Table table) {
    Input input = new Input(rows.getNames(), table);
    inputs.put(key, input);
    if (recordsNames) {
      originalNames.putIfAbsent(key, input.names());
    }
    List<String> names = originalNames.get(key);
    return names == null || !input.hasMovedSince(names)
        ? rows
        : new Relation(
            rows.plan(),
            Lists.select(
                rows.getVisibleColumns(), ViewColumns.findOriginalOrder(names, input.names())));
  }

  void addSetOperation(List<Relation> operands) {
    List<List<String>> names =
        Lists.map(operands, rows -> Lists.map(rows.getNames(), n -> n.toLowerCase(Locale.ROOT)));
    names.forEach(operand -> operandPairs.add(new OperandPair(names.getFirst(), operand)));
  }

  /**
   * Runs {@code analysis} of a view's query. If the view's author has stored no order, the tables'
   * histories at {@code definitionTimeMillis} give it.
   */
  Relation analyzeQuery(
      SqlIdentifier viewName, @Nullable Long definitionTimeMillis, Supplier<Relation> analysis) {
    operandPairs.clear();
    inputs.clear();
    Relation rows = analysis.get();
    if (definitionTimeMillis == null
        || !originalNames.isEmpty()
        || inputs.values().stream().allMatch(input -> input.findOtherOrder() == null)) {
      return rows;
    }
    try {
      return analyzeInPastOrder(viewName, definitionTimeMillis, analysis, rows);
    } finally {
      originalNames.clear();
    }
  }

  private Relation analyzeInPastOrder(
      SqlIdentifier viewName, long timeMillis, Supplier<Relation> analysis, Relation currentRows) {
    List<OperandPair> currentPairs = List.copyOf(operandPairs);
    boolean isPermuted = currentPairs.stream().anyMatch(OperandPair::hasPermutedName);
    List<String> uncertainKeys = new ArrayList<>();
    for (Map.Entry<String, Input> entry : inputs.entrySet()) {
      Input input = entry.getValue();
      List<String> names = input.table() == null ? null : input.table().findColumnNames(timeMillis);
      // An input without a history may have been reordered like the others.
      if (names == null && !isPermuted) {
        return currentRows;
      }
      List<String> otherNames = input.findOtherOrder();
      if (names != null && input.hasMovedSince(names)) {
        originalNames.put(entry.getKey(), names);
      } else if (names == null && otherNames != null) {
        originalNames.put(entry.getKey(), otherNames);
        uncertainKeys.add(entry.getKey());
      }
    }
    if (originalNames.isEmpty()) {
      return currentRows;
    }
    operandPairs.clear();
    Relation pastRows = analysis.get();
    if (uncertainKeys.isEmpty()) {
      // A column may have been moved in order to align the operands.
      return hasEqualNames(currentPairs) && !hasEqualNames(operandPairs) ? currentRows : pastRows;
    }
    if (operandPairs.containsAll(Lists.filter(currentPairs, OperandPair::hasPermutedName))) {
      return currentRows;
    }
    throw SqlErrors.createInvalid(
        viewName,
        "View '%s' matches columns by position, but those of %s have been reordered, and the metadata no longer shows their order at its definition; define it again"
            .formatted(Namespace.getKey(viewName), uncertainKeys));
  }

  private static boolean hasEqualNames(List<OperandPair> pairs) {
    return pairs.stream().allMatch(OperandPair::hasEqualNames);
  }
}
