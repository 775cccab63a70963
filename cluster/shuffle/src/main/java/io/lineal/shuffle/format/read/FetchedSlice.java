package io.lineal.shuffle.format.read;

import java.util.List;

/** The fetched pages of one run, and the frame of the run's header. */
public record FetchedSlice(Extent header, List<Extent> extents) {
  /** A {@link RunCursor} with the readers of its partition directory. */
  private static final int CURSOR_BYTES = 320;

  /** A decoder's cursor: about 100 bytes for a number, and 250 for a string with a pattern. */
  private static final int COLUMN_BYTES = 200;

  static long estimateStateBytes(List<FetchedSlice> slices, int columnCount) {
    long byteCount = 0;
    for (FetchedSlice slice : slices) {
      byteCount += slice.estimateStateBytes(columnCount);
    }
    return byteCount;
  }

  /** Returns the memory that a reader of this slice needs beside its pages. */
  long estimateStateBytes(int columnCount) {
    return CURSOR_BYTES + (long) COLUMN_BYTES * columnCount + 2L * header.length();
  }
}
