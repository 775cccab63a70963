package io.lineal.functions.expression;

import io.lineal.core.column.Column;
import io.lineal.core.column.LongColumn;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.stream.IntStream;

/** Selects the rows for which a predicate is true or fails. The plan evaluates it again later. */
public record PrefilterNode(Node predicate) implements Node {
  /** A failing frame is evaluated again in this many parts, down to single rows. */
  private static final int PART_COUNT = 16;

  @Override
  public Column evaluate(EvaluationFrame frame) {
    int[] rows = new int[frame.getRowCount()];
    int count = selectRows(frame, rows);
    long[] values = new long[rows.length];
    for (int i = 0; i < count; i++) {
      values[rows[i]] = 1;
    }
    return new LongColumn(values.length, values, null);
  }

  @Override
  public int selectRows(EvaluationFrame frame, int[] rows) {
    try {
      return predicate.selectRows(frame, rows);
    } catch (LinealException e) {
      if (e.getCode().getCategory() != ErrorCode.Category.DATA) {
        throw e;
      }
    }
    if (frame.getRowCount() == 1) {
      rows[0] = 0;
      return 1;
    }
    // Selecting the whole frame would make a stage's output depend on its page boundaries.
    int partSize = Math.ceilDiv(frame.getRowCount(), PART_COUNT);
    int[] selected = new int[partSize];
    int count = 0;
    for (int start = 0; start < frame.getRowCount(); start += partSize) {
      int[] part =
          IntStream.range(start, Math.min(start + partSize, frame.getRowCount())).toArray();
      int selectedCount = selectRows(frame.createChild(part, part.length), selected);
      for (int i = 0; i < selectedCount; i++) {
        rows[count++] = part[selected[i]];
      }
    }
    return count;
  }
}
