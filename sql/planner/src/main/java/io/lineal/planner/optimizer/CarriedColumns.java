package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.statistics.Estimate;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the columns of a plan that are unchanged values of one row of a Parquet table. */
final class CarriedColumns {
  /**
   * The way from a plan down to a scan. Columns with the same route come from the same row.
   *
   * @param inputIndexes the input to follow at each operator
   */
  record Route(List<Integer> inputIndexes, RowSource source) {}

  private record Source(Route route, int field) {}

  private final Function<LogicalNode, @Nullable RowSource> findSource;

  CarriedColumns(Function<LogicalNode, @Nullable RowSource> findSource) {
    this.findSource = findSource;
  }

  /**
   * Returns the route of the most bytes with its columns by table field, or null if none exists.
   */
  Map.@Nullable Entry<Route, Map<Integer, ColumnReference>> findWidestRoute(
      LogicalNode plan, Estimate size) {
    return findRoutes(plan).entrySet().stream()
        .filter(entry -> !repeatsRows(entry.getKey(), size))
        .max(Comparator.comparingDouble(entry -> size.getRowWidth(entry.getValue().values())))
        .orElse(null);
  }

  /** Returns each route with its columns by table field. */
  Map<Route, Map<Integer, ColumnReference>> findRoutes(LogicalNode plan) {
    Map<ColumnReference, Source> sources = new LinkedHashMap<>();
    traceColumns(plan, Lists.zipToMap(plan.getColumns(), plan.getColumns()), List.of(), sources);
    Map<Route, Map<Integer, ColumnReference>> columnsByRoute = new LinkedHashMap<>();
    sources.forEach(
        (column, source) ->
            columnsByRoute
                .computeIfAbsent(source.route(), _ -> new TreeMap<>())
                .putIfAbsent(source.field(), column));
    return columnsByRoute;
  }

  /** A lookup in a dimension table would send all rows of a frequent key to one task. */
  private static boolean repeatsRows(Route route, Estimate size) {
    return size.rowCount()
        > 2.0
            * RowSource.listScans(route.source().getPlan()).stream()
                .mapToLong(scan -> scan.table().estimateRowCount())
                .sum();
  }

  /**
   * @param aliases for each traced column, the column of {@code plan} that has its value
   */
  private void traceColumns(
      LogicalNode plan,
      Map<ColumnReference, ColumnReference> aliases,
      List<Integer> route,
      Map<ColumnReference, Source> sources) {
    if (aliases.isEmpty()) {
      return;
    }
    RowSource source = findSource.apply(plan);
    if (source != null) {
      // A source that is the whole plan has no shuffle to avoid.
      if (!route.isEmpty() || source.hasSelection()) {
        aliases.forEach(
            (column, alias) ->
                sources.put(
                    column,
                    new Source(new Route(route, source), source.getColumns().indexOf(alias))));
      }
      return;
    }
    List<LogicalNode> inputs =
        plan instanceof SharedRead read ? List.of(read.source().getPlan()) : plan.getInputs();
    for (int i = 0; i < inputs.size(); i++) {
      Map<ColumnReference, ColumnReference> passed = findPassedColumns(plan, i);
      Map<ColumnReference, ColumnReference> inputAliases = new LinkedHashMap<>(aliases);
      inputAliases.values().retainAll(passed.keySet());
      inputAliases.replaceAll((_, alias) -> passed.getOrDefault(alias, alias));
      traceColumns(inputs.get(i), inputAliases, Lists.append(route, i), sources);
    }
  }

  /** Maps each output column that can be replaced by a row id to its column in an input. */
  private static Map<ColumnReference, ColumnReference> findPassedColumns(
      LogicalNode plan, int inputIndex) {
    return switch (plan) {
      case SharedRead read -> Lists.zipToMap(read.columns(), read.sourceColumns());
      case Project project -> {
        Map<ColumnReference, ColumnReference> passed = new LinkedHashMap<>();
        project
            .getDefinitions()
            .forEach(
                (column, definition) -> {
                  if (definition instanceof ColumnReference source) {
                    passed.put(column, source);
                  }
                });
        yield passed;
      }
      // A group's key is 0.0 where its row may have -0.0.
      case Aggregate aggregate ->
          createIdentities(
              Lists.filter(aggregate.keys(), key -> !key.type().containsFloatingPoint()));
      // A side that the join pads with NULL has no row id.
      case Join join when join.kind() != JoinKind.FULL && inputIndex == 0 ->
          createIdentities(join.left().getColumns());
      case Join join when join.kind() == JoinKind.INNER ->
          createIdentities(join.right().getColumns());
      // Ties are broken by the values of all columns, here and in TopN and ordered LIMIT.
      case Window window
          when window.functions().stream().noneMatch(WindowFunction::dependsOnTieOrder) ->
          createIdentities(window.input().getColumns());
      case Filter _, Explode _, Expand _, BroadcastHint _ ->
          createIdentities(plan.getInputs().getFirst().getColumns());
      case Repartition repartition when !repartition.keys().isEmpty() ->
          createIdentities(repartition.input().getColumns());
      default -> Map.of();
    };
  }

  private static Map<ColumnReference, ColumnReference> createIdentities(
      List<ColumnReference> columns) {
    return Lists.zipToMap(columns, columns);
  }
}
