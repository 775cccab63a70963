package io.lineal.execution.join;

import io.lineal.core.column.Page;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.sort.RowComparator;
import io.lineal.functions.expression.Selections;

/**
 * Ends each probe row's range of ranked build rows after its best matches and their ties. It
 * evaluates the residual in rounds of doubling length, so at most about twice as often as needed.
 */
final class NearestSearch {
  private static final int MAX_PAIR_COUNT = Page.TARGET_ROW_COUNT;

  private final BatchResources resources;
  private final ResidualFilter residual;
  private final RowComparator comparator;
  private final int rankLimit;
  private final int[] probeRows = new int[MAX_PAIR_COUNT];
  private final int[] buildRows = new int[MAX_PAIR_COUNT];

  NearestSearch(BatchResources resources, JoinLayout layout, ResidualFilter residual) {
    this.resources = resources;
    this.residual = residual;
    comparator = new RowComparator(layout.buildTypes, layout.rankKeys);
    rankLimit = layout.rankLimit;
  }

  /** Shrinks each range {@code [firsts[i], limits[i])} of positions in {@code rankedRows}. */
  void narrowRanges(Page probePage, Page buildPage, int[] rankedRows, int[] firsts, int[] limits) {
    new Search(probePage, buildPage, rankedRows, firsts, limits).runRounds();
  }

  private final class Search {
    private final Page probePage;
    private final Page buildPage;
    private final int[] rankedRows;
    private final int[] firsts;
    private final int[] limits;
    private final int[] roundStarts;
    private final int[] matchCounts;

    Search(Page probePage, Page buildPage, int[] rankedRows, int[] firsts, int[] limits) {
      this.probePage = probePage;
      this.buildPage = buildPage;
      this.rankedRows = rankedRows;
      this.firsts = firsts;
      this.limits = limits;
      roundStarts = firsts.clone();
      matchCounts = new int[firsts.length];
    }

    void runRounds() {
      int[] activeRows = Selections.selectAll(firsts.length);
      int activeCount = activeRows.length;
      for (int step = Math.min(rankLimit, MAX_PAIR_COUNT);
          activeCount > 0;
          step = Math.min(2 * step, MAX_PAIR_COUNT)) {
        evaluateRound(activeRows, activeCount, step);
        int keptCount = 0;
        for (int i = 0; i < activeCount; i++) {
          int row = activeRows[i];
          roundStarts[row] = Math.min(limits[row], roundStarts[row] + step);
          if (matchCounts[row] == 0) {
            firsts[row] = roundStarts[row];
          }
          if (matchCounts[row] < rankLimit && roundStarts[row] < limits[row]) {
            activeRows[keptCount++] = row;
          }
        }
        activeCount = keptCount;
      }
    }

    private void evaluateRound(int[] activeRows, int activeCount, int step) {
      int pairCount = 0;
      for (int i = 0; i < activeCount; i++) {
        int row = activeRows[i];
        int length = Math.min(limits[row] - roundStarts[row], step);
        if (pairCount + length > MAX_PAIR_COUNT) {
          countMatches(pairCount);
          pairCount = 0;
        }
        for (int offset = 0; offset < length; offset++) {
          probeRows[pairCount] = row;
          buildRows[pairCount++] = rankedRows[roundStarts[row] + offset];
        }
      }
      countMatches(pairCount);
    }

    private void countMatches(int pairCount) {
      resources.checkCancelled();
      int matchCount = residual.filterPairs(probePage, probeRows, buildPage, buildRows, pairCount);
      for (int i = 0; i < matchCount; i++) {
        int row = probeRows[i];
        if (++matchCounts[row] == rankLimit) {
          limits[row] = findEndOfTies(buildRows[i], roundStarts[row], limits[row]);
        }
      }
    }

    /**
     * Returns the position after the rows that tie with {@code buildRow}, which is in the range.
     */
    private int findEndOfTies(int buildRow, int start, int limit) {
      int end = start + 1;
      while (rankedRows[end - 1] != buildRow) {
        end++;
      }
      while (end < limit
          && comparator.compareKeys(0, buildPage, buildRow, buildPage, rankedRows[end]) == 0) {
        end++;
      }
      return end;
    }
  }
}
