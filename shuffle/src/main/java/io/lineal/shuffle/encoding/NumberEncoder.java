package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.Column;
import io.lineal.core.column.ConstantColumn;
import io.lineal.core.column.FlatColumn;
import io.lineal.core.column.Int128Column;
import io.lineal.core.column.LongColumn;
import io.lineal.shuffle.memory.BlockArena;
import java.util.Arrays;
import java.util.BitSet;

/**
 * Encodes values of one or two words. A chunk is the packed values of each word, then a null
 * bitmap.
 */
final class NumberEncoder implements ColumnEncoder {
  private final LongSequence[] words;
  private final BitSet nullRows = new BitSet();
  private int rowCount;

  /**
   * The first rows, while they all come from equal constant columns, are neither buffered nor
   * sorted.
   */
  private int constantRowCount;

  private long constantValue;

  NumberEncoder(int wordCount, BlockArena arena) {
    words = new LongSequence[wordCount];
    Arrays.setAll(words, _ -> new LongSequence(arena));
  }

  @Override
  public void appendColumn(Column column) {
    if (column instanceof ConstantColumn(int count, LongColumn value) && continuesConstant(value)) {
      constantValue = value.values()[0];
      constantRowCount += count;
      rowCount += count;
      return;
    }
    FlatColumn flat = column.flatten();
    if (flat instanceof Int128Column decimals) {
      words[0].appendLongs(decimals.high(), flat.rowCount());
      words[1].appendLongs(decimals.low(), flat.rowCount());
    } else {
      words[0].appendLongs(((LongColumn) flat).values(), flat.rowCount());
    }
    boolean[] nulls = flat.nulls();
    if (nulls != null) {
      appendNulls(nulls, flat.rowCount());
    }
    rowCount += flat.rowCount();
  }

  @Override
  public long getRetainedBytes() {
    return words.length * words[0].getRetainedBytes() + nullRows.size() / Byte.SIZE;
  }

  @Override
  public void encodeRun(RunOrder order, int maxHeaderBytes, ChunkList chunks) {
    chunks.endChunk();
    BitSet nullPositions = new BitSet();
    for (int row = nullRows.nextSetBit(0); row >= 0; row = nullRows.nextSetBit(row + 1)) {
      nullPositions.set(order.getPositions()[row]);
    }
    long[][] sortedWords = new long[words.length][];
    if (constantRowCount > 0) {
      Arrays.fill(order.getScratchArray(0), 0, rowCount, constantValue);
    }
    Arrays.setAll(sortedWords, word -> words[word].sortLongs(order, word, constantRowCount));
    for (int page = 0; page < order.getPageCount(); page++) {
      int start = order.getPageStart(page);
      int end = order.getPageStart(page + 1);
      writeChunk(sortedWords, start, end, nullPositions.get(start, end), chunks.getOutput());
      chunks.endChunk();
    }
  }

  private boolean continuesConstant(LongColumn value) {
    return constantRowCount == rowCount
        && !value.isNull(0)
        && (rowCount == 0 || value.values()[0] == constantValue);
  }

  private void appendNulls(boolean[] nulls, int count) {
    for (int i = 0; i < count; i++) {
      if (nulls[i]) {
        nullRows.set(rowCount + i);
      }
    }
  }

  private static void writeChunk(
      long[][] sortedWords, int start, int end, BitSet nulls, ByteWriter output) {
    // Null rows copy a real value, because their zeros would widen the packed range.
    int nonNullPosition = Math.min(start + nulls.nextClearBit(0), end - 1);
    for (long[] values : sortedWords) {
      for (int row = nulls.nextSetBit(0); row >= 0; row = nulls.nextSetBit(row + 1)) {
        values[start + row] = values[nonNullPosition];
      }
      PackedLongWriter.writeLongs(values, start, end, output);
    }
    output.writeVarLong((nulls.length() + Byte.SIZE - 1) / Byte.SIZE);
    if (!nulls.isEmpty()) {
      byte[] bitmap = nulls.toByteArray();
      output.writeBytes(bitmap, 0, bitmap.length);
    }
  }
}
