package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.execution.join.IntervalEncoder.Intervals;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import org.jspecify.annotations.Nullable;

/**
 * The build rows that each row of a probe page can match: its group, or the part of it that an
 * {@link OverlapCondition} leaves. It holds one thread's buffers. See journal/range-joins.md.
 */
final class CandidateRanges {
  /** With fewer pairs per probe row, evaluating the residual costs less than searching. */
  private static final int MIN_PAIRS_PER_ROW = 16;

  private record Encoders(IntervalEncoder probe, IntervalEncoder build) {}

  private final BatchResources resources;
  private final @Nullable OverlapCondition overlap;
  private @Nullable Encoders encoders;
  private int[] narrowedOffsets = new int[0];
  private int[] offsets = new int[0];
  private int[] rows = new int[0];

  CandidateRanges(BatchResources resources, @Nullable OverlapCondition overlap) {
    this.resources = resources;
    this.overlap = overlap;
  }

  /** Replaces each of {@code groupIds} by the id of the row's range. */
  void findRanges(Page page, int[] groupIds, JoinTable table, JoinIndex index) {
    offsets = index.getOffsets();
    rows = index.getRows();
    if (overlap == null || index.isUnique() || !hasManyPairs(groupIds, page.rowCount())) {
      return;
    }
    if (encoders == null) {
      encoders =
          new Encoders(
              new IntervalEncoder(resources, overlap.probeBounds()),
              new IntervalEncoder(resources, overlap.buildBounds()));
    }
    narrowGroups(
        encoders.probe().encodeRows(page, page.rowCount()),
        groupIds,
        table.getIntervalIndex(encoders.build()));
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
  private void narrowGroups(Intervals probe, int[] groupIds, IntervalIndex index) {
    int rowCount = probe.starts.length;
    int[] firsts = new int[rowCount];
    int[] limits = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      firsts[row] = offsets[Math.max(0, groupIds[row])];
      limits[row] = offsets[groupIds[row] + 1];
    }
    index.narrowRanges(probe, firsts, limits);
    narrowedOffsets = Columns.ensureLength(narrowedOffsets, 2 * rowCount + 1);
    for (int row = 0; row < rowCount; row++) {
      groupIds[row] = 2 * row + 1;
      narrowedOffsets[2 * row + 1] = firsts[row];
      narrowedOffsets[2 * row + 2] = limits[row];
    }
    offsets = narrowedOffsets;
    rows = index.getRows();
  }
}
