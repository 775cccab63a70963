package io.lineal.execution.topn;

import io.lineal.core.column.Column;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.GroupKeys;
import io.lineal.execution.key.RowSelections;
import io.lineal.execution.partial.Reducer;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.CountingSort;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.RowSizes;
import io.lineal.execution.sort.RowComparator;
import io.lineal.execution.sort.RowSorter;
import io.lineal.execution.sort.SortPrefixes;
import io.lineal.functions.expression.Selections;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The first rows of each group, in memory.
 *
 * <p>Each group has a threshold: a sort prefix that no row among its first {@code limit} exceeds.
 * Rows within the threshold are appended to a buffer. When the buffer has doubled, a compaction
 * drops the rows past the limit and lowers the thresholds. With a limit of 1, each row lowers its
 * group's threshold at once.
 */
public final class TopNTable implements Reducer {
  private static final int MIN_COMPACTION_ROW_COUNT = 4 * Page.TARGET_ROW_COUNT;

  private final PlanNode.TopN node;
  private final List<DataType> types;

  private final GroupKeys groups;
  private final List<SortKey> sortKeys;
  private final RowSorter sorter;
  private final RowComparator comparator;

  private PageBuilder buffer;
  private PageBuilder spareBuffer;
  private boolean keepsPackedStrings = true;
  private int compactionRowCount = MIN_COMPACTION_ROW_COUNT;

  // Per group. lastRows has the buffer row that ranks at the limit, or -1 before one is known.
  private long[] thresholds = new long[0];
  private int[] lastRows = new int[0];

  // Per buffer row.
  private int[] rowGroups = new int[0];
  private long[] rowPrefixes = new long[0];

  // Per row of the current page.
  private int[] groupIds = new int[0];
  private int[] sequence = new int[0];
  private int[] selectedRows = new int[0];
  private long[] prefixes = new long[0];

  /** The buffer rows of group {@code g} by rank are {@code rows[offsets[g] .. offsets[g + 1])}. */
  private record Ranking(int[] rows, int[] offsets) {}

  public TopNTable(PlanNode.TopN node) {
    this.node = node;
    types = node.input().outputTypes();

    groups = new GroupKeys(Columns.selectTypes(types, node.partitionColumns()));
    // The rows of one group can differ in the sign of a zero in its key.
    sortKeys =
        Stream.concat(
                node.orderKeys().stream(),
                node.partitionColumns().stream()
                    .filter(column -> types.get(column).containsFloatingPoint())
                    .map(column -> new SortKey(column, false, true)))
            .toList();
    sorter = new RowSorter(types, sortKeys);
    comparator = new RowComparator(types, sortKeys);

    buffer = createBuffer();
    spareBuffer = createBuffer();
  }

  @Override
  public int getGroupCount() {
    return groups.getGroupCount();
  }

  @Override
  public void addPage(Page page) {
    assignGroups(page);
    addGroupedPage(page);
  }

  private void addGroupedPage(Page input) {
    Page page = flattenSortKeys(input);
    encodePrefixes(page);
    if (node.limit() == 1) {
      lowerThresholds(page.rowCount());
    }
    int count = dropTiesPastLimit(page, selectWithinThresholds(page.rowCount()));
    appendSelectedRows(page, count);
    if (buffer.getRowCount() >= compactionRowCount) {
      compactBuffer();
    }
  }

  @Override
  public @Nullable Page addToExistingGroups(Page page) {

    reserveRows(page.rowCount());
    groups.findGroups(page.selectColumns(node.partitionColumns()), groupIds);
    Page remainder =
        Columns.filterRows(
            page,
            selectedRows,
            RowSelections.selectNegative(groupIds, page.rowCount(), selectedRows));
    Page existing = Columns.filterRowsWithGroup(page, groupIds, selectedRows);
    if (existing != null) {
      addGroupedPage(existing);
    }
    return remainder;
  }

  @Override
  public PageSource readRows() {
    return readRanking(false);
  }

  /** Returns the rows with their INT row number, group by group and in order. */
  PageSource readNumberedRows() {
    return readRanking(true);
  }

  @Override
  public Page convertPage(Page page) {
    return page;
  }

  @Override
  public long getRetainedBytes() {
    return groups.getRetainedBytes()
        + buffer.getRetainedBytes()
        + spareBuffer.getRetainedBytes()
        + 12L * (thresholds.length + rowGroups.length)
        + (long) RowSorter.BYTES_PER_ROW * buffer.getRowCount();
  }

  @Override
  public void clear(boolean keepBuffers) {
    compactionRowCount = MIN_COMPACTION_ROW_COUNT;
    int groupCount = Math.min(getGroupCount(), thresholds.length);
    groups.clear(keepBuffers);
    if (keepBuffers) {
      Arrays.fill(thresholds, 0, groupCount, Long.MAX_VALUE);
      Arrays.fill(lastRows, 0, groupCount, -1);

      buffer.clear();
      return;
    }

    buffer = createBuffer();
    spareBuffer = createBuffer();
    thresholds = new long[0];
    lastRows = new int[0];
    rowGroups = new int[0];
    rowPrefixes = new long[0];
  }

  private Page flattenSortKeys(Page page) {
    Column[] columns = page.columns().clone();
    for (SortKey key : sortKeys) {
      columns[key.column()] = columns[key.column()].flatten();
    }
    return new Page(page.rowCount(), columns);
  }

  private void reserveRows(int rowCount) {
    if (groupIds.length < rowCount) {
      groupIds = new int[rowCount];
      sequence = Selections.selectAll(rowCount);
      selectedRows = new int[rowCount];
      prefixes = new long[rowCount];
    }
  }

  private void assignGroups(Page page) {
    reserveRows(page.rowCount());
    groups.addGroups(page.selectColumns(node.partitionColumns()), groupIds);
    int oldLength = thresholds.length;
    if (oldLength < getGroupCount()) {
      lastRows = Columns.ensureLength(lastRows, getGroupCount());
      thresholds = Arrays.copyOf(thresholds, lastRows.length);
      Arrays.fill(thresholds, oldLength, thresholds.length, Long.MAX_VALUE);
      Arrays.fill(lastRows, oldLength, lastRows.length, -1);
    }
  }

  private void encodePrefixes(Page page) {
    if (!node.orderKeys().isEmpty()) {
      SortKey key = node.orderKeys().getFirst();
      FlatColumn column = (FlatColumn) page.getColumn(key.column());
      SortPrefixes.encodeFirstPrefixes(key, types.get(key.column()), column, sequence, prefixes);
    }
  }

  private void lowerThresholds(int rowCount) {
    for (int i = 0; i < rowCount; i++) {
      thresholds[groupIds[i]] = Math.min(thresholds[groupIds[i]], prefixes[i]);
    }
  }

  private int selectWithinThresholds(int rowCount) {
    int count = 0;
    for (int i = 0; i < rowCount; i++) {
      selectedRows[count] = i;
      count += prefixes[i] <= thresholds[groupIds[i]] ? 1 : 0;
    }
    return count;
  }

  /** Compares the full keys of rows whose prefix equals that of their group's last row. */
  private int dropTiesPastLimit(Page page, int selectedCount) {
    Page buffered = buffer.build();
    int count = 0;
    for (int i = 0; i < selectedCount; i++) {
      int row = selectedRows[i];
      int lastRow = lastRows[groupIds[row]];
      boolean isTie = lastRow >= 0 && prefixes[row] == rowPrefixes[lastRow];
      if (isTie && keepsPackedStrings) {
        buffered = formatBuffer();
      }
      if (!isTie || comparator.compareRows(page, row, buffered, lastRow) < 0) {
        selectedRows[count++] = row;
      }
    }
    return count;
  }

  private PageBuilder createBuffer() {
    return keepsPackedStrings ? PageBuilder.createPacking(types) : new PageBuilder(types);
  }

  /** A comparison with a packed string would format the whole buffer again for each input page. */
  private Page formatBuffer() {
    keepsPackedStrings = false;
    Page rows = buffer.build();
    spareBuffer = createBuffer();
    buffer = createBuffer();
    buffer.appendPage(rows);
    return buffer.build();
  }

  private void appendSelectedRows(Page page, int count) {
    int start = buffer.getRowCount();
    if (rowGroups.length < start + count) {
      rowGroups = Columns.ensureLength(rowGroups, start + count);
      rowPrefixes = Arrays.copyOf(rowPrefixes, rowGroups.length);
    }
    for (int i = 0; i < count; i++) {
      rowGroups[start + i] = groupIds[selectedRows[i]];
      rowPrefixes[start + i] = prefixes[selectedRows[i]];
    }
    buffer.appendRows(page, selectedRows, 0, count);
  }

  private Ranking rankRows() {
    int[] candidates = new int[buffer.getRowCount()];
    int[] candidateGroups = new int[candidates.length];
    int count = 0;
    for (int row = 0; row < candidates.length; row++) {
      candidates[count] = row;
      candidateGroups[count] = rowGroups[row];
      count += rowPrefixes[row] <= thresholds[rowGroups[row]] ? 1 : 0;
    }
    int[] offsets = new int[getGroupCount() + 1];
    int[] rows = new int[count];
    CountingSort.sortRows(candidateGroups, count, getGroupCount(), offsets, rows);
    for (int i = 0; i < count; i++) {
      rows[i] = candidates[rows[i]];
    }
    sorter.sortGroups(buffer.build(), rows, offsets, getGroupCount());
    return truncateGroups(rows, offsets);
  }

  private Ranking truncateGroups(int[] rows, int[] offsets) {
    int count = 0;
    for (int group = 0; group < offsets.length - 1; group++) {
      int start = offsets[group];
      int keptCount = Math.min(node.limit(), offsets[group + 1] - start);
      offsets[group] = count;
      for (int i = 0; i < keptCount; i++) {
        rows[count++] = rows[start + i];
      }
    }
    offsets[offsets.length - 1] = count;
    return new Ranking(rows, offsets);
  }

  private void compactBuffer() {
    Ranking ranking = rankRows();
    int[] offsets = ranking.offsets();
    int count = offsets[offsets.length - 1];
    PageBuilder compacted = spareBuffer;
    compacted.clear();
    compacted.appendRows(buffer.build(), ranking.rows(), 0, count);
    spareBuffer = buffer;
    buffer = compacted;
    long[] oldPrefixes = rowPrefixes;
    rowPrefixes = new long[oldPrefixes.length];
    for (int group = 0; group < offsets.length - 1; group++) {
      for (int i = offsets[group]; i < offsets[group + 1]; i++) {
        rowGroups[i] = group;
        rowPrefixes[i] = oldPrefixes[ranking.rows()[i]];
      }
      if (count > 0 && offsets[group + 1] - offsets[group] == node.limit()) {
        lastRows[group] = offsets[group + 1] - 1;
        thresholds[group] = rowPrefixes[lastRows[group]];
      }
    }
    compactionRowCount = Math.max(MIN_COMPACTION_ROW_COUNT, 3 * count);
  }

  private PageSource readRanking(boolean isNumbered) {
    Ranking ranking = rankRows();
    Page rows = buffer.build();
    return RowSizes.sliceRows(
        rows,
        ranking.offsets()[getGroupCount()],
        index -> ranking.rows()[index],
        Page.TARGET_ROW_COUNT,
        RowSizes.MAX_PAGE_BYTES,
        (start, count) -> {
          Page page = rows.gatherRows(ranking.rows(), start, count);
          return isNumbered ? page.appendColumns(getRowNumbers(ranking, start, count)) : page;
        });
  }

  private LongColumn getRowNumbers(Ranking ranking, int start, int count) {
    long[] numbers = new long[count];
    for (int i = 0; i < count; i++) {
      numbers[i] = start + i + 1L - ranking.offsets()[rowGroups[ranking.rows()[start + i]]];
    }
    return new LongColumn(count, numbers, null);
  }
}
