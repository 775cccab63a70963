package io.lineal.shuffle.format.encoding;

import io.lineal.core.Heap;
import io.lineal.core.codec.ColumnCodec;
import io.lineal.core.column.Column;
import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.type.DataType;
import java.util.Arrays;

/** Encodes arrays and structs with the general {@link ColumnCodec}. */
final class NestedEncoder implements ColumnEncoder {
  private final ColumnBuilder[] builders;

  NestedEncoder(DataType type, int bucketCount) {
    builders = new ColumnBuilder[bucketCount];
    Arrays.setAll(builders, _ -> ColumnBuilder.create(type));
  }

  @Override
  public void appendColumn(Column column, PageBuckets buckets) {
    int[] starts = buckets.getStarts();
    for (int bucket = 0; bucket < builders.length; bucket++) {
      int count = starts[bucket + 1] - starts[bucket];
      if (count > 0) {
        builders[bucket].appendRows(column, buckets.getRows(), starts[bucket], count);
      }
    }
  }

  @Override
  public long getRetainedBytes() {
    long byteCount = 0;
    for (ColumnBuilder builder : builders) {
      byteCount += builder.getRetainedBytes();
    }
    return byteCount;
  }

  @Override
  public int getWordCount() {
    return 0;
  }

  @Override
  public void encodeBucket(BucketOrder order, ChunkList chunks) {
    FlatColumn column = builders[order.getBucket()].build();
    int[] sortedRows = Heap.allocateInts(column.rowCount());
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
