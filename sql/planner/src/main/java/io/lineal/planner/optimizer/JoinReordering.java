package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds each tree of inner joins, and replaces it by the cheapest order of its inputs. */
record JoinReordering(Estimator estimator, long broadcastThreshold) {
  LogicalNode reorderJoins(LogicalNode plan) {
    if (plan instanceof Join join && join.kind() == JoinKind.SEMI) {
      LogicalNode pushed = pushSemiJoin(join, join.left());
      if (pushed != null) {
        return reorderJoins(pushed);
      }
    }
    if (!isInnerJoin(plan)) {
      return plan.mapInputs(this::reorderJoins);
    }
    List<LogicalNode> inputs = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    Map<ColumnReference, Expression> aliases = new HashMap<>();
    flattenJoins(plan, inputs, conditions, aliases);
    LogicalNode best = joinInputs(Lists.map(inputs, this::reorderJoins), conditions);
    List<ColumnReference> columns = plan.getColumns();
    return Plans.renameColumns(
        best,
        Lists.map(columns, column -> Expressions.substituteColumns(column, aliases)),
        columns);
  }

  /**
   * Only the last join raises the errors of conditions other than keys, because it may remove any
   * row.
   */
  private Join joinInputs(List<LogicalNode> inputs, List<Expression> conditions) {
    List<Expression> late =
        Lists.filter(
            conditions,
            condition -> Fallibility.canFail(condition) && !EquiCondition.isKeyEquality(condition));
    List<Expression> early =
        Lists.map(
            Lists.filter(
                conditions, condition -> !Expressions.isCall(condition, Fallibility.RECHECK)),
            condition ->
                late.contains(condition) ? Fallibility.createPrefilter(condition) : condition);
    Join last =
        (Join) new JoinEnumerator(inputs, early, estimator, broadcastThreshold).findBestPlan();
    List<Expression> result = new ArrayList<>(last.conditions());
    for (Expression condition : late) {
      boolean firstEvaluation = result.remove(Fallibility.createPrefilter(condition));
      result.add(firstEvaluation ? condition : Fallibility.createRecheck(condition));
    }
    return last.with(last.left(), last.right(), result);
  }

  private static boolean isInnerJoin(LogicalNode plan) {
    return plan instanceof Join join
        && join.kind() == JoinKind.INNER
        && !Plans.hasVolatileCall(join);
  }

  /**
   * Returns whether {@code plan} is an inner join below projections that only select and rename.
   */
  private static boolean isJoinTree(LogicalNode plan) {
    return plan instanceof Project project
        ? project.getExpressions().stream().allMatch(ColumnReference.class::isInstance)
            && isJoinTree(project.input())
        : isInnerJoin(plan);
  }

  private static void flattenJoins(
      LogicalNode plan,
      List<LogicalNode> inputs,
      List<Expression> conditions,
      Map<ColumnReference, Expression> aliases) {
    if (!isJoinTree(plan)) {
      inputs.add(plan);
      return;
    }
    plan.getInputs().forEach(input -> flattenJoins(input, inputs, conditions, aliases));
    if (plan instanceof Project project) {
      project
          .assignments()
          .forEach(
              item ->
                  aliases.put(
                      item.column(), Expressions.substituteColumns(item.expression(), aliases)));
    } else {
      plan.getExpressions()
          .forEach(condition -> conditions.add(Expressions.substituteColumns(condition, aliases)));
    }
  }

  /**
   * Moves a semi join onto the one input of a join tree that it tests, if its own input is smaller.
   */
  private @Nullable LogicalNode pushSemiJoin(Join semiJoin, LogicalNode tree) {
    if (!isJoinTree(tree) || Plans.hasVolatileCall(semiJoin)) {
      return null;
    }
    List<LogicalNode> inputs = new ArrayList<>();
    List<Expression> conditions = new ArrayList<>();
    Map<ColumnReference, Expression> aliases = new HashMap<>();
    flattenJoins(tree, inputs, conditions, aliases);
    List<Expression> tests =
        Lists.map(
            semiJoin.conditions(), condition -> Expressions.substituteColumns(condition, aliases));
    Set<ColumnReference> tested = Expressions.getColumns(tests);
    semiJoin.right().getColumns().forEach(tested::remove);
    List<Integer> candidates =
        Lists.findIndexes(inputs, input -> input.getColumns().containsAll(tested));
    if (candidates.size() != 1 || !tests.stream().allMatch(Predicates::isComparison)) {
      return null;
    }
    LogicalNode target = inputs.get(candidates.getFirst());
    if (estimator.estimateSize(semiJoin.right()).rowCount()
        > estimator.estimateSize(target).rowCount() / 2) {
      return null;
    }
    inputs.set(candidates.getFirst(), semiJoin.with(target, semiJoin.right(), tests));
    LogicalNode product = inputs.getFirst();
    for (int i = 1; i < inputs.size(); i++) {
      product =
          new Join(
              JoinKind.INNER,
              product,
              inputs.get(i),
              i == inputs.size() - 1 ? conditions : List.of());
    }
    List<ColumnReference> columns = tree.getColumns();
    return Plans.renameColumns(
        product,
        Lists.map(columns, column -> Expressions.substituteColumns(column, aliases)),
        columns);
  }
}
