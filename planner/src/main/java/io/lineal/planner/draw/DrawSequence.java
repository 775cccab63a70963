package io.lineal.planner.draw;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.Call;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.plan.Lambdas;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import java.util.Objects;
import java.util.function.UnaryOperator;

/** The calls of one function with one seed, which Spark serves from equal generators. */
record DrawSequence(String function, long seed) {
  /** Contains no call. */
  static final DrawSequence EMPTY = new DrawSequence("", 0);

  /** As in Spark, a NULL seed is 0. */
  static DrawSequence create(Call call) {
    String seed = ((Literal) call.arguments().getFirst()).value();
    return new DrawSequence(call.function(), seed == null ? 0 : Long.parseLong(seed));
  }

  static LinealException createError(Call call, String problem) {
    return new SeedConflict(
        create(call),
        SqlErrors.create(
            ErrorCode.SQL_UNSUPPORTED,
            Objects.requireNonNull(call.callId()).position(),
            "%s(%d) %s".formatted(call.function(), create(call).seed(), problem)));
  }

  /** Returns whether {@code expression} is a call of this sequence that still has its seed. */
  boolean containsCall(Expression expression) {
    return SeededCalls.isSeeded(expression)
        && SeededCalls.hasConstantSeed((Call) expression)
        && create((Call) expression).equals(this);
  }

  List<Call> findCalls(List<Expression> expressions) {
    return Lists.filter(SeededCalls.findCalls(expressions), this::containsCall);
  }

  boolean isBindableIn(LogicalNode node) {
    return (node instanceof LogicalNode.Filter || node instanceof LogicalNode.Project)
        && !findCalls(node.getExpressions()).isEmpty();
  }

  /** Replaces the seed by a value for each row. A lambda runs per element, so it is skipped. */
  Expression bindCalls(Expression expression, Expression rowKey) {
    if (containsCall(expression)) {
      Literal salt = Expressions.createBigint(KeyOrigins.hashValues(function, seed));
      return Expressions.mapArguments(
          expression, _ -> Expressions.createCall("^", DataType.BIGINT, rowKey, salt));
    }
    boolean isLet = Expressions.isCall(expression, "let");
    return Expressions.mapArguments(
        expression,
        argument -> Lambdas.isLambda(argument) && !isLet ? argument : bindCalls(argument, rowKey));
  }

  /** Turns the calls of this sequence in {@code node} into unseeded ones. */
  LogicalNode removeSeed(LogicalNode node) {
    UnaryOperator<List<Expression>> removal = values -> Lists.map(values, this::removeSeed);
    return switch (node) {
      case LogicalNode.Filter filter ->
          new LogicalNode.Filter(filter.input(), removal.apply(filter.conjuncts()));
      case LogicalNode.Project project ->
          Plans.renameColumns(
              project.input(), removal.apply(project.getExpressions()), project.getColumns());
      case LogicalNode.Join join ->
          join.with(join.left(), join.right(), removal.apply(join.conditions()));
      case LogicalNode.Values values ->
          new LogicalNode.Values(Lists.map(values.rows(), removal), values.columns());
      default -> node;
    };
  }

  private Expression removeSeed(Expression expression) {
    return expression instanceof Call call && containsCall(call)
        ? new Call(function, List.of(), call.type(), call.callId())
        : Expressions.mapArguments(expression, this::removeSeed);
  }
}
