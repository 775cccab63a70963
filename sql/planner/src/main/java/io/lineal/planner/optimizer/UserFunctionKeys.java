package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PythonFunction;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Computes a join key that calls a deterministic user function as a column of its join input. No
 * other rule moves such a call, so the join would otherwise be a cross product.
 */
record UserFunctionKeys(ColumnRegistry registry) {
  LogicalNode rewritePlan(LogicalNode node) {
    List<Expression> conjuncts =
        new ArrayList<>(
            switch (node) {
              case Filter filter -> filter.conjuncts();
              case Join join -> join.conditions();
              default -> List.of();
            });
    LogicalNode plan = node;
    for (int i = 0; i < conjuncts.size(); i++) {
      if (dependsOnUserFunction(conjuncts, i) && isJoinKey(plan, conjuncts.get(i))) {
        plan = computeOperands(plan, conjuncts, i);
      }
    }
    return switch (plan) {
      case Filter filter -> new Filter(filter.input(), conjuncts);
      case Join join -> join.with(join.left(), join.right(), conjuncts);
      default -> plan;
    };
  }

  /** Returns whether a conjunct calls a user function, or can fail and follows such a call. */
  private static boolean dependsOnUserFunction(List<Expression> conjuncts, int index) {
    return Fallibility.canFail(conjuncts.get(index))
        && conjuncts.subList(0, index + 1).stream()
            .anyMatch(
                conjunct ->
                    Expressions.isVolatile(conjunct) && !PythonFunction.hasImmovableCall(conjunct));
  }

  private static boolean isJoinKey(LogicalNode plan, Expression conjunct) {
    return EquiCondition.isKeyEquality(conjunct)
        && Expressions.getArguments(conjunct).stream()
            .map(operand -> findSource(plan, operand))
            .allMatch(
                source -> source != null && !Expressions.usesOnly(conjunct, source.getColumns()));
  }

  /** Replaces the fallible operands of the equality at {@code index} by new columns. */
  private LogicalNode computeOperands(LogicalNode original, List<Expression> conjuncts, int index) {
    LogicalNode plan = original;
    for (Expression operand :
        Lists.filter(Expressions.getArguments(conjuncts.get(index)), Fallibility::canFail)) {
      LogicalNode source = Objects.requireNonNull(findSource(plan, operand));
      // Earlier tests of the same input come along, because they may reject invalid arguments.
      LogicalNode computed = source;
      List<Expression> guards = new ArrayList<>();
      for (int i = 0; i < index; i++) {
        Expression guard = conjuncts.get(i);
        if (PythonFunction.hasImmovableCall(guard)
            || !Expressions.usesOnly(guard, source.getColumns())) {
          continue;
        }
        if (Expressions.isVolatile(guard)) {
          ColumnReference column = registry.createColumn("", guard);
          computed = addGuardedColumn(computed, column, guard, guards);
          conjuncts.set(i, column);
          guards.add(column);
        } else {
          guards.add(Fallibility.canFail(guard) ? Fallibility.createPrefilter(guard) : guard);
        }
      }
      ColumnReference key = registry.createColumn("", operand);
      conjuncts.set(
          index,
          Expressions.mapArguments(
              conjuncts.get(index), argument -> argument.equals(operand) ? key : argument));
      plan = Plans.replaceNode(plan, source, addGuardedColumn(computed, key, operand, guards));
    }
    return plan;
  }

  private static LogicalNode addGuardedColumn(
      LogicalNode input, ColumnReference column, Expression value, List<Expression> guards) {
    return Plans.addColumns(
        input,
        List.of(
            new Assignment(
                column,
                guards.isEmpty()
                    ? value
                    : Expressions.createIf(Expressions.combineConjuncts(guards), value))));
  }

  /** Returns the lowest node below {@code plan} whose rows supply {@code operand} unpadded. */
  private static @Nullable LogicalNode findSource(LogicalNode plan, Expression operand) {
    for (LogicalNode input : plan.getInputs()) {
      if (Expressions.usesOnly(operand, input.getColumns())) {
        boolean descends =
            input instanceof Join join
                ? join.kind() == JoinKind.INNER
                    || (join.kind() != JoinKind.FULL
                        && Expressions.usesOnly(operand, join.left().getColumns()))
                : input instanceof Filter && !Plans.hasVolatileCall(input);
        LogicalNode lower = descends ? findSource(input, operand) : null;
        return lower == null ? input : lower;
      }
    }
    return null;
  }
}
