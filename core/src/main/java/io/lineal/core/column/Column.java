package io.lineal.core.column;

/**
 * An immutable vector of values. Its arrays may be longer than its row count, and are never
 * modified once the column exists, so columns share them freely. The exception is a column that its
 * reader has declared transient; see {@code TaskInput.setTransientColumns}.
 */
public sealed interface Column permits FlatColumn, DictionaryColumn, ConstantColumn {
  int rowCount();

  boolean isNull(int row);

  /** Returns false only if no row is null. */
  boolean mayHaveNulls();

  /** Returns the rows {@code rows[offset .. offset + count)}. A dictionary stays shared. */
  Column gatherRows(int[] rows, int offset, int count);

  /** Returns the same values without dictionary or constant encoding. */
  FlatColumn flatten();

  /** Returns the size of all arrays that the column keeps alive. */
  long getRetainedBytes();

  /** Returns the flat column that stores the values; {@link #getBaseRow} indexes it. */
  static FlatColumn getBase(Column column) {
    if (column instanceof DictionaryColumn encoded) {
      return encoded.dictionary();
    }
    return column instanceof ConstantColumn constant ? constant.value() : (FlatColumn) column;
  }

  static int getBaseRow(Column column, int row) {
    if (column instanceof DictionaryColumn encoded) {
      return encoded.ids()[row];
    }
    return column instanceof ConstantColumn ? 0 : row;
  }
}
