package io.lineal.format.parquet.read;

import io.lineal.format.scan.FileRequest;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import org.apache.parquet.format.RowGroup;

/**
 * Maps byte offsets of a file to row numbers, in proportion to the sizes of its row groups. The map
 * is monotonic and depends only on the file and on the size and number of the tasks, so adjacent
 * ranges always meet, and a task has the same rows whichever columns it reads.
 */
final class RowLocator {
  /** A row group up to this size is not divided among tasks that are larger. */
  private static final long MAX_UNSPLIT_GROUP_BYTES = 16 << 20;

  /** The rows of a large page stay in one task if they have the size of at most this many. */
  private static final int MAX_TASKS_PER_PAGE = 16;

  /** A page with a larger share of the scan is divided, because cores would be idle otherwise. */
  private static final int MIN_PAGES_PER_SCAN = 32;

  private final ParquetFile file;
  private final long fileBytes;
  private final long unsplitGroupBytes;
  private final long unsplitPageBytes;
  private final long[] firstBytes;
  private final long[] firstRows;
  private final Map<Integer, NavigableSet<Long>> pageBoundaries = new HashMap<>();

  RowLocator(ParquetFile file, FileRequest request) {
    List<RowGroup> rowGroups = file.getRowGroups();
    this.file = file;
    fileBytes = request.file().getSize();
    unsplitGroupBytes = Math.min(request.taskBytes(), MAX_UNSPLIT_GROUP_BYTES);
    unsplitPageBytes =
        request.taskBytes()
            * Math.clamp(request.taskCount() / MIN_PAGES_PER_SCAN, 1, MAX_TASKS_PER_PAGE);
    firstBytes = new long[rowGroups.size() + 1];
    firstRows = new long[rowGroups.size() + 1];
    for (int i = 0; i < rowGroups.size(); i++) {
      firstBytes[i + 1] = firstBytes[i] + Math.clamp(file.getRowGroupBytes(i), 1, fileBytes);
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
    if (byteCount <= unsplitGroupBytes) {
      return firstRows[fraction < 0.5 ? group : group + 1];
    }
    long rowCount = firstRows[group + 1] - firstRows[group];
    long row = (long) (fraction * rowCount);
    return firstRows[group] + (row == 0 ? 0 : alignRow(group, row, (double) byteCount / rowCount));
  }

  /** A batch that starts inside a page has to decompress all of the page before its first row. */
  private long alignRow(int group, long row, double rowBytes) {
    NavigableSet<Long> boundaries = pageBoundaries.computeIfAbsent(group, file::findPageBoundaries);
    Long start = boundaries.floor(row);
    Long end = boundaries.higher(row);
    if (start == null || end == null || (end - start) * rowBytes > unsplitPageBytes) {
      return row;
    }
    return row - start < end - row ? start : end;
  }

  long getFirstRow(int rowGroup) {
    return firstRows[rowGroup];
  }
}
