package io.lineal.execution.window;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.WindowCall;

/** Computes the frames of one call for the pages of one task, in order. */
final class FrameCursor {
  private final FrameBound start;
  private final FrameBound end;

  FrameCursor(PlanNode.Window node, RowStore rows, WindowCall.Frame frame) {
    start = new FrameBound(node, rows, frame, false);
    end = new FrameBound(node, rows, frame, true);
  }

  /** An empty frame may end before it starts. The arrays are read-only. */
  RowRanges computeFrames(WindowPage page) {
    return new RowRanges(start.computePositions(page), end.computePositions(page));
  }
}
