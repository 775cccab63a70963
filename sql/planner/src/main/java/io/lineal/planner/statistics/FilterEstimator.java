package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.PruningRanges;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Estimates predicates. Guesses are high, because an underestimate can broadcast a large input. */
final class FilterEstimator {
  private static final double EQUALITY_SELECTIVITY = 0.1;
  private static final double PATTERN_SELECTIVITY = 0.1;
  private static final double RANGE_SELECTIVITY = 0.33;
  private static final double FLAG_SELECTIVITY = 0.8;
  private static final double MIN_FURTHER_SELECTIVITY = 0.05;
  private static final double DEFAULT_SELECTIVITY = 0.5;

  private FilterEstimator() {}

  static Estimate applyConjuncts(Estimate input, List<Expression> conjuncts) {
    Estimate result = input;
    double smallestSelectivity = 1;
    for (Expression conjunct : conjuncts) {
      Estimate next = applyPredicate(result, conjunct);
      smallestSelectivity = Math.min(smallestSelectivity, next.rowCount() / result.rowCount());
      result = next;
    }
    // Conjuncts are often correlated, so all but the strongest have a bounded effect.
    return result.withRowCount(
        Math.max(
            result.rowCount(), input.rowCount() * smallestSelectivity * MIN_FURTHER_SELECTIVITY));
  }

  private static Estimate applyPredicate(Estimate input, Expression predicate) {
    // A negated flag, such as the result of NOT IN, usually excludes few rows too.
    if (!(predicate instanceof Call call)
        || (call.function().equals("not")
            && call.arguments().getFirst() instanceof ColumnReference)) {
      return scaleRows(input, FLAG_SELECTIVITY);
    }
    Expression range = findBoundedRange(input, call);
    if (range != null) {
      return applyPredicate(input, range);
    }
    List<Expression> arguments = call.arguments();
    return switch (call.function()) {
      case "and", Fallibility.PREFILTER -> applyConjuncts(input, arguments);
      case Fallibility.RECHECK -> input;
      case "or" ->
          scaleRows(
              input,
              getSelectivity(input, arguments.getFirst())
                  + getSelectivity(input, arguments.getLast()));
      // A filter that only some rows must pass, as above a lookup, has TRUE for the others.
      case "case" ->
          scaleRows(
              input,
              arguments.size() == 3 && arguments.getLast().equals(Expressions.TRUE)
                  ? getSelectivity(input, arguments.get(1))
                  : DEFAULT_SELECTIVITY);
      case "not" ->
          scaleRows(
              input,
              Math.max(1 - getSelectivity(input, arguments.getFirst()), EQUALITY_SELECTIVITY));
      case "=", "<=>", "in" -> applyEquality(input, arguments);
      case "<", "<=", ">", ">=" -> applyRange(input, call);
      case "<>", "is_not_null" -> scaleRows(input, 1 - EQUALITY_SELECTIVITY / 2);
      case "is_null" -> scaleRows(input, RANGE_SELECTIVITY);
      case "like", "ilike", "rlike", "contains", "startswith", "endswith" ->
          scaleRows(input, PATTERN_SELECTIVITY);
      default -> scaleRows(input, DEFAULT_SELECTIVITY);
    };
  }

  /** Returns whether the estimate of {@code predicate} is a constant that can be far off. */
  static boolean isGuessed(Estimate input, Expression predicate) {
    if (!(predicate instanceof Call call)) {
      return true;
    }
    List<Expression> variables =
        Lists.filter(call.arguments(), operand -> !(operand instanceof Literal));
    ColumnEstimate column = variables.size() == 1 ? input.getColumn(variables.getFirst()) : null;
    return findBoundedRange(input, call) == null
        && switch (call.function()) {
          case "and", Fallibility.PREFILTER ->
              call.arguments().stream().anyMatch(argument -> isGuessed(input, argument));
          case "=", "<=>", "in" -> column == null || !hasKnownDomain(column);
          case "<", "<=", ">", ">=" -> column == null || !hasBounds(column);
          // These are estimated to keep almost all rows, which is safe, and joins add many of them.
          case "<>", "is_not_null" -> false;
          default -> true;
        };
  }

  /** Returns the range of a column with bounds that a call of a monotonic function implies. */
  private static @Nullable Expression findBoundedRange(Estimate input, Call call) {
    Expression range = new PruningRanges(Measurements.getCurrent().getTimeZone()).findRange(call);
    return range != null
            && Expressions.getColumns(range).stream()
                .allMatch(column -> hasBounds(input.getColumn(column)))
        ? range
        : null;
  }

  /** A bound that is close to the row count says nothing about the number of values. */
  private static boolean hasKnownDomain(ColumnEstimate column) {
    return column.measured() || column.domainSize() < column.tableRowCount() / 2;
  }

  private static boolean hasBounds(ColumnEstimate column) {
    return Double.isFinite(column.maximum() - column.minimum());
  }

  private static double getSelectivity(Estimate input, Expression predicate) {
    return applyPredicate(input, predicate).rowCount() / input.rowCount();
  }

  private static Estimate applyEquality(Estimate input, List<Expression> operands) {
    Expression value =
        operands.getFirst() instanceof Literal ? operands.getLast() : operands.getFirst();
    int candidateCount = operands.size() - 1;
    ColumnEstimate column = input.getColumn(value);
    if (Lists.filter(operands, operand -> !(operand instanceof Literal)).size() > 1) {
      return scaleRows(input, RANGE_SELECTIVITY);
    }
    double selectivity =
        hasKnownDomain(column)
            ? 1 / column.domainSize()
            : Math.max(EQUALITY_SELECTIVITY, 1 / column.domainSize());
    Estimate result = scaleRows(input, candidateCount * selectivity);
    return value instanceof ColumnReference reference
        ? result.withColumn(
            reference, column.withDomainSize(Math.min(candidateCount, column.domainSize())))
        : result;
  }

  private static Estimate applyRange(Estimate input, Call comparison) {
    boolean reversed = comparison.arguments().getFirst() instanceof Literal;
    List<Expression> operands =
        reversed ? comparison.arguments().reversed() : comparison.arguments();
    boolean upperBound = comparison.function().startsWith("<") != reversed;
    double bound = ColumnEstimate.toNumber(operands.getLast());
    if (operands.getFirst() instanceof Call draw
        && draw.function().equals("rand")
        && !Double.isNaN(bound)) {
      return scaleRows(input, upperBound ? bound : 1 - bound);
    }
    ColumnEstimate column = input.getColumn(operands.getFirst());
    double span = column.maximum() - column.minimum();
    if (Double.isNaN(bound) || !hasBounds(column)) {
      return scaleRows(
          input, operands.getLast() instanceof Literal ? RANGE_SELECTIVITY : DEFAULT_SELECTIVITY);
    }
    double split = Math.max(column.minimum(), Math.min(bound, column.maximum()));
    ColumnEstimate narrowed =
        upperBound
            ? column.withRange(column.minimum(), split)
            : column.withRange(split, column.maximum());
    double fraction =
        span <= 0
            ? 1
            : Math.max((narrowed.maximum() - narrowed.minimum()) / span, 1 / column.domainSize());
    Estimate result = scaleRows(input, fraction);
    return operands.getFirst() instanceof ColumnReference reference
        ? result.withColumn(reference, narrowed.withDomainSize(column.domainSize() * fraction))
        : result;
  }

  private static Estimate scaleRows(Estimate input, double selectivity) {
    return input.withRowCount(input.rowCount() * Math.min(selectivity, 1));
  }
}
