package io.lineal.functions.nested;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.functions.expression.EvaluationFrame;
import io.lineal.functions.expression.LambdaNode;
import io.lineal.functions.expression.Node;
import io.lineal.functions.kernel.CallSite;
import java.util.Arrays;
import java.util.stream.IntStream;

/** {@code aggregate}: step {@code i} merges element {@code i} of all arrays that have one. */
record ArrayFold(CallSite site) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    Elements elements = Elements.create(site.getNode(0).evaluate(frame));
    int[] rows =
        IntStream.range(0, frame.getRowCount())
            .filter(row -> !elements.arrays().isNull(row))
            .toArray();
    ColumnBuilder results = ColumnBuilder.create(site.resultType());
    // The rows of null arrays keep the index 0.
    results.appendNull();
    int[] resultIndexes = Heap.allocateInts(frame.getRowCount());
    if (rows.length > 0) {
      Column states = site.getNode(1).evaluate(frame.createChild(rows, rows.length));
      foldRows(frame, elements, rows, states, results, resultIndexes);
    }
    return results.build().gatherRows(resultIndexes, 0, resultIndexes.length);
  }

  private void foldRows(
      EvaluationFrame frame,
      Elements elements,
      int[] initialRows,
      Column initialStates,
      ColumnBuilder results,
      int[] resultIndexes) {
    int[] rows = initialRows;
    Column states = initialStates;
    for (int step = 0; rows.length > 0; step++) {
      int[] ended = selectByLength(elements, rows, step, true);
      if (ended.length > 0) {
        int[] endedRows = gatherIndexes(rows, ended, 0);
        for (int i = 0; i < ended.length; i++) {
          resultIndexes[endedRows[i]] = results.getRowCount() + i;
        }
        results.appendRange(
            finishStates(frame, endedRows, states.gatherRows(ended, 0, ended.length)),
            0,
            ended.length);
        int[] remaining = selectByLength(elements, rows, step, false);
        rows = gatherIndexes(rows, remaining, 0);
        states = states.gatherRows(remaining, 0, remaining.length);
      }
      int[] elementRows = gatherIndexes(elements.arrays().offsets(), rows, step);
      Column values = elements.arrays().elements().gatherRows(elementRows, 0, rows.length);
      states = ((LambdaNode) site.getNode(2)).applyBody(frame, rows, states, values);
    }
  }

  private Column finishStates(EvaluationFrame frame, int[] rows, Column states) {
    return site.getArgumentCount() > 3
        ? ((LambdaNode) site.getNode(3)).applyBody(frame, rows, states)
        : states;
  }

  /** Returns the indexes in {@code rows} of the arrays that have, or do not have, this length. */
  private static int[] selectByLength(Elements elements, int[] rows, int length, boolean isEqual) {
    return IntStream.range(0, rows.length)
        .filter(i -> (elements.getLength(rows[i]) == length) == isEqual)
        .toArray();
  }

  private static int[] gatherIndexes(int[] values, int[] indexes, int addend) {
    return Arrays.stream(indexes).map(i -> values[i] + addend).toArray();
  }
}
