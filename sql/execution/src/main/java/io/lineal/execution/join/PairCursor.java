package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.execution.key.RowSelections;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;

/**
 * Enumerates the (probe row, build row) pairs of one probe page that have equal keys and satisfy
 * the residual. It works in chunks, so that a high fan-out needs no more memory.
 */
final class PairCursor {
  private static final int MAX_PAIR_COUNT = Page.TARGET_ROW_COUNT;

  private final ResidualFilter residual;
  private final CandidateRanges candidates;
  private int[] probeRows = new int[MAX_PAIR_COUNT + 1];
  private int[] buildRows = new int[MAX_PAIR_COUNT + 1];
  private int[] positionShifts = new int[0];
  private int pairCount;
  private int nextRow;
  private int nextMatch;

  PairCursor(BatchResources resources, JoinLayout layout) {
    residual = new ResidualFilter(resources, layout);
    candidates = new CandidateRanges(resources, layout, residual);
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
    pairCount = residual.filterPairs(probePage, probeRows, buildPage, buildRows, pairCount);
    return true;
  }

  /** Returns the pairs to evaluate for an element of the array that {@link #startPage} got. */
  int countCandidates(int groupId) {
    return candidates.getOffsets()[groupId + 1] - candidates.getOffsets()[Math.max(0, groupId)];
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
}
