package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JoinType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.functions.RowSelector;
import java.util.Arrays;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * Joins probe pages with one in-memory table, for every join type. It holds one thread's buffers.
 */
final class TableProber {
  private final BatchResources resources;
  private final JoinLayout layout;
  private final JoinOutput output;
  private final PairCursor pairs;
  private final GroupFinder finder;
  private final GroupFinder candidateFinder;
  private final @Nullable RowSelector probeSelector;
  private final MatchMarks marks = new MatchMarks();
  private final BitSet matchedBuildRows = new BitSet(0);
  private int nextBuildRow;
  private int[] groupIds = new int[0];
  private int[] selectedGroupIds = new int[0];
  private int[] rows = new int[Page.TARGET_ROW_COUNT];

  /**
   * One pass of the probe rows over a table that holds a part of the build rows, or all of them.
   *
   * @param savedMarks the marks of the previous pass, one page per probe page; null in the first
   * @param nextMarks receives the marks for the next pass; null in the last, which emits their rows
   */
  record Pass(JoinTable table, @Nullable PageSource savedMarks, @Nullable SpillFile nextMarks) {}

  TableProber(BatchResources resources, JoinLayout layout) {
    this.resources = resources;
    this.layout = layout;
    output = new JoinOutput(layout);
    pairs = new PairCursor(resources, layout);
    finder = new GroupFinder(layout.keyTypes, layout.strictKeys);
    candidateFinder =
        new GroupFinder(layout.keyTypes.subList(0, layout.partitionKeyCount), layout.strictKeys);
    probeSelector =
        layout.probeCondition == null ? null : resources.compilePredicate(layout.probeCondition);
  }

  PageSource joinPages(Pass pass, PageSource probePages) {
    matchedBuildRows.clear();
    PageSource probeOutput = probePages.expandPages(page -> joinPage(pass, page));
    return layout.tracksBuildMatches()
        ? probeOutput.appendSource(() -> emitBuildRows(pass.table()))
        : probeOutput;
  }

  /**
   * Returns the group of each row of {@code page}, or -1, in an array that the next call reuses.
   */
  int[] findPageGroups(JoinTable table, Page page) {
    table.indexRows();
    groupIds = Columns.ensureLength(groupIds, page.rowCount());
    rows = Columns.ensureLength(rows, page.rowCount());
    finder.findGroups(table.getIndex(), page.selectColumns(layout.probeKeyColumns), groupIds);
    if (probeSelector != null) {
      retainGroups(page.rowCount(), probeSelector.selectRows(page, rows));
    }
    return groupIds;
  }

  private PageSource joinPage(Pass pass, Page page) {
    JoinTable table = pass.table();
    findPageGroups(table, page);
    boolean isOnlyPass = pass.savedMarks() == null && pass.nextMarks() == null;
    if (layout.emitsNullBuildColumns() && table.getIndex().isUnique() && isOnlyPass) {
      return PageSource.of(extendProbeRows(table, page));
    }
    if (layout.tracksProbeMatches()) {
      marks.startPage(
          page.rowCount(), pass.savedMarks() == null ? null : pass.savedMarks().nextPage());
    }
    if (layout.emitsPairs()) {
      pairs.startPage(page, groupIds, table, table.getIndex());
      PageSource matches = () -> emitPairs(table, page);
      return layout.tracksProbeMatches()
          ? matches.appendSource(() -> PageSource.of(finishPage(pass, page)))
          : matches;
    }
    if (layout.tracksBuildMatches()) {
      markBuildRows(table, page);
      return PageSource.EMPTY;
    }
    if (layout.type == JoinType.NULL_AWARE_MARK) {
      markNullAware(table, page, page.selectColumns(layout.probeKeyColumns));
    } else {
      markProbeRows(table, table.getIndex(), page, MatchMarks.MATCHED);
    }
    return PageSource.of(finishPage(pass, page));
  }

  /** Removes the groups of all rows but {@code rows[0 .. count)}. */
  private void retainGroups(int rowCount, int count) {
    selectedGroupIds = Columns.ensureLength(selectedGroupIds, rowCount);
    int[] retained = selectedGroupIds;
    Arrays.fill(retained, 0, rowCount, -1);
    for (int i = 0; i < count; i++) {
      retained[rows[i]] = groupIds[rows[i]];
    }
    System.arraycopy(retained, 0, groupIds, 0, rowCount);
  }

  /** Removes the group of each row whose null flag in {@code column} equals {@code isNull}. */
  private void skipRows(Column column, boolean isNull) {
    if (isNull && !column.mayHaveNulls()) {
      return;
    }
    for (int row = 0; row < column.rowCount(); row++) {
      if (column.isNull(row) == isNull) {
        groupIds[row] = -1;
      }
    }
  }

  /** Each probe row gives exactly one output row, so the probe columns pass through. */
  private Page extendProbeRows(JoinTable table, Page page) {
    pairs.startPage(page, groupIds, table, table.getIndex());
    advancePairs(table, table.getIndex(), page);
    recordBuildMatches();
    return output.extendProbeRows(page, table.getRows(), pairs);
  }

  private @Nullable Page emitPairs(JoinTable table, Page page) {
    while (advancePairs(table, table.getIndex(), page)) {
      int count = pairs.getPairCount();
      if (count > 0) {
        recordBuildMatches();
        recordProbeMatches();
        boolean isEachRowOnce = table.getIndex().isUnique() && count == page.rowCount();
        return output.createPairs(
            page,
            isEachRowOnce ? null : pairs.getProbeRows(),
            table.getRows(),
            pairs.getBuildRows(),
            count);
      }
    }
    return null;
  }

  private boolean advancePairs(JoinTable table, JoinIndex index, Page page) {
    resources.checkCancelled();
    return pairs.advanceChunk(page, groupIds, index, table.getRows());
  }

  private void recordBuildMatches() {
    if (layout.tracksBuildMatches()) {
      for (int i = 0; i < pairs.getPairCount(); i++) {
        matchedBuildRows.set(pairs.getBuildRows()[i]);
      }
    }
  }

  private void recordProbeMatches() {
    if (!layout.tracksProbeMatches()) {
      return;
    }
    for (int i = 0; i < pairs.getPairCount(); i++) {
      int row = pairs.getProbeRows()[i];
      if (layout.type == JoinType.SINGLE && marks.isMatched(row)) {
        throw new LinealException(
            ErrorCode.SUBQUERY_MULTIPLE_ROWS,
            "A scalar subquery returned more than one row. Aggregate its result, or add a filter.");
      }
      marks.addMark(row, MatchMarks.MATCHED);
    }
  }

  private void markBuildRows(JoinTable table, Page page) {
    JoinIndex index = table.getIndex();
    if (layout.residual != null) {
      pairs.startPage(page, groupIds, table, index);
      while (advancePairs(table, index, page)) {
        recordBuildMatches();
      }
      return;
    }
    int[] offsets = index.getOffsets();
    for (int row = 0; row < page.rowCount(); row++) {
      int groupId = groupIds[row];
      if (groupId >= 0 && !matchedBuildRows.get(index.getRows()[offsets[groupId]])) {
        for (int i = offsets[groupId]; i < offsets[groupId + 1]; i++) {
          matchedBuildRows.set(index.getRows()[i]);
        }
      }
    }
  }

  /** Adds {@code mark} to each row that has a pair, and stops at a row's first chunk with one. */
  private void markProbeRows(JoinTable table, JoinIndex index, Page page, long mark) {
    if (layout.residual == null) {
      marks.markRowsWithGroup(groupIds, mark);
      return;
    }
    pairs.startPage(page, groupIds, table, index);
    while (advancePairs(table, index, page)) {
      for (int i = 0; i < pairs.getPairCount(); i++) {
        int row = pairs.getProbeRows()[i];
        marks.addMark(row, mark);
        groupIds[row] = -1;
      }
    }
  }

  /** Looks for candidates with an equal value, with a NULL value, and for NULL probe values any. */
  private void markNullAware(JoinTable table, Page page, Page keys) {
    Column values = keys.getColumn(layout.partitionKeyCount);
    skipRows(values, true);
    markProbeRows(table, table.getIndex(), page, MatchMarks.MATCHED);
    Page otherKeys = keys.selectColumns(Columns.createIndexes(0, layout.partitionKeyCount));
    if (table.getRows().getColumn(layout.buildKeyColumns.getLast()).mayHaveNulls()) {
      Column nulls = ConstantColumn.createNulls(layout.keyTypes.getLast(), page.rowCount());
      finder.findGroups(table.getIndex(), otherKeys.appendColumns(nulls), groupIds);
      markProbeRows(table, table.getIndex(), page, MatchMarks.UNKNOWN);
    }
    if (values.mayHaveNulls()) {
      candidateFinder.findGroups(table.getCandidateIndex(), otherKeys, groupIds);
      skipRows(values, false);
      markProbeRows(table, table.getCandidateIndex(), page, MatchMarks.UNKNOWN);
    }
  }

  /** Returns the output that depends on the final marks, or saves them for the next pass. */
  private @Nullable Page finishPage(Pass pass, Page page) {
    if (pass.nextMarks() != null) {
      pass.nextMarks().appendPage(marks.toPage());
      return null;
    }
    if (layout.type == JoinType.MARK || layout.type == JoinType.NULL_AWARE_MARK) {
      return output.createProbeRows(page, marks.toBooleanColumn());
    }
    Page selected =
        Columns.filterRows(page, rows, marks.selectRows(layout.type == JoinType.PROBE_SEMI, rows));
    return selected == null ? null : output.createProbeRows(selected);
  }

  private PageSource emitBuildRows(JoinTable table) {
    if (layout.emitsUnmatchedBuildRows()) {
      matchedBuildRows.flip(0, table.getRowCount());
    }
    nextBuildRow = 0;
    return PageSource.slice(
        matchedBuildRows.cardinality(),
        Page.TARGET_ROW_COUNT,
        (_, count) -> {
          for (int i = 0; i < count; i++) {
            rows[i] = matchedBuildRows.nextSetBit(nextBuildRow);
            nextBuildRow = rows[i] + 1;
          }
          return output.createBuildRows(table.getRows(), rows, count);
        });
  }
}
