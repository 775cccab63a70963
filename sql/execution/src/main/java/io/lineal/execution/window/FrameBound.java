package io.lineal.execution.window;

import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.SortKey;
import io.lineal.core.plan.WindowCall;
import io.lineal.execution.sort.RowComparator;
import java.util.List;
import java.util.Objects;

/** Computes one end of each row's frame: its first row, or the row after its last. */
final class FrameBound {
  private final List<SortKey> orderKeys;
  private final RowStore rows;
  private final WindowCall.Bound bound;
  private final boolean isRange;
  private final boolean isEnd;

  // The position of the search for RANGE offsets, and the stored page around it.
  private int cursor;
  private Page cursorPage = new Page(0, new Column[0]);
  private int cursorPageStart;

  FrameBound(List<SortKey> orderKeys, RowStore rows, WindowCall.Frame frame, boolean isEnd) {
    this.orderKeys = orderKeys;
    this.rows = rows;
    this.isEnd = isEnd;
    bound = isEnd ? frame.end() : frame.start();
    isRange = frame.range();
  }

  /**
   * Returns a row of the partition or its end, for each row of the page. The array is read-only.
   */
  int[] computePositions(WindowPage page) {
    // A larger offset has the same effect, and could overflow.
    long offset = Math.min(bound.rowOffset(), Integer.MAX_VALUE);
    return switch (bound.kind()) {
      case UNBOUNDED_PRECEDING -> page.partitions().starts();
      case UNBOUNDED_FOLLOWING -> page.partitions().ends();
      case CURRENT_ROW ->
          isRange ? (isEnd ? page.peers().ends() : page.peers().starts()) : shiftRows(page, 0);
      case PRECEDING -> isRange ? searchValues(page) : shiftRows(page, -offset);
      case FOLLOWING -> isRange ? searchValues(page) : shiftRows(page, offset);
    };
  }

  private int[] shiftRows(WindowPage page, long offset) {
    int[] positions = new int[page.getRowCount()];
    long first = page.firstRow() + offset + (isEnd ? 1 : 0);
    for (int i = 0; i < positions.length; i++) {
      positions[i] =
          Math.clamp(first + i, page.partitions().starts()[i], page.partitions().ends()[i]);
    }
    return positions;
  }

  /**
   * As in Spark, the cursor never moves back, although calendar arithmetic can make the bound
   * values decrease at the end of a month or at a clock change.
   */
  private int[] searchValues(WindowPage page) {
    FlatColumn values =
        (FlatColumn) page.page().getColumn(Objects.requireNonNull(bound.valueColumn()));
    int[] positions = new int[page.getRowCount()];
    for (int i = 0; i < positions.length; i++) {
      cursor = Math.max(cursor, page.partitions().starts()[i]);
      while (cursor < page.partitions().ends()[i] && isBeforePosition(cursor, values, i)) {
        cursor++;
      }
      positions[i] = cursor;
    }
    return positions;
  }

  private boolean isBeforePosition(int row, FlatColumn values, int valueIndex) {
    SortKey key = orderKeys.getFirst();
    if (row < cursorPageStart || row >= cursorPageStart + cursorPage.rowCount()) {
      int pageIndex = rows.findPage(row);
      cursorPage = rows.getColumns(pageIndex, List.of(key.column()));
      cursorPageStart = rows.getPageStart(pageIndex);
    }
    int order =
        RowComparator.compareValues(
            key,
            rows.getType(key.column()),
            (FlatColumn) cursorPage.getColumn(0),
            row - cursorPageStart,
            values,
            valueIndex);
    return isEnd ? order <= 0 : order < 0;
  }
}
