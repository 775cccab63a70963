package io.lineal.functions.kernel;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.text.TextBuffer;
import io.lineal.functions.value.ColumnOperations;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.ToDoubleFunction;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Builds kernels from row functions, at the cost of one virtual call per row. A row function never
 * sees a skipped row. It reports a bad value by throwing what {@link RowErrors} accepts.
 */
public final class Kernels {
  /** Appends the result of the current row. */
  public interface BytesFunction {
    void writeResult(Arguments row, TextBuffer output);
  }

  /** Appends one row, or appends nothing and throws or sets a null result. */
  public interface BuilderFunction {
    void appendResult(Arguments row, ColumnBuilder output);
  }

  /** A loop over all rows, skipped ones included. It returns null if any row needs special care. */
  public interface FastPath {
    @Nullable Column tryComputeColumn(Arguments arguments);
  }

  private Kernels() {}

  /** Runs {@code general} only for the pages that {@code fastPath} declines. */
  public static Kernel addFastPath(FastPath fastPath, Kernel general) {
    return arguments -> {
      Column result = fastPath.tryComputeColumn(arguments);
      return result == null ? general.computeColumn(arguments) : result;
    };
  }

  public static Kernel computeLong(ToLongFunction<Arguments> function) {
    return row -> computeLongs(row, function);
  }

  public static Kernel computeBoolean(Predicate<Arguments> function) {
    return computeLong(row -> function.test(row) ? 1 : 0);
  }

  public static Kernel computeDouble(ToDoubleFunction<Arguments> function) {
    return computeLong(row -> Double.doubleToRawLongBits(function.applyAsDouble(row)));
  }

  public static Kernel computeBytes(BytesFunction function) {
    return new BytesKernel(function);
  }

  public static Kernel buildColumn(BuilderFunction function) {
    return row -> buildRows(row, function);
  }

  /** For cold functions: the result is a boxed value that {@link JavaValues} defines, or null. */
  public static Kernel computeObject(Function<Arguments, @Nullable Object> function) {
    return buildColumn(
        (row, output) ->
            JavaValues.appendValue(row.getSite().resultType(), output, function.apply(row)));
  }

  /** Returns the first argument, which has the result's representation. */
  public static Kernel returnArgument() {
    return arguments -> arguments.getColumn(0);
  }

  private static Column computeLongs(Arguments row, ToLongFunction<Arguments> function) {
    int rowCount = row.getRowCount();
    long[] values = Heap.allocateLongs(rowCount);
    boolean[] skippedRows = row.getSkippedRows();
    boolean[] nullResults = null;
    for (int i = 0; i < rowCount; i++) {
      if (skippedRows != null && skippedRows[i]) {
        continue;
      }
      row.rowIndex = i;
      try {
        values[i] = function.applyAsLong(row);
      } catch (RuntimeException e) {
        RowErrors.handleFailure(row, e);
      }
      if (row.isResultNull) {
        values[i] = 0;
        nullResults = recordNullResult(row, nullResults);
      }
    }
    return new LongColumn(
        rowCount, values, ColumnOperations.mergeNulls(skippedRows, nullResults, rowCount));
  }

  private static Column buildRows(Arguments row, BuilderFunction function) {
    ColumnBuilder output =
        row.resultSizes.createBuilder(row.getSite().resultType(), row.getRowCount());
    boolean[] skippedRows = row.getSkippedRows();
    for (int i = 0; i < row.getRowCount(); i++) {
      row.rowIndex = i;
      if (skippedRows == null || !skippedRows[i]) {
        try {
          function.appendResult(row, output);
        } catch (RuntimeException e) {
          RowErrors.handleFailure(row, e);
        }
      }
      if (output.getRowCount() == i) {
        output.appendNull();
      }
      row.isResultNull = false;
    }
    return row.resultSizes.recordResult(output.build());
  }

  static boolean[] recordNullResult(Arguments row, boolean @Nullable [] nullResults) {
    boolean[] flags = nullResults == null ? Heap.allocateBooleans(row.getRowCount()) : nullResults;
    flags[row.rowIndex] = true;
    row.isResultNull = false;
    return flags;
  }
}
