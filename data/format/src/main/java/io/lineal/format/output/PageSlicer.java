package io.lineal.format.output;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.StructColumn;
import io.lineal.core.file.FileOptions;
import io.lineal.format.parquet.write.ColumnSizes;
import java.util.Arrays;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Cuts pages that are too large to become part of one Parquet data page. */
public final class PageSlicer {
  private static final int MAX_SLICE_ROWS = 4 * Page.TARGET_ROW_COUNT;
  private static final int MAX_SLICE_BYTES = 4 << 20;
  private static final int PAGES_PER_SLICE = 8;
  private static final int MIN_SLICES_PER_ROW_GROUP = 4;

  private PageSlicer() {}

  /** Passes the rows of {@code page} to {@code consumer} in order, as non-empty pages. */
  public static void slicePage(Page page, FileOptions options, Consumer<Page> consumer) {
    int rowCount = page.rowCount();
    double rowBytes = 1;
    for (Column column : page.columns()) {
      rowBytes += ColumnSizes.estimateRowBytes(column);
    }
    // Row groups and files end only between slices.
    long rowGroupBytes = Math.min(options.rowGroupBytes(), options.targetFileBytes());
    if (rowCount > 0
        && rowCount
            <= Math.min(
                Page.CLUSTERED_ROW_COUNT, options.rowGroupRowCount() / MIN_SLICES_PER_ROW_GROUP)
        && rowCount * rowBytes <= rowGroupBytes / 2.0
        && Arrays.stream(page.columns()).allMatch(PageSlicer::isPrimitiveView)) {
      consumer.accept(page);
      return;
    }
    long sliceBytes =
        Math.min(
            Math.min(MAX_SLICE_BYTES, (long) PAGES_PER_SLICE * options.pageBytes()),
            rowGroupBytes / MIN_SLICES_PER_ROW_GROUP);
    int sliceRowCount =
        Math.clamp(
            (long) (sliceBytes / rowBytes), 1, Math.min(MAX_SLICE_ROWS, options.pageRowCount()));
    for (int start = 0; start < rowCount; start += sliceRowCount) {
      int count = Math.min(sliceRowCount, rowCount - start);
      consumer.accept(
          count == rowCount
              ? page
              : page.gatherRows(IntStream.range(start, start + count).toArray(), 0, count));
    }
  }

  /** The writer divides such a column itself, and reads its source while that is in the cache. */
  private static boolean isPrimitiveView(Column column) {
    FlatColumn base = Column.getBase(column);
    return !(column instanceof FlatColumn
        || base instanceof ArrayColumn
        || base instanceof StructColumn);
  }
}
