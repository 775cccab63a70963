package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import java.util.List;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * The non-null values of a build column that is not floating-point, in a form that a scan can
 * compare with column bounds.
 *
 * @param values in ascending order; only the minimum and the maximum unless {@code isComplete}
 */
record ColumnValues(List<Literal> values, boolean isComplete) {
  /** Covers a dimension with one row for each day of 11 years. */
  private static final int MAX_LISTED_ROW_COUNT = 4096;

  static ColumnValues collectValues(DataType type, Column column, int rowCount) {
    TreeSet<Integer> rows =
        new TreeSet<>((a, b) -> ValueOrder.compareValues(type, column, a, column, b));
    boolean isComplete = rowCount <= MAX_LISTED_ROW_COUNT;
    if (isComplete) {
      IntStream.range(0, rowCount).filter(row -> !column.isNull(row)).forEach(rows::add);
    } else {
      rows.addAll(findExtremeRows(type, column, rowCount));
    }
    return new ColumnValues(
        rows.stream()
            .map(row -> JavaValues.createLiteral(type, JavaValues.getValue(type, column, row)))
            .toList(),
        isComplete);
  }

  /** All slots of the worker wait for this pass, so integers are compared directly. */
  private static List<Integer> findExtremeRows(DataType type, Column column, int rowCount) {
    long[] integers = column instanceof LongColumn longs ? longs.values() : null;
    int minRow = -1;
    int maxRow = -1;
    for (int row = 0; row < rowCount; row++) {
      if (column.isNull(row)) {
        continue;
      }
      if (minRow < 0) {
        minRow = row;
        maxRow = row;
      } else if (integers != null) {
        minRow = integers[row] < integers[minRow] ? row : minRow;
        maxRow = integers[row] > integers[maxRow] ? row : maxRow;
      } else if (ValueOrder.compareValues(type, column, row, column, minRow) < 0) {
        minRow = row;
      } else if (ValueOrder.compareValues(type, column, row, column, maxRow) > 0) {
        maxRow = row;
      }
    }
    return minRow < 0 ? List.of() : List.of(minRow, maxRow);
  }

  /**
   * Returns a predicate that is true if {@code operand operator value} is true for any value.
   *
   * @param operator one of {@code = < <= > >=}
   */
  Expression createComparison(String operator, Expression operand) {
    // Decoding a string replaces its malformed bytes, which changes its order.
    if (values.stream().anyMatch(value -> String.valueOf(value.value()).contains("\uFFFD"))) {
      return JavaValues.createLiteral(DataType.BOOLEAN, true);
    }
    if (values.isEmpty()) {
      return JavaValues.createLiteral(DataType.BOOLEAN, false);
    }
    return switch (operator) {
      case "=" -> isComplete ? createSearchTree(operand, values) : createRange(operand, values);
      case "<", "<=" -> createPredicate(operator, operand, values.getLast());
      default -> createPredicate(operator, operand, values.getFirst());
    };
  }

  /** Unlike an IN list, the tree tests the bounds of a row group in logarithmic time. */
  private static Expression createSearchTree(Expression operand, List<Literal> values) {
    int middle = values.size() / 2;
    return middle == 0
        ? createPredicate("=", operand, values.getFirst())
        : createPredicate(
            "and",
            createRange(operand, values),
            createPredicate(
                "or",
                createSearchTree(operand, values.subList(0, middle)),
                createSearchTree(operand, values.subList(middle, values.size()))));
  }

  private static Expression createRange(Expression operand, List<Literal> values) {
    return createPredicate(
        "and",
        createPredicate(">=", operand, values.getFirst()),
        createPredicate("<=", operand, values.getLast()));
  }

  private static Expression createPredicate(String function, Expression... arguments) {
    return new Expression.Call(function, List.of(arguments), DataType.BOOLEAN, null);
  }
}
