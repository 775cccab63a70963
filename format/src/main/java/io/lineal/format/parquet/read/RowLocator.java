package io.lineal.format.parquet.read;

import java.util.Arrays;
import java.util.List;
import org.apache.parquet.format.ColumnChunk;
import org.apache.parquet.format.RowGroup;

/**
 * Maps byte offsets of a file to row numbers, in proportion to the sizes of its row groups. The map
 * is monotonic and depends only on the footer and the task size, so adjacent ranges always meet.
 */
final class RowLocator {
  /**
   * A row group up to this size may have one page per column, which two tasks would both
   * decompress.
   */
  private static final long MAX_UNSPLIT_BYTES = 16 << 20;

  private final long fileBytes;
  private final long unsplitBytes;
  private final long[] firstBytes;
  private final long[] firstRows;

  RowLocator(List<RowGroup> rowGroups, long fileBytes, long taskBytes) {
    this.fileBytes = fileBytes;
    this.unsplitBytes = Math.min(taskBytes, MAX_UNSPLIT_BYTES);
    firstBytes = new long[rowGroups.size() + 1];
    firstRows = new long[rowGroups.size() + 1];
    for (int i = 0; i < rowGroups.size(); i++) {
      long byteCount = 0;
      for (ColumnChunk chunk : rowGroups.get(i).getColumns()) {
        byteCount += chunk.getMeta_data().getTotal_compressed_size();
      }
      firstBytes[i + 1] = firstBytes[i] + Math.clamp(byteCount, 1, fileBytes);
      firstRows[i + 1] = firstRows[i] + rowGroups.get(i).getNum_rows();
    }
  }

  /** Returns the number of rows that belong to offsets before {@code offset}. */
  long locateRow(long offset) {
    int groupCount = firstRows.length - 1;
    long position = (long) ((double) offset / fileBytes * firstBytes[groupCount]);
    if (position >= firstBytes[groupCount]) {
      return firstRows[groupCount];
    }
    int index = Arrays.binarySearch(firstBytes, position);
    int group = index >= 0 ? index : -index - 2;
    long byteCount = firstBytes[group + 1] - firstBytes[group];
    double fraction = (double) (position - firstBytes[group]) / byteCount;
    if (byteCount <= unsplitBytes) {
      return firstRows[fraction < 0.5 ? group : group + 1];
    }
    return firstRows[group] + (long) (fraction * (firstRows[group + 1] - firstRows[group]));
  }

  long getFirstRow(int rowGroup) {
    return firstRows[rowGroup];
  }
}
