package io.lineal.planner.deferral;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.expression.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Reasons about the draws that have no effect but their value. Each call stays where it is, and an
 * inactive row omits it only if no result can show that value.
 */
final class RandomDraws {
  private static final Set<String> DRAWS = Set.of("rand", "random", "randn", "uuid");
  private static final Set<String> UNIFORM_DRAWS = Set.of("rand", "random");

  /** Each is monotonic in one numeric argument while the others are constant. */
  private static final Set<String> MONOTONIC_FUNCTIONS =
      Set.of("*", "+", "-", "floor", "ceil", "ceiling", "cast");

  private RandomDraws() {}

  /** Returns whether each volatile call in {@code value} is such a draw. */
  static boolean hasOnlyDraws(Expression value) {
    return Expressions.findVolatileCalls(List.of(value)).stream()
        .allMatch(call -> DRAWS.contains(call.function()));
  }

  /** Returns whether {@code value} is a literal, or like {@code floor(rand() * 64)} cannot fail. */
  static boolean isTotal(Expression value, ExpressionFactory factory) {
    return value instanceof Literal || findBounds(value, factory).size() == 2;
  }

  /** With {@code n} as 1, {@code floor(rand() * n)} is 0. */
  static Expression foldConstantDraws(Expression value, ExpressionFactory factory) {
    if (!Expressions.isVolatile(value) || Lambdas.isLambda(value)) {
      return value;
    }
    List<Expression> bounds = findBounds(value, factory);
    if (bounds.size() == 2 && bounds.getFirst().equals(bounds.getLast())) {
      return bounds.getFirst();
    }
    Expression result =
        Expressions.mapArguments(value, argument -> foldConstantDraws(argument, factory));
    return result.equals(value) ? value : factory.simplifyExpression(result);
  }

  /** Returns the values for the least and the greatest draw, without those that are unknown. */
  private static List<Expression> findBounds(Expression value, ExpressionFactory factory) {
    if (!isMonotonic(value)) {
      return List.of();
    }
    Call draw = Expressions.findVolatileCalls(List.of(value)).getFirst();
    return Stream.of(0.0, Math.nextDown(1.0))
        .map(bound -> JavaValues.createLiteral(DataType.DOUBLE, bound))
        .map(bound -> Expressions.replaceSubexpressions(value, Map.of(draw, bound)))
        .map(factory::simplifyExpression)
        .filter(Literal.class::isInstance)
        .toList();
  }

  private static boolean isMonotonic(Expression value) {
    if (!(value instanceof Call call) || !call.type().isNumeric()) {
      return false;
    }
    List<Expression> variables =
        Lists.filter(call.arguments(), argument -> !(argument instanceof Literal));
    return UNIFORM_DRAWS.contains(call.function())
        ? variables.stream().noneMatch(Fallibility::canFail)
        : MONOTONIC_FUNCTIONS.contains(call.function())
            && variables.size() == 1
            && isMonotonic(variables.getFirst());
  }
}
