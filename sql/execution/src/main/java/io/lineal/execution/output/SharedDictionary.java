package io.lineal.execution.output;

import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import io.lineal.execution.runtime.RowSizes;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The concatenated dictionaries of columns that have the same ids, such as those of an exception
 * merge. One id then stands for a row's values in all of them, and strings stay encoded for the
 * file writer.
 */
@SuppressWarnings("ReferenceEquality") // Columns share ids, and pages dictionaries, by identity.
final class SharedDictionary {
  /** With fewer rows per entry, copying the dictionary saves little over copying the rows. */
  private static final int MIN_ROWS_PER_ENTRY = 2;

  private final List<Integer> columns;
  private final PageBuilder entries;
  private Page builtEntries;
  private Column[] lastSources = new Column[0];

  private SharedDictionary(List<DataType> types, List<Integer> columns) {
    this.columns = columns;
    entries = new PageBuilder(columns.stream().map(types::get).toList());
    builtEntries = entries.build();
  }

  /** Returns a dictionary for each set of columns that {@code page} encodes together. */
  static List<SharedDictionary> createForPage(List<DataType> types, Page page) {
    Map<Object, List<Integer>> columnsByIds = new LinkedHashMap<>();
    for (int i = 0; i < types.size(); i++) {
      if (page.getColumn(i) instanceof DictionaryColumn(int rowCount, int[] ids, FlatColumn source)
          && source.rowCount() <= rowCount / MIN_ROWS_PER_ENTRY) {
        columnsByIds.computeIfAbsent(ids, _ -> new ArrayList<>()).add(i);
      }
    }
    return columnsByIds.values().stream()
        .map(columns -> new SharedDictionary(types, columns))
        .toList();
  }

  List<Integer> getColumns() {
    return columns;
  }

  /** Returns the id of each row. The columns of {@code page} may have any encoding. */
  LongColumn encodeRows(Page page) {
    Page values = page.selectColumns(columns);
    long[] ids = new long[page.rowCount()];
    if (values.getColumn(0) instanceof DictionaryColumn first && haveEncoding(values, first)) {
      Column[] sources =
          Arrays.stream(values.columns()).map(Column::getBase).toArray(Column[]::new);
      if (!Arrays.equals(sources, lastSources, (left, right) -> left == right ? 0 : 1)) {
        appendEntries(new Page(first.dictionary().rowCount(), sources));
      }
      long firstId = entries.getRowCount() - (long) first.dictionary().rowCount();
      int[] sourceIds = first.ids();
      for (int row = 0; row < ids.length; row++) {
        ids[row] = firstId + sourceIds[row];
      }
    } else {
      long firstId = entries.getRowCount();
      Arrays.setAll(ids, row -> firstId + row);
      appendEntries(values);
    }
    return new LongColumn(ids.length, ids, null);
  }

  /** Stores the columns that {@code column} has the ids of at their indexes in {@code target}. */
  void decodeRows(LongColumn column, Column[] target) {
    int[] ids = new int[column.rowCount()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = (int) column.values()[row];
    }
    for (int i = 0; i < columns.size(); i++) {
      target[columns.get(i)] =
          new DictionaryColumn(ids.length, ids, builtEntries.getColumn(i).flatten());
    }
  }

  long getContentBytes() {
    return RowSizes.sumBytes(builtEntries) + (long) Integer.BYTES * builtEntries.rowCount();
  }

  long getRetainedBytes() {
    return builtEntries.getRetainedBytes();
  }

  /** Invalidates all ids. */
  void clear() {
    entries.clear();
    builtEntries = entries.build();
    lastSources = new Column[0];
  }

  private static boolean haveEncoding(Page values, DictionaryColumn expected) {
    return Arrays.stream(values.columns())
        .allMatch(
            column ->
                column instanceof DictionaryColumn encoded
                    && encoded.ids() == expected.ids()
                    && encoded.dictionary().rowCount() == expected.dictionary().rowCount());
  }

  private void appendEntries(Page page) {
    entries.appendPage(page);
    builtEntries = entries.build();
    lastSources = page.columns();
  }
}
