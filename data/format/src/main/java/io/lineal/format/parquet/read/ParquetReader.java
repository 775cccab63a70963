package io.lineal.format.parquet.read;

import io.lineal.core.Heap;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.type.Field;
import io.lineal.format.pruning.BoundsPruner;
import io.lineal.format.pruning.ColumnBounds;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import io.lineal.format.scan.ReadOptions;
import io.lineal.format.scan.ScanMemory;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.parquet.format.ColumnMetaData;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one Parquet file. Consecutive ranges continue on the same open pages. */
public final class ParquetReader implements FileReader {
  /** Pages of wide rows have fewer rows, so that they stay near this size. */
  private static final long TARGET_PAGE_BYTES = 8 << 20;

  /**
   * A file writer holds a page of transient strings again, encoded and compressed, in buffers that
   * no budget covers. So such a page takes at most this fraction of the scan's memory.
   */
  private static final int TRANSIENT_PAGE_DIVISOR = 48;

  private static final long MIN_TRANSIENT_PAGE_BYTES = 512 << 10;

  /** The writer copies an enlarged page in small parts, so it may take this larger fraction. */
  private static final int ENLARGED_PAGE_DIVISOR = 8;

  private static final long MAX_ENLARGED_PAGE_BYTES = 32 << 20;

  /** Rows with shorter strings are not clustered. */
  private static final int MIN_CLUSTERED_VALUE_BYTES = 64;

  /** Abandons the page that is being decoded, which is then read again through a spill file. */
  private static final class MemoryLimitException extends RuntimeException {}

  private final FileRequest request;
  private final ScanMemory memory;
  private final ParquetFile file;
  private final RowLocator locator;
  private final ChunkFetcher fetcher;
  private final Decompressor decompressor = new Decompressor();
  private final FieldBinder binder;
  private final ChunkStatistics statistics;
  private final @Nullable FieldReader[] readers;
  private final long batchEndRow;

  /** The index of each column's first leaf, and then the number of leaves. */
  private final int[] firstLeaves;

  private @Nullable Expression pruningPredicate;
  private int rowGroupIndex;
  private boolean isRowGroupOpen;
  private int maxPageRowCount = Page.TARGET_ROW_COUNT;
  private boolean mayEnlargePages;
  private int pageRowLimit;
  private long nextRow;
  private boolean isSpilling;
  private boolean isPrefetching;
  private @Nullable SpilledRows spilledRows;

  public ParquetReader(FileRequest request, ScanMemory memory) {
    this.request = request;
    this.memory = memory;
    pruningPredicate = request.scan().pruningPredicate();
    file = new ParquetFile(request.file());
    locator = new RowLocator(file, request);
    fetcher =
        new ChunkFetcher(
            request.file(), file.getWriterTrust() == WriterTrust.FULL, memory.limitBytes());
    ReadOptions options = new ReadOptions(request.scan().options());
    // Only an Iceberg table has field ids. Its calendar is proleptic, also in its manifests.
    boolean isIceberg = !request.scan().fieldIds().isEmpty();
    boolean isSchemaInferred = !isIceberg && !options.hasDeclaredSchema();
    CalendarRebase rebase =
        isIceberg ? CalendarRebase.NONE : file.createRebase(options.getTimeZone());
    statistics = file.createStatistics(rebase);
    binder =
        new FieldBinder(
            file,
            request.scan(),
            request.partitionValues().keySet(),
            rebase,
            options.getFlag("truncate_nanoseconds", isIceberg),
            decompressor,
            this::checkMemory);
    readers = new FieldReader[request.columns().size()];
    firstLeaves = new int[readers.length + 1];
    for (int i = 0; i < readers.length; i++) {
      readers[i] = binder.bindColumn(getColumn(i));
      firstLeaves[i + 1] = binder.getLeaves().size();
    }
    batchEndRow = locator.locateRow(request.endOffset());
    if (isSchemaInferred) {
      binder.checkInferredColumns(
          request.requiresAllValues()
              ? request.scan().schema()
              : IntStream.range(0, readers.length).mapToObj(this::getColumn).toList(),
          request.requiresAllValues());
    }
  }

  @Override
  public @Nullable Page readPage(long startOffset, long endOffset) {
    long endRow = locator.locateRow(endOffset);
    try {
      return seekRow(Math.max(nextRow, locator.locateRow(startOffset)), endRow)
          ? readRows(endRow)
          : null;
    } catch (MemoryLimitException e) {
      binder.releaseBuffers();
      isSpilling = true;
      isRowGroupOpen = false;
      return readPage(startOffset, endOffset);
    } catch (IOException | RuntimeException e) {
      throw file.createReadError("row group " + rowGroupIndex, e);
    }
  }

  @Override
  public void prefetchRows() {
    prefetchRowGroups(locator.locateRow(request.startOffset()));
  }

  @Override
  public void setPruningPredicate(@Nullable Expression predicate) {
    boolean isChanged = !Objects.equals(predicate, pruningPredicate);
    pruningPredicate = predicate;
    if (isChanged && isPrefetching) {
      file.getRowGroups().stream()
          .filter(rowGroup -> !mayMatch(rowGroup))
          .forEach(rowGroup -> fetcher.discardRowGroup(rowGroup, binder.getLeaves()));
    }
  }

  @Override
  public void setTransientColumns(Set<Integer> columns) {
    for (int i = 0; i < readers.length; i++) {
      if (readers[i] instanceof LeafReader leaf && columns.contains(request.columns().get(i))) {
        maxPageRowCount = leaf.reuseStringArrays() ? Page.TRANSIENT_ROW_COUNT : maxPageRowCount;
      }
    }
  }

  @Override
  public void enlargePages() {
    mayEnlargePages = true;
  }

  @Override
  public long getRowCount() {
    return locator.getFirstRow(file.getRowGroups().size());
  }

  @Override
  public long getNextRow() {
    return nextRow;
  }

  @Override
  public long getRetainedBytes() {
    return getDecodedBytes() + fetcher.getRetainedBytes();
  }

  private long getDecodedBytes() {
    long byteCount = spilledRows == null ? 0 : TARGET_PAGE_BYTES;
    for (LeafReader leaf : binder.getLeaves()) {
      byteCount += leaf.getRetainedBytes();
    }
    return byteCount;
  }

  @Override
  public void verifyOpenPages() {
    try {
      for (LeafReader leaf : binder.getLeaves()) {
        leaf.finishPage();
      }
    } catch (IOException | RuntimeException e) {
      throw file.createReadError("row group " + rowGroupIndex, e);
    }
  }

  @Override
  public void close() {
    decompressor.close();
    binder.releaseBuffers();
    fetcher.close();
    deleteSpilledRows();
  }

  /** A sort or a join table that was loaded before the scan opened may hold part of its limit. */
  private boolean exceedsMemory(long byteCount) {
    long guaranteedBytes = memory.limitBytes() / 3;
    return byteCount > memory.limitBytes()
        || (byteCount > guaranteedBytes && !Heap.hasAvailableBytes(guaranteedBytes));
  }

  /** A single leaf cannot be divided; it fails the batch before it ends the whole worker. */
  private void checkMemory() {
    long byteCount = getDecodedBytes();
    if (!isSpilling && binder.getLeaves().size() > 1 && exceedsMemory(byteCount)) {
      throw new MemoryLimitException();
    }
    long limitBytes = Runtime.getRuntime().maxMemory() / 2;
    if (byteCount > limitBytes) {
      throw new LinealException(
          ErrorCode.OUT_OF_MEMORY,
          "The pages and dictionaries that are read together from %s exceed %d MiB, half of the heap. Select fewer columns or nested fields, or give the process more memory"
              .formatted(file.getUri(), limitBytes >> 20));
    }
  }

  /**
   * Moves to the first row from {@code startRow} that is not pruned, unless it is past the range.
   */
  private boolean seekRow(long startRow, long endRow) throws IOException {
    for (long row = startRow; row < endRow; row = nextRow) {
      RowGroup rowGroup = advanceRowGroup(row);
      if (isRowGroupOpen) {
        skipRows(row - nextRow);
      } else if (mayMatch(rowGroup)) {
        openRowGroup(rowGroup, row);
      } else {
        nextRow = locator.getFirstRow(rowGroupIndex + 1);
        continue;
      }
      nextRow = row;
      return true;
    }
    return false;
  }

  private RowGroup advanceRowGroup(long row) {
    while (locator.getFirstRow(rowGroupIndex + 1) <= row) {
      verifyOpenPages();
      rowGroupIndex++;
      isRowGroupOpen = false;
    }
    return file.getRowGroups().get(rowGroupIndex);
  }

  /** Returns the rows of the current row group that precede the end of the batch. */
  private long countBatchRows(RowGroup rowGroup) {
    return Math.min(batchEndRow - locator.getFirstRow(rowGroupIndex), rowGroup.getNum_rows());
  }

  private void skipRows(long rowCount) throws IOException {
    if (spilledRows == null) {
      for (LeafReader leaf : binder.getLeaves()) {
        leaf.skipRecords(rowCount);
      }
      return;
    }
    for (long remaining = rowCount; remaining > 0; remaining -= pageRowLimit) {
      spilledRows.readPage((int) Math.min(remaining, pageRowLimit));
    }
  }

  private void openRowGroup(RowGroup rowGroup, long row) throws IOException {
    long firstRow = locator.getFirstRow(rowGroupIndex);
    long endRow = countBatchRows(rowGroup);
    long byteCount = 0;
    boolean hasLongStrings = false;
    for (LeafReader leaf : binder.getLeaves()) {
      ColumnMetaData chunk = rowGroup.getColumns().get(leaf.getField().leafIndex()).getMeta_data();
      // A decoded value takes at least a dictionary id, however small it is in the file.
      byteCount +=
          Math.max(chunk.getTotal_uncompressed_size(), Integer.BYTES * chunk.getNum_values());
      hasLongStrings |=
          leaf.isTransient()
              && chunk.getTotal_uncompressed_size()
                  >= MIN_CLUSTERED_VALUE_BYTES * chunk.getNum_values();
    }
    pageRowLimit = computePageRows(rowGroup.getNum_rows(), byteCount);
    int enlargedRowLimit =
        mayEnlargePages && hasLongStrings && !isSpilling
            ? computeEnlargedRows(rowGroup.getNum_rows(), byteCount)
            : 0;
    double pageShare =
        (double) Math.min(enlargedRowLimit, endRow - (row - firstRow)) / rowGroup.getNum_rows();
    for (LeafReader leaf : binder.getLeaves()) {
      ColumnMetaData chunk = rowGroup.getColumns().get(leaf.getField().leafIndex()).getMeta_data();
      leaf.setSpansPages(
          enlargedRowLimit > pageRowLimit, (int) (pageShare * chunk.getTotal_uncompressed_size()));
    }
    pageRowLimit = Math.max(pageRowLimit, enlargedRowLimit);
    if (isSpilling) {
      spillRows(rowGroup, row - firstRow, endRow);
    } else {
      prefetchRowGroups(row);
      fetcher.startRowGroup(rowGroup, row - firstRow, endRow, binder.getLeaves());
    }
    isRowGroupOpen = true;
  }

  /** Announces the batch's rows from {@code startRow}, at the first call. */
  private void prefetchRowGroups(long startRow) {
    if (isPrefetching || !request.file().isRemote()) {
      return;
    }
    isPrefetching = true;
    for (int index = rowGroupIndex; locator.getFirstRow(index) < batchEndRow; index++) {
      RowGroup rowGroup = file.getRowGroups().get(index);
      long start = Math.max(startRow - locator.getFirstRow(index), 0);
      long end = Math.min(batchEndRow - locator.getFirstRow(index), rowGroup.getNum_rows());
      try {
        if (start < end && mayMatch(rowGroup)) {
          fetcher.announceRows(rowGroup, start, end, binder.getLeaves());
        }
      } catch (IOException | RuntimeException e) {
        throw file.createReadError("row group " + index, e);
      }
    }
  }

  private void spillRows(RowGroup rowGroup, long startRow, long endRow) throws IOException {
    deleteSpilledRows();
    SpilledRows rows = new SpilledRows(memory.spillFiles().get());
    spilledRows = rows;
    List<FieldReader> leafPaths =
        Arrays.stream(readers)
            .filter(Objects::nonNull)
            .flatMap(reader -> reader.splitByLeaf().stream())
            .toList();
    for (int i = 0; i < leafPaths.size(); i++) {
      List<LeafReader> leaves = List.of(binder.getLeaves().get(i));
      fetcher.startRowGroup(rowGroup, startRow, endRow, leaves);
      rows.startColumn(leafPaths.get(i).getType());
      for (long row = startRow; row < endRow; ) {
        int rowCount = limitRows(endRow - row, leaves, TARGET_PAGE_BYTES / leafPaths.size());
        rows.appendPart(leafPaths.get(i).readColumn(rowCount));
        row += rowCount;
      }
      verifyOpenPages();
      leaves.forEach(LeafReader::releaseBuffers);
    }
    pageRowLimit = computePageRows(endRow - startRow, rows.getByteCount());
  }

  private void deleteSpilledRows() {
    if (spilledRows != null) {
      spilledRows.deleteFile();
      spilledRows = null;
    }
  }

  private Page readRows(long endRow) throws IOException {
    long remaining = Math.min(endRow, locator.getFirstRow(rowGroupIndex + 1)) - nextRow;
    Page spilled =
        spilledRows == null ? null : spilledRows.readPage((int) Math.min(remaining, pageRowLimit));
    int rowCount =
        spilled != null
            ? spilled.rowCount()
            : limitRows(remaining, binder.getLeaves(), TARGET_PAGE_BYTES);
    Column[] columns = new Column[readers.length];
    for (int i = 0; i < columns.length; i++) {
      columns[i] = readColumn(i, rowCount, spilled);
    }
    nextRow += rowCount;
    return new Page(rowCount, columns);
  }

  private int limitRows(long rowCount, List<LeafReader> leaves, long leafBytes) throws IOException {
    int limit = (int) Math.min(rowCount, pageRowLimit);
    if (pageRowLimit > Page.TRANSIENT_ROW_COUNT) {
      // A short last page would cluster poorly.
      limit = (int) Math.ceilDiv(rowCount, Math.ceilDiv(rowCount, pageRowLimit));
    }
    for (LeafReader leaf : leaves) {
      limit = leaf.getRecordLimit(limit, leafBytes);
    }
    return limit;
  }

  /** {@code spilled} has one column per leaf; if it is null, the leaves are decoded now. */
  private Column readColumn(int index, int rowCount, @Nullable Page spilled) throws IOException {
    FieldReader reader = readers[index];
    if (reader == null) {
      return ConstantColumn.createNulls(getColumn(index).type(), rowCount);
    }
    return spilled == null
        ? reader.readColumn(rowCount)
        : reader.mergeColumns(
            Arrays.asList(spilled.columns()).subList(firstLeaves[index], firstLeaves[index + 1]));
  }

  private int computePageRows(long rowCount, long byteCount) {
    long pageBytes =
        maxPageRowCount == Page.TARGET_ROW_COUNT
            ? TARGET_PAGE_BYTES
            : Math.clamp(
                memory.limitBytes() / TRANSIENT_PAGE_DIVISOR,
                MIN_TRANSIENT_PAGE_BYTES,
                TARGET_PAGE_BYTES);
    return Math.clamp(pageBytes * rowCount / Math.max(byteCount, 1), 1, maxPageRowCount);
  }

  private int computeEnlargedRows(long rowCount, long byteCount) {
    long pageBytes = Math.min(memory.limitBytes() / ENLARGED_PAGE_DIVISOR, MAX_ENLARGED_PAGE_BYTES);
    return Math.clamp(pageBytes * rowCount / Math.max(byteCount, 1), 1, Page.CLUSTERED_ROW_COUNT);
  }

  private boolean mayMatch(RowGroup rowGroup) {
    return BoundsPruner.mayMatch(pruningPredicate, column -> findBounds(rowGroup, column));
  }

  private ColumnBounds findBounds(RowGroup rowGroup, int columnIndex) {
    Field column = request.scan().schema().get(columnIndex);
    Expression.Literal partitionValue = request.partitionValues().get(column.name());
    if (partitionValue != null) {
      return ColumnBounds.createConstant(partitionValue);
    }
    if (column.equals(RowAddresses.ADDRESS)) {
      return ColumnBounds.UNKNOWN;
    }
    FileField field = binder.findColumn(column);
    if (field != null && binder.findDurationUnit(field, column.type()) != null) {
      return ColumnBounds.UNKNOWN;
    }
    return field == null
        ? ColumnBounds.createConstant(new Expression.Literal(null, column.type()))
        : statistics.readTrustedBounds(rowGroup, field, column.type());
  }

  private Field getColumn(int index) {
    return request.scan().schema().get(request.columns().get(index));
  }
}
