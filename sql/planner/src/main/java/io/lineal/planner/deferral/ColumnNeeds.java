package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.ActiveRows;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.PythonMap;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Says what each operator needs of its input columns. A column that it only passes on can be
 * replaced by a row id.
 */
final class ColumnNeeds {
  private ColumnNeeds() {}

  /** Returns the inputs of {@code node}, which for a shared read is the shared plan. */
  static List<LogicalNode> listProducers(LogicalNode node) {
    return node instanceof SharedRead read ? List.of(read.source().getPlan()) : node.getInputs();
  }

  /**
   * Maps each output column that a lookup above {@code node} could provide to its column in one
   * input. The map is empty if no row id passes the operator.
   */
  static Map<ColumnReference, ColumnReference> findPassedColumns(LogicalNode node, int inputIndex) {
    List<ColumnReference> inputColumns = listProducers(node).get(inputIndex).getColumns();
    return switch (node) {
      case SharedRead read -> Lists.zipToMap(read.columns(), read.sourceColumns());
      case Union union -> Lists.zipToMap(union.columns(), union.inputColumns().get(inputIndex));
      case Project project -> {
        Map<ColumnReference, ColumnReference> passed = new LinkedHashMap<>();
        for (Assignment assignment : project.assignments()) {
          if (assignment.expression() instanceof ColumnReference source) {
            passed.put(assignment.column(), source);
          }
        }
        yield passed;
      }
      // Any row of a group has its keys, except that the key is 0.0 where a row may have -0.0.
      case Aggregate aggregate ->
          mapToThemselves(
              Lists.filter(aggregate.keys(), key -> !key.type().containsFloatingPoint()));
      case Join join ->
          mapToThemselves(
              inputIndex == 0 || join.kind().emitsRightColumns() ? inputColumns : List.of());
      case Window window ->
          mapToThemselves(
              window.breaksTies() && window.partitionKeys().isEmpty() ? List.of() : inputColumns);
      case TopN top -> mapToThemselves(top.partitionKeys().isEmpty() ? List.of() : inputColumns);
      case Repartition repartition ->
          mapToThemselves(repartition.partitionCount() == 1 ? List.of() : inputColumns);
      case RowLookup lookup ->
          mapToThemselves(Lists.filter(inputColumns, lookup.columns()::contains));
      case Filter _, Explode _, Expand _, BroadcastHint _ -> mapToThemselves(inputColumns);
      // A lookup would undo the order, and a Python function gets whole rows.
      case Sort _, Limit _, PythonMap _, ActiveRows _ -> Map.of();
      case Scan _, SourceRead _, Values _, Range _ -> Map.of();
    };
  }

  /**
   * Returns the input columns whose values {@code node} needs. A digest can replace a group key.
   */
  static Set<ColumnReference> findExaminedColumns(LogicalNode node) {
    return Expressions.getColumns(
        switch (node) {
          case Project project ->
              Lists.filter(project.getExpressions(), value -> !(value instanceof ColumnReference));
          case Aggregate aggregate ->
              Lists.<Aggregation, Expression>flatMap(
                  aggregate.aggregations(), Aggregation::getInputColumns);
          case Union _ -> List.<Expression>of();
          default -> node.getExpressions();
        });
  }

  /** Returns whether {@code node} has NULL in place of some rows of an input. */
  static boolean padsRows(LogicalNode node, int inputIndex) {
    return node instanceof Join join
        && (join.kind() == JoinKind.FULL || (inputIndex == 1 && join.kind() != JoinKind.INNER));
  }

  /** Returns whether each row of an input gives at least one output row. */
  static boolean keepsAllRows(LogicalNode node, int inputIndex) {
    return switch (node) {
      case Join join ->
          inputIndex == 0
              && Set.of(JoinKind.LEFT, JoinKind.MARK, JoinKind.SINGLE).contains(join.kind());
      case Explode explode -> explode.outer();
      case Project _, SharedRead _, Window _, Expand _, Repartition _, BroadcastHint _ -> true;
      default -> false;
    };
  }

  /** Returns whether the query has chosen the tasks of the rows, which a lookup would change. */
  static boolean isArranged(LogicalNode node) {
    return switch (node) {
      case Repartition _ -> true;
      case Project _, Filter _, Explode _, SharedRead _ ->
          isArranged(listProducers(node).getFirst());
      default -> false;
    };
  }

  private static Map<ColumnReference, ColumnReference> mapToThemselves(
      List<ColumnReference> columns) {
    return Lists.zipToMap(columns, columns);
  }
}
