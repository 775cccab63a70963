package io.lineal.execution.output;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageOutput;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.runtime.CountingSort;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes the rows of a page adjacent whose longest strings start alike, such as the URLs of one
 * host. The file's compressor then finds their common parts with a smaller and faster search
 * (journal/string-clustering.md). Groups and their rows keep their order, so a page is unchanged if
 * no prefix repeats at a distance.
 */
public final class PrefixClustering {
  /** Rows are grouped by the first of these lengths, and within a group by the later ones. */
  private static final int[] PREFIX_BYTES = {20, 40, 64};

  /** The bytes that a prefix adds to the one before it are hashed as three words. */
  private static final int MAX_STEP_BYTES = 3 * Long.BYTES;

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
    return root instanceof PlanNode.Project project
        ? appliesToScan(project.input())
        : root instanceof PlanNode.ExceptionMerge;
  }

  public Page clusterRows(Page page) {
    return clusterRows(page, 1);
  }

  /** Also groups the rows of each group, which pays where groups have hundreds of rows. */
  Page clusterRowsByLongerPrefixes(Page page) {
    return clusterRows(page, PREFIX_BYTES.length);
  }

  private Page clusterRows(Page page, int levelCount) {
    Column column = findWidestColumn(page);
    if (column == null) {
      hasMovedRows = false;
      return page;
    }
    int rowCount = page.rowCount();
    int[][] groups = new int[levelCount][];
    int[] hashes = new int[rowCount];
    for (int level = 0; level < groups.length; level++) {
      extendHashes(column, level, hashes);
      groups[level] = findGroups(hashes);
    }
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
    int[] groups = findGroups(hashPrefixes(strings));
    int count = 0;
    for (int row = 1; row < groups.length; row++) {
      count += groups[row] != row && groups[row] != groups[row - 1] ? 1 : 0;
    }
    return count > MIN_MOVED_SHARE * groups.length;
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

  /** Hashes the shortest prefix. All values that are shorter have the hash 0. */
  static int[] hashPrefixes(Column column) {
    int[] hashes = new int[column.rowCount()];
    extendHashes(column, 0, hashes);
    return hashes;
  }

  /** Extends the hashes of the previous level's prefixes, except those of shorter values. */
  private static void extendHashes(Column column, int level, int[] hashes) {
    BytesColumn strings = (BytesColumn) Column.getBase(column);
    byte[] bytes = strings.bytes();
    int[] offsets = strings.offsets();
    int[] ids = column instanceof DictionaryColumn view ? view.ids() : null;
    int length = PREFIX_BYTES[level];
    int first = Math.max(length - MAX_STEP_BYTES, 0);
    // The loop is short, so that the cache misses of many rows overlap.
    for (int row = 0; row < hashes.length && !(column instanceof ConstantColumn); row++) {
      int index = ids == null ? row : ids[row];
      int start = offsets[index];
      if (offsets[index + 1] - start >= length) {
        long sum =
            LittleEndian.getLong(bytes, start + first)
                + Long.rotateLeft(LittleEndian.getLong(bytes, start + first + Long.BYTES), 21)
                + Long.rotateLeft(LittleEndian.getLong(bytes, start + length - Long.BYTES), 42);
        hashes[row] = (int) Hashes.mix(sum + hashes[row]);
      }
    }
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
