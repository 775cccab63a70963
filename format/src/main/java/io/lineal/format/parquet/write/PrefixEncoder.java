package io.lineal.format.parquet.write;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.format.parquet.encoding.DeltaEncoder;
import java.util.Arrays;
import java.util.LongSummaryStatistics;
import org.jspecify.annotations.Nullable;

/**
 * Encodes DELTA_BYTE_ARRAY, which omits the prefix that a value shares with the previous one.
 * Comparing two neighbours costs far less than the match that zstd would search for and encode.
 */
final class PrefixEncoder {
  /** Below this share of the bytes, the two lengths of each value cost more than prefixes save. */
  private static final double MIN_PREFIX_SHARE = 0.3;

  /**
   * If the shortest prefix is this close to the mean, longer ones are cut to it. Equal lengths take
   * no space, and comparisons of equal length no mispredicted branch.
   */
  private static final double MIN_CONSTANT_SHARE = 0.9;

  private static final int MAX_SAMPLE_ROWS = 1024;

  private final int maxPrefixLength;
  private final ByteWriter suffixes = new ByteWriter();
  private final ByteWriter lastValue = new ByteWriter();
  private long[] prefixLengths = new long[0];
  private long[] suffixLengths = new long[0];
  private int count;

  private PrefixEncoder(int maxPrefixLength) {
    this.maxPrefixLength = maxPrefixLength;
  }

  /**
   * Returns an encoder for values like the first of {@code sample}, or null if they gain little.
   */
  static @Nullable PrefixEncoder createForSample(BytesColumn sample) {
    int rowCount = Math.min(sample.rowCount(), MAX_SAMPLE_ROWS);
    long[] lengths = new long[rowCount];
    new PrefixEncoder(Integer.MAX_VALUE).findPrefixes(sample, rowCount, lengths, 0);
    LongSummaryStatistics prefixes = Arrays.stream(lengths).skip(1).summaryStatistics();
    if (prefixes.getSum()
        <= MIN_PREFIX_SHARE * (sample.offsets()[rowCount] - sample.offsets()[0])) {
      return null;
    }
    boolean isConstant = prefixes.getMin() >= MIN_CONSTANT_SHARE * prefixes.getAverage();
    return new PrefixEncoder(isConstant ? (int) prefixes.getMin() : Integer.MAX_VALUE);
  }

  long getRetainedBytes() {
    return suffixes.getBytes().length + lastValue.getBytes().length + 16L * prefixLengths.length;
  }

  /** Adds at least one value to the current page. */
  void addValues(BytesColumn values) {
    int rowCount = values.rowCount();
    byte[] bytes = values.bytes();
    int[] offsets = values.offsets();
    prefixLengths = Buffers.ensureCapacity(prefixLengths, count + rowCount);
    suffixLengths = Buffers.ensureCapacity(suffixLengths, count + rowCount);
    findPrefixes(values, rowCount, prefixLengths, count);
    appendSuffixes(bytes, offsets, rowCount);
    count += rowCount;
    lastValue.setSize(0);
    lastValue.writeBytes(bytes, offsets[rowCount - 1], values.getLength(rowCount - 1));
  }

  /** Writes the value section of the current page, and starts one that does not depend on it. */
  void writePage(ByteWriter output) {
    DeltaEncoder.writeValues(prefixLengths, count, Integer.SIZE, output);
    DeltaEncoder.writeValues(suffixLengths, count, Integer.SIZE, output);
    output.writeBytes(suffixes.getBytes(), 0, suffixes.getSize());
    suffixes.setSize(0);
    lastValue.setSize(0);
    count = 0;
  }

  private void appendSuffixes(byte[] bytes, int[] offsets, int rowCount) {
    byte[] target = suffixes.reserveBytes(offsets[rowCount] - offsets[0]);
    int position = suffixes.getSize();
    long[] prefixes = prefixLengths;
    long[] lengths = suffixLengths;
    int start = count;
    for (int i = 0; i < rowCount; i++) {
      int suffixStart = offsets[i] + (int) prefixes[start + i];
      int length = offsets[i + 1] - suffixStart;
      lengths[start + i] = length;
      System.arraycopy(bytes, suffixStart, target, position, length);
      position += length;
    }
    suffixes.setSize(position);
  }

  private void findPrefixes(BytesColumn values, int rowCount, long[] lengths, int start) {
    byte[] bytes = values.bytes();
    int[] offsets = values.offsets();
    lengths[start] =
        computePrefixLength(
            lastValue.getBytes(), 0, lastValue.getSize(), bytes, offsets[0], offsets[1]);
    for (int i = 1; i < rowCount; i++) {
      lengths[start + i] =
          computePrefixLength(bytes, offsets[i - 1], offsets[i], bytes, offsets[i], offsets[i + 1]);
    }
  }

  private int computePrefixLength(
      byte[] left, int leftStart, int leftEnd, byte[] right, int rightStart, int rightEnd) {
    int length = Math.min(Math.min(leftEnd - leftStart, rightEnd - rightStart), maxPrefixLength);
    // Words are compared inline: for short values the call to the JDK's routine costs more.
    if (leftStart + length <= left.length - Long.BYTES
        && rightStart + length <= right.length - Long.BYTES) {
      for (int index = 0; ; index += Long.BYTES) {
        long difference =
            LittleEndian.getLong(left, leftStart + index)
                ^ LittleEndian.getLong(right, rightStart + index);
        if (index >= length - Long.BYTES || difference != 0) {
          return Math.min(index + Long.numberOfTrailingZeros(difference) / 8, length);
        }
      }
    }
    int mismatch =
        Arrays.mismatch(
            left, leftStart, leftStart + length, right, rightStart, rightStart + length);
    return mismatch < 0 ? length : mismatch;
  }
}
