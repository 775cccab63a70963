package io.lineal.execution.runtime;

import io.lineal.core.column.Page;
import io.lineal.core.column.PageBuilder;
import io.lineal.core.type.DataType;
import io.lineal.execution.key.Hashes;
import io.lineal.execution.key.RowHasher;
import java.util.Arrays;
import java.util.List;

/**
 * Divides rows among spill files by the hash of their keys. Its buffers take at most 8 MiB, or an
 * eighth of the budget.
 */
public final class SpillPartitioner {
  public static final int PARTITION_COUNT = 32;

  /** At this recursion level, hashing has separated all keys that it can separate. */
  public static final int MAX_LEVEL = 6;

  private static final long MIN_BUFFER_BYTES = 32 << 10;
  private static final long MAX_BUFFER_BYTES = 256 << 10;
  private static final int MIN_PAGE_ROW_COUNT = 256;

  /** With this many columns, even empty buffers would exceed their limit, so rows bypass them. */
  private static final int MIN_UNBUFFERED_COLUMN_COUNT = 1024;

  /** Keeps pages in memory instead of in their partition's file. */
  public interface PageRetainer {
    /** Returns whether it has stored a copy of {@code page}, whose arrays are reused. */
    boolean tryRetainPage(Page page, int partition);
  }

  private final PageRetainer retainer;
  private final List<DataType> types;
  private final List<Integer> keyColumns;
  private final int level;
  private final long bufferBytes;
  private final RowHasher hasher;
  private final PageBuilder[] buffers;
  private final SpillFile[] files = new SpillFile[PARTITION_COUNT];

  /** Falls until the buffers no longer outgrow their limit, and so can be reused. */
  private int pageRowCount = Page.TARGET_ROW_COUNT;

  public SpillPartitioner(
      BatchResources resources, List<DataType> types, List<Integer> keyColumns, int level) {
    this(resources, types, keyColumns, level, (_, _) -> false);
  }

  public SpillPartitioner(
      BatchResources resources,
      List<DataType> types,
      List<Integer> keyColumns,
      int level,
      PageRetainer retainer) {
    this.retainer = retainer;
    this.types = types;
    this.keyColumns = keyColumns;
    this.level = level;
    bufferBytes =
        Math.clamp(
            resources.getMemoryLimitBytes() / 8 / PARTITION_COUNT,
            MIN_BUFFER_BYTES,
            MAX_BUFFER_BYTES);
    hasher = RowHasher.createCaching(Columns.selectTypes(types, keyColumns));
    buffers = new PageBuilder[types.size() < MIN_UNBUFFERED_COLUMN_COUNT ? PARTITION_COUNT : 0];
    Arrays.setAll(buffers, _ -> PageBuilder.createKeepingHashes(types));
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
      appendRows(i, page, rows, offsets[i], offsets[i + 1] - offsets[i]);
    }
  }

  private void appendRows(int partition, Page page, int[] rows, int offset, int count) {
    if (buffers.length == 0) {
      if (count > 0) {
        files[partition].appendPage(page.gatherRows(rows, offset, count).flatten());
      }
      return;
    }
    PageBuilder buffer = buffers[partition];
    buffer.appendRows(page, rows, offset, count);
    if (buffer.getRowCount() >= pageRowCount || buffer.getRetainedBytes() > bufferBytes) {
      flushBuffer(partition);
    }
  }

  /** Returns the file of each partition. */
  public List<SpillFile> finish() {
    for (int i = 0; i < PARTITION_COUNT; i++) {
      if (buffers.length > 0) {
        flushBuffer(i);
      }
      files[i].finishWriting();
    }
    return List.of(files);
  }

  private void flushBuffer(int partition) {
    Page page = buffers[partition].build();
    if (page.rowCount() > 0 && !retainer.tryRetainPage(page, partition)) {
      files[partition].appendPage(page);
    }
    if (page.getRetainedBytes() <= bufferBytes) {
      buffers[partition].clear();
    } else {
      pageRowCount = Math.max(MIN_PAGE_ROW_COUNT, Math.min(pageRowCount, page.rowCount() / 2));
      buffers[partition] = PageBuilder.createKeepingHashes(types);
    }
  }
}
