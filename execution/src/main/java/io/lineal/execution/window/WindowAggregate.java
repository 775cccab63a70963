package io.lineal.execution.window;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.functions.Accumulator;
import java.util.List;

/** An aggregate function over frames. Its accumulators and buffers serve all tasks of a batch. */
final class WindowAggregate {
  private final WindowCall call;
  private final List<DataType> stateTypes;
  private final List<Integer> stateColumns;
  private final Accumulator frameAccumulator;
  private final Accumulator nodeAccumulator;
  private final int[] nodeBuffer = new int[Page.TARGET_ROW_COUNT];
  private final int[] groupBuffer = new int[Page.TARGET_ROW_COUNT];

  WindowAggregate(BatchResources resources, List<DataType> inputTypes, WindowCall call) {
    this.call = call;
    List<DataType> argumentTypes = Columns.selectTypes(inputTypes, call.arguments());
    stateTypes = resources.getStateTypes(call.function(), argumentTypes);
    stateColumns = Columns.createIndexes(0, stateTypes.size());
    frameAccumulator = resources.createAccumulator(call.function(), argumentTypes);
    nodeAccumulator = resources.createAccumulator(call.function(), argumentTypes);
  }

  /** Aggregates each run of equal frames, such as a whole partition, only once. */
  Column aggregateFrames(SegmentTree tree, RowRanges frames) {
    int rowCount = frames.starts().length;
    RowRanges distinct = RowRanges.allocate(rowCount);
    int[] frameIds = new int[rowCount];
    int frameCount = 0;
    for (int i = 0; i < rowCount; i++) {
      if (i == 0
          || frames.starts()[i] != frames.starts()[i - 1]
          || frames.ends()[i] != frames.ends()[i - 1]) {
        distinct.starts()[frameCount] = frames.starts()[i];
        distinct.ends()[frameCount++] = frames.ends()[i];
      }
      frameIds[i] = frameCount - 1;
    }
    frameAccumulator.clear();
    tree.addRanges(frameAccumulator, distinct.starts(), distinct.ends(), frameCount);
    Column results = frameAccumulator.getResults(0, frameCount);
    return frameCount == rowCount ? results : Columns.createView(results, frameIds, rowCount);
  }

  List<Integer> getArgumentColumns() {
    return call.arguments();
  }

  List<DataType> getStateTypes() {
    return stateTypes;
  }

  List<Integer> getStateColumns() {
    return stateColumns;
  }

  Accumulator getNodeAccumulator() {
    return nodeAccumulator;
  }

  int[] getNodeBuffer() {
    return nodeBuffer;
  }

  int[] getGroupBuffer() {
    return groupBuffer;
  }
}
