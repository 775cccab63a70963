package io.lineal.functions.aggregate;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.ValueOrder;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.value.ColumnOperations;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The optional second argument of an aggregate, such as a delimiter. The final aggregation does not
 * see the arguments, so the value travels as the last state column. An array of numbers travels as
 * BINARY, because a shuffle stores a repeated string once, but repeats an array in each row.
 */
final class ConstantArgument {
  private static final int ELEMENT_BYTES = 1 + Long.BYTES;

  private final @Nullable DataType type;
  private @Nullable FlatColumn value;
  private final boolean isArray;
  private byte @Nullable [] recordedState;

  ConstantArgument(Binding binding) {
    type = binding.argumentTypes().size() > 1 ? binding.argumentTypes().get(1) : null;
    isArray = type != null && type.kind() == TypeKind.ARRAY;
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

  /** Like {@link #recordValue}, for the column that {@link #createStates} has appended. */
  void recordState(Page states, int columnIndex) {
    if (!isArray) {
      recordValue(states, columnIndex);
      return;
    }
    for (int row = 0; row < states.rowCount(); row++) {
      byte[] bytes =
          (byte[]) JavaValues.getValue(DataType.BINARY, states.getColumn(columnIndex), row);
      if (bytes != null && !Arrays.equals(bytes, recordedState)) {
        recordValue(new Page(1, new Column[] {decodeArray(bytes)}), 0);
        recordedState = bytes;
      }
    }
  }

  List<DataType> appendStateType(List<DataType> otherTypes) {
    return Stream.concat(otherTypes.stream(), Stream.ofNullable(isArray ? DataType.BINARY : type))
        .toList();
  }

  Page convertToStates(List<Column> otherStates, Page arguments) {
    if (isArray) {
      recordValue(arguments, 1);
      return createStates(otherStates);
    }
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
            ? ConstantColumn.createNulls(isArray ? DataType.BINARY : type, rowCount)
            : new ConstantColumn(rowCount, isArray ? encodeArray((ArrayColumn) value) : value));
  }

  /** Each element is a NULL flag and a 64-bit word. */
  private static FlatColumn encodeArray(ArrayColumn array) {
    long[] words = ColumnOperations.getLongs(array.elements());
    ByteBuffer bytes =
        ByteBuffer.allocate(ELEMENT_BYTES * (array.offsets()[1] - array.offsets()[0]));
    for (int i = array.offsets()[0]; i < array.offsets()[1]; i++) {
      bytes.put((byte) (array.elements().isNull(i) ? 1 : 0)).putLong(words[i]);
    }
    return new BytesColumn(1, bytes.array(), new int[] {0, bytes.capacity()}, null);
  }

  private static ArrayColumn decodeArray(byte[] state) {
    ByteBuffer bytes = ByteBuffer.wrap(state);
    long[] words = new long[state.length / ELEMENT_BYTES];
    boolean[] nulls = new boolean[words.length];
    for (int i = 0; i < words.length; i++) {
      nulls[i] = bytes.get() == 1;
      words[i] = bytes.getLong();
    }
    return new ArrayColumn(
        1, new LongColumn(words.length, words, nulls), new int[] {0, words.length}, null);
  }

  private static Page createPage(List<Column> otherStates, @Nullable Column last) {
    return new Page(
        otherStates.getFirst().rowCount(),
        Stream.concat(otherStates.stream(), Stream.ofNullable(last)).toArray(Column[]::new));
  }
}
