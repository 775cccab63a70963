package io.lineal.execution.lookup;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.table.RowIds;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.sort.ExternalSorter;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Evaluates a {@link PlanNode.ExceptionMerge}. Only the exceptions are sorted. In each output page,
 * an input column is a dictionary of the default value and of that page's exceptions.
 */
public final class ExceptionMergeOperator implements Operator {
  private final Operator input;
  private final Operator exceptionIds;
  private final Operator scan;
  private final List<DataType> inputTypes;
  private final int rowIdColumn;
  private final ExternalSorter inputSorter;
  private final ExternalSorter idSorter;
  private int[] scanRows = new int[Page.TRANSIENT_ROW_COUNT];

  public ExceptionMergeOperator(
      BatchResources resources,
      Operator input,
      Operator exceptionIds,
      Operator scan,
      PlanNode.ExceptionMerge node) {
    this.input = input;
    this.exceptionIds = exceptionIds;
    this.scan = scan;
    inputTypes = node.input().outputTypes();
    rowIdColumn = node.rowIdColumn();
    inputSorter =
        new ExternalSorter(resources, inputTypes, List.of(new SortKey(rowIdColumn, false, true)));
    idSorter =
        new ExternalSorter(
            resources, List.of(DataType.BIGINT), List.of(new SortKey(0, false, true)));
  }

  @Override
  public PageSource openTask(int taskIndex) {
    long defaultId = RowIds.createDefaultId(taskIndex);
    PageBuilder defaultRow = new PageBuilder(inputTypes);
    PageSource inputPages =
        inputSorter.sortPages(
            input
                .openTask(taskIndex)
                .transformPages(page -> copyRows(page, defaultId, defaultRow)));
    if (defaultRow.getRowCount() != 1) {
      throw new IllegalStateException(
          "Task %d has %d default rows instead of 1"
              .formatted(taskIndex, defaultRow.getRowCount()));
    }
    return new Merge(
        new RowIdCursor(inputPages, rowIdColumn),
        new RowIdCursor(idSorter.sortPages(exceptionIds.openTask(taskIndex)), 0),
        scan.openTask(taskIndex),
        defaultRow.build());
  }

  private Page copyRows(Page page, long rowId, PageBuilder copies) {
    long[] rowIds = RowIdCursor.getRowIds(page, rowIdColumn);
    for (int row = 0; row < page.rowCount(); row++) {
      if (rowIds[row] == rowId) {
        copies.appendRange(page, row, 1);
      }
    }
    return page;
  }

  private final class Merge implements PageSource {
    private final RowIdCursor values;
    private final RowIdCursor exceptions;
    private final PageSource scanPages;
    private final Page defaultRow;
    private @Nullable Page scanPage;
    private int scanRow;

    /** The least id of either cursor, or that of the scan row whose values are being emitted. */
    private long exceptionId;

    Merge(RowIdCursor values, RowIdCursor exceptions, PageSource scanPages, Page defaultRow) {
      this.values = values;
      this.exceptions = exceptions;
      this.scanPages = scanPages;
      this.defaultRow = defaultRow;
      exceptionId = Math.min(exceptions.getRowId(), values.getRowId());
    }

    @Override
    public @Nullable Page nextPage() {
      while (true) {
        if (scanPage == null || scanRow == scanPage.rowCount()) {
          scanPage = scanPages.nextPage();
          scanRow = 0;
        }
        Page scanned = scanPage;
        if (scanned == null) {
          checkAllApplied();
          return null;
        }
        scanRows = Columns.ensureLength(scanRows, scanned.rowCount());
        PageBuilder entries = new PageBuilder(inputTypes);
        entries.appendPage(defaultRow);
        int[] entryIds = new int[scanRows.length];
        int count = mergeRows(scanned, entries, entryIds);
        if (count > 0) {
          values.flushCopies(entries);
          Column[] columns = entries.build().columns();
          Arrays.setAll(columns, i -> new DictionaryColumn(count, entryIds, columns[i].flatten()));
          return new Page(count, columns)
              .appendColumns(ColumnViews.selectRowsLazily(scanned, scanRows, count).columns());
        }
      }
    }

    /** Fills {@code scanRows} and {@code entryIds}, where 0 is the default; returns the count. */
    private int mergeRows(Page scanned, PageBuilder entries, int[] entryIds) {
      long[] scanIds = RowIdCursor.getRowIds(scanned, scanned.columns().length - 1);
      int row = scanRow;
      int count = 0;
      int entryCount = 1;
      while (row < scanned.rowCount() && count < scanRows.length) {
        if (scanIds[row] != exceptionId) {
          scanRows[count++] = row++;
        } else if (values.getRowId() == exceptionId) {
          entryIds[count] = entryCount++;
          scanRows[count++] = row;
          values.advanceRow(entries);
        } else {
          if (exceptions.getRowId() == exceptionId) {
            exceptions.advanceRow(null);
          }
          exceptionId = Math.min(exceptions.getRowId(), values.getRowId());
          row++;
        }
      }
      scanRow = row;
      return count;
    }

    /** A cursor stops at an id that the scan lacks, and the default row's id is the greatest. */
    private void checkAllApplied() {
      if (exceptions.getRowId() != RowIdCursor.END
          || values.getRowId() != RowIdCursor.getRowIds(defaultRow, rowIdColumn)[0]) {
        throw new IllegalStateException(
            "The second scan of a table has no exception with row id "
                + Math.min(exceptions.getRowId(), values.getRowId()));
      }
    }
  }
}
