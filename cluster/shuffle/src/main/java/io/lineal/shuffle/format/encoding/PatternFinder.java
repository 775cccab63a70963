package io.lineal.shuffle.format.encoding;

import io.lineal.core.column.BytesColumn;
import io.lineal.core.pattern.PatternPart;
import io.lineal.core.pattern.PatternPart.Digits;
import io.lineal.core.pattern.PatternPart.Text;
import io.lineal.core.pattern.StringPattern;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Derives a {@link StringPattern} from a sample of a column, with one cursor in each string. */
final class PatternFinder {
  private static final int MAX_SAMPLE_ROW_COUNT = 256;
  private static final int MAX_LENGTH = 96;

  /** At each decision, this share of the strings is left to be stored plain. */
  private static final int OUTLIER_PERCENT = 3;

  private static final int LOWER_CASE_OFFSET = 'a' - '9' - 1;
  private static final int UPPER_CASE_OFFSET = 'A' - '9' - 1;
  private static final int DIGIT_BITS = 0x0F;

  /** Stands for the byte after a string's last. */
  private static final int END_OF_STRING = 256;

  /**
   * @param bitCount about the stored size of a string that matches
   */
  record Result(StringPattern pattern, int bitCount) {}

  private final byte[] bytes;
  private final int[] positions;
  private final int[] ends;
  private final List<PatternPart> parts = new ArrayList<>();
  private int rowCount;
  private int bitCount;

  private PatternFinder(BytesColumn sample, int[] rows) {
    bytes = sample.bytes();
    positions = Arrays.stream(rows).map(row -> sample.offsets()[row]).toArray();
    ends = Arrays.stream(rows).map(row -> sample.offsets()[row + 1]).toArray();
    rowCount = rows.length;
  }

  /** Returns null unless the variable bits are fewer than those of the mean string. */
  static @Nullable Result findPattern(BytesColumn sample) {
    int rowCount = Math.min(sample.rowCount(), MAX_SAMPLE_ROW_COUNT);
    int[] rows =
        IntStream.range(0, rowCount)
            .map(i -> (int) ((long) i * sample.rowCount() / rowCount))
            .toArray();
    int[] lengths = Arrays.stream(rows).map(sample::getLength).sorted().toArray();
    int outlierCount = rowCount * OUTLIER_PERCENT / 100;
    int minLength = lengths[outlierCount];
    int maxLength = lengths[rowCount - 1 - outlierCount];
    if (maxLength == 0 || maxLength > MAX_LENGTH) {
      return null;
    }
    PatternFinder finder =
        new PatternFinder(
            sample,
            Arrays.stream(rows)
                .filter(
                    row -> sample.getLength(row) >= minLength && sample.getLength(row) <= maxLength)
                .toArray());
    finder.addParts();
    return finder.bitCount < Byte.SIZE * Arrays.stream(lengths).average().orElse(0)
        ? new Result(new StringPattern(finder.parts), finder.bitCount)
        : null;
  }

  private void addParts() {
    for (int endedCount = countEndedStrings();
        endedCount < rowCount;
        endedCount = countEndedStrings()) {
      // Only text can follow an optional part.
      boolean isOptional = !parts.isEmpty() && parts.getLast() instanceof Text t && t.isOptional();
      if (isOptional || !tryAddDigits()) {
        addByte(deriveByte(endedCount > 0));
      }
    }
  }

  private int countEndedStrings() {
    int count = 0;
    for (int row = 0; row < rowCount; row++) {
      count += positions[row] == ends[row] ? 1 : 0;
    }
    return count;
  }

  /**
   * Adds a part if the cursors are at numbers that differ in length, but not in their successor.
   */
  private boolean tryAddDigits() {
    int[] digitCounts = new int[rowCount];
    int[] successorCounts = new int[END_OF_STRING + 1];
    int successor = 0;
    for (int row = 0; row < rowCount; row++) {
      while (isDigit(getByte(row, digitCounts[row]))) {
        digitCounts[row]++;
      }
      int next = getByte(row, digitCounts[row]);
      successor = ++successorCounts[next] > successorCounts[successor] ? next : successor;
    }
    int minCount = Integer.MAX_VALUE;
    int maxCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (getByte(row, digitCounts[row]) == successor) {
        minCount = Math.min(minCount, digitCounts[row]);
        maxCount = Math.max(maxCount, digitCounts[row]);
      }
    }
    if (minCount == maxCount
        || rowCount - successorCounts[successor] > rowCount * OUTLIER_PERCENT / 100) {
      return false;
    }
    Digits part = new Digits(maxCount < Long.BYTES ? 1 : 2);
    int capacity = Long.BYTES * part.wordCount();
    parts.add(part);
    bitCount += Integer.bitCount(DIGIT_BITS) * Math.min(maxCount, capacity);
    skipDigits(digitCounts, capacity, successor);
    return true;
  }

  /** Also removes the strings that have another {@code successor} from the sample. */
  private void skipDigits(int[] digitCounts, int capacity, int successor) {
    int keptCount = 0;
    for (int row = 0; row < rowCount; row++) {
      if (getByte(row, digitCounts[row]) == successor) {
        positions[keptCount] = positions[row] + Math.min(digitCounts[row], capacity);
        ends[keptCount++] = ends[row];
      }
    }
    rowCount = keptCount;
  }

  private void addByte(Text next) {
    bitCount += next.getBitCount();
    if (!parts.isEmpty()
        && parts.getLast() instanceof Text last
        && last.length() < Long.BYTES
        && last.isOptional() == next.isOptional()) {
      parts.set(parts.size() - 1, last.appendText(next));
    } else {
      parts.add(next);
    }
  }

  /** Returns the part of the byte at the cursors, and advances them. */
  private Text deriveByte(boolean isOptional) {
    int anyBits = 0;
    int allBits = 0xFF;
    boolean hasDigit = false;
    boolean isLowerCaseHex = true;
    boolean isUpperCaseHex = true;
    for (int row = 0; row < rowCount; row++) {
      if (positions[row] < ends[row]) {
        int character = bytes[positions[row]++] & 0xFF;
        anyBits |= character;
        allBits &= character;
        hasDigit |= isDigit(character);
        isLowerCaseHex &= isDigit(character) || (character >= 'a' && character <= 'f');
        isUpperCaseHex &= isDigit(character) || (character >= 'A' && character <= 'F');
      }
    }
    if (hasDigit && (isLowerCaseHex || isUpperCaseHex)) {
      // Even a constant digit varies, because a counter or a date changes it after the sample.
      return createByte(
          isOptional, '0', DIGIT_BITS, isLowerCaseHex ? LOWER_CASE_OFFSET : UPPER_CASE_OFFSET);
    }
    return createByte(isOptional, allBits, anyBits & ~allBits, 0);
  }

  private int getByte(int row, int offset) {
    return positions[row] + offset < ends[row]
        ? bytes[positions[row] + offset] & 0xFF
        : END_OF_STRING;
  }

  private static Text createByte(boolean isOptional, long constant, long variable, long offset) {
    int shift = Long.SIZE - Byte.SIZE;
    return new Text(1, isOptional, constant << shift, variable << shift, offset << shift);
  }

  private static boolean isDigit(int character) {
    return character >= '0' && character <= '9';
  }
}
