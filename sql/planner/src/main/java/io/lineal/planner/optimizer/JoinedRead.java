package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A read of a shared plan that is an input of a join.
 *
 * @param other the join's other input
 * @param keys the equalities that reject NULL: a column of the shared plan on the left, and one of
 *     {@code other} on the right
 * @param preservedColumns the shared plan's columns that the query reads from rows without a match;
 *     null if the join drops those rows
 */
record JoinedRead(
    Join join,
    SharedRead read,
    LogicalNode other,
    List<EquiCondition> keys,
    @Nullable List<ColumnReference> preservedColumns) {
  /** Returns the reads of {@code shared} in {@code plan} that are inputs of suitable joins. */
  static List<JoinedRead> findAll(LogicalNode plan, SharedPlan shared) {
    List<JoinedRead> reads = new ArrayList<>();
    collectReads(plan, plan.getColumns(), shared, reads);
    return reads;
  }

  private static void collectReads(
      LogicalNode plan,
      Collection<ColumnReference> required,
      SharedPlan shared,
      List<JoinedRead> reads) {
    // A NULL key gives IN another result than a key without a match.
    if (plan instanceof Join join
        && join.kind() != JoinKind.FULL
        && join.membership() == null
        && !Plans.hasVolatileCall(join)) {
      addRead(join, true, required, shared, reads);
      addRead(join, false, required, shared, reads);
    }
    for (LogicalNode input : plan.getInputs()) {
      collectReads(
          input,
          plan instanceof Project
              ? Expressions.getColumns(plan.getExpressions())
              : input.getColumns(),
          shared,
          reads);
    }
  }

  private static void addRead(
      Join join,
      boolean isLeft,
      Collection<ColumnReference> required,
      SharedPlan shared,
      List<JoinedRead> reads) {
    boolean isPreserved = isLeft && join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI;
    LogicalNode input = isLeft ? join.left() : join.right();
    if (!((isPreserved ? input : skipFilters(input)) instanceof SharedRead read)
        || !read.source().equals(shared)) {
      return;
    }
    Map<ColumnReference, ColumnReference> sources =
        Lists.zipToMap(read.columns(), read.sourceColumns());
    List<EquiCondition> keys = new ArrayList<>();
    for (EquiCondition condition : EquiCondition.findAll(join)) {
      EquiCondition key = isLeft ? condition : condition.swapSides();
      if (!key.nullSafe()
          && key.left() instanceof ColumnReference
          && key.right() instanceof ColumnReference) {
        keys.add(
            new EquiCondition(
                Expressions.substituteColumns(key.left(), sources), key.right(), false));
      }
    }
    reads.add(
        new JoinedRead(
            join,
            read,
            isLeft ? join.right() : join.left(),
            keys,
            isPreserved
                ? Lists.select(
                    read.sourceColumns(), Lists.findIndexes(read.columns(), required::contains))
                : null));
  }

  /** Skips the operators that only remove rows or columns, and that accept any values. */
  private static LogicalNode skipFilters(LogicalNode plan) {
    return switch (plan) {
      case Filter filter
          when !Plans.hasVolatileCall(filter)
              && filter.conjuncts().stream().noneMatch(Fallibility::canFail) ->
          skipFilters(filter.input());
      case Project project when project.getDefinedColumns().isEmpty() ->
          skipFilters(project.input());
      default -> plan;
    };
  }

  /** Returns whether a row matches here only if {@code source} has its value of {@code key}. */
  boolean isLimitedBy(JoinedRead source, EquiCondition key) {
    return keys.stream()
        .anyMatch(
            own ->
                own.left().equals(key.left())
                    && source.containsValues(key, other, (ColumnReference) own.right()));
  }

  /** Returns whether {@code column} of {@code plan} is NULL or a value of {@code key.right()}. */
  private boolean containsValues(EquiCondition key, LogicalNode plan, ColumnReference column) {
    if (plan.equals(other)) {
      return column.equals(key.right());
    }
    boolean emitsOnlyMatches = preservedColumns == null;
    if (plan.equals(join) && emitsOnlyMatches && read.columns().contains(column)) {
      return read.sourceColumns().get(read.columns().indexOf(column)).equals(key.left());
    }
    if (plan instanceof Project project) {
      return project.getDefinitions().get(column) instanceof ColumnReference source
          && containsValues(key, project.input(), source);
    }
    return !plan.getDefinedColumns().contains(column)
        && plan.getInputs().stream()
            .anyMatch(
                input -> input.getColumns().contains(column) && containsValues(key, input, column));
  }
}
