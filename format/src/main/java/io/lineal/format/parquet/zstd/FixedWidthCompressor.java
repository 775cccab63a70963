package io.lineal.format.parquet.zstd;

import io.lineal.core.codec.LittleEndian;

/**
 * Compresses values of one width to a zstd frame (RFC 8878) without a search. The only match of a
 * value is the run of bytes that its neighbors share: the length and prefix of an identifier, or
 * the high bytes of a timestamp or an amount. All sequences of a block are then equal, so they need
 * no entropy coding. libzstd takes several times as long on such pages, and finds no more
 * (journal/last-stage.md). Not thread-safe.
 *
 * <p>A record is a value, shifted so that it ends with the shared bytes. The frame is correct for
 * any content, also if its values have another width.
 */
public final class FixedWidthCompressor {
  private static final int MIN_WIDTH = 4;
  private static final int MAX_WIDTH = 128;

  /** The page is the frame's window, which bounds each block. */
  private static final int MIN_PAGE_BYTES = 1 << 10;

  /** A decoder need not support a larger window. */
  private static final int MAX_PAGE_BYTES = 8 << 20;

  private static final int MAGIC = 0xFD2FB528;

  /** A single segment whose size takes 4 bytes. */
  private static final byte FRAME_DESCRIPTOR = (byte) 0xA0;

  private static final int FRAME_HEADER_BYTES = 9;
  private static final int BLOCK_HEADER_BYTES = 3;
  private static final int MAX_BLOCK_BYTES = 128 << 10;
  private static final int LAST_BLOCK = 1;
  private static final int RAW_BLOCK = 0;
  private static final int COMPRESSED_BLOCK = 2 << 1;

  /** An outlier shortens the matches of this many records. */
  private static final int RUN_RECORD_COUNT = 64;

  /** From 0x7F00 on, the number of sequences would take a third byte. */
  private static final int MAX_BLOCK_RECORD_COUNT = 16_384;

  private static final int SAMPLE_RECORD_COUNT = 64;
  private static final int MIN_MATCH_BYTES = 3;

  /** The longest match without extra bits. */
  private static final int MAX_MATCH_BYTES = 34;

  /** Each of the three codes of a sequence has only one symbol. */
  private static final byte ONE_SYMBOL_MODES = 0b01010100;

  /** The first literal length of each code from 16 on; the codes below are their lengths. */
  private static final int[] LITERAL_BASELINES = {16, 18, 20, 22, 24, 28, 32, 40, 48, 64, 128};

  private static final int REPEATED_OFFSET = 1;
  private static final int OFFSET_BIAS = 3;

  private final LiteralsSection section = new LiteralsSection();
  private final byte[] literals = new byte[MAX_BLOCK_BYTES + Long.BYTES];

  public static boolean supportsPage(int pageBytes, int width) {
    return pageBytes >= MIN_PAGE_BYTES
        && pageBytes <= MAX_PAGE_BYTES
        && width >= MIN_WIDTH
        && width <= MAX_WIDTH;
  }

  /** Returns the space that a frame needs while it is written. */
  public static int getMaxFrameBytes(int pageBytes) {
    return pageBytes + pageBytes / 64 + MAX_BLOCK_BYTES;
  }

  /**
   * Compresses {@code page[0 .. pageBytes)}, whose values start at {@code valuesStart}, and returns
   * the end position of the frame in {@code target}. The array has 8 bytes of padding.
   */
  public int writeFrame(
      byte[] page, int valuesStart, int pageBytes, int width, byte[] target, int position) {
    LittleEndian.putInt(target, position, MAGIC);
    target[position + Integer.BYTES] = FRAME_DESCRIPTOR;
    LittleEndian.putInt(target, position + Integer.BYTES + 1, pageBytes);
    // The first record has no predecessor, and a comparison reads whole words.
    int firstEnd = valuesStart + findSharedEnd(page, valuesStart, pageBytes, width);
    int start = Math.min(firstEnd + width * Math.ceilDiv(width + Long.BYTES, width), pageBytes);
    int output = writeRawBlocks(page, 0, start, target, position + FRAME_HEADER_BYTES);
    section.startFrame();
    boolean hasRepeatedOffset = false;
    while (start + width <= pageBytes) {
      int maxCount =
          Math.min(Math.min(pageBytes - start, MAX_BLOCK_BYTES) / width, MAX_BLOCK_RECORD_COUNT);
      int matchLength = measureMatch(page, start, width, maxCount);
      // The first match is a block of its own, which states the offset for all later ones.
      boolean statesOffset = matchLength > 0 && !hasRepeatedOffset;
      int count = statesOffset ? 1 : countRecords(page, start, width, maxCount, matchLength);
      int literalLength = width - matchLength;
      copyLiterals(page, start, width, count, literalLength);
      int contentStart = output + BLOCK_HEADER_BYTES;
      int end =
          writeSequences(
              matchLength > 0 ? count : 0,
              literalLength,
              matchLength,
              statesOffset ? width + OFFSET_BIAS : REPEATED_OFFSET,
              target,
              section.writeLiterals(literals, count * literalLength, target, contentStart));
      if (statesOffset || end - contentStart < count * width) {
        writeField(
            COMPRESSED_BLOCK | (end - contentStart) << 3, BLOCK_HEADER_BYTES, target, output);
        output = end;
      } else {
        section.discardBlock();
        output = writeRawBlocks(page, start, start + count * width, target, output);
      }
      hasRepeatedOffset |= statesOffset;
      start += count * width;
    }
    writeField(
        LAST_BLOCK | RAW_BLOCK | (pageBytes - start) << 3, BLOCK_HEADER_BYTES, target, output);
    System.arraycopy(page, start, target, output + BLOCK_HEADER_BYTES, pageBytes - start);
    return output + BLOCK_HEADER_BYTES + pageBytes - start;
  }

  /** Writes a little-endian field, and leaves the following bytes unchanged. */
  static void writeField(long value, int byteCount, byte[] target, int position) {
    for (int i = 0; i < byteCount; i++) {
      target[position + i] = (byte) (value >>> (Byte.SIZE * i));
    }
  }

  /** Returns where the longest run of bytes ends that a sample of the values shares. */
  private static int findSharedEnd(byte[] page, int valuesStart, int pageBytes, int width) {
    int stride = Math.max((pageBytes - valuesStart) / width / SAMPLE_RECORD_COUNT, 1) * width;
    int bestLength = 0;
    int bestEnd = 0;
    for (int offset = 0, length = 0; offset < width; offset++) {
      int difference = 0;
      for (int i = valuesStart + offset + width; i < pageBytes; i += stride) {
        difference |= page[i] ^ page[i - width];
      }
      length = difference == 0 ? length + 1 : 0;
      if (length > bestLength) {
        bestLength = length;
        bestEnd = offset + 1;
      }
    }
    return bestEnd;
  }

  /** Returns the number of records in the first runs, which all have {@code matchLength}. */
  private static int countRecords(
      byte[] page, int start, int width, int maxCount, int matchLength) {
    int count = RUN_RECORD_COUNT;
    while (count < maxCount
        && measureMatch(page, start + count * width, width, maxCount - count) == matchLength) {
      count += RUN_RECORD_COUNT;
    }
    return Math.min(count, maxCount);
  }

  /** Returns the length of the suffix that a run shares with the record before it, or 0. */
  private static int measureMatch(byte[] page, int start, int width, int maxCount) {
    int count = Math.min(maxCount, RUN_RECORD_COUNT);
    // The code of the repeated offset has another meaning in a sequence without literals.
    int maxLength = Math.min(width - 1, MAX_MATCH_BYTES);
    int length = 0;
    for (long difference = 0; difference == 0 && length < maxLength; ) {
      int position = start - length - Long.BYTES;
      long first = LittleEndian.getLong(page, position);
      for (int i = 0; i < count; i++) {
        position += width;
        difference |= LittleEndian.getLong(page, position) ^ first;
      }
      length += Long.numberOfLeadingZeros(difference) / Byte.SIZE;
    }
    return length < MIN_MATCH_BYTES ? 0 : Math.min(length, maxLength);
  }

  private void copyLiterals(byte[] page, int start, int width, int count, int length) {
    byte[] target = literals;
    if (length <= Long.BYTES) {
      for (int i = 0; i < count; i++) {
        LittleEndian.putLong(target, i * length, LittleEndian.getLong(page, start + i * width));
      }
      return;
    }
    for (int i = 0; i < count; i++) {
      System.arraycopy(page, start + i * width, target, i * length, length);
    }
  }

  /** Writes the section of {@code count} equal sequences, and returns the end position. */
  private static int writeSequences(
      int count, int literalLength, int matchLength, int offsetValue, byte[] target, int position) {
    int end = position;
    if (count >= 0x80) {
      target[end++] = (byte) (0x80 + (count >>> Byte.SIZE));
    }
    target[end++] = (byte) count;
    if (count == 0) {
      return end;
    }
    int literalCode = literalLength;
    long extraBits = 0;
    int extraBitCount = 0;
    for (int i = 0; literalLength >= LITERAL_BASELINES[i]; i++) {
      literalCode = LITERAL_BASELINES[0] + i;
      extraBits = (long) literalLength - LITERAL_BASELINES[i];
      extraBitCount =
          Integer.numberOfTrailingZeros(LITERAL_BASELINES[i + 1] - LITERAL_BASELINES[i]);
    }
    int offsetCode = Integer.numberOfTrailingZeros(Integer.highestOneBit(offsetValue));
    extraBits |= (long) (offsetValue - (1 << offsetCode)) << extraBitCount;
    extraBitCount += offsetCode;
    target[end++] = ONE_SYMBOL_MODES;
    target[end++] = (byte) literalCode;
    target[end++] = (byte) offsetCode;
    target[end++] = (byte) (matchLength - MIN_MATCH_BYTES);
    long bits = 0;
    int bitCount = 0;
    for (int i = 0; i < count && extraBitCount > 0; i++) {
      bits |= extraBits << bitCount;
      bitCount += extraBitCount;
      if (bitCount >= Integer.SIZE) {
        LittleEndian.putInt(target, end, (int) bits);
        end += Integer.BYTES;
        bits >>>= Integer.SIZE;
        bitCount -= Integer.SIZE;
      }
    }
    // The decoder reads backward from the last set bit.
    LittleEndian.putLong(target, end, bits | 1L << bitCount);
    return end + bitCount / Byte.SIZE + 1;
  }

  private static int writeRawBlocks(byte[] page, int start, int end, byte[] target, int position) {
    int output = position;
    for (int blockStart = start; blockStart < end; blockStart += MAX_BLOCK_BYTES) {
      int size = Math.min(end - blockStart, MAX_BLOCK_BYTES);
      writeField(RAW_BLOCK | size << 3, BLOCK_HEADER_BYTES, target, output);
      System.arraycopy(page, blockStart, target, output + BLOCK_HEADER_BYTES, size);
      output += BLOCK_HEADER_BYTES + size;
    }
    return output;
  }
}
