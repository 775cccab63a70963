package io.lineal.benchmarks.reference;

/** The rows of {@code lineal generate} as functions of their index, written without the engine. */
interface GeneratedRows {
  long MONTH_START_MILLIS = 1_796_083_200_000L;
  long MONTH_MILLIS = 2_592_000_000L;

  long getClickCount();

  int getOrderCount();

  /** Returns a number above every visitor index. */
  long getVisitorCount();

  /** Returns the click that a row of the log delivers. */
  long getDeliveredClick(long row);

  boolean isValidClick(long click);

  /** Compares the {@code click_id} values of two clicks. */
  int compareClickIds(long click, long other);

  /** Returns -1 for an unknown visitor. */
  long getClickVisitor(long click);

  long getClickMillis(long click);

  /** Returns -1 for an order that has no visitor or is not completed. */
  long getOrderVisitor(int order);

  long getOrderMillis(int order);

  long getOrderCents(int order);

  /** Returns XXHASH64 of the click's output columns, which skips NULL values. */
  long hashClick(long click);
}
