package io.lineal.format.output;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Cuts pages that are too large to become part of one Parquet data page. */
public final class PageSlicer {
  private static final int MAX_SLICE_ROWS = 4 * Page.TARGET_ROW_COUNT;
  private static final int MAX_SLICE_BYTES = 4 << 20;

  private PageSlicer() {}

  /** Passes the rows of {@code page} to {@code consumer} in order, as non-empty pages. */
  public static void slicePage(Page page, Consumer<Page> consumer) {
    int rowCount = page.rowCount();
    double rowBytes = 1;
    for (Column column : page.columns()) {
      rowBytes += estimateRowBytes(column);
    }
    int sliceRowCount = Math.clamp((long) (MAX_SLICE_BYTES / rowBytes), 1, MAX_SLICE_ROWS);
    for (int start = 0; start < rowCount; start += sliceRowCount) {
      int count = Math.min(sliceRowCount, rowCount - start);
      consumer.accept(
          count == rowCount
              ? page
              : page.gatherRows(IntStream.range(start, start + count).toArray(), 0, count));
    }
  }

  private static double estimateRowBytes(Column column) {
    double rowCount = Math.max(column.rowCount(), 1);
    return switch (column) {
      case DictionaryColumn encoded -> estimateRowBytes(encoded.dictionary());
      case ConstantColumn constant -> estimateRowBytes(constant.value());
      case BytesColumn bytes -> (bytes.offsets()[bytes.rowCount()] - bytes.offsets()[0]) / rowCount;
      case ArrayColumn array ->
          (array.offsets()[array.rowCount()] - array.offsets()[0])
              / rowCount
              * (1 + estimateRowBytes(array.elements()));
      case StructColumn struct ->
          struct.fields().stream().mapToDouble(PageSlicer::estimateRowBytes).sum();
      case LongColumn _ -> Long.BYTES;
      case Int128Column _ -> 2 * Long.BYTES;
    };
  }
}
