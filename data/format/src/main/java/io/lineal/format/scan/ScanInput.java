package io.lineal.format.scan;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.FileFormat;
import io.lineal.core.file.InputFile;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.RowIds;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.type.Field;
import io.lineal.format.pruning.BoundsPruner;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.RangeReader;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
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

  /** Consecutive files are on different servers, so a slow one does not stop the others. */
  private static final int READ_AHEAD_FILE_COUNT = 4;

  private final RangeReader store;
  private final SplitCursor splits;
  private final Function<FileRequest, FileReader> readerFactory;
  private final MemoryBudget readAheadBudget;
  private final int taskCount;
  private final TaskOffsets offsets;
  private final long totalBytes;
  private final long batchStart;
  private final long batchEnd;

  /** The open file and the later ones that are being fetched, by index. */
  private final Map<Integer, PinnedFile> files = new HashMap<>();

  private final Map<Integer, PrefetchedFile> readAheads = new HashMap<>();
  private final Map<Long, Long> malformedRowCounts = new HashMap<>();
  private TableScan scan;
  private Set<Integer> transientColumns = Set.of();
  private boolean hasLargePages;
  private int fileIndex;
  private long fileStart;
  private @Nullable FileReader reader;
  private int currentTask = -1;

  /** The row id of the current file's first row, for the current task. */
  private long fileRowId;

  /** The partition value of each scanned column of the open file; null for a stored column. */
  private final @Nullable FlatColumn[] partitionValues;

  /** The index of the row address among the scanned columns, or -1. */
  private final int addressIndex;

  /** The index of {@link InputFile#ROW_KEY_COLUMN} among the scanned columns, or -1. */
  private final int rowKeyIndex;

  /** The index of {@link InputFile#POSITION_COLUMN} among the scanned columns, or -1. */
  private final int positionIndex;

  public ScanInput(
      RangeReader store,
      TableScan scan,
      SplitCursor splits,
      int taskCount,
      TaskRange tasks,
      Function<FileRequest, FileReader> readerFactory,
      MemoryBudget readAheadBudget) {
    this.readAheadBudget = readAheadBudget;
    this.store = store;
    this.scan = scan;
    this.splits = splits;
    this.readerFactory = readerFactory;
    this.taskCount = taskCount;
    this.offsets = new TaskOffsets(scan, taskCount);
    this.totalBytes = scan.splits().byteCount();
    this.batchStart = offsets.getTaskStart(tasks.start());
    this.batchEnd = offsets.getTaskStart(tasks.end());
    this.partitionValues = new FlatColumn[scan.columns().size()];
    this.addressIndex = scan.columns().indexOf(scan.schema().indexOf(RowAddresses.ADDRESS));
    this.rowKeyIndex = scan.columns().indexOf(scan.schema().indexOf(InputFile.ROW_KEY_COLUMN));
    this.positionIndex = scan.columns().indexOf(scan.schema().indexOf(InputFile.POSITION_COLUMN));
    SplitCursor.Position blockStart = splits.findBlockStart(batchStart);
    fileIndex = blockStart.fileIndex();
    fileStart = blockStart.byteOffset();
    while (batchStart < batchEnd && fileStart + splits.getFile(fileIndex).size() <= batchStart) {
      advanceFile();
    }
    startReadAhead(fileIndex, fileStart);
  }

  @Override
  public @Nullable Page readPage(int taskIndex) {
    long taskStart = offsets.getTaskStart(taskIndex);
    long taskEnd = offsets.getTaskStart(taskIndex + 1);
    if (taskIndex != currentTask) {
      currentTask = taskIndex;
      fileRowId = RowIds.createId(taskIndex, 0);
    }
    while (fileStart < taskEnd) {
      InputFile file = splits.getFile(fileIndex);
      long start = Math.max(taskStart - fileStart, 0);
      long end = Math.min(taskEnd - fileStart, file.size());
      if (start < end && (reader != null || !isPruned(file))) {
        if (reader == null) {
          reader = openFile(file);
          reader.setTransientColumns(transientColumns);
          if (hasLargePages) {
            reader.enlargePages();
          }
        }
        Page page = reader.readPage(start, end);
        if (reader.getMalformedRowCount() > 0) {
          malformedRowCounts.put(hashUri(file.uri()), reader.getMalformedRowCount());
        }
        if (page != null) {
          page = addAddresses(addPartitionValues(page));
          page = addPositions(addPositions(page, rowKeyIndex), positionIndex);
          return scan.hasRowIds() ? addRowIds(page, fileRowId + reader.getNextRow()) : page;
        }
        if (scan.hasRowIds()) {
          fileRowId += reader.getRowCount();
        }
      }
      if (end < file.size()) {
        break;
      }
      advanceFile();
    }
    return null;
  }

  /** Consumes the batch without decoding it, and gives {@code visitor} the ranges of its rows. */
  public void visitRanges(BiConsumer<InputFile, FileRange> visitor) {
    for (; Math.max(fileStart, batchStart) < batchEnd; advanceFile()) {
      InputFile file = splits.getFile(fileIndex);
      if (file.size() <= MAX_PREFETCHED_FILE_BYTES) {
        visitor.accept(file, new FileRange(0, file.size()));
      } else {
        getFile(fileIndex).redirectRequests(range -> visitor.accept(file, range));
        try (FileReader opened = readerFactory.apply(createRequest(fileIndex, fileStart))) {
          opened.prefetchRows();
        }
      }
    }
  }

  @Override
  public Map<Long, Long> getMalformedRowCounts() {
    return malformedRowCounts;
  }

  /** A file's index would not identify it, because each scan of a table has its own list. */
  private static long hashUri(String uri) {
    UUID hash = UUID.nameUUIDFromBytes(uri.getBytes(StandardCharsets.UTF_8));
    return hash.getMostSignificantBits() ^ hash.getLeastSignificantBits();
  }

  /** Returns the file of the last page. */
  public InputFile getOpenFile() {
    return splits.getFile(fileIndex);
  }

  /** Returns the position in the open file of the row that follows the last page. */
  public long getNextPosition() {
    return Objects.requireNonNull(reader).getNextRow();
  }

  @Override
  public void addPruningPredicate(Expression predicate) {
    scan = scan.addPruningPredicate(predicate);
  }

  @Override
  public void setTransientColumns(Set<Integer> columns) {
    transientColumns =
        IntStream.range(0, scan.columns().size())
            .filter(columns::contains)
            .mapToObj(scan.columns()::get)
            .collect(Collectors.toSet());
  }

  @Override
  public void enlargePages() {
    hasLargePages = true;
  }

  /** Row ids count the rows of skipped files too, so a scan that has them opens every file. */
  private boolean isPruned(InputFile file) {
    return !scan.hasRowIds()
        && !BoundsPruner.mayMatchPartition(
            scan.pruningPredicate(), scan.schema(), file.partitionValues());
  }

  @Override
  public long getRetainedBytes() {
    return reader == null ? 0 : reader.getRetainedBytes();
  }

  @Override
  public void finishReading() {
    if (reader != null) {
      reader.verifyOpenPages();
    }
    // Only a CSV split starts at a guess, which the batch before it has to verify.
    while (scan.format() == FileFormat.CSV && batchStart < batchEnd && fileStart < batchEnd) {
      InputFile file = splits.getFile(fileIndex);
      if (fileStart + file.size() > batchEnd && !isPruned(file)) {
        reader = reader == null ? openFile(file) : reader;
        reader.verifyBatchEnd();
        return;
      }
      advanceFile();
    }
  }

  private void advanceFile() {
    if (reader != null) {
      reader.verifyOpenPages();
    }
    closeReader();
    closeFile(fileIndex);
    fileStart += splits.getFile(fileIndex).size();
    fileIndex++;
    splits.releaseFilesBefore(fileIndex);
  }

  @Override
  public void close() {
    closeReader();
    List.copyOf(files.keySet()).forEach(this::closeFile);
  }

  private void closeFile(int index) {
    PinnedFile file = files.remove(index);
    PrefetchedFile readAhead = readAheads.remove(index);
    if (readAhead != null) {
      readAhead.discardReader();
    } else if (file != null) {
      file.close();
    }
  }

  private void closeReader() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private FileReader openFile(InputFile file) {
    for (int i = 0; i < partitionValues.length; i++) {
      Expression.Literal value = findPartitionValue(file, scan.columns().get(i));
      partitionValues[i] = value == null ? null : JavaValues.createColumn(value);
    }
    prefetchSmallFiles();
    PrefetchedFile current = readAheads.get(fileIndex);
    if (current != null) {
      current.awaitReader();
      readAheads.remove(fileIndex);
    }
    FileReader opened =
        current != null
            ? current.takeReader()
            : readerFactory.apply(createRequest(fileIndex, fileStart));
    opened.setPruningPredicate(scan.pruningPredicate());
    startReadAhead(fileIndex + 1, fileStart + file.size());
    return opened;
  }

  /** Opens remote files from {@code firstIndex}, whose offset in the scan is {@code firstStart}. */
  private void startReadAhead(int firstIndex, long firstStart) {
    long start = firstStart;
    for (int index = firstIndex;
        index < firstIndex + READ_AHEAD_FILE_COUNT && Math.max(start, batchStart) < batchEnd;
        index++) {
      InputFile file = splits.getFile(index);
      if (file.size() > MAX_PREFETCHED_FILE_BYTES
          && !readAheads.containsKey(index)
          && !isPruned(file)
          && getFile(index).isRemote()) {
        // The later files leave memory for the next file of every other batch.
        long maxReservedBytes = readAheadBudget.getLimitBytes() / (index == firstIndex ? 1 : 3);
        PrefetchedFile readAhead =
            PrefetchedFile.tryStart(
                createRequest(index, start), readerFactory, readAheadBudget, maxReservedBytes);
        if (readAhead == null) {
          return;
        }
        readAheads.put(index, readAhead);
      }
      start += file.size();
    }
  }

  private PinnedFile getFile(int index) {
    return files.computeIfAbsent(
        index, _ -> new PinnedFile(store, splits.getFile(index), readAheadBudget));
  }

  private FileRequest createRequest(int index, long start) {
    InputFile file = splits.getFile(index);
    return new FileRequest(
        scan,
        getFile(index),
        file.partitionValues(),
        scan.columns().stream().filter(column -> findPartitionValue(file, column) == null).toList(),
        Math.max(batchStart - start, 0),
        Math.min(batchEnd - start, file.size()),
        totalBytes / taskCount,
        taskCount);
  }

  private Expression.@Nullable Literal findPartitionValue(InputFile file, int column) {
    Field field = scan.schema().get(column);
    // An address starts as the file key, and addAddresses completes it.
    return file.partitionValues()
        .get((field.equals(RowAddresses.ADDRESS) ? RowAddresses.FILE_KEY : field).name());
  }

  private void prefetchSmallFiles() {
    long start = fileStart;
    for (int index = fileIndex;
        index < fileIndex + PREFETCHED_FILE_COUNT && start < batchEnd;
        index++) {
      InputFile file = splits.getFile(index);
      if (file.size() <= MAX_PREFETCHED_FILE_BYTES && !isPruned(file)) {
        getFile(index).prefetchRange(0, (int) file.size());
      }
      start += file.size();
    }
  }

  /** Asks for the position only if the scan has addresses, because text files have none. */
  private Page addAddresses(Page page) {
    if (addressIndex < 0 || !(partitionValues[addressIndex] instanceof LongColumn fileKey)) {
      return page;
    }
    long endAddress = (fileKey.values()[0] << RowAddresses.POSITION_BITS) + getNextPosition();
    Column[] columns = page.columns().clone();
    columns[addressIndex] = createSequence(page.rowCount(), endAddress);
    return new Page(page.rowCount(), columns);
  }

  /** Adds each row's position in its file to the partition value at {@code index}, if any. */
  private Page addPositions(Page page, int index) {
    if (index < 0 || !(partitionValues[index] instanceof LongColumn start)) {
      return page;
    }
    long[] keys = Objects.requireNonNull(reader).getRowPositions(page.rowCount());
    Expression.Literal literal =
        index == rowKeyIndex ? getOpenFile().partitionValues().get(InputFile.ROW_KEY_STRIDE) : null;
    long stride = literal == null ? 1 : Long.parseLong(Objects.requireNonNull(literal.value()));
    for (int row = 0; row < keys.length; row++) {
      keys[row] = start.values()[0] + keys[row] * stride;
    }
    Column[] columns = page.columns().clone();
    columns[index] = new LongColumn(keys.length, keys, null);
    return new Page(page.rowCount(), columns);
  }

  private static Page addRowIds(Page page, long endRowId) {
    return page.appendColumns(createSequence(page.rowCount(), endRowId));
  }

  private static LongColumn createSequence(int rowCount, long endRowId) {
    long[] rowIds = new long[rowCount];
    long firstRowId = endRowId - rowIds.length;
    for (int row = 0; row < rowIds.length; row++) {
      rowIds[row] = firstRowId + row;
    }
    return new LongColumn(rowCount, rowIds, null);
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
