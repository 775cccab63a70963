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
      sortedRows[order.getPositions()[row]] = row;
    }

    for (int page = 0; page < order.getPageCount(); page++) {
      int rowCount = order.getPageStart(page + 1) - order.getPageStart(page);
      ColumnCodec.writeColumn(
          column.gatherRows(sortedRows, order.getPageStart(page), rowCount), chunks.getOutput());
      chunks.endChunk();
    }
  }
}
