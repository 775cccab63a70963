package io.lineal.format.parquet.zstd;

import static io.lineal.format.parquet.zstd.SequencesSection.MIN_MATCH_BYTES;
import static io.lineal.format.parquet.zstd.SequencesSection.OFFSET_BIAS;
import static io.lineal.format.parquet.zstd.SequencesSection.REPEATED_OFFSET;

import io.lineal.core.codec.LittleEndian;
import org.jspecify.annotations.Nullable;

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
  static final int MAX_PAGE_BYTES = 8 << 20;

  private static final int MAGIC = 0xFD2FB528;

  /** A single segment whose size takes 4 bytes. */
  private static final byte FRAME_DESCRIPTOR = (byte) 0xA0;

  private static final int FRAME_HEADER_BYTES = 9;
  private static final int BLOCK_HEADER_BYTES = 3;
  private static final int MAX_BLOCK_BYTES = 128 << 10;
  private static final int FAILED = -1;
  private static final int LAST_BLOCK = 1;
  private static final int RAW_BLOCK = 0;
  private static final int COMPRESSED_BLOCK = 2 << 1;

  /** An outlier shortens the matches of this many records. */
  private static final int RUN_RECORD_COUNT = 64;

  /** From 0x7F00 on, the number of sequences would take a third byte. */
  static final int MAX_BLOCK_RECORD_COUNT = 16_384;

  private static final int SAMPLE_RECORD_COUNT = 64;

  /** The longest match without extra bits. */
  private static final int MAX_MATCH_BYTES = 34;

  /** Fewer records would not repay the descriptions of their codes. */
  private static final int MIN_SEARCHED_RECORD_COUNT = 512;

  /** A block with fewer repeated records ends the search for them in its page. */
  private static final double MIN_REPEATED_SHARE = 0.02;

  private final LiteralsSection section = new LiteralsSection();
  private final byte[] literals = new byte[MAX_BLOCK_BYTES + Long.BYTES];

  private final @Nullable RepeatedRecords repeatedRecords;

  /** With {@code matchesValues}, a long value that equals an earlier one of its page is a match. */
  public FixedWidthCompressor(boolean matchesValues) {
    repeatedRecords = matchesValues ? new RepeatedRecords() : null;
  }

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
    RepeatedRecords search = repeatedRecords;
    int searchedMatchLength = 0;
    while (start + width <= pageBytes) {
      int maxCount =
          Math.min(Math.min(pageBytes - start, MAX_BLOCK_BYTES) / width, MAX_BLOCK_RECORD_COUNT);
      int matchLength = measureMatch(page, start, width, maxCount);
      int runCount = countRecords(page, start, width, maxCount, matchLength);
      int literalLength = width - matchLength;
      int contentStart = output + BLOCK_HEADER_BYTES;
      if (search != null
          && matchLength > 0
          && literalLength >= RepeatedRecords.MIN_LITERAL_BYTES
          && runCount >= MIN_SEARCHED_RECORD_COUNT) {
        // Consecutive blocks with one match length also share its bytes.
        if (matchLength != searchedMatchLength) {
          search.clear();
          searchedMatchLength = matchLength;
        }
        int end =
            writeRepeatedRecords(
                search, page, start, width, runCount, literalLength, target, contentStart);
        if (end != FAILED) {
          writeField(
              COMPRESSED_BLOCK | (end - contentStart) << 3, BLOCK_HEADER_BYTES, target, output);
          output = end;
          hasRepeatedOffset = false;
          start += runCount * width;
          continue;
        }
        search = null;
      }
      searchedMatchLength = 0;
      // The first match is a block of its own, which states the offset for all later ones.
      boolean statesOffset = matchLength > 0 && !hasRepeatedOffset;
      int count = statesOffset ? 1 : runCount;
      copyLiterals(page, start, width, count, literalLength);
      int end =
          SequencesSection.writeEqual(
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

  /** Writes the content of a block, unless too few of its records repeat an earlier one. */
  private int writeRepeatedRecords(
      RepeatedRecords search,
      byte[] page,
      int start,
      int width,
      int count,
      int literalLength,
      byte[] target,
      int position) {
    int sequenceCount = search.findSequences(page, start, width, count, literalLength, literals);
    int repeatedCount = count - sequenceCount;
    // Each code needs two symbols, so some sequence after the first must have a short match.
    if (repeatedCount < MIN_REPEATED_SHARE * count || repeatedCount == sequenceCount - 1) {
      return FAILED;
    }
    int matchLength = width - literalLength;
    int end =
        SequencesSection.writeMixed(
            search.getOffsetValues(),
            sequenceCount,
            literalLength,
            matchLength,
            matchLength + width,
            target,
            section.writeLiterals(literals, sequenceCount * literalLength, target, position));
    if (end - position < count * width) {
      return end;
    }
    section.discardBlock();
    return FAILED;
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
