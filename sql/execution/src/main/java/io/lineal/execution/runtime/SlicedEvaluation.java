package io.lineal.execution.runtime;

import com.sun.management.ThreadMXBean;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.functions.RowSelector;
import io.lineal.functions.expression.PageProjector;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * Evaluates expressions whose values can be far larger than their input. It starts with one row at
 * a time, and takes more while the evaluation allocates little. Only the allocations show an
 * intermediate value, as in {@code MD5(REPEAT(...))}.
 */
public final class SlicedEvaluation {
  private static final long TARGET_SLICE_BYTES = RowSizes.MAX_PAGE_BYTES / 2;
  private static final int GROWTH_FACTOR = 8;

  /** Bounds rows times nodes: each node may keep an array, whose reuse no allocation shows. */
  private static final long MAX_VALUE_COUNT = 4 << 20;

  private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
  private final int maxSliceRowCount;
  private int sliceRowCount = 1;

  public SlicedEvaluation(List<Expression> expressions) {
    maxSliceRowCount =
        Math.clamp(
            MAX_VALUE_COUNT / Math.max(1, countNodes(expressions)), 1, Page.TARGET_ROW_COUNT);
  }

  /** Returns whether the expressions have too many nodes to evaluate a whole page at once. */
  public static boolean isWide(List<Expression> expressions) {
    return countNodes(expressions) > MAX_VALUE_COUNT / Page.TARGET_ROW_COUNT;
  }

  private static long countNodes(List<Expression> expressions) {
    long count = expressions.size();
    for (Expression expression : expressions) {
      if (expression instanceof Expression.Call call) {
        count += countNodes(call.arguments());
      }
    }
    return count;
  }

  public PageSource projectPage(PageProjector projection, Page page) {
    return PageSource.slice(
        page.rowCount(),
        _ -> sliceRowCount,
        (start, count) -> {
          Page slice = getSlice(page, start, count);
          long startBytes = threads.getCurrentThreadAllocatedBytes();
          Page result = projection.projectPage(slice);
          resizeSlices(count, startBytes);
          return result;
        });
  }

  int selectRows(RowSelector selector, Page page, int[] rows) {
    int selectedCount = 0;
    for (int start = 0; start < page.rowCount(); ) {
      int count = Math.min(sliceRowCount, page.rowCount() - start);
      Page slice = getSlice(page, start, count);
      int[] sliceRows = start == 0 ? rows : new int[count + 1];
      long startBytes = threads.getCurrentThreadAllocatedBytes();
      int sliceSelectedCount = selector.selectRows(slice, sliceRows);
      resizeSlices(count, startBytes);
      for (int i = 0; i < sliceSelectedCount && start > 0; i++) {
        rows[selectedCount + i] = start + sliceRows[i];
      }
      selectedCount += sliceSelectedCount;
      start += count;
    }
    return selectedCount;
  }

  private static Page getSlice(Page page, int start, int count) {
    return count == page.rowCount() ? page : page.copyRange(start, count);
  }

  private void resizeSlices(int rowCount, long startBytes) {
    long allocatedBytes = threads.getCurrentThreadAllocatedBytes() - startBytes;
    sliceRowCount =
        Math.clamp(
            TARGET_SLICE_BYTES * rowCount / (allocatedBytes + 1),
            1,
            Math.min(GROWTH_FACTOR * sliceRowCount, maxSliceRowCount));
  }
}
