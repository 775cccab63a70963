package io.lineal.format.parquet.write;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.pruning.LiteralOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tracks the bounds of strings or binaries, truncated so that footers and manifests stay small. */
final class BytesBounds {
  private static final int MIN_BOUND_BYTES = 64;
  private static final int MAX_CHARACTER_BYTES = 4;

  private final int maxBoundBytes;

  private final DataType type;
  private boolean hasValues;

  /** The extreme values, cut after one byte more than a bound can have. */
  private byte[] minimum = new byte[0];

  private byte[] maximum = new byte[0];

  /** The common prefix and the following bytes of bounds that the current ones contain. */
  private int prefixLength;

  private long[] prefixWords = new long[1];
  private long minimumKey;
  private long maximumKey;
  private boolean areKeysStale;

  /** The bounds keep at least {@code boundLength} characters. */
  BytesBounds(DataType type, int boundLength) {
    maxBoundBytes =
        Math.clamp(
            (long) MAX_CHARACTER_BYTES * boundLength, MIN_BOUND_BYTES, Integer.MAX_VALUE - 1);
    this.type = type;
  }

  void addValues(BytesColumn values) {
    addValues(values.bytes(), values.offsets(), values.rowCount(), 0);
  }

  /** Each value starts {@code gapBytes} after its offset. */
  void addValues(byte[] bytes, int[] offsets, int rowCount, int gapBytes) {
    for (int row = skipInnerValues(bytes, offsets, gapBytes, 0, rowCount);
        row < rowCount;
        row = skipInnerValues(bytes, offsets, gapBytes, row + 1, rowCount)) {
      addValue(bytes, offsets[row] + gapBytes, offsets[row + 1]);
    }
  }

  ValueBounds getBounds() {
    if (!hasValues) {
      return ValueBounds.EMPTY;
    }
    Literal upper = truncateValue(maximum);
    return new ValueBounds(
        true,
        truncateValue(minimum),
        upper != null && maximum.length > maxBoundBytes ? incrementPrefix(upper) : upper,
        0);
  }

  /**
   * Returns the first row from {@code startRow} that may be a new bound. The others have the prefix
   * that the bounds share, and then a word between theirs, which takes no unpredictable branch.
   */
  private int skipInnerValues(byte[] bytes, int[] offsets, int gapBytes, int startRow, int endRow) {
    int length = prefixLength;
    if (length <= Long.BYTES) {
      return skipAfterShortPrefix(bytes, offsets, gapBytes, startRow, endRow);
    }
    long[] words = prefixWords;
    int lastWord = words.length - 1;
    long lastMask = (1L << (8 * (length % Long.BYTES))) - 1;
    for (int row = startRow; row < endRow; row++) {
      int start = offsets[row] + gapBytes;
      int suffixLength = offsets[row + 1] - start - length;
      if (suffixLength < 0 || start + length > bytes.length - Long.BYTES) {
        return row;
      }
      long difference =
          (LittleEndian.getLong(bytes, start + lastWord * Long.BYTES) ^ words[lastWord]) & lastMask;
      for (int i = 0; i < lastWord; i++) {
        difference |= LittleEndian.getLong(bytes, start + i * Long.BYTES) ^ words[i];
      }
      long key = readSortKey(bytes, start + length, suffixLength);
      if (difference != 0 || key <= minimumKey || key >= maximumKey) {
        return row;
      }
    }
    return endRow;
  }

  /** The usual case of {@link #skipInnerValues}, in half the instructions. */
  private int skipAfterShortPrefix(
      byte[] bytes, int[] offsets, int gapBytes, int startRow, int endRow) {
    int length = prefixLength;
    long prefixMask = length == Long.BYTES ? -1 : (1L << (8 * length)) - 1;
    long prefix = prefixWords[0];
    long lowerKey = minimumKey;
    long upperKey = maximumKey;
    int lastStart = bytes.length - 2 * Long.BYTES;
    for (int row = startRow; row < endRow; row++) {
      int start = offsets[row] + gapBytes;
      int suffixLength = offsets[row + 1] - start - length;
      if (suffixLength < 0 || start > lastStart) {
        return row;
      }
      long key = readSortKey(bytes, start + length, suffixLength);
      if (((LittleEndian.getLong(bytes, start) ^ prefix) & prefixMask) != 0
          || key <= lowerKey
          || key >= upperKey) {
        return row;
      }
    }
    return endRow;
  }

  private void addValue(byte[] bytes, int start, int valueEnd) {
    int end = start + Math.min(valueEnd - start, maxBoundBytes + 1);
    boolean isMinimum =
        !hasValues || Arrays.compareUnsigned(bytes, start, end, minimum, 0, minimum.length) < 0;
    boolean isMaximum =
        !hasValues || Arrays.compareUnsigned(bytes, start, end, maximum, 0, maximum.length) > 0;
    if (isMinimum || isMaximum) {
      byte[] value = Arrays.copyOfRange(bytes, start, end);
      minimum = isMinimum ? value : minimum;
      maximum = isMaximum ? value : maximum;
      hasValues = true;
      areKeysStale = true;
    } else if (areKeysStale) {
      // Not at each new bound, which every value of a sorted column is.
      computeKeys();
    }
  }

  private void computeKeys() {
    int mismatch = Arrays.mismatch(minimum, maximum);
    prefixLength = mismatch < 0 ? minimum.length : mismatch;
    byte[] lower = Arrays.copyOf(minimum, prefixLength + Long.BYTES);
    byte[] upper = Arrays.copyOf(maximum, prefixLength + Long.BYTES);
    prefixWords = new long[prefixLength / Long.BYTES + 1];
    Arrays.setAll(prefixWords, i -> LittleEndian.getLong(lower, i * Long.BYTES));
    minimumKey = readSortKey(lower, prefixLength, Long.BYTES);
    maximumKey = readSortKey(upper, prefixLength, Long.BYTES);
    areKeysStale = false;
  }

  /** Returns a signed number that orders the first 7 of {@code length} bytes. */
  private static long readSortKey(byte[] bytes, int offset, int length) {
    long mask = (1L << (8 * Math.min(length, Long.BYTES - 1))) - 1;
    return Long.reverseBytes(LittleEndian.getLong(bytes, offset) & mask) ^ Long.MIN_VALUE;
  }

  private @Nullable Literal truncateValue(byte[] value) {
    int length = Math.min(value.length, maxBoundBytes);
    while (type.kind() == TypeKind.STRING
        && length > 0
        && length < value.length
        && (value[length] & 0xC0) == 0x80) {
      length--;
    }
    return LiteralOrder.convertValue(
        type, new BytesColumn(1, value, new int[] {0, length}, null), 0);
  }

  /** Returns a bound of at most {@code length} characters or bytes, or null if there is none. */
  static @Nullable Literal truncateBound(Literal bound, int length, boolean isUpper) {
    int[] units = getUnits(bound);
    if (units.length <= length) {
      return bound;
    }
    Literal prefix = createLiteral(bound.type(), units, length);
    return isUpper ? incrementPrefix(prefix) : prefix;
  }

  /** Returns the code points of a string, or the bytes of a binary. */
  private static int[] getUnits(Literal value) {
    String text = Objects.requireNonNull(value.value());
    return (value.type().kind() == TypeKind.STRING
            ? text
            : new String(HexFormat.of().parseHex(text), StandardCharsets.ISO_8859_1))
        .codePoints()
        .toArray();
  }

  private static Literal createLiteral(DataType type, int[] units, int length) {
    String text = new String(units, 0, length);
    return JavaValues.createLiteral(
        type, type.kind() == TypeKind.STRING ? text : text.getBytes(StandardCharsets.ISO_8859_1));
  }

  /** Returns a value above all that start with {@code prefix}, or null if there is none. */
  private static @Nullable Literal incrementPrefix(Literal prefix) {
    boolean isString = prefix.type().kind() == TypeKind.STRING;
    int[] units = getUnits(prefix);
    for (int i = units.length - 1; i >= 0; i--) {
      if (units[i] < (isString ? Character.MAX_CODE_POINT : 0xFF)) {
        units[i] =
            units[i] + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : units[i] + 1;
        return createLiteral(prefix.type(), units, i + 1);
      }
    }
    return null;
  }
}
