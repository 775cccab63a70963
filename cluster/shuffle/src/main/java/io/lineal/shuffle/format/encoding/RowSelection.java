package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.PackedLongReader;
import io.lineal.core.codec.Prefetcher;

/**
 * The rows of one output page: the next {@code getRowCount(i)} rows of run {@code getRun(i)}, for
 * each i.
 */
public final class RowSelection {
  private final int[] runs;
  private final int[] rowCounts;
  private int size;
  private int totalRowCount;

  public RowSelection(int runCount) {
    runs = Heap.allocateInts(runCount);
    rowCounts = Heap.allocateInts(runCount);
  }

  public void clearRows() {
    size = 0;
    totalRowCount = 0;
  }

  public void addRows(int run, int rowCount) {
    runs[size] = run;
    rowCounts[size++] = rowCount;
    totalRowCount += rowCount;
  }

  /** Loads the selected values of {@code runReaders}, which has one reader per run. */
  void prefetchValues(PackedLongReader[] runReaders, Prefetcher prefetcher) {
    for (int i = 0; i < size; i++) {
      runReaders[runs[i]].prefetchValues(rowCounts[i], prefetcher);
    }
  }

  public int getSize() {
    return size;
  }

  public int getRun(int index) {
    return runs[index];
  }

  public int getRowCount(int index) {
    return rowCounts[index];
  }

  public int getTotalRowCount() {
    return totalRowCount;
  }
}
