package io.lineal.execution.output;

import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.sort.RowComparator;
import io.lineal.execution.sort.SortKeys;
import io.lineal.execution.sort.SortPrefixes;
import io.lineal.functions.expression.Selections;
import java.util.List;

/** Partitions rows by key range: a row's partition is the number of bounds at or below its key. */
public final class RangePartitioner implements Partitioner {
  private final RangeBounds bounds;
  private final List<SortKey> sortKeys;
  private final List<Integer> keyColumns;
  private final List<DataType> keyTypes;
  private final RowComparator comparator;

  /** For each key and bound, whether a row with the same prefix has the same value. */
  private final boolean[][] isPrefixExact;

  private int[] sequence = new int[0];
  private long[][] prefixes;

  public RangePartitioner(Partitioning.KeyRange partitioning, RangeBounds bounds) {
    this.bounds = bounds;
    sortKeys = partitioning.keys();
    keyColumns = SortKeys.getColumns(sortKeys);
    keyTypes = partitioning.sample().outputTypes().subList(0, sortKeys.size());
    comparator = new RowComparator(keyTypes, SortKeys.renumberColumns(sortKeys));
    prefixes = new long[sortKeys.size()][0];
    isPrefixExact = new boolean[sortKeys.size()][bounds.keys().rowCount()];
    for (int key = 0; key < sortKeys.size(); key++) {
      FlatColumn column = bounds.keys().getColumn(key).flatten();
      for (int bound = 0; bound < column.rowCount(); bound++) {
        isPrefixExact[key][bound] =
            SortPrefixes.identifiesValue(column, bound, bounds.prefixes()[key][bound]);
      }
    }
  }

  @Override
  public void assignPartitions(int taskIndex, Page page, int[] partitions) {
    if (sequence.length < page.rowCount()) {
      sequence = Selections.selectAll(page.rowCount());
      prefixes = new long[sortKeys.size()][page.rowCount()];
    }
    Page keys = page.selectColumns(keyColumns).flatten();
    for (int key = 0; key < prefixes.length; key++) {
      SortPrefixes.encodeFirstPrefixes(
          sortKeys.get(key),
          keyTypes.get(key),
          (FlatColumn) keys.getColumn(key),
          sequence,
          prefixes[key]);
    }
    for (int row = 0; row < page.rowCount(); row++) {
      partitions[row] = findPartition(keys, row);
    }
  }

  @Override
  public long getConfigurationHash() {
    return bounds.hash();
  }

  private int findPartition(Page keys, int row) {
    int low = 0;
    int high = bounds.keys().rowCount();
    while (low < high) {
      int middle = (low + high) >>> 1;
      boolean isAtOrAbove = isAtOrAbove(keys, row, middle);
      low = isAtOrAbove ? middle + 1 : low;
      high = isAtOrAbove ? high : middle;
    }
    return low;
  }

  private boolean isAtOrAbove(Page keys, int row, int bound) {
    for (int key = 0; key < prefixes.length; key++) {
      long prefix = prefixes[key][row];
      long boundPrefix = bounds.prefixes()[key][bound];
      if (prefix != boundPrefix) {
        return prefix > boundPrefix;
      }
      if (!isPrefixExact[key][bound]) {
        return comparator.compareKeys(key, keys, row, bounds.keys(), bound) >= 0;
      }
    }
    return true;
  }
}
