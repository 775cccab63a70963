package io.lineal.core.codec;

import io.lineal.core.Heap;

/**
 * Stores each value as {@code base + multiplier * code}, with codes of one bit width. Width 0 is a
 * constant. The multiplier serves values with fewer digits than their type, such as milliseconds in
 * a timestamp. Values of two fields, such as row ids, first lose the zero bits between those. A
 * wide value that often repeats its predecessor is stored once per run. {@link PackedLongReader}
 * decodes any subrange without decoding the rest.
 */
public final class PackedLongWriter {
  /**
   * One unaligned word holds a code of this width at any bit offset; wider values are stored plain.
   */
  static final int MAX_PACKED_WIDTH = 56;

  /** Two codes of this width take one load or store. */
  static final int MAX_PAIRED_WIDTH = MAX_PACKED_WIDTH / 2;

  static final int MULTIPLIER_FLAG = 0x80;

  /** Precedes the start and the width of a gap, and then the values without it. */
  static final int GAP_HEADER = Long.SIZE + 1;

  /** Precedes a bitmap of the values that differ from their predecessor, and then only those. */
  static final int RUNS_HEADER = Long.SIZE + 2;

  /** A value of this width repays its bit in the bitmap of runs if a quarter of them repeat. */
  private static final int MIN_REPEATED_WIDTH = 24;

  /** A narrower gap, or one in narrower values, does not repay its header and its search. */
  private static final int MIN_GAP_WIDTH = 8;

  private static final int MIN_WIDTH_WITH_GAP = 32;

  /** This many random words include a negative one in all but 2% of the pages. */
  private static final int SAMPLE_COUNT = 6;

  /** Adjacent bits that are zero in every value. */
  private record Gap(int start, int width) {
    static final Gap NONE = new Gap(0, 0);

    /** Returns the widest gap between two set bits of {@code bits}. */
    static Gap findWidest(long bits) {
      Gap widest = NONE;
      // Each step skips a sequence of set bits, and then the gap above it.
      long rest = bits & (bits + Long.lowestOneBit(bits));
      for (; rest != 0; rest &= rest + Long.lowestOneBit(rest)) {
        int start = Long.SIZE - Long.numberOfLeadingZeros(bits ^ rest);
        int width = Long.numberOfTrailingZeros(rest) - start;
        widest = width > widest.width ? new Gap(start, width) : widest;
      }
      return widest;
    }

    /** Keeps the order of values that are not negative. */
    long removeFrom(long value) {
      long lowMask = (1L << start) - 1;
      return ((value & ~lowMask) >>> width) | (value & lowMask);
    }
  }

  private PackedLongWriter() {}

  /** Writes {@code values[start .. end)}. */
  public static void writeLongs(long[] values, int start, int end, ByteWriter output) {
    writeValues(values, start, end, true, output);
  }

  /** Like {@link #writeLongs} without runs, for {@link PackedLongReader#gatherLongs}. */
  public static void writeIndexable(long[] values, int start, int end, ByteWriter output) {
    writeValues(values, start, end, false, output);
  }

  /** Writes any number of values that all equal {@code value}. */
  public static void writeConstant(long value, ByteWriter output) {
    output.writeByte(0);
    output.writeVarLong(encodeZigZag(value));
  }

  private static void writeValues(
      long[] values, int start, int end, boolean allowsRuns, ByteWriter output) {
    if (requiresAllBits(values, start, Math.min(end, start + SAMPLE_COUNT))) {
      if (!allowsRuns || !tryWriteRuns(values, start, end, output)) {
        writePlain(values, start, end, output);
      }
      return;
    }
    long min = start < end ? values[start] : 0;
    long max = min;
    long setBits = 0;
    for (int i = start; i < end; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
      setBits |= values[i];
    }
    long range = max - min;
    if (allowsRuns
        && getBitWidth(range) >= MIN_REPEATED_WIDTH
        && tryWriteRuns(values, start, end, output)) {
      return;
    }
    boolean mayHaveGap =
        min >= 0
            && getBitWidth(range) > MIN_WIDTH_WITH_GAP
            && getBitWidth(setBits) - Long.bitCount(setBits) >= MIN_GAP_WIDTH;
    Gap gap = mayHaveGap ? Gap.findWidest(setBits) : Gap.NONE;
    if (gap.width >= MIN_GAP_WIDTH) {
      long base = gap.removeFrom(min);
      int width = getBitWidth(gap.removeFrom(max) - base);
      output.writeByte(GAP_HEADER);
      output.writeByte(gap.start);
      output.writeByte(gap.width);
      output.writeByte(width);
      output.writeVarLong(base << 1);
      writeCodes(values, start, end, gap, base, 1, width, output);
      return;
    }
    if (getBitWidth(range) > MAX_PACKED_WIDTH) {
      writePlain(values, start, end, output);
      return;
    }
    long multiplier = findMultiplier(values, start, end, min, range);
    int width = getBitWidth(range / multiplier);
    output.writeByte(multiplier == 1 ? width : width | MULTIPLIER_FLAG);
    output.writeVarLong(encodeZigZag(min));
    if (multiplier != 1) {
      output.writeVarLong(multiplier);
    }
    if (width > 0 && width <= MAX_PAIRED_WIDTH && multiplier == 1) {
      writePairs(values, start, end, min, width, output);
    } else if (width > 0) {
      writeCodes(values, start, end, Gap.NONE, min, multiplier, width, output);
    }
  }

  /** Returns whether no values that include these can be packed, as with random identifiers. */
  private static boolean requiresAllBits(long[] values, int start, int end) {
    long min = Long.MAX_VALUE;
    long max = Long.MIN_VALUE;
    for (int i = start; i < end; i++) {
      min = Math.min(min, values[i]);
      max = Math.max(max, values[i]);
    }
    return min < 0 && getBitWidth(max - min) > MAX_PACKED_WIDTH;
  }

  private static long encodeZigZag(long value) {
    return (value << 1) ^ (value >> 63);
  }

  /** A frequent key fills much of its partition, so its rows are often adjacent. */
  private static boolean tryWriteRuns(long[] values, int start, int end, ByteWriter output) {
    // A sum of longs is vectorized, unlike one of ints.
    long changeCount = 0;
    for (int i = start + 1; i < end; i++) {
      long difference = values[i] ^ values[i - 1];
      changeCount += (difference | -difference) >>> 63;
    }
    int runCount = (int) changeCount + 1;
    if (4L * runCount > 3L * (end - start)) {
      return false;
    }
    byte[] bitmap = new byte[getPackedLength(end - start, 1)];
    long[] runValues = Heap.allocateLongs(runCount);
    int run = -1;
    for (int i = 0; i < end - start; i++) {
      int isNew = i == 0 || values[start + i] != values[start + i - 1] ? 1 : 0;
      bitmap[i >>> 3] |= (byte) (isNew << (i & 7));
      run += isNew;
      runValues[run] = values[start + i];
    }
    output.writeByte(RUNS_HEADER);
    output.writeBytes(bitmap, 0, bitmap.length);
    output.writeVarLong(runCount);
    writeLongs(runValues, 0, runCount, output);
    return true;
  }

  static int getPackedLength(int count, int width) {
    return Math.toIntExact(((long) count * width + 7) >>> 3);
  }

  private static int getBitWidth(long range) {
    return Long.SIZE - Long.numberOfLeadingZeros(range);
  }

  /** Returns the largest power of ten that divides every {@code value - min}. */
  private static long findMultiplier(long[] values, int start, int end, long min, long range) {
    if (range == 0 || range % 100 != 0) {
      return 1;
    }
    long multiplier = 100;
    while (range % (multiplier * 10) == 0) {
      multiplier *= 10;
    }
    while (multiplier > 1 && !dividesAll(values, start, end, min, range, multiplier)) {
      multiplier /= 10;
    }
    return multiplier;
  }

  /**
   * A multiple of an odd divisor, times the divisor's inverse, is its quotient; other values give
   * more.
   */
  private static boolean dividesAll(
      long[] values, int start, int end, long min, long range, long divisor) {
    int shift = Long.numberOfTrailingZeros(divisor);
    long inverse = computeInverse(divisor >>> shift);
    long maxQuotient = range / divisor;
    for (int i = start; i < end; i++) {
      long quotient = Long.rotateRight((values[i] - min) * inverse, shift);
      if (Long.compareUnsigned(quotient, maxQuotient) > 0) {
        return false;
      }
    }
    return true;
  }

  /** Returns the inverse of an odd number modulo 2^64, by Newton's iteration. */
  private static long computeInverse(long odd) {
    long inverse = odd;
    for (int correctBits = 3; correctBits < Long.SIZE; correctBits *= 2) {
      inverse *= 2 - odd * inverse;
    }
    return inverse;
  }

  private static void writePlain(long[] values, int start, int end, ByteWriter output) {
    output.writeByte(Long.SIZE);
    byte[] target = output.reserveBytes((long) (end - start) * Long.BYTES);
    int position = output.getSize();
    for (int i = 0; i < end - start; i++) {
      LittleEndian.putLong(target, position + i * Long.BYTES, values[start + i]);
    }
    output.setSize(position + (end - start) * Long.BYTES);
  }

  private static void writePairs(
      long[] values, int start, int end, long min, int width, ByteWriter output) {
    int length = getPackedLength(end - start, width);
    byte[] target = output.reserveBytes(length);
    int position = output.getSize();
    long pending = 0;
    int pendingBits = 0;
    for (int i = start; i < end - 1; i += 2) {
      pending |= ((values[i] - min) | (values[i + 1] - min) << width) << pendingBits;
      pendingBits += 2 * width;
      LittleEndian.putLong(target, position, pending);
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    if ((end - start) % 2 != 0) {
      LittleEndian.putLong(target, position, pending | (values[end - 1] - min) << pendingBits);
    }
    output.setSize(output.getSize() + length);
  }

  private static void writeCodes(
      long[] values,
      int start,
      int end,
      Gap gap,
      long min,
      long multiplier,
      int width,
      ByteWriter output) {
    int shift = Long.numberOfTrailingZeros(multiplier);
    long inverse = computeInverse(multiplier >>> shift);
    int length = getPackedLength(end - start, width);
    byte[] target = output.reserveBytes(length);
    int position = output.getSize();
    long pending = 0;
    int pendingBits = 0;
    for (int i = start; i < end; i++) {
      pending |= (((gap.removeFrom(values[i]) - min) * inverse) >>> shift) << pendingBits;
      pendingBits += width;
      LittleEndian.putLong(target, position, pending);
      position += pendingBits >>> 3;
      pending >>>= pendingBits & ~7;
      pendingBits &= 7;
    }
    output.setSize(output.getSize() + length);
  }
}
