package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteReader;
import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.codec.Prefetcher;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.type.DataType;

/** Decodes the output of {@link NestedEncoder}. */
final class NestedDecoder implements ColumnDecoder {
  private final DataType type;
  private final Column[] pages;
  private final int[] nextRows;

  NestedDecoder(DataType type, int runCount) {
    this.type = type;
    pages = new Column[runCount];
    nextRows = Heap.allocateInts(runCount);
  }

  @Override
  public long openPage(int run, ByteReader chunk, int rowCount) {
    pages[run] = ColumnCodec.readColumn(chunk);
    nextRows[run] = 0;
    return pages[run].getRetainedBytes();
  }

  @Override
  public void closePage(int run) {
    pages[run] = ConstantColumn.createNulls(type, 0);
  }

  @Override
  public void skipRows(int run, int rowCount) {
    nextRows[run] += rowCount;
  }

  /** Pages are decoded when they are opened. */
  @Override
  public void prefetchRows(RowSelection selection, Prefetcher prefetcher) {}

  @Override
  public Column readRows(RowSelection selection) {
    ColumnBuilder builder = ColumnBuilder.create(type);
    for (int i = 0; i < selection.getSize(); i++) {
      int run = selection.getRun(i);
      builder.appendRange(pages[run], nextRows[run], selection.getRowCount(i));
      skipRows(run, selection.getRowCount(i));
    }
    return builder.build();
  }
}
