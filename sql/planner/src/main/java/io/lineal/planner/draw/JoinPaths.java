package io.lineal.planner.draw;

import com.google.common.collect.Maps;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.SharedPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Tells the inputs of a self-join apart, whose columns have equal value numbers. */
final class JoinPaths {
  private final Map<SharedPlan, Map<ColumnReference, String>> pathsByPlan = new HashMap<>();

  /**
   * Returns for each column of {@code plan} a letter per join, for the input that it comes from. A
   * column that derives from several inputs, or from none, has no entry.
   */
  Map<ColumnReference, String> findPaths(LogicalNode plan) {
    return switch (plan) {
      case Project project ->
          mapPaths(project.getColumns(), project.getExpressions(), findPaths(project.input()));
      case Union union ->
          mapPaths(
              union.columns(),
              union.inputColumns().getFirst(),
              findPaths(union.inputs().getFirst()));
      case SharedRead read -> {
        Map<ColumnReference, String> paths = pathsByPlan.get(read.source());
        if (paths == null) {
          paths = findPaths(read.source().getPlan());
          pathsByPlan.put(read.source(), paths);
        }
        yield mapPaths(read.columns(), read.sourceColumns(), paths);
      }
      case Join join when join.kind().emitsRightColumns() -> {
        Map<ColumnReference, String> paths = new HashMap<>();
        findPaths(join.left()).forEach((column, path) -> paths.put(column, "L" + path));
        findPaths(join.right()).forEach((column, path) -> paths.put(column, "R" + path));
        yield paths;
      }
      default ->
          plan.getInputs().isEmpty()
              ? Maps.toMap(plan.getColumns(), _ -> "")
              : findPaths(plan.getInputs().getFirst());
    };
  }

  /** Returns the part of {@code plan} that has all its joins and their conditions. */
  static LogicalNode findStart(LogicalNode plan) {
    return switch (plan) {
      case SharedRead read -> findStart(read.source().getPlan());
      case Join _, Filter _ -> plan;
      default -> plan.getInputs().isEmpty() ? plan : findStart(plan.getInputs().getFirst());
    };
  }

  private static Map<ColumnReference, String> mapPaths(
      List<ColumnReference> columns,
      List<? extends Expression> sources,
      Map<ColumnReference, String> inputPaths) {
    Map<ColumnReference, String> paths = new HashMap<>();
    for (int i = 0; i < columns.size(); i++) {
      List<String> sourcePaths =
          Expressions.getColumns(sources.get(i)).stream()
              .map(inputPaths::get)
              .filter(Objects::nonNull)
              .distinct()
              .toList();
      if (sourcePaths.size() == 1) {
        paths.put(columns.get(i), sourcePaths.getFirst());
      }
    }
    return paths;
  }
}
