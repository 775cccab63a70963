package io.lineal.execution.runtime;

import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.key.RowHasher;
import java.util.Arrays;
import java.util.List;

/** Divides rows among spill files by the hash of their keys. Its buffers take at most 8 MiB. */
public final class SpillPartitioner {
  public static final int PARTITION_COUNT = 32;

  /** At this recursion level, hashing has separated all keys that it can separate. */
  public static final int MAX_LEVEL = 6;

  private static final long BUFFER_BYTES = 256 << 10;
  private static final int MIN_PAGE_ROW_COUNT = 256;

  private final List<DataType> types;
  private final List<Integer> keyColumns;
  private final int level;
  private final RowHasher hasher;
  private final PageBuilder[] buffers = new PageBuilder[PARTITION_COUNT];
  private final SpillFile[] files = new SpillFile[PARTITION_COUNT];

  /** Falls until the buffers no longer outgrow their limit, and so can be reused. */
  private int pageRowCount = Page.TARGET_ROW_COUNT;

  public SpillPartitioner(
      BatchResources resources, List<DataType> types, List<Integer> keyColumns, int level) {
    this.types = types;
    this.keyColumns = keyColumns;
    this.level = level;
    hasher = new RowHasher(Columns.selectTypes(types, keyColumns));
    Arrays.setAll(buffers, _ -> new PageBuilder(types));
    Arrays.setAll(files, _ -> resources.createSpillFile());
  }

  public void addPage(Page page) {
    long[] hashes = hasher.hashRows(page.selectColumns(keyColumns));
    int[] partitions = new int[page.rowCount()];
    for (int i = 0; i < partitions.length; i++) {
      partitions[i] = Hashes.getSpillPartition(hashes[i], level, PARTITION_COUNT);
    }
    int[] offsets = new int[PARTITION_COUNT + 1];
    int[] rows = new int[partitions.length];
    CountingSort.sortRows(partitions, partitions.length, PARTITION_COUNT, offsets, rows);
    for (int i = 0; i < PARTITION_COUNT; i++) {
      buffers[i].appendRows(page, rows, offsets[i], offsets[i + 1] - offsets[i]);
      if (buffers[i].getRowCount() >= pageRowCount
          || buffers[i].getRetainedBytes() > BUFFER_BYTES) {
        flushBuffer(i);
      }
    }
  }

  /** Returns the file of each partition. */
  public List<SpillFile> finish() {
    for (int i = 0; i < PARTITION_COUNT; i++) {
      flushBuffer(i);
      files[i].finishWriting();
    }
    return List.of(files);
  }

  private void flushBuffer(int partition) {
    Page page = buffers[partition].build();
    if (page.rowCount() > 0) {
      files[partition].appendPage(page);
    }
    if (page.getRetainedBytes() <= BUFFER_BYTES) {
      buffers[partition].clear();
    } else {
      pageRowCount = Math.max(MIN_PAGE_ROW_COUNT, Math.min(pageRowCount, page.rowCount() / 2));
      buffers[partition] = new PageBuilder(types);
    }
  }
}
