package io.lineal.execution.join;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.functions.FunctionRegistry;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * A scan on the probe side of a broadcast join, which may skip each row for which {@code operand
 * operator value} is true for no value of the join's {@code buildColumn}.
 *
 * @param operand a column of the table's schema, possibly inside casts
 */
record JoinPruning(PlanNode.Scan scan, Expression operand, String operator, int buildColumn) {
  private static final Map<String, String> MIRRORED_OPERATORS =
      Map.of("<", ">", "<=", ">=", ">", "<", ">=", "<=");
  private static final Set<JoinType> FILTERING_TYPES = Set.of(JoinType.INNER, JoinType.PROBE_SEMI);

  /** Removing a probe row of these types can add an unmatched build row to the result. */
  private static final Set<JoinType> BUILD_PRESERVING_TYPES =
      Set.of(JoinType.BUILD_OUTER, JoinType.FULL_OUTER, JoinType.BUILD_SEMI, JoinType.BUILD_ANTI);

  /** Returns the prunings that follow from the keys and the inequalities of {@code join}. */
  static List<JoinPruning> findAll(PlanNode.Join join) {
    List<JoinPruning> prunings = new ArrayList<>();
    if (!(join.build() instanceof PlanNode.BroadcastRead)
        || !FILTERING_TYPES.contains(join.type())
        || hasVolatileCall(join)) {
      return prunings;
    }
    List<DataType> probeTypes = join.probe().outputTypes();
    for (PlanNode.JoinKey key : join.keys()) {
      if (!key.nullSafe()) {
        Expression operand =
            new ColumnReference(key.probeColumn(), probeTypes.get(key.probeColumn()));
        new Search("=", key.buildColumn(), prunings).visitNode(join.probe(), operand);
      }
    }
    if (join.residual() != null) {
      addInequalities(join, join.residual(), prunings);
    }
    return prunings;
  }

  private static void addInequalities(
      PlanNode.Join join, Expression condition, List<JoinPruning> prunings) {
    if (!(condition instanceof Call call)) {
      return;
    }
    List<Expression> arguments = call.arguments();
    if (call.function().equals("and")) {
      arguments.forEach(argument -> addInequalities(join, argument, prunings));
    } else if (MIRRORED_OPERATORS.containsKey(call.function())) {
      String mirrored = Objects.requireNonNull(MIRRORED_OPERATORS.get(call.function()));
      addInequality(join, arguments.getFirst(), call.function(), arguments.getLast(), prunings);
      addInequality(join, arguments.getLast(), mirrored, arguments.getFirst(), prunings);
    }
  }

  private static void addInequality(
      PlanNode.Join join,
      Expression operand,
      String operator,
      Expression bound,
      List<JoinPruning> prunings) {
    int probeColumnCount = join.probe().outputTypes().size();
    if (removeCasts(operand) instanceof ColumnReference probeColumn
        && probeColumn.index() < probeColumnCount
        && bound instanceof ColumnReference buildColumn
        && buildColumn.index() >= probeColumnCount) {
      new Search(operator, buildColumn.index() - probeColumnCount, prunings)
          .visitNode(join.probe(), operand);
    }
  }

  private static boolean hasVolatileCall(PlanNode.Join join) {
    return join.residual() != null && FunctionRegistry.hasUnrepeatableCall(join.residual());
  }

  private static Expression removeCasts(Expression expression) {
    return isCast(expression)
        ? removeCasts(((Call) expression).arguments().getFirst())
        : expression;
  }

  private static boolean isCast(Expression expression) {
    return expression instanceof Call call
        && call.function().equals("cast")
        && call.arguments().size() == 1;
  }

  /** Replaces the expression inside the casts of {@code operand}. */
  private static Expression replaceColumn(Expression operand, Expression replacement) {
    return operand instanceof Call cast
        ? new Call(
            cast.function(),
            List.of(replaceColumn(cast.arguments().getFirst(), replacement)),
            cast.type(),
            null)
        : replacement;
  }

  /**
   * Follows an operand down to the scans that it comes from. It stops at a volatile or user call,
   * so that file statistics do not decide which rows reach it.
   */
  private record Search(String operator, int buildColumn, List<JoinPruning> prunings) {
    void visitNode(PlanNode plan, Expression operand) {
      DataType type = operand.type();
      if (!(removeCasts(operand) instanceof ColumnReference column)
          || type.isFloatingPoint()
          || type.getLayout() == Layout.ARRAY
          || type.getLayout() == Layout.STRUCT) {
        return;
      }
      int index = column.index();
      switch (plan) {
        case PlanNode.Scan scan when index < scan.scan().columns().size() -> {
          Expression field = new ColumnReference(scan.scan().columns().get(index), column.type());
          prunings.add(new JoinPruning(scan, replaceColumn(operand, field), operator, buildColumn));
        }
        case PlanNode.Filter filter
            when !FunctionRegistry.hasUnrepeatableCall(filter.predicate()) ->
            visitNode(filter.input(), operand);
        case PlanNode.Project project
            when project.expressions().stream().noneMatch(FunctionRegistry::hasUnrepeatableCall) ->
            visitNode(project.input(), replaceColumn(operand, project.expressions().get(index)));
        case PlanNode.Union union -> union.inputs().forEach(input -> visitNode(input, operand));
        case PlanNode.Explode explode when index < explode.input().outputTypes().size() ->
            visitNode(explode.input(), operand);
        case PlanNode.Join join
            when !BUILD_PRESERVING_TYPES.contains(join.type())
                && !hasVolatileCall(join)
                && join.outputColumns().get(index) < join.probe().outputTypes().size() ->
            visitNode(
                join.probe(),
                replaceColumn(
                    operand, new ColumnReference(join.outputColumns().get(index), column.type())));
        default -> {}
      }
    }
  }
}
