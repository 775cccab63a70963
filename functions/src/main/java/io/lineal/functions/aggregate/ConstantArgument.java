package io.lineal.functions.aggregate;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.functions.catalog.Binding;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The optional second argument of an aggregate, such as a delimiter. The final aggregation does not
 * see the arguments, so the value travels as the last state column.
 */
final class ConstantArgument {
  private final @Nullable DataType type;
  private @Nullable FlatColumn value;

  ConstantArgument(Binding binding) {
    type = binding.argumentTypes().size() > 1 ? binding.argumentTypes().get(1) : null;
  }

  /** Returns the boxed value, or null if it is absent, NULL or not seen yet. */
  @Nullable Object getValue() {
    return type == null || value == null ? null : JavaValues.getValue(type, value, 0);
  }

  void recordValue(Page page, int columnIndex) {
    if (type == null) {
      return;
    }
    Column column = page.getColumn(columnIndex);
    for (int i = 0; i < (column instanceof ConstantColumn ? 1 : page.rowCount()); i++) {
      if (column.isNull(i)) {
        continue;
      }
      if (value == null) {
        value = column.gatherRows(new int[] {i}, 0, 1).flatten();
      } else if (ValueOrder.compareValues(type, value, 0, column, i) != 0) {
        throw new LinealException(
            ErrorCode.INVALID_FUNCTION_ARGUMENT,
            "The second argument of an aggregate must be a constant, but it is both %s and %s"
                .formatted(getValue(), JavaValues.getValue(type, column, i)));
      }
    }
  }

  List<DataType> appendStateType(List<DataType> otherTypes) {
    return Stream.concat(otherTypes.stream(), Stream.ofNullable(type)).toList();
  }

  Page convertToStates(List<Column> otherStates, Page arguments) {
    return createPage(otherStates, type == null ? null : arguments.getColumn(1));
  }

  Page createStates(List<Column> otherStates) {
    int rowCount = otherStates.getFirst().rowCount();
    if (type == null) {
      return createPage(otherStates, null);
    }
    return createPage(
        otherStates,
        value == null
            ? ConstantColumn.createNulls(type, rowCount)
            : new ConstantColumn(rowCount, value));
  }

  private static Page createPage(List<Column> otherStates, @Nullable Column last) {
    return new Page(
        otherStates.getFirst().rowCount(),
        Stream.concat(otherStates.stream(), Stream.ofNullable(last)).toArray(Column[]::new));
  }
}
