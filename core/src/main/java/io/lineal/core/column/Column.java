package io.lineal.core.column;

/**
 * An immutable vector of values. Its arrays may be longer than its row count, and are never
 * modified once the column exists, so columns share them freely.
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
}
