package io.lineal.shuffle.format.encoding;

import io.lineal.shuffle.format.memory.SortArrays;

/** The sorted order of the rows of one bucket of a run, and its division into pages. */
public final class BucketOrder {
  private final int bucket;
  private final int[] positions;
  private final int[] pageStarts;
  private final SortArrays arrays;

  /**
   * @param positions the sorted position of each row, by arrival order
   * @param pageStarts the position of each page's first row, followed by the row count
   */
  public BucketOrder(int bucket, int[] positions, int[] pageStarts, SortArrays arrays) {
    this.bucket = bucket;
    this.arrays = arrays;
    this.positions = positions;
    this.pageStarts = pageStarts;
  }

  public int getPageCount() {
    return pageStarts.length - 1;
  }

  int getBucket() {
    return bucket;
  }

  int getPageStart(int page) {
    return pageStarts[page];
  }

  int[] getPositions() {
    return positions;
  }

  /** Returns an array of one long per row, which each column overwrites in turn. */
  long[] getScratchArray(int index) {
    return arrays.reserveWords(index, pageStarts[getPageCount()]);
  }

  /** Returns an array that each page overwrites in turn. */
  int[] getScratchInts(int index, int count) {
    return arrays.reserveInts(index, count);
  }
}
