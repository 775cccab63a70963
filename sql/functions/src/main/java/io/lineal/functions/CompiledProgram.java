package io.lineal.functions;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.Node;
import io.lineal.functions.expression.PageProjector;
import java.util.List;

/**
 * Compiled expressions over the same input.
 *
 * @param inputSlots the frame slot of each input column that the expressions read
 */
record CompiledProgram(
    List<Node> nodes, List<DataType> types, int[] inputColumns, int[] inputSlots, int slotCount)
    implements PageProjector, RowSelector {
  @Override
  public Page projectPage(Page page) {
    EvaluationFrame frame = createFrame(page);
    Column[] columns = new Column[nodes.size()];
    for (int i = 0; i < columns.length; i++) {
      Heap.checkColumn(i);
      columns[i] =
          page.rowCount() == 0
              ? ColumnBuilder.create(types.get(i)).build()
              : nodes.get(i).evaluate(frame);
    }
    return new Page(page.rowCount(), columns);
  }

  @Override
  public int selectRows(Page page, int[] rows) {
    return page.rowCount() == 0 ? 0 : nodes.getFirst().selectRows(createFrame(page), rows);
  }

  private EvaluationFrame createFrame(Page page) {
    EvaluationFrame frame = new EvaluationFrame(page.rowCount(), slotCount);
    for (int i = 0; i < inputColumns.length; i++) {
      frame.setSlot(inputSlots[i], page.getColumn(inputColumns[i]));
    }
    return frame;
  }
}
