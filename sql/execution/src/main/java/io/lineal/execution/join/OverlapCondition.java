package io.lineal.execution.join;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.functions.FunctionRegistry;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Two inequalities that a join's residual implies, read as an overlap of closed intervals: {@code
 * buildStart <= probeEnd AND probeStart <= buildEnd}. The inequalities can have different types.
 *
 * @param probeBounds the start and the end, over the columns of the probe side
 * @param buildBounds the start and the end, over the columns of the build side
 */
record OverlapCondition(PrunedExpressions probeBounds, PrunedExpressions buildBounds) {
  private record Inequality(Expression smaller, Expression larger) {}

  private static final Expression ZERO = new Expression.Literal("0", DataType.INT);
  private static final Inequality ALWAYS_TRUE = new Inequality(ZERO, ZERO);

  /** Holds for every pair. */
  static final OverlapCondition UNBOUNDED =
      new OverlapCondition(
          createBounds(ZERO, ZERO, List.of()), createBounds(ZERO, ZERO, List.of()));

  /** Returns null if no conjunct of {@code residual} orders a probe value and a build value. */
  static @Nullable OverlapCondition findCondition(
      Expression residual, int probeWidth, int buildWidth) {
    List<Integer> probeColumns = Columns.createIndexes(0, probeWidth);
    List<Integer> buildColumns = Columns.createIndexes(probeWidth, probeWidth + buildWidth);
    Optional<Inequality> buildFirst = findInequality(residual, buildColumns, probeColumns);
    Optional<Inequality> probeFirst = findInequality(residual, probeColumns, buildColumns);
    if (buildFirst.isEmpty() && probeFirst.isEmpty()) {
      return null;
    }
    Inequality buildStart = buildFirst.orElse(ALWAYS_TRUE);
    Inequality probeStart = probeFirst.orElse(ALWAYS_TRUE);
    return new OverlapCondition(
        createBounds(probeStart.smaller(), buildStart.larger(), probeColumns),
        createBounds(buildStart.smaller(), probeStart.larger(), buildColumns));
  }

  private static PrunedExpressions createBounds(
      Expression start, Expression end, List<Integer> columns) {
    return PrunedExpressions.pruneColumns(
        Stream.of(start, end)
            .map(bound -> PrunedExpressions.remapColumns(bound, columns))
            .toList());
  }

  private static Optional<Inequality> findInequality(
      Expression residual, List<Integer> smallerColumns, List<Integer> largerColumns) {
    return listInequalities(residual)
        .filter(inequality -> isFunctionOf(inequality.smaller(), smallerColumns))
        .filter(inequality -> isFunctionOf(inequality.larger(), largerColumns))
        .filter(inequality -> inequality.smaller().type().equals(inequality.larger().type()))
        .findFirst();
  }

  private static Stream<Inequality> listInequalities(Expression expression) {
    return expression instanceof Expression.Call call && call.function().equals("and")
        ? call.arguments().stream().flatMap(OverlapCondition::listInequalities)
        : parseConjunct(expression);
  }

  /** A prefilter also keeps a pair whose bound fails, and such a row has an unbounded interval. */
  private static Stream<Inequality> parseConjunct(Expression expression) {
    if (!(expression instanceof Expression.Call call)) {
      return Stream.empty();
    }
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case "prefilter", "recheck" -> parseConjunct(arguments.getFirst());
      case "<", "<=" -> Stream.of(new Inequality(arguments.get(0), arguments.get(1)));
      case ">", ">=" -> Stream.of(new Inequality(arguments.get(1), arguments.get(0)));
      default -> Stream.empty();
    };
  }

  private static boolean isFunctionOf(Expression expression, List<Integer> columns) {
    List<Integer> referenced = PrunedExpressions.pruneColumns(List.of(expression)).columns();
    return !referenced.isEmpty()
        && columns.containsAll(referenced)
        && !FunctionRegistry.hasUnrepeatableCall(expression);
  }
}
