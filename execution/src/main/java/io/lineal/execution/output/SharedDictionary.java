package io.lineal.execution.output;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.BytesColumnBuilder;
import io.lineal.core.column.Column;
import io.lineal.core.column.DictionaryColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.execution.runtime.RowSizes;
import org.jspecify.annotations.Nullable;

/**
 * The concatenated dictionaries of one string column's pages. Rows that are stored as ids keep
 * their encoding, which saves the file writer a hash lookup for each of them.
 */
final class SharedDictionary {
  /** With fewer rows per entry, copying the dictionary saves little over copying the rows. */
  private static final int MIN_ROWS_PER_ENTRY = 8;

  private final BytesColumnBuilder entries = new BytesColumnBuilder();
  private BytesColumn builtEntries = entries.build();
  private @Nullable FlatColumn lastSource;

  static boolean appliesTo(Column column) {
    return Column.getBase(column) instanceof BytesColumn strings
        && strings.rowCount() <= column.rowCount() / MIN_ROWS_PER_ENTRY;
  }

  /** Returns the id of each row of {@code column}, which may have any encoding. */
  @SuppressWarnings("ReferenceEquality") // Pages share a dictionary by identity.
  LongColumn encodeRows(Column column) {
    FlatColumn source = Column.getBase(column);
    if (source != lastSource) {
      lastSource = source;
      entries.appendRange(source, 0, source.rowCount());
      builtEntries = entries.build();
    }
    long firstId = entries.getRowCount() - (long) source.rowCount();
    long[] ids = new long[column.rowCount()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = firstId + Column.getBaseRow(column, row);
    }
    return new LongColumn(ids.length, ids, null);
  }

  DictionaryColumn decodeRows(LongColumn column) {
    int[] ids = new int[column.rowCount()];
    for (int row = 0; row < ids.length; row++) {
      ids[row] = (int) column.values()[row];
    }
    return new DictionaryColumn(ids.length, ids, builtEntries);
  }

  long getContentBytes() {
    return RowSizes.sumBytes(builtEntries, 0, builtEntries.rowCount())
        + (long) Integer.BYTES * builtEntries.rowCount();
  }

  long getRetainedBytes() {
    return builtEntries.getRetainedBytes();
  }

  /** Invalidates all ids. */
  void clear() {
    entries.clear();
    builtEntries = entries.build();
    lastSource = null;
  }
}
