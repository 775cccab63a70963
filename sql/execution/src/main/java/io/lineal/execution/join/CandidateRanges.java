package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.execution.join.IntervalEncoder.Intervals;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import org.jspecify.annotations.Nullable;

/**
 * The build rows that each row of a probe page can match: its group, or the part of it that an
 * {@link OverlapCondition} and the limit of an as-of join leave. It holds one thread's buffers. See
 * journal/range-joins.md.
 */
final class CandidateRanges {
  /** With fewer pairs per probe row, evaluating the residual costs less than searching. */
  private static final int MIN_PAIRS_PER_ROW = 16;

  private record Encoders(IntervalEncoder probe, IntervalEncoder build) {}

  private final BatchResources resources;
  private final @Nullable OverlapCondition overlap;
  private final @Nullable NearestSearch nearestSearch;
  private @Nullable Encoders encoders;
  private int[] narrowedOffsets = new int[0];
  private int[] offsets = new int[0];
  private int[] rows = new int[0];

  CandidateRanges(BatchResources resources, JoinLayout layout, ResidualFilter residual) {
    this.resources = resources;
    overlap = layout.overlap;
    nearestSearch = layout.ranksBuildRows ? new NearestSearch(resources, layout, residual) : null;
  }

  /** Replaces each of {@code groupIds} by the id of the row's range. */
  void findRanges(Page page, int[] groupIds, JoinTable table, JoinIndex index) {
    offsets = index.getOffsets();
    rows = index.getRows();
    int rowCount = page.rowCount();
    if (index.isUnique()
        || (nearestSearch == null && (overlap == null || !hasManyPairs(groupIds, rowCount)))) {
      return;
    }
    if (encoders == null) {
      OverlapCondition condition = overlap == null ? OverlapCondition.UNBOUNDED : overlap;
      encoders =
          new Encoders(
              new IntervalEncoder(resources, condition.probeBounds()),
              new IntervalEncoder(resources, condition.buildBounds()));
    }
    int[] firsts = new int[rowCount];
    int[] limits = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      firsts[row] = offsets[Math.max(0, groupIds[row])];
      limits[row] = offsets[groupIds[row] + 1];
    }
    Intervals intervals = encoders.probe().encodeRows(page, rowCount);
    if (nearestSearch == null) {
      IntervalIndex intervalIndex = table.getIntervalIndex(encoders.build());
      intervalIndex.narrowRanges(intervals, firsts, limits);
      rows = intervalIndex.getRows();
    } else {
      RankedIndex rankedIndex = table.getRankedIndex(encoders.build());
      rankedIndex.narrowRanges(intervals, firsts, limits);
      rows = rankedIndex.getRows();
      nearestSearch.narrowRanges(page, table.getRows(), rows, firsts, limits);
    }
    setRanges(groupIds, firsts, limits);
  }

  /** The rows of range {@code r} are {@code getRows()[offsets[r] .. offsets[r + 1])}. */
  int[] getOffsets() {
    return offsets;
  }

  int[] getRows() {
    return rows;
  }

  private boolean hasManyPairs(int[] groupIds, int rowCount) {
    long pairCount = 0;
    for (int row = 0; row < rowCount; row++) {
      pairCount += offsets[groupIds[row] + 1] - offsets[Math.max(0, groupIds[row])];
    }
    return pairCount > (long) MIN_PAIRS_PER_ROW * rowCount;
  }

  /** Offset 0 stays 0, as in a {@link JoinIndex}, which makes range -1 empty. */
  private void setRanges(int[] groupIds, int[] firsts, int[] limits) {
    int rowCount = firsts.length;
    narrowedOffsets = Columns.ensureLength(narrowedOffsets, 2 * rowCount + 1);
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = 2 * row + 1;
      narrowedOffsets[2 * row + 1] = firsts[row];
      narrowedOffsets[2 * row + 2] = limits[row];
    }
    offsets = narrowedOffsets;
  }
}
