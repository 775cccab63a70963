package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.column.Column;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.format.memory.BlockArena;

/** Buffers one column of one run by bucket, then encodes each bucket in partition order. */
public sealed interface ColumnEncoder permits NumberEncoder, StringEncoder, NestedEncoder {
  /**
   * @param lastPattern is shared by the runs of one column
   */
  static ColumnEncoder createEncoder(
      DataType type,
      BlockArena arena,
      int bucketCount,
      boolean mayCompress,
      LastPattern lastPattern) {
    return switch (type.getLayout()) {
      case LONG -> new NumberEncoder(1, arena, bucketCount);
      case INT128 -> new NumberEncoder(2, arena, bucketCount);
      case BYTES -> new StringEncoder(arena, bucketCount, mayCompress, lastPattern);
      case ARRAY, STRUCT -> new NestedEncoder(type, bucketCount);
    };
  }

  void appendColumn(Column column, PageBuckets buckets);

  /** Returns the memory that the encoder holds outside its arena. */
  long getRetainedBytes();

  /** Returns the number of longs per row that {@link #encodeBucket} sorts. */
  int getWordCount();

  /**
   * Writes the run's header chunk. No rows may be appended afterwards.
   *
   * @param maxHeaderBytes the size up to which a dictionary pays for being sent to every reader
   */
  default void encodeHeader(int maxHeaderBytes, ByteWriter output) {}

  /** Writes one chunk per page. */
  void encodeBucket(BucketOrder order, ChunkList chunks);
}
