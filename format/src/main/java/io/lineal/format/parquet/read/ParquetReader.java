package io.lineal.format.parquet.read;

import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.Page;
import io.lineal.core.plan.Expression;
import io.lineal.core.type.Field;
import io.lineal.format.pruning.BoundsPruner;
import io.lineal.format.pruning.ColumnBounds;
import io.lineal.format.scan.FileReader;
import io.lineal.format.scan.FileRequest;
import java.io.IOException;
import java.util.stream.IntStream;
import org.apache.parquet.format.RowGroup;
import org.jspecify.annotations.Nullable;

/** Reads the rows of one Parquet file. Consecutive ranges continue on the same open pages. */
public final class ParquetReader implements FileReader {
  /** Pages of wide rows have fewer rows, so that they stay near this size. */
  private static final long TARGET_PAGE_BYTES = 8 << 20;

  private static final int MAX_PREFETCHED_ROW_GROUPS = 16;

  private final FileRequest request;
  private final ParquetFile file;
  private final RowLocator locator;
  private final ChunkFetcher fetcher;
  private final Decompressor decompressor = new Decompressor();
  private final FieldBinder binder;
  private final @Nullable FieldReader[] readers;
  private final long batchEndRow;

  private int rowGroupIndex;
  private boolean isRowGroupOpen;
  private int pageRowLimit;
  private long nextRow;

  public ParquetReader(FileRequest request) {
    this.request = request;
    file = new ParquetFile(request.file());
    locator = new RowLocator(file.getRowGroups(), request.file().getSize(), request.taskBytes());
    fetcher = new ChunkFetcher(request.file());
    binder = new FieldBinder(file, request.scan().fieldIds(), decompressor);
    readers = new FieldReader[request.columns().size()];
    for (int i = 0; i < readers.length; i++) {
      readers[i] = binder.bindColumn(getColumn(i));
    }
    batchEndRow = locator.locateRow(request.endOffset());
    // An Iceberg table has field ids, and its schema is not a sample.
    if (request.scan().fieldIds().isEmpty() && request.requiresAllValues()) {
      binder.checkSampledFields(request.scan().schema());
    }
  }

  @Override
  public @Nullable Page readPage(long startOffset, long endOffset) {
    long endRow = locator.locateRow(endOffset);
    try {
      return seekRow(Math.max(nextRow, locator.locateRow(startOffset)), endRow)
          ? readRows(endRow)
          : null;
    } catch (IOException | RuntimeException e) {
      throw file.createReadError("row group " + rowGroupIndex, e);
    }
  }

  @Override
  public long getRetainedBytes() {
    return binder.getRetainedBytes();
  }

  @Override
  public void close() {
    decompressor.close();
  }

  /**
   * Moves to the first row from {@code startRow} that is not pruned, unless it is past the range.
   */
  private boolean seekRow(long startRow, long endRow) throws IOException {
    for (long row = startRow; row < endRow; row = nextRow) {
      while (locator.getFirstRow(rowGroupIndex + 1) <= row) {
        rowGroupIndex++;
        isRowGroupOpen = false;
      }
      RowGroup rowGroup = file.getRowGroups().get(rowGroupIndex);
      if (isRowGroupOpen) {
        for (LeafReader leaf : binder.getLeaves()) {
          leaf.skipRecords(row - nextRow);
        }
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

  private void openRowGroup(RowGroup rowGroup, long row) throws IOException {
    long firstRow = locator.getFirstRow(rowGroupIndex);
    fetcher.startRowGroup(
        rowGroup,
        row - firstRow,
        Math.min(batchEndRow - firstRow, rowGroup.getNum_rows()),
        binder.getLeaves());
    if (request.file().isRemote()) {
      IntStream following =
          IntStream.range(rowGroupIndex + 1, file.getRowGroups().size())
              .limit(MAX_PREFETCHED_ROW_GROUPS)
              .takeWhile(index -> locator.getFirstRow(index + 1) <= batchEndRow);
      fetcher.prefetchRowGroups(
          following.mapToObj(file.getRowGroups()::get).filter(this::mayMatch).iterator(),
          binder.getLeaves());
    }
    long byteCount = 1;
    for (LeafReader leaf : binder.getLeaves()) {
      byteCount +=
          rowGroup
              .getColumns()
              .get(leaf.getField().leafIndex())
              .getMeta_data()
              .getTotal_uncompressed_size();
    }
    pageRowLimit =
        Math.clamp(
            TARGET_PAGE_BYTES * rowGroup.getNum_rows() / byteCount, 1, Page.TARGET_ROW_COUNT);
    isRowGroupOpen = true;
  }

  private Page readRows(long endRow) throws IOException {
    int rowCount =
        (int)
            Math.min(
                Math.min(endRow, locator.getFirstRow(rowGroupIndex + 1)) - nextRow, pageRowLimit);
    for (LeafReader leaf : binder.getLeaves()) {
      rowCount = Math.min(rowCount, leaf.getRecordLimit(TARGET_PAGE_BYTES));
    }
    Column[] columns = new Column[readers.length];
    for (int i = 0; i < columns.length; i++) {
      FieldReader reader = readers[i];
      columns[i] =
          reader == null
              ? ConstantColumn.createNulls(getColumn(i).type(), rowCount)
              : reader.readColumn(rowCount);
    }
    nextRow += rowCount;
    return new Page(rowCount, columns);
  }

  private boolean mayMatch(RowGroup rowGroup) {
    return BoundsPruner.mayMatch(
        request.scan().pruningPredicate(), column -> findBounds(rowGroup, column));
  }

  private ColumnBounds findBounds(RowGroup rowGroup, int columnIndex) {
    Field column = request.scan().schema().get(columnIndex);
    Expression.Literal partitionValue = request.partitionValues().get(column.name());
    if (partitionValue != null) {
      return ColumnBounds.createConstant(partitionValue);
    }
    FileField field = binder.findColumn(column);
    return field == null
        ? ColumnBounds.createConstant(new Expression.Literal(null, column.type()))
        : ChunkStatistics.readBounds(rowGroup, field, column.type());
  }

  private Field getColumn(int index) {
    return request.scan().schema().get(request.columns().get(index));
  }
}
