package io.lineal.format.scan;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Expression;
import io.lineal.core.table.FileFormat;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.storage.Store;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Divides the concatenated bytes of a scan's files evenly among its tasks, and reads some of them.
 */
public final class ScanInput implements TaskInput {
  /**
   * Small remote files are fetched whole and ahead of time, because latency dominates their cost.
   */
  private static final int MAX_PREFETCHED_FILE_BYTES = 2 << 20;

  private static final int PREFETCHED_FILE_COUNT = 16;

  private final Store store;
  private final TableScan scan;
  private final Function<FileRequest, FileReader> readerFactory;
  private final int taskCount;
  private final long totalBytes;
  private final long batchStart;
  private final long batchEnd;

  private final Map<Integer, PinnedFile> upcomingFiles = new HashMap<>();
  private int fileIndex;
  private long fileStart;
  private @Nullable FileReader reader;

  /** The partition value of each scanned column of the open file; null for a stored column. */
  private final @Nullable FlatColumn[] partitionValues;

  public ScanInput(
      Store store,
      TableScan scan,
      int taskCount,
      TaskRange tasks,
      Function<FileRequest, FileReader> readerFactory) {
    this.store = store;
    this.scan = scan;
    this.readerFactory = readerFactory;
    this.taskCount = taskCount;
    this.totalBytes = scan.files().stream().mapToLong(InputFile::size).sum();
    this.batchStart = getTaskStart(tasks.start());
    this.batchEnd = getTaskStart(tasks.end());
    this.partitionValues = new FlatColumn[scan.columns().size()];
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    long taskStart = getTaskStart(taskIndex);
    long taskEnd = getTaskStart(taskIndex + 1);
    while (fileStart < taskEnd) {
      InputFile file = scan.files().get(fileIndex);
      long start = Math.max(taskStart - fileStart, 0);
      long end = Math.min(taskEnd - fileStart, file.size());
      if (start < end) {
        if (reader == null) {
          reader = openFile(file);
        }
        Page page = reader.readPage(start, end);
        if (page != null) {
          return addPartitionValues(page);
        }
      }
      if (end < file.size()) {
        break;
      }
      advanceFile();
    }
    return null;
  }

  @Override
  public long getRetainedBytes() {
    return reader == null ? 0 : reader.getRetainedBytes();
  }

  /** Only a CSV split starts at a guess, which the batch before it has to verify. */
  @Override
  public void finishReading() {
    while (scan.format() == FileFormat.CSV && batchStart < batchEnd && fileStart < batchEnd) {
      InputFile file = scan.files().get(fileIndex);
      if (fileStart + file.size() > batchEnd) {
        reader = reader == null ? openFile(file) : reader;
        reader.verifyBatchEnd();
        return;
      }
      advanceFile();
    }
  }

  private void advanceFile() {
    close();
    upcomingFiles.remove(fileIndex);
    fileStart += scan.files().get(fileIndex).size();
    fileIndex++;
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  /** Returns {@code totalBytes * taskIndex / taskCount}, whose product can exceed 64 bits. */
  private long getTaskStart(int taskIndex) {
    return totalBytes / taskCount * taskIndex + totalBytes % taskCount * taskIndex / taskCount;
  }

  private FileReader openFile(InputFile file) {
    List<Integer> storedColumns = new ArrayList<>();
    for (int i = 0; i < partitionValues.length; i++) {
      int column = scan.columns().get(i);
      Expression.Literal value = file.partitionValues().get(scan.schema().get(column).name());
      partitionValues[i] = value == null ? null : JavaValues.createColumn(value);
      if (value == null) {
        storedColumns.add(column);
      }
    }
    long endOffset = Math.min(batchEnd - fileStart, file.size());
    prefetchSmallFiles();
    PinnedFile pinned = upcomingFiles.getOrDefault(fileIndex, new PinnedFile(store, file));
    return readerFactory.apply(
        new FileRequest(
            scan,
            pinned,
            file.partitionValues(),
            storedColumns,
            Math.max(batchStart - fileStart, 0),
            endOffset,
            totalBytes / taskCount));
  }

  private void prefetchSmallFiles() {
    long start = fileStart;
    for (int index = fileIndex;
        index < fileIndex + PREFETCHED_FILE_COUNT && start < batchEnd;
        index++) {
      InputFile file = scan.files().get(index);
      if (file.size() <= MAX_PREFETCHED_FILE_BYTES) {
        upcomingFiles
            .computeIfAbsent(index, _ -> new PinnedFile(store, file))
            .prefetchRange(0, (int) file.size());
      }
      start += file.size();
    }
  }

  private Page addPartitionValues(Page page) {
    if (page.columns().length == partitionValues.length) {
      return page;
    }
    Column[] columns = new Column[partitionValues.length];
    int storedIndex = 0;
    for (int i = 0; i < columns.length; i++) {
      FlatColumn value = partitionValues[i];
      columns[i] =
          value == null
              ? page.getColumn(storedIndex++)
              : new ConstantColumn(page.rowCount(), value);
    }
    return new Page(page.rowCount(), columns);
  }
}
