package io.lineal.shuffle.encoding;

import io.lineal.core.column.BytesColumn;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the {@link StringPattern} that nearly all strings of a sample match. */
final class PatternFinder {
  private static final int MAX_PART_COUNT = 32;
  private static final int MAX_FIELD_COUNT = 10;

  /** Other strings are stored plain, so with more of them a symbol table is smaller. */
  private static final int MAX_MISMATCH_PERCENT = 4;

  private PatternFinder() {}

  static @Nullable StringPattern findPattern(BytesColumn sample) {
    int[] rows = new int[Math.min(sample.rowCount(), StringBlock.CAPACITY)];
    Arrays.setAll(rows, i -> (int) ((long) i * sample.rowCount() / rows.length));
    StringBlock block = new StringBlock();
    block.loadRows(sample, rows, 0, rows.length);
    // The longest string has fields for the longest runs of digits, but is often an exception.
    int[] candidates = {findLongest(block), rows.length / 4, rows.length / 2, rows.length - 1};
    for (int row : candidates) {
      StringPattern pattern = derivePattern(block.bytes, block.starts[row], block.ends[row]);
      if (pattern != null && matchesMostStrings(pattern, block)) {
        return pattern;
      }
    }
    return null;
  }

  /** Returns the pattern of one string, or null if it has no field or is too complex. */
  static @Nullable StringPattern derivePattern(byte[] bytes, int start, int end) {
    List<StringPattern.Part> parts = new ArrayList<>();
    int position = start;
    while (position < end && parts.size() < MAX_PART_COUNT) {
      int textEnd = skipBytes(bytes, position, Math.min(end, position + Symbol.MAX_LENGTH), false);
      int fieldEnd =
          skipBytes(bytes, textEnd, Math.min(end, textEnd + DigitFields.MAX_LENGTH), true);
      Symbol text = Symbol.readSymbol(bytes, position, textEnd - position);
      parts.add(new StringPattern.Part(text, fieldEnd > textEnd));
      position = fieldEnd;
    }
    StringPattern pattern = new StringPattern(parts);
    int fieldCount = pattern.getFieldCount();
    return position == end && fieldCount > 0 && fieldCount <= MAX_FIELD_COUNT ? pattern : null;
  }

  private static int skipBytes(byte[] bytes, int start, int end, boolean areDigits) {
    int position = start;
    while (position < end && (bytes[position] >= '0' && bytes[position] <= '9') == areDigits) {
      position++;
    }
    return position;
  }

  private static int findLongest(StringBlock block) {
    int longest = 0;
    for (int i = 1; i < block.count; i++) {
      if (block.ends[i] - block.starts[i] > block.ends[longest] - block.starts[longest]) {
        longest = i;
      }
    }
    return longest;
  }

  private static boolean matchesMostStrings(StringPattern pattern, StringBlock block) {
    long[][] fields = new long[pattern.getFieldCount()][block.count];
    int mismatchCount = pattern.parseStrings(block, fields, 0, new int[block.count]);
    return 100 * mismatchCount <= MAX_MISMATCH_PERCENT * block.count;
  }
}
