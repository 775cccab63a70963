package io.lineal.execution.window;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.plan.WindowCall;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.functions.catalog.Accumulator;
import java.util.List;
import java.util.function.Supplier;

/** An aggregate function over frames. Its accumulator and buffers serve all tasks of a batch. */
final class WindowAggregate {
  private final WindowCall call;
  private final List<DataType> stateTypes;
  private final List<Integer> stateColumns;
  private final Accumulator frameAccumulator;
  private final Supplier<Accumulator> accumulatorFactory;
  private final int[] nodeBuffer;
  private final int[] groupBuffer;

  /** The calls of a window run in turn, so they share the two buffers of one page's length. */
  WindowAggregate(
      BatchResources resources,
      List<DataType> inputTypes,
      WindowCall call,
      int[] nodeBuffer,
      int[] groupBuffer) {
    this.nodeBuffer = nodeBuffer;
    this.groupBuffer = groupBuffer;
    this.call = call;
    List<DataType> argumentTypes = Columns.selectTypes(inputTypes, call.arguments());
    stateTypes = resources.getStateTypes(call.function(), argumentTypes);
    stateColumns = Columns.createIndexes(0, stateTypes.size());
    accumulatorFactory = () -> resources.createAccumulator(call.function(), argumentTypes);
    frameAccumulator = accumulatorFactory.get();
  }

  Column aggregateFrames(SegmentTree tree, RowRanges frames) {
    FrameChains chains = new FrameChains(frames);
    ColumnBuilder results = ColumnBuilder.create(call.type());
    frameAccumulator.clear();
    for (int step = 0; chains.getChainCount(step) > 0; step++) {
      tree.addRanges(frameAccumulator, chains.getChainCount(0), chains.getAddedRows(step));
      int count = chains.getChainCount(step);
      results.appendRange(frameAccumulator.getResults(0, count), 0, count);
    }
    int[] positions = chains.getResultPositions();
    return ColumnViews.createView(results.build(), positions, positions.length);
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

  /** It grows to a page of states, which thousands of calls must not each retain. */
  Accumulator createNodeAccumulator() {
    return accumulatorFactory.get();
  }

  int[] getNodeBuffer() {
    return nodeBuffer;
  }

  int[] getGroupBuffer() {
    return groupBuffer;
  }
}
