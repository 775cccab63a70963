package io.lineal.execution.output;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageOutput;
import io.lineal.execution.runtime.CountingSort;
import java.util.Arrays;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of a page adjacent whose longest strings start alike, such as the URLs of one
 * host. The file's compressor then finds their common parts with a smaller and faster search
 * (journal/string-clustering.md). Groups and their rows keep their order, so a page is unchanged if
 * no prefix repeats at a distance.
 */
public final class PrefixClustering {
  /** Shorter strings gain too little beyond their prefix. */
  private static final int MIN_MEAN_BYTES = 64;

  private static final double MIN_MOVED_SHARE = 0.2;
  private static final int SLOT_BITS = 16;

  private final int[] firstRows = new int[1 << SLOT_BITS];
  private boolean hasMovedRows;

  /** Returns whether {@code root} emits its rows in an order that no clause of the query chose. */
  public static boolean appliesTo(PlanNode root, IntFunction<StageOutput> outputByStageId) {
    return switch (root) {
      case PlanNode.RowLookup _, PlanNode.ExceptionMerge _ -> true;
      // Moved rows are sorted if a task has many partitions, which clustering would mix again.
      case PlanNode.Union union when isRouted(union.inputs().getFirst()) ->
          !(union.inputs().getLast() instanceof PlanNode.Sort);
      case PlanNode.Project project -> appliesTo(project.input(), outputByStageId);
      case PlanNode.ShuffleRead read ->
          outputByStageId.apply(read.stageId()) instanceof StageOutput.Shuffle shuffle
              && shuffle.partitioning() instanceof Partitioning.Hash hash
              && hash.partitionCount() > 1;
      default -> false;
    };
  }

  /** Returns whether each page of {@code root} is a selection from one whole page of a scan. */
  public static boolean appliesToScan(PlanNode root) {
    return switch (root) {
      case PlanNode.Project _, PlanNode.Union _, PlanNode.Route _ ->
          appliesToScan(root.getInputs().getFirst());
      default -> root instanceof PlanNode.ExceptionMerge;
    };
  }

  private static boolean isRouted(PlanNode plan) {
    return plan instanceof PlanNode.Project project
        ? isRouted(project.input())
        : plan instanceof PlanNode.Route;
  }

  public Page clusterRows(Page page) {
    Column column = findWidestColumn(page);
    if (column == null) {
      hasMovedRows = false;
      return page;
    }
    return clusterRows(page, PrefixKeys.computeFirstLevel(column), 1);
  }

  /**
   * Groups by the first {@code levelCount} levels of {@link PrefixKeys}. More than one pays where
   * groups have hundreds of rows.
   */
  Page clusterRows(Page page, long[] keys, int levelCount) {
    int rowCount = page.rowCount();
    int[][] groups = new int[levelCount][];
    Arrays.setAll(groups, level -> findGroups(PrefixKeys.hashLevel(keys, rowCount, level)));
    int[] rows = sortRows(groups);
    int movedCount = 0;
    for (int i = 1; i < rowCount; i++) {
      movedCount += rows[i] == rows[i - 1] + 1 ? 0 : 1;
    }
    hasMovedRows = movedCount > MIN_MOVED_SHARE * rowCount;
    return ColumnViews.selectRowsLazily(page, rows, rowCount);
  }

  /** Returns whether enough rows of {@code strings} repeat a distant prefix to repay a copy. */
  boolean hasDistantRepetitions(Column strings) {
    int[] groups = findGroups(strings);
    int count = 0;
    for (int row = 1; row < groups.length; row++) {
      count += groups[row] != row && groups[row] != groups[row - 1] ? 1 : 0;
    }
    return count > MIN_MOVED_SHARE * groups.length;
  }

  /** Returns the first row with each row's shortest prefix. */
  int[] findGroups(Column strings) {
    return findGroups(
        PrefixKeys.hashLevel(PrefixKeys.computeFirstLevel(strings), strings.rowCount(), 0));
  }

  /** Orders the rows by their groups, with a stable sort for each level from the last. */
  private static int[] sortRows(int[][] groups) {
    int rowCount = groups[0].length;
    int[] offsets = new int[rowCount + 1];
    int[] rows = new int[rowCount];
    CountingSort.sortRows(groups[groups.length - 1], rowCount, rowCount, offsets, rows);
    for (int level = groups.length - 2; level >= 0; level--) {
      int[] sorted = new int[rowCount];
      CountingSort.reorderRows(groups[level], rows, offsets, sorted);
      rows = sorted;
    }
    return rows;
  }

  /** Returns whether the last page had enough distant repetitions to repay a copy. */
  boolean hasMovedRows() {
    return hasMovedRows;
  }

  static @Nullable Column findWidestColumn(Page page) {
    Column widest = null;
    long widestBytes = 0;
    for (Column column : page.columns()) {
      if (Column.getBase(column) instanceof BytesColumn strings) {
        long byteCount = (long) strings.offsets()[strings.rowCount()] - strings.offsets()[0];
        if (byteCount > widestBytes
            && byteCount >= (long) MIN_MEAN_BYTES * Math.max(strings.rowCount(), page.rowCount())) {
          widest = column;
          widestBytes = byteCount;
        }
      }
    }
    return widest;
  }

  /** Returns the first row with each row's hash, or the row itself if another hash has its slot. */
  private int[] findGroups(int[] hashes) {
    for (int row = hashes.length - 1; row >= 0; row--) {
      firstRows[hashes[row] >>> -SLOT_BITS] = row;
    }
    int[] groups = new int[hashes.length];
    for (int row = 0; row < hashes.length; row++) {
      int firstRow = firstRows[hashes[row] >>> -SLOT_BITS];
      groups[row] = hashes[firstRow] == hashes[row] ? firstRow : row;
    }
    return groups;
  }
}
