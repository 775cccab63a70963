package io.lineal.format.scan;

import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import java.util.Set;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Reads the rows of one file by byte range. Each row belongs to exactly one offset of the file, so
 * ranges that cover the file yield every row once.
 */
public interface FileReader extends AutoCloseable {
  /**
   * Returns the next non-empty page of the range, or null at its end. Ranges are not empty and
   * never move backwards.
   */
  @Nullable Page readPage(long startOffset, long endOffset);

  /** Returns the file's row count. Only a format that has it supports row ids. */
  default long getRowCount() {
    throw new UnsupportedOperationException("The format has no row positions");
  }

  /** Returns the position in the file of the row that follows the last page. */
  default long getNextRow() {
    throw new UnsupportedOperationException("The format has no row positions");
  }

  /**
   * Returns, in a new array, a number for each of the {@code rowCount} rows of the last page. It is
   * unique in the file, and does not depend on the ranges that are read.
   */
  default long[] getRowPositions(int rowCount) {
    return LongStream.range(getNextRow() - rowCount, getNextRow()).toArray();
  }

  /** Returns the number of malformed rows that the ranges so far had, dropped ones included. */
  default long getMalformedRowCount() {
    return 0;
  }

  /** Returns the size of the pages and dictionaries that the reader holds. */
  default long getRetainedBytes() {
    return 0;
  }

  /**
   * Replaces the predicate of the request, which a reader that was opened ahead of time predates.
   */
  default void setPruningPredicate(@Nullable Expression predicate) {}

  /** Like {@code TaskInput.setTransientColumns}, for indexes in the scan's schema. */
  default void setTransientColumns(Set<Integer> columns) {}

  /** Like {@code TaskInput.enlargePages}. */
  default void enlargePages() {}

  /** Fails if the next batch would start inside a row; skips this batch's unread rows. */
  default void verifyBatchEnd() {}

  /**
   * Fails if a partly read page is corrupt. Damage can shift the values that were returned, and
   * show only at the page's end.
   */
  default void verifyOpenPages() {}

  /** Starts to fetch what the batch needs of a remote file, and decodes nothing. */
  default void prefetchRows() {}

  @Override
  void close();
}
