package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.SortKey;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.execution.sort.SortPrefixes;
import io.lineal.functions.expression.PageProjector;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;

/**
 * Evaluates one side of an {@link OverlapCondition} to sort prefixes. Different values can have
 * equal prefixes, so the encoded intervals of two rows overlap at least if the rows match.
 */
final class IntervalEncoder {
  /** The bounds of each row. */
  static final class Intervals {
    final long[] starts;
    final long[] ends;

    Intervals(int rowCount) {
      starts = new long[rowCount];
      ends = new long[rowCount];
    }
  }

  // A NULL bound matches nothing, so it makes the interval empty.
  private static final SortKey START = new SortKey(0, false, false);
  private static final SortKey END = new SortKey(1, false, true);
  private static final int[] ALL_ROWS = Selections.selectAll(Page.TARGET_ROW_COUNT);

  private final PrunedExpressions bounds;
  private final PageProjector projector;
  private final long[] prefixes = new long[Page.TARGET_ROW_COUNT];

  IntervalEncoder(BatchResources resources, PrunedExpressions bounds) {
    this.bounds = bounds;
    projector = resources.compileProjection(bounds.expressions());
  }

  /** Returns the intervals of the first {@code rowCount} rows of {@code page}. */
  Intervals encodeRows(Page page, int rowCount) {
    Intervals intervals = new Intervals(rowCount);
    Page arguments = page.selectColumns(bounds.columns());
    for (int offset = 0; offset < rowCount; offset += prefixes.length) {
      int count = Math.min(prefixes.length, rowCount - offset);
      encodePage(arguments.copyRange(offset, count), intervals, offset);
    }
    return intervals;
  }

  private void encodePage(Page arguments, Intervals intervals, int offset) {
    try {
      Page values = projector.projectPage(arguments);
      encodeBound(START, values, intervals.starts, offset);
      encodeBound(END, values, intervals.ends, offset);
    } catch (LinealException e) {
      if (e.getCode().getCategory() != ErrorCode.Category.DATA) {
        throw e;
      }
      // The failing row may have no pair, or a guard in the residual. Unbounded intervals leave the
      // decision to the residual.
      Arrays.fill(intervals.starts, offset, offset + arguments.rowCount(), Long.MIN_VALUE);
      Arrays.fill(intervals.ends, offset, offset + arguments.rowCount(), Long.MAX_VALUE);
    }
  }

  private void encodeBound(SortKey key, Page values, long[] target, int offset) {
    SortPrefixes.encodeFirstPrefixes(
        key,
        bounds.expressions().get(key.column()).type(),
        values.getColumn(key.column()).flatten(),
        ALL_ROWS,
        prefixes);
    System.arraycopy(prefixes, 0, target, offset, values.rowCount());
  }
}
