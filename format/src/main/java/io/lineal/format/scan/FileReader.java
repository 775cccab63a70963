package io.lineal.format.scan;

import io.lineal.core.column.Page;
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

  @Override
  void close();
}
