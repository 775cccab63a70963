package io.lineal.format.parquet.write;

import io.lineal.core.Heap;
import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import java.util.Arrays;

/** Assigns consecutive ids to distinct byte strings. */
final class BytesDictionary {
  private static final long MULTIPLIER = 0xD6E8FEB86659FD93L;

  /** Marks a key as a hash. Other keys are a string of up to 7 bytes itself, with its length. */
  private static final long HASH_FLAG = Long.MIN_VALUE;

  private final LongDictionary keys = new LongDictionary();
  private final ByteWriter content = ByteWriter.createPooled();
  private int[] offsets = new int[1];
  private int size;
  private int maximumLength;

  int getSize() {
    return size;
  }

  int getByteCount() {
    return content.getSize();
  }

  int getMaximumLength() {
    return maximumLength;
  }

  long getRetainedBytes() {
    return keys.getRetainedBytes() + content.getBytes().length + 4L * offsets.length;
  }

  /** Returns the first {@code count} entries, which are valid until the next change. */
  BytesColumn getEntries(int count) {
    return new BytesColumn(count, content.getBytes(), offsets, null);
  }

  /** Ends the use of the dictionary, and returns a copy of its first {@code count} entries. */
  BytesColumn extractEntries(int count) {
    byte[] bytes = Heap.copyArray(content.getBytes(), offsets[count]);
    content.releaseBytes();
    return new BytesColumn(count, bytes, Heap.copyArray(offsets, count + 1), null);
  }

  int addValue(byte[] bytes, int start, int end) {
    // A different string with the same hash moves on to the next key.
    for (long key = computeKey(bytes, start, end); ; key = (key + 1) | HASH_FLAG) {
      int id = keys.addKey(key);
      if (id == size) {
        appendEntry(bytes, start, end);
        return id;
      }
      if (key >= 0
          || Arrays.equals(bytes, start, end, content.getBytes(), offsets[id], offsets[id + 1])) {
        return id;
      }
    }
  }

  private void appendEntry(byte[] bytes, int start, int end) {
    content.writeBytes(bytes, start, end - start);
    offsets = Buffers.ensureCapacity(offsets, size + 2);
    offsets[++size] = content.getSize();
    maximumLength = Math.max(maximumLength, end - start);
  }

  private static long computeKey(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length < Long.BYTES) {
      long word =
          start <= bytes.length - Long.BYTES
              ? LittleEndian.getLong(bytes, start)
              : LittleEndian.getLong(Arrays.copyOfRange(bytes, start, start + Long.BYTES), 0);
      return (word & ((1L << (8 * length)) - 1)) | ((long) length << 56);
    }
    long hash = length * MULTIPLIER;
    for (int offset = start; offset < end - Long.BYTES; offset += Long.BYTES) {
      hash = Long.rotateLeft((hash ^ LittleEndian.getLong(bytes, offset)) * MULTIPLIER, 29);
    }
    hash = (hash ^ LittleEndian.getLong(bytes, end - Long.BYTES)) * MULTIPLIER;
    return hash | HASH_FLAG;
  }
}
