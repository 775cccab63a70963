package io.lineal.execution.join;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.SortKey;
import io.lineal.execution.key.RowSelections;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.sort.SortPrefixes;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An as-of join that keeps the best probe rows of each build row, such as the latest of many clicks
 * for each of few orders. The table filters the probe rows down to those that may be among the
 * best. Those become the build side of the mirrored join, which decides exactly.
 */
final class RankedProbeJoin {
  /** Sorting a probe row with more candidates costs less than evaluating its pairs. */
  private static final int MAX_PAIRS_PER_ROW = 16;

  private final BatchResources resources;
  private final JoinLayout layout;
  private final TableProber prober;
  private final PairCursor pairs;
  private final SpillingJoin mirroredJoin;
  private final MemoryReservation reservation;
  private final Page nullRow;

  /** The build rows that may have a match. */
  private final BitSet matchedRows = new BitSet();

  /** The groups whose rows are all in {@link #matchedRows}. */
  private final BitSet matchedGroups = new BitSet();

  /** For each of {@link #matchedRows}, the least sort prefix of its known matches. */
  private long[] bestPrefixes = new long[0];

  private int[] matchingRows = new int[0];

  RankedProbeJoin(BatchResources resources, JoinLayout layout, TableProber prober) {
    this.resources = resources;
    this.layout = layout;
    this.prober = prober;
    pairs = new PairCursor(resources, layout);
    mirroredJoin =
        new SpillingJoin(
            resources, new JoinLayout(Objects.requireNonNull(JoinMirror.mirrorJoin(layout.node))));
    reservation = resources.createReservation();
    PageBuilder builder = new PageBuilder(layout.probeTypes);
    builder.appendNullRow();
    nullRow = builder.build();
  }

  PageSource joinTable(JoinTable table, PageSource probePages) {
    matchedRows.clear();
    matchedGroups.clear();
    if (bestPrefixes.length < table.getRowCount()) {
      bestPrefixes = Heap.allocateLongs(table.getRowCount());
      reservation.forceResize((long) Long.BYTES * bestPrefixes.length);
    }
    return mirroredJoin.joinInPasses(
        new PeekingSource(probePages.transformPages(page -> selectCandidates(table, page))),
        // Each task of a broadcast join would otherwise read the whole table.
        () -> layout.emitsUnmatchedBuildRows() ? table.readRows() : readMatchedRows(table),
        table::readRows);
  }

  private PageSource readMatchedRows(JoinTable table) {
    int[] rows = matchedRows.stream().toArray();
    Page page = table.getRows();
    return RowSizes.sliceRows(
        page,
        rows.length,
        index -> rows[index],
        Page.TARGET_ROW_COUNT,
        RowSizes.MAX_PAGE_BYTES,
        (start, count) -> page.gatherRows(rows, start, count));
  }

  private @Nullable Page selectCandidates(JoinTable table, Page page) {
    int[] groupIds = prober.findPageGroups(table, page);
    // Most rows usually have no group, so the others are selected first, without their columns.
    matchingRows = Columns.ensureLength(matchingRows, page.rowCount());
    int count = RowSelections.selectNonNegative(groupIds, page.rowCount(), matchingRows);
    if (count == 0) {
      return null;
    }
    for (int i = 0; i < count; i++) {
      groupIds[i] = groupIds[matchingRows[i]];
    }
    boolean[] selected = markCandidates(table, selectComparedColumns(page, count), groupIds);
    int selectedCount = 0;
    for (int i = 0; i < count; i++) {
      matchingRows[selectedCount] = matchingRows[i];
      selectedCount += selected[i] ? 1 : 0;
    }
    return Columns.filterRows(page, matchingRows, selectedCount);
  }

  /** Returns the matching rows, with NULL in the columns that no condition or ranking reads. */
  private Page selectComparedColumns(Page page, int count) {
    if (count == page.rowCount()) {
      return page;
    }
    Column[] columns = new Column[page.columns().length];
    for (int i = 0; i < columns.length; i++) {
      boolean isRead =
          i == layout.rankKeys.getFirst().column()
              || (layout.residual != null && layout.residual.columns().contains(i));
      columns[i] =
          isRead
              ? ColumnViews.selectRows(page.getColumn(i), matchingRows, count)
              : new ConstantColumn(count, nullRow.getColumn(i).flatten());
    }
    return new Page(count, columns);
  }

  private boolean[] markCandidates(JoinTable table, Page page, int[] groupIds) {
    int[] rangeIds = Arrays.copyOf(groupIds, page.rowCount());
    pairs.startPage(page, rangeIds, table, table.getIndex());
    boolean[] selected = new boolean[page.rowCount()];
    for (int row = 0; row < selected.length; row++) {
      if (pairs.countCandidates(rangeIds[row]) > MAX_PAIRS_PER_ROW) {
        selected[row] = true;
        rangeIds[row] = -1;
        markGroup(table.getIndex(), groupIds[row]);
      }
    }
    int[] rows = Selections.selectAll(page.rowCount());
    long[] prefixes = encodePrefixes(page, rows);
    while (pairs.advanceChunk(page, rangeIds, table.getIndex(), table.getRows())) {
      resources.checkCancelled();
      selectBestPairs(prefixes, selected);
    }
    return selected;
  }

  /** With a limit above 1 all prefixes are equal, since one better match excludes no row. */
  private long[] encodePrefixes(Page page, int[] allRows) {
    long[] prefixes = new long[page.rowCount()];
    if (layout.rankLimit == 1) {
      SortKey key = layout.rankKeys.getFirst();
      SortPrefixes.encodeFirstPrefixes(
          key,
          layout.probeTypes.get(key.column()),
          page.getColumn(key.column()).flatten(),
          allRows,
          prefixes);
    }
    return prefixes;
  }

  private void selectBestPairs(long[] prefixes, boolean[] selected) {
    int[] probeRows = pairs.getProbeRows();
    int[] buildRows = pairs.getBuildRows();
    for (int i = 0; i < pairs.getPairCount(); i++) {
      markRow(buildRows[i]);
      bestPrefixes[buildRows[i]] = Math.min(bestPrefixes[buildRows[i]], prefixes[probeRows[i]]);
    }
    for (int i = 0; i < pairs.getPairCount(); i++) {
      selected[probeRows[i]] |= prefixes[probeRows[i]] == bestPrefixes[buildRows[i]];
    }
  }

  private void markGroup(JoinIndex index, int groupId) {
    if (!matchedGroups.get(groupId)) {
      matchedGroups.set(groupId);
      for (int i = index.getOffsets()[groupId]; i < index.getOffsets()[groupId + 1]; i++) {
        markRow(index.getRows()[i]);
      }
    }
  }

  private void markRow(int buildRow) {
    if (!matchedRows.get(buildRow)) {
      matchedRows.set(buildRow);
      bestPrefixes[buildRow] = Long.MAX_VALUE;
    }
  }
}
