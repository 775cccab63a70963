package io.lineal.core.pattern;

import io.lineal.core.Heap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Up to {@link #CAPACITY} strings, whose working set fits in the level 1 cache. String {@code i} is
 * {@code bytes[starts[i] .. ends[i])}.
 */
public final class StringBlock {
  public static final int CAPACITY = 512;

  private static final int MAX_RETAINED_BYTES = 128 << 10;
  private static final VarHandle WORDS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final ThreadLocal<StringBlock> THREAD_BLOCK =
      ThreadLocal.withInitial(StringBlock::new);

  final int[] starts = new int[CAPACITY];
  final int[] ends = new int[CAPACITY];

  /** The start of each string, plus its bytes in the digit parts that have been converted. */
  final int[] positions = new int[CAPACITY];

  /** The big-endian text of each string's current {@link PatternPart}. */
  final long[] words = new long[CAPACITY];

  /** The bits in which each string differs from a {@link StringPattern}. */
  final long[] differences = new long[CAPACITY];

  byte[] bytes = new byte[0];
  int count;

  private byte[] buffer = new byte[0];
  private long[][] wordArrays = new long[0][];

  /** Returns a block for code that calls no other user of it until {@link #releaseBytes}. */
  public static StringBlock getThreadBlock() {
    return THREAD_BLOCK.get();
  }

  public int getCount() {
    return count;
  }

  public byte[] getBytes() {
    return bytes;
  }

  public int[] getStarts() {
    return starts;
  }

  public int[] getEnds() {
    return ends;
  }

  /** Drops the references to a column's bytes, and to a copy of long values. */
  public void releaseBytes() {
    if (buffer.length > MAX_RETAINED_BYTES) {
      buffer = new byte[0];
    }
    bytes = buffer;
  }

  /** Returns the mask of a little-endian word's first {@code byteCount} bytes, at most eight. */
  public static long getMask(int byteCount) {
    int halfShift = Math.min(byteCount, Long.BYTES) * (Byte.SIZE / 2);
    return ~(-1L << halfShift << halfShift);
  }

  /** Returns the mask of a big-endian word's first {@code byteCount} bytes, from none to eight. */
  static long getLeadingMask(int byteCount) {
    return Long.reverseBytes(getMask(Math.max(byteCount, 0)));
  }

  /**
   * Loads the rows {@code rows[offset .. offset + rowCount)} of a column, so that {@code
   * readableBytes} can be read from the start of each.
   */
  public void loadRows(
      byte[] source, int[] offsets, int[] rows, int offset, int rowCount, int readableBytes) {
    for (int i = 0; i < rowCount; i++) {
      int row = rows[offset + i];
      starts[i] = offsets[row];
      ends[i] = offsets[row + 1];
    }
    bytes = source;
    count = rowCount;
    if (readableBytes > 0 && findMaxStart() > bytes.length - readableBytes) {
      copyWithPadding(readableBytes);
    }
  }

  /** Prepares {@link StringPattern#formatStrings} to write strings with the given bounds. */
  public void setTarget(
      byte[] target, int[] rowStarts, int startIndex, int[] rowEnds, int endIndex, int rowCount) {
    bytes = target;
    count = rowCount;
    System.arraycopy(rowStarts, startIndex, positions, 0, rowCount);
    System.arraycopy(rowEnds, endIndex, ends, 0, rowCount);
  }

  /** Moves the target of each string {@code i} to {@code position} if its flag is set. */
  public void redirectRows(boolean @Nullable [] flags, int flagOffset, int position) {
    for (int i = 0; flags != null && i < count; i++) {
      int mask = flags[flagOffset + i] ? -1 : 0;
      positions[i] ^= (positions[i] ^ position) & mask;
    }
  }

  /** Gives each string {@code rowBytes} of the block's own buffer, with arbitrary content. */
  void allocateRows(int rowCount, int rowBytes) {
    bytes = reserveBuffer((long) CAPACITY * rowBytes);
    count = rowCount;
    for (int i = 0; i < rowCount; i++) {
      starts[i] = i * rowBytes;
    }
    System.arraycopy(starts, 0, positions, 0, rowCount);
  }

  /** Returns at least {@code arrayCount} arrays of one word per string. */
  long[][] reserveWordArrays(int arrayCount) {
    if (wordArrays.length < arrayCount) {
      wordArrays = new long[arrayCount][CAPACITY];
    }
    return wordArrays;
  }

  void addStartsToEnds() {
    for (int i = 0; i < count; i++) {
      ends[i] = starts[i] + Math.max(ends[i], 0);
    }
  }

  /** Sets each word to the eight bytes that are {@code offset} after its position. */
  void loadWords(int offset) {
    byte[] source = bytes;
    for (int i = 0; i < count; i++) {
      words[i] = Long.reverseBytes((long) WORDS.get(source, positions[i] + offset));
    }
  }

  /**
   * Replaces the bytes after each string's end with those of {@code filler}.
   *
   * @param offset the distance of each word from its position
   */
  void truncateWords(int offset, long filler) {
    for (int i = 0; i < count; i++) {
      long mask = getLeadingMask(ends[i] - positions[i] - offset);
      words[i] = (words[i] & mask) | (filler & ~mask);
    }
  }

  /** Is the inverse of {@link #loadWords}. */
  void storeWords(int offset) {
    byte[] target = bytes;
    for (int i = 0; i < count; i++) {
      WORDS.set(target, positions[i] + offset, Long.reverseBytes(words[i]));
    }
  }

  /** Like {@link #storeWords}, except that a zero byte leaves its target unchanged. */
  void mergeWords(int offset) {
    byte[] target = bytes;
    for (int i = 0; i < count; i++) {
      int index = positions[i] + offset;
      WORDS.set(target, index, (long) WORDS.get(target, index) | Long.reverseBytes(words[i]));
    }
  }

  private int findMaxStart() {
    int max = 0;
    for (int i = 0; i < count; i++) {
      max = Math.max(max, starts[i]);
    }
    return max;
  }

  private void copyWithPadding(int paddingBytes) {
    long byteCount = paddingBytes;
    for (int i = 0; i < count; i++) {
      byteCount += ends[i] - starts[i];
    }
    byte[] copy = reserveBuffer(byteCount);
    int position = 0;
    for (int i = 0; i < count; i++) {
      int length = ends[i] - starts[i];
      System.arraycopy(bytes, starts[i], copy, position, length);
      starts[i] = position;
      position += length;
      ends[i] = position;
    }
    bytes = copy;
  }

  private byte[] reserveBuffer(long byteCount) {
    if (buffer.length < byteCount) {
      buffer = Heap.allocateBytes(Math.toIntExact(byteCount + Math.min(byteCount, 1 << 14)));
    }
    return buffer;
  }
}
