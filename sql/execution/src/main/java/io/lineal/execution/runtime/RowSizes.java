package io.lineal.execution.runtime;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import java.util.function.IntUnaryOperator;

/** The sizes that rows have once they are copied without dictionary or constant encoding. */
public final class RowSizes {
  /** Operators keep pages below this size, unless a single row is larger. */
  public static final long MAX_PAGE_BYTES = 8 << 20;

  private RowSizes() {}

  public static boolean hasVariableWidth(DataType type) {
    return type.getLayout() != Layout.LONG && type.getLayout() != Layout.INT128;
  }

  /**
   * Like {@link PageSource#slice}, but a page of several rows also has at most {@code
   * maxPageBytes}.
   *
   * @param sourceRows maps each of the {@code rowCount} output rows to its row of {@code source}
   */
  public static PageSource sliceRows(
      Page source,
      int rowCount,
      IntUnaryOperator sourceRows,
      int pageRowCount,
      long maxPageBytes,
      PageSource.Slicer slicer) {
    long maxRowBytes = 0;
    for (Column column : source.columns()) {
      maxRowBytes += getMaxValueBytes(column);
    }
    if (maxRowBytes * Math.min(rowCount, pageRowCount) <= maxPageBytes) {
      return PageSource.slice(rowCount, pageRowCount, slicer);
    }
    IntUnaryOperator countPageRows =
        start -> {
          int maxCount = Math.min(pageRowCount, rowCount - start);
          long byteCount = 0;
          for (int count = 0; count < maxCount; count++) {
            int row = sourceRows.applyAsInt(start + count);
            for (Column column : source.columns()) {
              byteCount += sumBytes(column, row, row + 1);
            }
            if (byteCount > maxPageBytes) {
              return Math.max(1, count);
            }
          }
          return maxCount;
        };
    return PageSource.slice(rowCount, countPageRows, slicer);
  }

  /** Returns copies of the first {@code rowCount} rows, as pages of bounded size. */
  public static PageSource copyRows(Page source, int rowCount) {
    return sliceRows(
        source, rowCount, row -> row, Page.TARGET_ROW_COUNT, MAX_PAGE_BYTES, source::copyRange);
  }

  public static long sumBytes(Page page) {
    long byteCount = 0;
    for (Column column : page.columns()) {
      byteCount += sumBytes(column, 0, page.rowCount());
    }
    return byteCount;
  }

  public static long sumBytes(Column column, int start, int end) {
    long rowCount = (long) end - start;
    return switch (column) {
      case LongColumn _ -> rowCount * Long.BYTES;
      case Int128Column _ -> rowCount * 2 * Long.BYTES;
      case BytesColumn bytes -> bytes.estimateLength(start, end);
      case ArrayColumn array ->
          sumBytes(array.elements(), array.offsets()[start], array.offsets()[end]);
      case ConstantColumn constant -> rowCount * sumBytes(constant.value(), 0, 1);
      case StructColumn struct -> {
        long byteCount = 0;
        for (Column field : struct.fields()) {
          byteCount += sumBytes(field, start, end);
        }
        yield byteCount;
      }
      case DictionaryColumn encoded -> {
        long byteCount = 0;
        for (int row = start; row < end; row++) {
          byteCount += sumBytes(encoded.dictionary(), encoded.ids()[row], encoded.ids()[row] + 1);
        }
        yield byteCount;
      }
    };
  }

  /**
   * Returns an upper bound, which may count unreferenced entries, and the parts of several rows.
   */
  public static long getMaxValueBytes(Column column) {
    if (column instanceof LongColumn || column instanceof Int128Column) {
      return sumBytes(column, 0, 1);
    }
    if (column instanceof BytesColumn bytes) {
      return bytes.getMaxLength();
    }
    if (column instanceof ConstantColumn constant) {
      return sumBytes(constant.value(), 0, 1);
    }
    if (column instanceof DictionaryColumn(int rowCount, _, FlatColumn entries)
        && (ColumnViews.isFixedWidth(entries)
            || (entries instanceof BytesColumn && entries.rowCount() <= 4L * rowCount))) {
      return getMaxValueBytes(entries);
    }
    if (column instanceof StructColumn struct) {
      return struct.fields().stream().mapToLong(RowSizes::getMaxValueBytes).sum();
    }
    if (column instanceof ArrayColumn(int rowCount, Column elements, int[] offsets, _)) {
      int maxLength = 0;
      for (int row = 0; row < rowCount; row++) {
        maxLength = Math.max(maxLength, offsets[row + 1] - offsets[row]);
      }
      return maxLength == 0 ? 0 : maxLength * getMaxValueBytes(elements);
    }
    long maxBytes = 0;
    for (int row = 0; row < column.rowCount(); row++) {
      maxBytes = Math.max(maxBytes, sumBytes(column, row, row + 1));
    }
    return maxBytes;
  }
}
