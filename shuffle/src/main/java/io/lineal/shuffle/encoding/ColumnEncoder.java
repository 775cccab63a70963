package io.lineal.shuffle.encoding;

import io.lineal.core.column.Column;
import io.lineal.core.type.DataType;
import io.lineal.shuffle.memory.BlockArena;

/** Buffers one column of one run in arrival order, then encodes it in partition order. */
public sealed interface ColumnEncoder permits NumberEncoder, StringEncoder, NestedEncoder {
  static ColumnEncoder createEncoder(DataType type, BlockArena arena, SymbolEncoderCache symbols) {
    return switch (type.getLayout()) {
      case LONG -> new NumberEncoder(1, arena);
      case INT128 -> new NumberEncoder(2, arena);
      case BYTES -> new StringEncoder(arena, symbols);
      case ARRAY, STRUCT -> new NestedEncoder(type);
    };
  }

  void appendColumn(Column column);

  /** Returns the memory that the encoder holds outside its arena. */
  long getRetainedBytes();

  /**
   * Writes the header chunk and all page chunks.
   *
   * @param maxHeaderBytes the size up to which a dictionary pays for being sent to every reader
   */
  void encodeRun(RunOrder order, int maxHeaderBytes, ChunkList chunks);
}
