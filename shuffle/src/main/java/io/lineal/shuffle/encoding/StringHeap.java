package io.lineal.shuffle.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.shuffle.memory.BlockArena;
import org.jspecify.annotations.Nullable;

/**
 * Stores strings in an arena, compressed if it has an encoder. A reference to a string holds its
 * address in the high 33 bits and its stored length plus one in the low 31; 0 is NULL.
 */
final class StringHeap {
  private static final int LENGTH_BITS = 31;
  private static final int LENGTH_MASK = Integer.MAX_VALUE;

  private final BlockArena arena;
  private final @Nullable SymbolEncoder encoder;

  StringHeap(BlockArena arena, @Nullable SymbolEncoder encoder) {
    this.arena = arena;
    this.encoder = encoder;
  }

  long addString(BytesColumn source, int row) {
    if (source.isNull(row)) {
      return 0;
    }
    int start = source.offsets()[row];
    int length = source.getLength(row);
    long address = arena.reserveBytes(encoder == null ? length : Math.multiplyExact(2, length));
    byte[] block = arena.getBlock(address);
    int offset = BlockArena.getOffset(address);
    if (encoder == null) {
      System.arraycopy(source.bytes(), start, block, offset, length);
    } else {
      length = encoder.encodeString(source.bytes(), start, start + length, block, offset) - offset;
    }
    arena.commitBytes(length);
    return address << LENGTH_BITS | (length + 1);
  }

  static int getStoredLength(long reference) {
    return Math.max(0, ((int) reference & LENGTH_MASK) - 1);
  }

  void writeHeader(ByteWriter output) {
    output.writeByte(encoder == null ? StringEncoding.PLAIN : StringEncoding.SYMBOLS);
    if (encoder != null) {
      encoder.getTable().writeTable(output);
    }
  }

  /**
   * Writes the strings {@code references[start .. end)} as one page, using {@code lengths} as
   * scratch.
   */
  void writeChunk(long[] references, int start, int end, long[] lengths, ByteWriter output) {
    long byteCount = 0;
    for (int i = start; i < end; i++) {
      lengths[i - start] = references[i] & LENGTH_MASK;
      byteCount += lengths[i - start];
    }
    PackedLongWriter.writeLongs(lengths, 0, end - start, output);
    output.setSize(
        copyStrings(references, start, end, output.reserveBytes(byteCount), output.getSize()));
  }

  private int copyStrings(long[] references, int start, int end, byte[] target, int targetOffset) {
    int position = targetOffset;
    for (int i = start; i < end; i++) {
      long address = references[i] >>> LENGTH_BITS;
      int length = getStoredLength(references[i]);
      byte[] block = arena.getBlock(address);
      int offset = BlockArena.getOffset(address);
      if (length <= BlockArena.PADDING_BYTES) {
        LittleEndian.putLong(target, position, LittleEndian.getLong(block, offset));
        LittleEndian.putLong(
            target, position + Long.BYTES, LittleEndian.getLong(block, offset + Long.BYTES));
      } else {
        System.arraycopy(block, offset, target, position, length);
      }
      position += length;
    }
    return position;
  }
}
