package io.lineal.shuffle.format.encoding;

import io.lineal.core.codec.ByteWriter;
import io.lineal.core.codec.LittleEndian;
import io.lineal.core.codec.PackedLongWriter;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.LongColumn;
import io.lineal.core.column.PackedStrings;
import io.lineal.core.pattern.StringBlock;
import io.lineal.core.pattern.StringPattern;
import io.lineal.shuffle.format.memory.BlockArena;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Converts strings to words, which are sorted like numbers, and sorted words to a page's chunk.
 *
 * <p>The first two words hold a string. Up to 15 bytes are inline, so most rows need no random
 * access; the second word's lowest byte is then their length code. Otherwise that byte is {@link
 * #EXTERNAL}, and the words hold an arena address and a length. With a pattern, each field adds a
 * word, and only strings that do not match are stored.
 */
final class StringWords {
  private static final int MAX_INLINE_LENGTH = 15;
  private static final int EXTERNAL = 0xFF;
  private static final int FIRST_FIELD_WORD = 2;

  private final BlockArena arena;
  private final @Nullable StringPattern pattern;
  private final StringBlock block = new StringBlock();
  private final int[] mismatches = new int[StringBlock.CAPACITY];
  private final RepeatEncoder repeats = new RepeatEncoder();
  private long externalByteCount;

  StringWords(BlockArena arena, @Nullable StringPattern pattern) {
    this.arena = arena;
    this.pattern = pattern;
  }

  int getWordCount() {
    return FIRST_FIELD_WORD + (pattern == null ? 0 : pattern.getFieldCount());
  }

  /** Returns the number of bytes stored in the arena. */
  long getExternalByteCount() {
    return externalByteCount;
  }

  /** Returns the number of bytes in the arena to which {@code count} rows refer. */
  static long sumExternalBytes(long[][] words, int count) {
    long[] highs = words[1];
    long byteCount = 0;
    for (int i = 0; i < count; i++) {
      byteCount += (highs[i] & 0xFF) == EXTERNAL ? highs[i] >>> Byte.SIZE : 0;
    }
    return byteCount;
  }

  /** Converts the rows {@code rows[0 .. count)} of {@code source}, ignoring their null flags. */
  void storeRows(BytesColumn source, int[] rows, int count, long[][] target) {
    PackedStrings packed = source.getPacked();
    if (packed != null && packed.pattern().equals(pattern)) {
      storePackedRows(packed, rows, count, target);
      return;
    }
    int readableBytes = Math.max(2 * Long.BYTES, pattern == null ? 0 : pattern.getReadableBytes());
    for (int offset = 0; offset < count; offset += StringBlock.CAPACITY) {
      block.loadRows(
          source.bytes(),
          source.offsets(),
          rows,
          offset,
          Math.min(count - offset, StringBlock.CAPACITY),
          readableBytes);
      if (pattern != null) {
        parseBlock(pattern, target, offset);
      } else {
        storeBlock(target[0], target[1], offset);
      }
    }
  }

  /** Its fields copy those of the first row, so that they do not widen the buffered ranges. */
  static void storeNull(long[][] target, int row) {
    target[0][row] = 0;
    target[1][row] = StringEncoding.NULL_CODE;
    for (int word = FIRST_FIELD_WORD; word < target.length; word++) {
      target[word][row] = target[word][0];
    }
  }

  /** Writes the rows of one page, and overwrites their fields and {@code lengthCodes}. */
  void writeChunk(
      long[][] sorted, BucketOrder order, int page, long[] lengthCodes, ByteWriter output) {
    int start = order.getPageStart(page);
    int end = order.getPageStart(page + 1);
    if (pattern != null) {
      int matchEnd = removeUnusedFields(sorted, start, end);
      int matchCount = matchEnd - start;
      output.writeVarLong(matchCount);
      long[][] fields = Arrays.copyOfRange(sorted, FIRST_FIELD_WORD, sorted.length);
      int distinctCount =
          repeats.writeReferences(fields, start, matchCount, order, lengthCodes, output);
      for (long[] field : fields) {
        if (distinctCount < matchCount) {
          PackedLongWriter.writeIndexable(field, start, start + distinctCount, output);
        } else {
          PackedLongWriter.writeLongs(field, start, matchEnd, output);
        }
      }
      if (matchEnd == end) {
        PackedLongWriter.writeConstant(StringEncoding.MATCH_CODE, output);
        return;
      }
    }
    if (!hasStoredStrings(sorted[1], start, end)) {
      PackedLongWriter.writeLongs(sorted[1], start, end, output);
      return;
    }
    long byteCount = computeLengthCodes(sorted[1], start, end, lengthCodes);
    PackedLongWriter.writeLongs(lengthCodes, 0, end - start, output);
    byte[] target = output.reserveBytes(byteCount);
    output.setSize(copyStrings(sorted[0], sorted[1], start, end, target, output.getSize()));
  }

  private void storePackedRows(PackedStrings source, int[] rows, int count, long[][] target) {
    for (int word = FIRST_FIELD_WORD; word < target.length; word++) {
      LongColumn.gatherValues(
          source.fields()[word - FIRST_FIELD_WORD], rows, 0, count, target[word], 0);
    }
    Arrays.fill(target[0], 0, count, 0);
    Arrays.fill(target[1], 0, count, StringEncoding.MATCH_CODE);
    BytesColumn outliers = source.outliers();
    int[] outlierRow = new int[1];
    for (int i = 0; source.outlierFlags() != null && i < count; i++) {
      if (source.isOutlier(rows[i])) {
        outlierRow[0] = source.getOutlierRow(rows[i]);
        block.loadRows(outliers.bytes(), outliers.offsets(), outlierRow, 0, 1, 2 * Long.BYTES);
        storeString(0, target[0], target[1], i);
      }
    }
  }

  private void parseBlock(StringPattern parser, long[][] target, int offset) {
    long[][] fields = Arrays.copyOfRange(target, FIRST_FIELD_WORD, target.length);
    int mismatchCount = parser.parseStrings(block, fields, offset, mismatches);
    Arrays.fill(target[0], offset, offset + block.getCount(), 0);
    Arrays.fill(target[1], offset, offset + block.getCount(), StringEncoding.MATCH_CODE);
    for (int i = 0; i < mismatchCount; i++) {
      storeString(mismatches[i], target[0], target[1], offset);
    }
  }

  /** Moves the fields of the rows that match to {@code start}, and returns their end. */
  private static int removeUnusedFields(long[][] sorted, int start, int end) {
    int targetEnd = findMismatch(sorted[1], start, end);
    for (int row = findMatch(sorted[1], targetEnd, end); row < end; ) {
      int count = findMismatch(sorted[1], row, end) - row;
      for (int word = FIRST_FIELD_WORD; word < sorted.length; word++) {
        System.arraycopy(sorted[word], row, sorted[word], targetEnd, count);
      }
      targetEnd += count;
      row = findMatch(sorted[1], row + count, end);
    }
    return targetEnd;
  }

  private static int findMismatch(long[] highs, int start, int end) {
    int row = start;
    while (row < end && highs[row] == StringEncoding.MATCH_CODE) {
      row++;
    }
    return row;
  }

  private static int findMatch(long[] highs, int start, int end) {
    int row = start;
    while (row < end && highs[row] != StringEncoding.MATCH_CODE) {
      row++;
    }
    return row;
  }

  private void storeBlock(long[] lows, long[] highs, int offset) {
    for (int i = 0; i < block.getCount(); i++) {
      storeString(i, lows, highs, offset);
    }
  }

  private void storeString(int index, long[] lows, long[] highs, int offset) {
    int start = block.getStarts()[index];
    int length = block.getEnds()[index] - start;
    if (length <= MAX_INLINE_LENGTH) {
      lows[offset + index] = readInlineWord(start, length);
      highs[offset + index] =
          readInlineWord(start + Long.BYTES, Math.max(length - Long.BYTES, 0)) << Byte.SIZE
              | (length + StringEncoding.EMPTY_CODE);
    } else {
      highs[offset + index] = storeExternal(start, length, lows, offset + index);
    }
  }

  private long readInlineWord(int start, int byteCount) {
    return LittleEndian.getLong(block.getBytes(), start) & StringBlock.getMask(byteCount);
  }

  /** Sets the first word of {@code row}, and returns the second. */
  private long storeExternal(int start, int length, long[] lows, int row) {
    lows[row] = arena.storeBytes(block.getBytes(), start, length);
    externalByteCount += length;
    return (long) length << Byte.SIZE | EXTERNAL;
  }

  /** Returns false if each row is NULL or matches the pattern, so that its word is its code. */
  private static boolean hasStoredStrings(long[] highs, int start, int end) {
    long bits = 0;
    for (int i = start; i < end; i++) {
      bits |= highs[i];
    }
    return (bits & ~StringEncoding.MATCH_CODE) != 0;
  }

  /** Returns the sum of the lengths. */
  private static long computeLengthCodes(long[] highs, int start, int end, long[] target) {
    long byteCount = 0;
    for (int i = start; i < end; i++) {
      long tag = highs[i] & 0xFF;
      long code = tag == EXTERNAL ? (highs[i] >>> Byte.SIZE) + StringEncoding.EMPTY_CODE : tag;
      target[i - start] = code;
      byteCount += StringEncoding.getLength(code);
    }
    return byteCount;
  }

  private int copyStrings(
      long[] lows, long[] highs, int start, int end, byte[] target, int targetOffset) {
    int position = targetOffset;
    for (int i = start; i < end; i++) {
      long tag = highs[i] & 0xFF;
      long high = highs[i] >>> Byte.SIZE;
      if (tag == EXTERNAL) {
        arena.loadBytes(lows[i], target, position, (int) high);
        position += (int) high;
      } else {
        LittleEndian.putLong(target, position, lows[i]);
        LittleEndian.putLong(target, position + Long.BYTES, high);
        position += StringEncoding.getLength(tag);
      }
    }
    return position;
  }
}
