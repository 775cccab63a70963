package io.lineal.planner.analyzer.query;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** The columns that an expression can name: those of its FROM clause, then of enclosing queries. */
public record Scope(List<NamedColumn> columns, @Nullable Scope outer) {
  public static final Scope EMPTY = new Scope(List.of(), null);

  /** Searches this scope only. Throws if the name is ambiguous. */
  public @Nullable ColumnReference findColumn(
      @Nullable String qualifier, String name, SqlNode node) {
    List<NamedColumn> matches = listMatches(qualifier, name);
    if (matches.size() > 1) {
      throw SqlErrors.createInvalid(
          node,
          "Column '%s' is ambiguous; it can be any of %s".formatted(name, formatNames(matches)));
    }
    return matches.isEmpty() ? null : matches.getFirst().column();
  }

  public List<NamedColumn> listMatches(@Nullable String qualifier, String name) {
    List<NamedColumn> matches =
        Lists.filter(
            columns,
            column -> column.name().equalsIgnoreCase(name) && column.isVisibleWith(qualifier));
    if (matches.size() > 1
        && matches.stream().allMatch(match -> match.column().equals(matches.getFirst().column()))) {
      // A DataFrame can select one column twice.
      return matches.subList(0, 1);
    }
    if (matches.size() < 2 || qualifier == null) {
      return matches;
    }
    // As in Spark, the DataFrame that is an input itself precedes one that another input has read.
    List<NamedColumn> direct =
        Lists.filter(matches, column -> column.planIds().isLatest(qualifier));
    return direct.isEmpty() ? skipSetOperations(matches, qualifier) : direct;
  }

  /** Returns the columns of {@code qualifier.*}, or of {@code *} for null. */
  public List<NamedColumn> expandStar(@Nullable String qualifier, SqlNode node) {
    List<NamedColumn> matches = Lists.filter(columns, column -> column.isVisibleWith(qualifier));
    if (qualifier != null && Frame.isStepId(qualifier)) {
      return selectOutput(matches, qualifier, node);
    }
    // In Spark, alias.* starts with the keys that USING has hidden.
    matches.sort(Comparator.comparing(column -> !column.qualifiedOnly()));
    return matches;
  }

  /**
   * As in Spark, {@code df["*"]} has the columns of {@code df} in their order, from the only input
   * that still has all of them. An aggregation of {@code df}, for example, has only some.
   */
  private static List<NamedColumn> selectOutput(
      List<NamedColumn> matches, String stepId, SqlNode node) {
    Map<List<String>, Map<Integer, NamedColumn>> columnsByPath = new HashMap<>();
    int columnCount = 0;
    for (NamedColumn column : matches) {
      PlanIds.Origin origin = Objects.requireNonNull(column.planIds().findOrigin(stepId));
      columnCount = origin.output().columnCount();
      columnsByPath
          .computeIfAbsent(origin.rightJoinIds(), _ -> new TreeMap<>())
          .putIfAbsent(origin.output().index(), column);
    }
    List<NamedColumn> complete = new ArrayList<>();
    for (Map<Integer, NamedColumn> input : columnsByPath.values()) {
      complete.addAll(input.size() == columnCount ? input.values() : List.of());
    }
    List<NamedColumn> output = skipSetOperations(complete, stepId);
    if (output.isEmpty() || output.size() > columnCount) {
      throw SqlErrors.createInvalid(
          node,
          output.isEmpty()
              ? "The star of a DataFrame needs all of its columns, but it is no input, or one was replaced or dropped since; use \"*\", or list the columns"
              : "The star of a DataFrame is ambiguous, because several inputs have its columns; give each input an alias, and select \"alias.*\"");
    }
    return output;
  }

  /** Spark finds no DataFrame below a union, so such a column is only the last resort. */
  private static List<NamedColumn> skipSetOperations(List<NamedColumn> matches, String qualifier) {
    List<NamedColumn> preferred =
        Lists.filter(matches, column -> !column.planIds().passesSetOperation(qualifier));
    return preferred.isEmpty() ? matches : preferred;
  }

  /** Returns the columns that a DataFrame step has emitted, in this scope and those around it. */
  Scope selectStep(String stepId) {
    return new Scope(
        Lists.filter(
            columns, column -> column.qualifiedOnly() || column.planIds().contains(stepId)),
        outer == null ? null : outer.selectStep(stepId));
  }

  boolean containsColumn(ColumnReference column) {
    return columns.stream().anyMatch(candidate -> candidate.column().equals(column))
        || (outer != null && outer.containsColumn(column));
  }

  public LinealException createUnknownColumnError(String name, SqlNode node) {
    String[] parts = name.split("\\.", 2);
    if (parts.length == 2 && Frame.isStepId(parts[0])) {
      return SqlErrors.createInvalid(
          node,
          "Column '%s' does not exist here: its DataFrame is no input, or the column was replaced or dropped since. The columns are %s"
              .formatted(parts[1], formatNames(columns)));
    }
    return SqlErrors.createInvalid(
        node,
        "Column '%s' does not exist; the columns are %s".formatted(name, formatNames(columns)));
  }

  private static List<String> formatNames(List<NamedColumn> candidates) {
    return Lists.map(
        candidates,
        column ->
            column.qualifier() == null ? column.name() : column.qualifier() + "." + column.name());
  }
}
