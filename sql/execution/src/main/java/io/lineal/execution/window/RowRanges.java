package io.lineal.execution.window;

/** The range {@code starts[i] .. ends[i])} of task rows for each row {@code i} of a page. */
record RowRanges(int[] starts, int[] ends) {
  static RowRanges allocateRanges(int rowCount) {
    return new RowRanges(new int[rowCount], new int[rowCount]);
  }
}
