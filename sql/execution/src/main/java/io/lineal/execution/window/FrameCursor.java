package io.lineal.execution.window;

import io.lineal.core.plan.SortKey;
import io.lineal.core.plan.WindowCall;
import java.util.List;

/** Computes the frames of one call for the pages of one task, in order. */
final class FrameCursor {
  private final FrameBound start;
  private final FrameBound end;

  FrameCursor(List<SortKey> orderKeys, RowStore rows, WindowCall.Frame frame) {
    start = new FrameBound(orderKeys, rows, frame, false);
    end = new FrameBound(orderKeys, rows, frame, true);
  }

  /** An empty frame may end before it starts. The arrays are read-only. */
  RowRanges computeFrames(WindowPage page) {
    return new RowRanges(start.computePositions(page), end.computePositions(page));
  }
}
