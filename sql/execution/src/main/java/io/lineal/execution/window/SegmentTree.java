package io.lineal.execution.window;

import io.lineal.core.column.Page;
import io.lineal.functions.catalog.Accumulator;
import java.util.ArrayList;
import java.util.List;

/**
 * Aggregates ranges of a task's rows in logarithmic time, many ranges at once.
 *
 * <p>Level 0 is the rows. A node of a higher level is the aggregate state of {@link #FAN_OUT} nodes
 * of the level below. Levels are built on first use, and spill like the rows.
 */
final class SegmentTree {
  private static final int FAN_OUT = 4;

  private final WindowAggregate aggregate;
  private final WindowMemory memory;
  private final List<RowStore> levels = new ArrayList<>();

  private record Target(Accumulator accumulator, int groupCount) {}

  SegmentTree(WindowAggregate aggregate, RowStore rows, WindowMemory memory) {
    this.aggregate = aggregate;
    this.memory = memory;
    levels.add(rows);
  }

  /** Adds the rows of range {@code g} to group {@code g}, in row order. */
  void addRanges(Accumulator accumulator, int groupCount, RowRanges ranges) {
    addRanges(new Target(accumulator, groupCount), 0, ranges.starts(), ranges.ends());
  }

  /** Level 0 keeps its cache, which all calls share. */
  void releaseCaches() {
    levels.stream().skip(1).forEach(RowStore::releaseCache);
  }

  private void addRanges(Target target, int level, int[] starts, int[] ends) {
    long nodeCount = 0;
    for (int i = 0; i < starts.length; i++) {
      nodeCount += Math.max(0, ends[i] - starts[i]);
    }
    // About one page of nodes, beyond FAN_OUT per range, is not worth another level. A page of long
    // values has few rows, so a fixed count would read all earlier rows again for each page.
    int maxDirectCount = levels.get(level).getMaxGatherCount() * 3 / 2;
    if (nodeCount <= maxDirectCount + (long) FAN_OUT * starts.length) {
      addNodes(target, level, starts, ends);
      return;
    }
    RowRanges parents = RowRanges.allocateRanges(starts.length);
    RowRanges covered = RowRanges.allocateRanges(starts.length);
    for (int i = 0; i < starts.length; i++) {
      parents.starts()[i] = Math.ceilDiv(starts[i], FAN_OUT);
      parents.ends()[i] = ends[i] / FAN_OUT;
      boolean hasParent = parents.starts()[i] < parents.ends()[i];
      covered.starts()[i] = hasParent ? parents.starts()[i] * FAN_OUT : ends[i];
      covered.ends()[i] = hasParent ? parents.ends()[i] * FAN_OUT : ends[i];
    }
    addNodes(target, level, starts, covered.starts());
    if (levels.size() == level + 1) {
      levels.add(buildParentLevel(level));
    }
    addRanges(target, level + 1, parents.starts(), parents.ends());
    addNodes(target, level, covered.ends(), ends);
  }

  private void addNodes(Target target, int level, int[] starts, int[] ends) {
    int[] nodes = aggregate.getNodeBuffer();
    int[] groupIds = aggregate.getGroupBuffer();
    int maxCount = levels.get(level).getMaxGatherCount();
    int count = 0;
    for (int group = 0; group < starts.length; group++) {
      for (int node = starts[group]; node < ends[group]; node++) {
        nodes[count] = node;
        groupIds[count++] = group;
        if (count == maxCount) {
          flushNodes(target, level, count);
          count = 0;
        }
      }
    }
    flushNodes(target, level, count);
  }

  private void flushNodes(Target target, int level, int count) {
    List<Integer> columns =
        level == 0 ? aggregate.getArgumentColumns() : aggregate.getStateColumns();
    Page values = levels.get(level).gatherRows(columns, aggregate.getNodeBuffer(), count);
    if (level == 0) {
      target.accumulator().addInput(target.groupCount(), aggregate.getGroupBuffer(), values);
    } else {
      target.accumulator().addStates(target.groupCount(), aggregate.getGroupBuffer(), values);
    }
  }

  private RowStore buildParentLevel(int level) {
    RowStore parents = new RowStore(memory, aggregate.getStateTypes());
    Accumulator accumulator = aggregate.createNodeAccumulator();
    int parentCount = levels.get(level).getRowCount() / FAN_OUT;
    // The children of one page of parents are gathered at once.
    int maxCount = Math.ceilDiv(levels.get(level).getMaxGatherCount(), FAN_OUT);
    for (int first = 0; first < parentCount; first += maxCount) {
      int count = Math.min(maxCount, parentCount - first);
      RowRanges children = RowRanges.allocateRanges(count);
      for (int i = 0; i < count; i++) {
        children.starts()[i] = (first + i) * FAN_OUT;
        children.ends()[i] = (first + i + 1) * FAN_OUT;
      }
      accumulator.clear();
      addNodes(new Target(accumulator, count), level, children.starts(), children.ends());
      parents.appendPage(accumulator.getStates(0, count).flatten());
    }
    return parents;
  }
}
