package io.lineal.functions.expression;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.type.DataType;
import java.util.List;

/** Searched CASE over (condition, result, ..., else). A row evaluates only the branch it takes. */
public record CaseNode(List<Node> arguments, DataType type) implements Node {
  @Override
  public Column evaluate(EvaluationFrame frame) {
    int rowCount = frame.getRowCount();
    BranchMerger merger = new BranchMerger(type, rowCount);
    int[] remaining = Selections.selectAll(rowCount);
    int[] taken = Heap.allocateInts(rowCount);
    EvaluationFrame remainingFrame = frame;
    for (int i = 0; i < arguments.size() - 1; i += 2) {
      int remainingCount = remainingFrame.getRowCount();
      int takenCount = arguments.get(i).selectRows(remainingFrame, taken);
      if (takenCount == 0) {
        continue;
      }
      Column values = arguments.get(i + 1).evaluate(remainingFrame.createChild(taken, takenCount));
      if (takenCount == rowCount) {
        return values;
      }
      boolean[] isTaken = Selections.toFlags(taken, takenCount, remainingCount);
      Selections.mapToParent(taken, takenCount, remaining);
      merger.addBranch(values, taken);
      if (takenCount == remainingCount) {
        return merger.buildColumn();
      }
      int[] untaken = Heap.allocateInts(remainingCount);
      int untakenCount = Selections.selectFlags(isTaken, false, remainingCount, untaken);
      Selections.mapToParent(untaken, untakenCount, remaining);
      remaining = untaken;
      remainingFrame = frame.createChild(remaining, untakenCount);
    }
    Column values = arguments.getLast().evaluate(remainingFrame);
    if (values.rowCount() == rowCount) {
      return values;
    }
    merger.addBranch(values, remaining);
    return merger.buildColumn();
  }
}
