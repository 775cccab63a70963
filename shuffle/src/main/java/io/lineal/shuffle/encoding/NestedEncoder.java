package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.type.DataType;

/** Encodes arrays and structs with the general {@link ColumnCodec}. */
final class NestedEncoder implements ColumnEncoder {
  private final ColumnBuilder builder;

  NestedEncoder(DataType type) {
    builder = ColumnBuilder.create(type);
  }

  @Override
  public void appendColumn(Column column) {
    builder.appendRange(column, 0, column.rowCount());
  }

  @Override
  public long getRetainedBytes() {
    return builder.getRetainedBytes();
  }

  @Override
  public void encodeRun(RunOrder order, int maxHeaderBytes, ChunkList chunks) {
    chunks.endChunk();
    FlatColumn column = builder.build();
    int[] sortedRows = new int[column.rowCount()];
    for (int row = 0; row < sortedRows.length; row++) {
      sortedRows[order.positions()[row]] = row;
    }
    int[] pageStarts = order.pageStarts();
    for (int page = 0; page < order.getPageCount(); page++) {
      int rowCount = pageStarts[page + 1] - pageStarts[page];
      ColumnCodec.writeColumn(
          column.gatherRows(sortedRows, pageStarts[page], rowCount), chunks.getOutput());
      chunks.endChunk();
    }
  }
}
