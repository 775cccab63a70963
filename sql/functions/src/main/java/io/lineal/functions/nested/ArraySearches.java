package io.lineal.functions.nested;

import static io.lineal.functions.catalog.FunctionProperties.TOTAL;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ValueOrder;
import io.lineal.functions.catalog.FunctionFamily;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.Kernels;
import java.util.stream.IntStream;

/** Functions that find an element of an array. */
final class ArraySearches {
  private ArraySearches() {}

  static void defineFunctions(FunctionFamily family) {
    family
        .define("array_contains(ARRAY<T>, T) -> BOOLEAN", TOTAL)
        .refuseMaps()
        .implementKernel(
            Kernels.computeLong(
                row ->
                    findElement(row, row.getColumn(1), row.getRowIndex()) >= 0
                        ? 1
                        : hasNullElement(row, 0) ? row.setNullResult() : 0));
    family
        .define("array_position(ARRAY<T>, T) -> BIGINT", TOTAL)
        .requirePromotion()
        .refuseMaps()
        .implementKernel(
            Kernels.computeLong(row -> findElement(row, row.getColumn(1), row.getRowIndex()) + 1L));
    family
        .define("arrays_overlap(ARRAY<T>, ARRAY<T>) -> BOOLEAN", TOTAL)
        .requirePromotion()
        .refuseMaps()
        .implementKernel(Kernels.computeLong(ArraySearches::testOverlap));
    family
        .define("array_min(ARRAY<T>) -> T", TOTAL)
        .refuseMaps()
        .implementKernel(Kernels.buildColumn((row, output) -> appendExtremum(row, -1, output)));
    family
        .define("array_max(ARRAY<T>) -> T", TOTAL)
        .refuseMaps()
        .implementKernel(Kernels.buildColumn((row, output) -> appendExtremum(row, 1, output)));
  }

  /** Compares an element of the first argument with a value. */
  static int compareElement(Arguments row, int element, Column values, int valueRow) {
    return ValueOrder.compareValues(
        row.getSite().getType(0).getElementType(), row.getElements(0), element, values, valueRow);
  }

  static boolean hasNullElement(Arguments row, int argument) {
    Column elements = row.getElements(argument);
    return elements.mayHaveNulls()
        && IntStream.range(row.getElementStart(argument), row.getElementEnd(argument))
            .anyMatch(elements::isNull);
  }

  private static int findElement(Arguments row, Column values, int valueRow) {
    for (int i = row.getElementStart(0); i < row.getElementEnd(0); i++) {
      if (compareElement(row, i, values, valueRow) == 0) {
        return i - row.getElementStart(0);
      }
    }
    return -1;
  }

  private static long testOverlap(Arguments row) {
    Column candidates = row.getElements(1);
    for (int i = row.getElementStart(1); i < row.getElementEnd(1); i++) {
      if (!candidates.isNull(i) && findElement(row, candidates, i) >= 0) {
        return 1;
      }
    }
    boolean isUnknown =
        row.getElementCount(0) > 0
            && row.getElementCount(1) > 0
            && (hasNullElement(row, 0) || hasNullElement(row, 1));
    return isUnknown ? row.setNullResult() : 0;
  }

  private static void appendExtremum(Arguments row, int sign, ColumnBuilder output) {
    Column elements = row.getElements(0);
    int best = -1;
    for (int i = row.getElementStart(0); i < row.getElementEnd(0); i++) {
      if (!elements.isNull(i) && (best < 0 || sign * compareElement(row, i, elements, best) > 0)) {
        best = i;
      }
    }
    if (best < 0) {
      output.appendNull();
    } else {
      output.appendRow(elements, best);
    }
  }
}
