package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.execution.key.RowSelections;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.functions.RowSelector;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Enumerates the (probe row, build row) pairs of one probe page that have equal keys and satisfy
 * the residual. It works in chunks, so that a high fan-out needs no more memory.
 */
final class PairCursor {
  private static final int MAX_PAIR_COUNT = Page.TARGET_ROW_COUNT;

  private final @Nullable RowSelector residual;
  private final List<Integer> residualColumns;
  private final CandidateRanges candidates;
  private int[] probeRows = new int[MAX_PAIR_COUNT + 1];
  private int[] buildRows = new int[MAX_PAIR_COUNT + 1];
  private int[] selectedPairs = new int[0];
  private int[] positionShifts = new int[0];
  private int pairCount;
  private int nextRow;
  private int nextMatch;

  PairCursor(BatchResources resources, JoinLayout layout) {
    PrunedExpressions pruned = layout.residual;
    residual = pruned == null ? null : resources.compilePredicate(pruned.expressions().getFirst());
    residualColumns = pruned == null ? List.of() : pruned.columns();
    candidates = new CandidateRanges(resources, layout.overlap);
  }

  /**
   * Starts a page.
   *
   * @param groupIds the index's group of each probe row, or -1; it becomes the cursor's state
   */
  void startPage(Page probePage, int[] groupIds, JoinTable table, JoinIndex index) {
    candidates.findRanges(probePage, groupIds, table, index);
    int rowCount = probePage.rowCount();
    probeRows = Columns.ensureLength(probeRows, rowCount + 1);
    buildRows = Columns.ensureLength(buildRows, rowCount + 1);
    selectedPairs = Columns.ensureLength(selectedPairs, probeRows.length);
    positionShifts = Columns.ensureLength(positionShifts, rowCount);
    nextRow = 0;
    nextMatch = 0;
  }

  /**
   * Finds the next chunk, which may be empty. A unique index yields a single chunk.
   *
   * @param groupIds the array that {@link #startPage} got; setting an element to -1 between calls
   *     skips the row's remaining pairs
   * @return false at the end of the page
   */
  boolean advanceChunk(Page probePage, int[] groupIds, JoinIndex index, Page buildPage) {
    if (nextRow == probePage.rowCount()) {
      return false;
    }
    if (index.isUnique()) {
      pairUniqueRows(probePage.rowCount(), groupIds, index.getRows());
    } else {
      assignPositions(probePage.rowCount(), groupIds, candidates.getOffsets());
      fillPairs(candidates.getRows());
    }
    if (residual != null && pairCount > 0) {
      applyResidual(residual, probePage, buildPage);
    }
    return true;
  }

  int getPairCount() {
    return pairCount;
  }

  /** The probe rows of a chunk never decrease. */
  int[] getProbeRows() {
    return probeRows;
  }

  int[] getBuildRows() {
    return buildRows;
  }

  private void pairUniqueRows(int rowCount, int[] groupIds, int[] groupRows) {
    int count = RowSelections.selectNonNegative(groupIds, rowCount, probeRows);
    for (int i = 0; i < count; i++) {
      buildRows[i] = groupRows[groupIds[probeRows[i]]];
    }
    pairCount = count;
    nextRow = rowCount;
  }

  /**
   * Writes each probe row at the position of its first pair, for {@link #fillPairs} to repeat. A
   * nested loop would mispredict one branch per row, because the match counts vary.
   */
  private void assignPositions(int rowCount, int[] groupIds, int[] offsets) {
    int[] rows = probeRows;
    int[] shifts = positionShifts;
    int skippedCount = groupIds[nextRow] < 0 ? 0 : nextMatch;
    int count = 0;
    int row = nextRow;
    for (; row < rowCount && count < MAX_PAIR_COUNT; row++) {
      int groupId = groupIds[row];
      int start = offsets[groupId & ~(groupId >> 31)] + skippedCount;
      rows[count] = ~row;
      shifts[row] = start - count;
      count += offsets[groupId + 1] - start;
      skippedCount = 0;
    }
    pairCount = Math.min(count, MAX_PAIR_COUNT);
    if (count > MAX_PAIR_COUNT) {
      nextRow = row - 1;
      nextMatch = shifts[nextRow] + MAX_PAIR_COUNT - offsets[groupIds[nextRow]];
    } else {
      rows[count] = 0;
      nextRow = row;
      nextMatch = 0;
    }
  }

  /** The positions that {@link #assignPositions} wrote are negative, and all others are not. */
  private void fillPairs(int[] groupRows) {
    int[] rows = probeRows;
    int row = 0;
    for (int i = 0; i < pairCount; i++) {
      int isFirstPair = rows[i] >> 31;
      row ^= (row ^ ~rows[i]) & isFirstPair;
      rows[i] = row;
      buildRows[i] = groupRows[positionShifts[row] + i];
    }
  }

  private void applyResidual(RowSelector selector, Page probePage, Page buildPage) {
    Page arguments =
        JoinOutput.gatherColumns(
            residualColumns, probePage, probeRows, buildPage, buildRows, pairCount);
    // The columns are views, and a function may copy a long value once per pair.
    int rowCount = pairCount;
    PageSource slices =
        RowSizes.sliceRows(
            arguments,
            rowCount,
            row -> row,
            rowCount,
            RowSizes.MAX_PAGE_BYTES,
            (start, count) -> count == rowCount ? arguments : arguments.copyRange(start, count));
    pairCount = 0;
    int start = 0;
    for (Page slice = slices.nextPage(); slice != null; slice = slices.nextPage()) {
      int selectedCount = selector.selectRows(slice, selectedPairs);
      for (int i = 0; i < selectedCount; i++) {
        probeRows[pairCount + i] = probeRows[start + selectedPairs[i]];
        buildRows[pairCount + i] = buildRows[start + selectedPairs[i]];
      }
      pairCount += selectedCount;
      start += slice.rowCount();
    }
  }
}
