package io.lineal.execution.streaming;

import io.lineal.core.column.ArrayColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.LongColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import org.jspecify.annotations.Nullable;

/** Emits one row per array element, in pages of bounded size. */
public final class ExplodeOperator implements Operator {
  private final Operator input;
  private final PlanNode.Explode node;
  private final int[] inputRows = new int[Page.TARGET_ROW_COUNT];
  private final int[] elementRows = new int[Page.TARGET_ROW_COUNT];
  private int nextRow;
  private int nextPosition;

  public ExplodeOperator(Operator input, PlanNode.Explode node) {
    this.input = input;
    this.node = node;
  }

  @Override
  public PageSource openTask(int taskIndex) {
    return input.openTask(taskIndex).expandPages(this::explodePage);
  }

  private PageSource explodePage(Page page) {
    ArrayColumn arrays = (ArrayColumn) page.getColumn(node.arrayColumn()).flatten();
    nextRow = 0;
    nextPosition = 0;
    return () -> createPage(page, arrays);
  }

  private @Nullable Page createPage(Page page, ArrayColumn arrays) {
    LongColumnBuilder positions = new LongColumnBuilder();
    int count = 0;
    int elementCount = 0;
    while (count < inputRows.length && nextRow < page.rowCount()) {
      int start = arrays.offsets()[nextRow];
      int length = arrays.isNull(nextRow) ? 0 : arrays.offsets()[nextRow + 1] - start;
      if (length > 0) {
        inputRows[count++] = nextRow;
        elementRows[elementCount++] = start + nextPosition;
        positions.appendLong(nextPosition++);
      } else if (node.outer()) {
        inputRows[count++] = nextRow;
        positions.appendNull();
      }
      if (nextPosition == length) {
        nextRow++;
        nextPosition = 0;
      }
    }
    if (count == 0) {
      return null;
    }
    Column elements = arrays.elements().gatherRows(elementRows, 0, elementCount);
    LongColumn positionColumn = positions.build();
    return ColumnViews.selectRows(page, inputRows, count)
        .appendColumns(
            positionColumn,
            elementCount == count ? elements : insertNulls(elements, positionColumn));
  }

  /** Spreads {@code elements} over the rows whose position is not null. */
  private Column insertNulls(Column elements, LongColumn positions) {
    ColumnBuilder builder = ColumnBuilder.create(node.outputTypes().getLast());
    builder.appendRange(elements, 0, elements.rowCount());
    builder.appendNull();
    int nextElement = 0;
    for (int i = 0; i < positions.rowCount(); i++) {
      elementRows[i] = positions.isNull(i) ? elements.rowCount() : nextElement++;
    }
    return builder.build().gatherRows(elementRows, 0, positions.rowCount());
  }
}
