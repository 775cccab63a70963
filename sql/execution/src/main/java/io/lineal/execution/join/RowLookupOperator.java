package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.sort.ExternalSorter;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Sorts its input by row id and merges it with a scan. The scan's strings and the input's transient
 * columns are passed on as views. The scan is read only from the first id that is not NULL to the
 * last.
 */
public final class RowLookupOperator implements Operator {
  private final Operator input;
  private final Operator scan;
  private final List<DataType> scanTypes;
  private final int rowIdColumn;
  private final Set<Integer> transientColumns;
  private final ExternalSorter sorter;
  private final int[] scanRows = new int[Page.TRANSIENT_ROW_COUNT];

  public RowLookupOperator(
      BatchResources resources,
      Operator input,
      Operator scan,
      PlanNode.RowLookup node,
      Set<Integer> transientColumns) {
    this.transientColumns = transientColumns;
    this.input = input;
    this.scan = scan;
    scanTypes = node.scan().outputTypes();
    rowIdColumn = node.rowIdColumn();
    sorter =
        new ExternalSorter(
            resources, node.input().outputTypes(), List.of(new SortKey(rowIdColumn, false, true)));
  }

  @Override
  public PageSource openTask(int taskIndex) {
    PageSource sortedPages = sorter.sortViews(input.openTask(taskIndex));
    return new Merge(sortedPages, PageSource.concatenate(1, _ -> scan.openTask(taskIndex)));
  }

  private static long[] getRowIds(Page page, int column) {
    return ((LongColumn) page.getColumn(column).flatten()).values();
  }

  /** The sorter reuses its buffer, so a column that may be retained cannot be a view of it. */
  private Page selectInputRows(Page page, int start, int count) {
    if (!(page.getColumn(0) instanceof DictionaryColumn first)) {
      return page.copyRange(start, count);
    }
    int[] rows = Arrays.copyOfRange(first.ids(), start, start + count);
    Column[] columns = new Column[page.columns().length];
    for (int i = 0; i < columns.length; i++) {
      Column view = new DictionaryColumn(count, rows, Column.getBase(page.getColumn(i)));
      columns[i] = transientColumns.contains(i) ? view : view.flatten();
    }
    return new Page(count, columns);
  }

  private final class Merge implements PageSource {
    private final PageSource inputPages;
    private final PageSource scanPages;
    private @Nullable Page inputPage;
    private @Nullable Page scanPage;
    private long[] inputIds = new long[0];
    private long[] scanIds = new long[0];
    private int inputRow;
    private int scanRow;

    Merge(PageSource inputPages, PageSource scanPages) {
      this.inputPages = inputPages;
      this.scanPages = scanPages;
    }

    @Override
    public @Nullable Page nextPage() {
      if (inputPage == null || inputRow == inputPage.rowCount()) {
        inputPage = inputPages.nextPage();
        if (inputPage == null) {
          return null;
        }
        inputIds = getRowIds(inputPage, rowIdColumn);
        inputRow = 0;
      }
      Page rows = inputPage;
      if (rows.getColumn(rowIdColumn).isNull(inputRow)) {
        return padNullIds(rows);
      }
      Page scanned = seekScan(inputIds[inputRow]);
      int firstRow = inputRow;
      int count =
          matchRows(
              Math.min(rows.rowCount(), firstRow + scanRows.length),
              scanIds[scanned.rowCount() - 1]);
      return selectInputRows(rows, firstRow, count)
          .appendColumns(ColumnViews.selectRows(scanned, scanRows, count).columns());
    }

    /** Emits the rows that an outer join has left without an id. They are sorted first. */
    private Page padNullIds(Page rows) {
      int firstRow = inputRow;
      while (inputRow < rows.rowCount() && rows.getColumn(rowIdColumn).isNull(inputRow)) {
        inputRow++;
      }
      int count = inputRow - firstRow;
      return selectInputRows(rows, firstRow, count)
          .appendColumns(
              scanTypes.stream()
                  .map(type -> ConstantColumn.createNulls(type, count))
                  .toArray(Column[]::new));
    }

    /** Returns the first page of the scan that does not end before {@code rowId}. */
    private Page seekScan(long rowId) {
      while (scanPage == null || scanIds[scanPage.rowCount() - 1] < rowId) {
        scanPage = scanPages.nextPage();
        if (scanPage == null) {
          throw createMissingRowError(rowId);
        }
        scanIds = getRowIds(scanPage, scanPage.columns().length - 1);
        scanRow = 0;
      }
      return scanPage;
    }

    /** Finds the scan row of each input row up to {@code lastId}, and returns their count. */
    private int matchRows(int endRow, long lastId) {
      int row = inputRow;
      int match = scanRow;
      int count = 0;
      for (; row < endRow && inputIds[row] <= lastId; row++) {
        while (scanIds[match] < inputIds[row]) {
          match++;
        }
        if (scanIds[match] != inputIds[row]) {
          throw createMissingRowError(inputIds[row]);
        }
        scanRows[count++] = match;
      }
      inputRow = row;
      scanRow = match;
      return count;
    }
  }

  private static IllegalStateException createMissingRowError(long rowId) {
    return new IllegalStateException("The second scan of a table lacks row id " + rowId);
  }
}
