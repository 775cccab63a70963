package io.lineal.planner.analyzer;

import io.lineal.core.column.JavaValues;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.Call;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.parser.SqlErrors;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.apache.calcite.sql.SqlNode;

/**
 * Casts an interval to a number. Spark counts in the last field of the interval's type; types have
 * no fields here, so the unit is derived from the expressions that compute the interval.
 */
record IntervalCasts(ExpressionFactory factory, ColumnRegistry registry) {
  private static final long UNKNOWN_UNIT = 0;

  static boolean isApplicable(DataType source, DataType target) {
    return source.equals(DataType.INTERVAL_DAY_TIME)
        && target.isNumeric()
        && !target.isFloatingPoint();
  }

  /** Returns the interval as a number that can be cast to {@code target}. */
  Expression countUnits(Expression interval, DataType target, SqlNode node) {
    long unitMicros = findUnit(interval, new HashMap<>());
    if (unitMicros == UNKNOWN_UNIT) {
      throw SqlErrors.createInvalid(
          node,
          "The unit of this interval is unknown, so it cannot be cast to "
              + target
              + "; write, for example, value DIV INTERVAL 1 SECOND");
    }
    if (target.isIntegral()) {
      return divideInterval(interval, unitMicros);
    }
    return factory.createCall(
        "/",
        factory.createCast(divideInterval(interval, 1), DataType.createDecimal(19, 0)),
        Expressions.createBigint(unitMicros));
  }

  private Expression divideInterval(Expression interval, long micros) {
    return factory.createCall(
        "div", interval, JavaValues.createLiteral(DataType.INTERVAL_DAY_TIME, micros));
  }

  private long findUnit(Expression interval, Map<ColumnReference, Long> unitsByColumn) {
    if (interval instanceof ColumnReference column) {
      if (!unitsByColumn.containsKey(column)) {
        long unit = findCommonUnit(registry.getSources(column), unitsByColumn);
        // avg turns days into seconds, and the registry does not record the function.
        unitsByColumn.put(
            column,
            registry.isCallResult(column) && unit == Dates.MICROS_PER_DAY ? UNKNOWN_UNIT : unit);
      }
      return Objects.requireNonNull(unitsByColumn.get(column));
    }
    if (!(interval instanceof Call call)) {
      return UNKNOWN_UNIT;
    }
    DataType operandType =
        call.arguments().isEmpty() ? DataType.NULL : call.arguments().getLast().type();
    return switch (call.function()) {
      case "*", "/", "make_dt_interval" -> Dates.MICROS_PER_SECOND;
      case "-" ->
          operandType.equals(interval.type())
              ? findCommonUnit(call.arguments(), unitsByColumn)
              : operandType.equals(DataType.DATE) ? Dates.MICROS_PER_DAY : Dates.MICROS_PER_SECOND;
      case "+", "negate", "abs", "case", "if", "coalesce", "greatest", "least" ->
          findCommonUnit(call.arguments(), unitsByColumn);
      default -> UNKNOWN_UNIT;
    };
  }

  private long findCommonUnit(
      List<? extends Expression> operands, Map<ColumnReference, Long> unitsByColumn) {
    Set<Long> units = new HashSet<>();
    for (Expression operand : operands) {
      if (operand.type().equals(DataType.INTERVAL_DAY_TIME) && !Expressions.isNull(operand)) {
        units.add(findUnit(operand, unitsByColumn));
      }
    }
    return units.size() == 1 ? units.iterator().next() : UNKNOWN_UNIT;
  }
}
