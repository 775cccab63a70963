package io.lineal.execution.join;

import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnViews;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Page;
import io.lineal.core.type.DataType;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Assembles the output pages of a join from row indexes. */
final class JoinOutput {
  private final JoinLayout layout;

  JoinOutput(JoinLayout layout) {
    this.layout = layout;
  }

  /**
   * Returns some columns of {@code count} pairs.
   *
   * @param columns indexes of probe columns, followed by build columns
   * @param probeRows null to pass all rows of {@code probePage} through without copying
   */
  static Page gatherColumns(
      List<Integer> columns,
      Page probePage,
      int @Nullable [] probeRows,
      Page buildPage,
      int[] buildRows,
      int count) {
    int probeColumnCount = probePage.columns().length;
    Column[] result = new Column[columns.size()];
    for (int i = 0; i < result.length; i++) {
      int index = columns.get(i);
      if (index >= probeColumnCount) {
        result[i] =
            ColumnViews.createView(buildPage.getColumn(index - probeColumnCount), buildRows, count);
      } else {
        Column column = probePage.getColumn(index);
        result[i] = probeRows == null ? column : ColumnViews.selectRows(column, probeRows, count);
      }
    }
    return new Page(count, result);
  }

  Page createPairs(
      Page probePage, int @Nullable [] probeRows, Page buildPage, int[] buildRows, int count) {
    return gatherColumns(layout.outputColumns, probePage, probeRows, buildPage, buildRows, count);
  }

  /**
   * Returns each probe row with its build row, or with the last row of {@code buildPage}, which is
   * NULL. If most rows have no pair, a fixed-width build column becomes a dictionary of the values
   * of the pairs, so that each NULL is neither copied nor hashed.
   */
  Page extendProbeRows(Page probePage, Page buildPage, PairCursor pairs) {
    int rowCount = probePage.rowCount();
    int pairCount = pairs.getPairCount();
    int[] entryRows = Arrays.copyOf(pairs.getBuildRows(), pairCount + 1);
    entryRows[pairCount] = buildPage.rowCount() - 1;
    int[] ids = listPairIndexes(pairs, rowCount);
    boolean isSparse = pairCount < rowCount / 2;
    int probeColumnCount = probePage.columns().length;
    int[] buildRows = null;
    Column[] result = new Column[layout.outputColumns.size()];
    for (int i = 0; i < result.length; i++) {
      int index = layout.outputColumns.get(i);
      if (index < probeColumnCount) {
        result[i] = probePage.getColumn(index);
        continue;
      }
      FlatColumn column = (FlatColumn) buildPage.getColumn(index - probeColumnCount);
      if (isSparse && ColumnViews.isFixedWidth(column)) {
        result[i] =
            new DictionaryColumn(rowCount, ids, column.gatherRows(entryRows, 0, pairCount + 1));
      } else {
        buildRows = buildRows == null ? gatherInts(entryRows, ids) : buildRows;
        result[i] = ColumnViews.createView(column, buildRows, rowCount);
      }
    }
    return new Page(rowCount, result);
  }

  /** Returns probe rows with NULL build columns, followed by {@code mark} if the join has one. */
  Page createProbeRows(Page probeRows, Column... mark) {
    return probeRows
        .appendColumns(createNulls(layout.buildTypes, probeRows.rowCount()).columns())
        .appendColumns(mark)
        .selectColumns(layout.outputColumns);
  }

  /** Returns build rows with NULL probe columns. */
  Page createBuildRows(Page buildPage, int[] rows, int count) {
    return createPairs(createNulls(layout.probeTypes, count), null, buildPage, rows, count);
  }

  /** Returns the index of each probe row's pair, or the pair count if it has none. */
  private static int[] listPairIndexes(PairCursor pairs, int rowCount) {
    int[] indexes = new int[rowCount];
    Arrays.fill(indexes, pairs.getPairCount());
    for (int i = 0; i < pairs.getPairCount(); i++) {
      indexes[pairs.getProbeRows()[i]] = i;
    }
    return indexes;
  }

  private static int[] gatherInts(int[] values, int[] indexes) {
    int[] result = new int[indexes.length];
    for (int i = 0; i < indexes.length; i++) {
      result[i] = values[indexes[i]];
    }
    return result;
  }

  private static Page createNulls(List<DataType> types, int rowCount) {
    Column[] columns = new Column[types.size()];
    Arrays.setAll(columns, i -> ConstantColumn.createNulls(types.get(i), rowCount));
    return new Page(rowCount, columns);
  }
}
