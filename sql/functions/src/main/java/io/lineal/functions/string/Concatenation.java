package io.lineal.functions.string;

import static io.lineal.functions.catalog.FunctionProperties.EXPANDING;
import static io.lineal.functions.catalog.FunctionProperties.FALLIBLE;
import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.Heap;
import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.ArrayColumnBuilder;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.expression.Expression;
import io.lineal.core.text.TextBuffer;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.functions.catalog.Binding;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.catalog.FunctionProperties.Trait;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernels;
import io.lineal.functions.kernel.RowErrors;
import io.lineal.functions.kernel.Slice;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Functions that join, repeat or pad strings. */
final class Concatenation {
  private static final long MAX_RESULT_BYTES = 1 << 28;
  private static final Slice SPACE = Slice.wrapBytes(new byte[] {' '});
  private static final DataType STRING_ARRAY = DataType.createArray(DataType.STRING);

  private Concatenation() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("concat(STRING...) -> STRING", TOTAL.with(Trait.EVALUATES_ALL_ARGUMENTS))
        .addAliases("||")
        .implementKernel(Concatenation::concatenateColumns);
    family
        .define("concat(BINARY...) -> BINARY", TOTAL.with(Trait.EVALUATES_ALL_ARGUMENTS))
        .resolveWith(Concatenation::bindBinary)
        .implementKernel(Concatenation::concatenateColumns);
    family
        .define("concat(ARRAY<T>...) -> ARRAY<T>", TOTAL.with(Trait.EVALUATES_ARGUMENTS_IN_ORDER))
        .implementKernel(Kernels.buildColumn(Concatenation::appendArrays));
    family
        .define("concat_ws(STRING, STRING or ARRAY<STRING>...) -> STRING", TOTAL)
        .resolveWith(Concatenation::bindSeparated)
        .acceptNulls()
        .implementKernel(Kernels.computeBytes(Concatenation::writeSeparated));
    family
        .defineBytes(
            "array_join(ARRAY<STRING>, STRING, STRING?) -> STRING",
            TOTAL,
            (row, output) ->
                writeElements(
                    row,
                    0,
                    row.getSlice(1),
                    row.getArgumentCount() > 2 ? row.getSlice(2) : null,
                    true,
                    output))
        .requireLosslessCasts(1, 2);
    family.defineBytes(
        "repeat(STRING, INT) -> STRING",
        EXPANDING,
        (row, output) -> writeRepeated(row.getSlice(0), row.getLong(1), output));
    family.defineBytes(
        "space(INT) -> STRING",
        FALLIBLE,
        (row, output) -> writeRepeated(SPACE, row.getLong(0), output));
    family.defineBytes(
        "lpad(STRING, INT, STRING?) -> STRING",
        EXPANDING,
        (row, output) -> {
          writePadding(row, output);
          Substrings.writeSubstring(row.getSlice(0), 1, row.getLong(1), output);
        });
    family.defineBytes(
        "rpad(STRING, INT, STRING?) -> STRING",
        EXPANDING,
        (row, output) -> {
          Substrings.writeSubstring(row.getSlice(0), 1, row.getLong(1), output);
          writePadding(row, output);
        });
  }

  /** Sizes the result exactly, then copies one argument at a time. */
  private static Column concatenateColumns(Arguments arguments) {
    int rowCount = arguments.getRowCount();
    boolean[] nulls = arguments.getSkippedRows();
    int[] positions = Heap.allocateInts(rowCount);
    for (int argument = 0; argument < arguments.getArgumentCount(); argument++) {
      int[] sourceOffsets = ((BytesColumn) arguments.getColumn(argument)).offsets();
      for (int i = 0; i < rowCount; i++) {
        positions[i] += sourceOffsets[i + 1] - sourceOffsets[i];
      }
    }
    int[] offsets = Heap.allocateInts(rowCount + 1);
    for (int i = 0; i < rowCount; i++) {
      offsets[i + 1] = Math.addExact(offsets[i], nulls != null && nulls[i] ? 0 : positions[i]);
      positions[i] = offsets[i];
    }
    byte[] bytes = Heap.allocateBytes(offsets[rowCount]);
    for (int argument = 0; argument < arguments.getArgumentCount(); argument++) {
      BytesColumn source = (BytesColumn) arguments.getColumn(argument);
      for (int i = 0; i < rowCount; i++) {
        int length = nulls != null && nulls[i] ? 0 : source.getLength(i);
        System.arraycopy(source.bytes(), source.offsets()[i], bytes, positions[i], length);
        positions[i] += length;
      }
    }
    return new BytesColumn(rowCount, bytes, offsets, nulls);
  }

  private static void appendArrays(Arguments row, ColumnBuilder output) {
    ArrayColumnBuilder array = (ArrayColumnBuilder) output;
    for (int i = 0; i < row.getArgumentCount(); i++) {
      array
          .getElementBuilder()
          .appendRange(row.getElements(i), row.getElementStart(i), row.getElementCount(i));
    }
    array.finishRow();
  }

  private static @Nullable Binding bindBinary(List<Expression> arguments) {
    List<DataType> types = arguments.stream().map(Expression::type).toList();
    return types.stream().allMatch(DataType.BINARY::equals)
        ? new Binding(types, DataType.BINARY)
        : null;
  }

  private static @Nullable Binding bindSeparated(List<Expression> arguments) {
    List<DataType> types =
        IntStream.range(0, arguments.size())
            .mapToObj(
                i ->
                    i > 0 && arguments.get(i).type().kind() == TypeKind.ARRAY
                        ? STRING_ARRAY
                        : DataType.STRING)
            .toList();
    return types.isEmpty() ? null : new Binding(types, DataType.STRING);
  }

  private static void writeSeparated(Arguments row, TextBuffer output) {
    if (row.isNull(0)) {
      row.setNullResult();
      return;
    }
    Slice separator = row.getSlice(0);
    boolean isFirst = true;
    for (int i = 1; i < row.getArgumentCount(); i++) {
      if (row.getColumn(i) instanceof ArrayColumn) {
        isFirst = writeElements(row, i, separator, null, isFirst, output);
      } else if (!row.isNull(i)) {
        output.appendBytes(
            separator.bytes, separator.start, isFirst ? separator.start : separator.end);
        row.getSlice(i).appendTo(output);
        isFirst = false;
      }
    }
  }

  /** Returns whether the next value is still the first one. */
  private static boolean writeElements(
      Arguments row,
      int argument,
      Slice separator,
      @Nullable Slice nullText,
      boolean isFirst,
      TextBuffer output) {
    Column elements = row.getElements(argument);
    BytesColumn strings = (BytesColumn) Column.getBase(elements);
    Slice element = new Slice();
    for (int i = row.getElementStart(argument); i < row.getElementEnd(argument); i++) {
      Slice value =
          elements.isNull(i) ? nullText : element.setValue(strings, Column.getBaseRow(elements, i));
      if (value != null) {
        output.appendBytes(
            separator.bytes, separator.start, isFirst ? separator.start : separator.end);
        value.appendTo(output);
        isFirst = false;
      }
    }
    return isFirst;
  }

  private static void writePadding(Arguments row, TextBuffer output) {
    Slice padding = row.getArgumentCount() > 2 ? row.getSlice(2) : SPACE;
    long missingCount = row.getLong(1) - Utf8.countCharacters(row.getSlice(0));
    int paddingLength = Utf8.countCharacters(padding);
    if (missingCount > 0 && paddingLength > 0) {
      writeRepeated(padding, missingCount / paddingLength, output);
      Substrings.writeSubstring(padding, 1, missingCount % paddingLength, output);
    }
  }

  static void writeRepeated(Slice text, long count, TextBuffer output) {
    if (count * text.getLength() > MAX_RESULT_BYTES) {
      throw RowErrors.createInvalidArgument(
          "the result exceeds the limit of " + MAX_RESULT_BYTES + " bytes");
    }
    int byteCount = (int) (Math.max(count, 0) * text.getLength());
    int start = output.allocateBytes(byteCount);
    byte[] bytes = output.getBytes();
    int filledCount = Math.min(byteCount, text.getLength());
    System.arraycopy(text.bytes, text.start, bytes, start, filledCount);
    for (; filledCount < byteCount; filledCount *= 2) {
      System.arraycopy(
          bytes, start, bytes, start + filledCount, Math.min(filledCount, byteCount - filledCount));
    }
  }
}
