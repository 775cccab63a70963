package io.lineal.format.parquet.write;

import io.lineal.core.codec.LittleEndian;
import io.lineal.core.column.BytesColumn;
import io.lineal.core.column.JavaValues;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.pruning.Literals;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Tracks the bounds of strings or binaries, truncated so that footers and manifests stay small. */
final class BytesBounds {
  private static final int MAX_BOUND_BYTES = 64;

  private final DataType type;
  private boolean hasValues;

  /** The extreme values, cut after one byte more than a bound can have. */
  private byte[] minimum = new byte[0];

  private byte[] maximum = new byte[0];

  BytesBounds(DataType type) {
    this.type = type;
  }

  void addValues(BytesColumn values) {
    byte[] bytes = values.bytes();
    int[] offsets = values.offsets();
    for (int i = 0; i < values.rowCount(); i++) {
      int start = offsets[i];
      int end = start + Math.min(offsets[i + 1] - start, MAX_BOUND_BYTES + 1);
      if (!hasValues || compareBytes(bytes, start, end, minimum) < 0) {
        minimum = Arrays.copyOfRange(bytes, start, end);
      }
      if (!hasValues || compareBytes(bytes, start, end, maximum) > 0) {
        maximum = Arrays.copyOfRange(bytes, start, end);
      }
      hasValues = true;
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
        upper != null && maximum.length > MAX_BOUND_BYTES ? incrementPrefix(upper) : upper,
        0);
  }

  /**
   * Compares words inline: for short values the call to the JDK's vectorized routine costs more.
   */
  private static int compareBytes(byte[] bytes, int start, int end, byte[] bound) {
    int wordsEnd = Math.min(end - start, bound.length) - Long.BYTES;
    int index = 0;
    for (; index <= wordsEnd; index += Long.BYTES) {
      long left = LittleEndian.getLong(bytes, start + index);
      long right = LittleEndian.getLong(bound, index);
      if (left != right) {
        return Long.compareUnsigned(Long.reverseBytes(left), Long.reverseBytes(right));
      }
    }
    return Arrays.compareUnsigned(bytes, start + index, end, bound, index, bound.length);
  }

  private @Nullable Literal truncateValue(byte[] value) {
    int length = Math.min(value.length, MAX_BOUND_BYTES);
    while (type.kind() == TypeKind.STRING
        && length > 0
        && length < value.length
        && (value[length] & 0xC0) == 0x80) {
      length--;
    }
    return Literals.convertValue(type, new BytesColumn(1, value, new int[] {0, length}, null), 0);
  }

  /** Returns a value above all that start with {@code prefix}, or null if there is none. */
  private @Nullable Literal incrementPrefix(Literal prefix) {
    String text = Objects.requireNonNull(prefix.value());
    boolean isString = type.kind() == TypeKind.STRING;
    int[] units =
        (isString ? text : new String(HexFormat.of().parseHex(text), StandardCharsets.ISO_8859_1))
            .codePoints()
            .toArray();
    for (int i = units.length - 1; i >= 0; i--) {
      if (units[i] < (isString ? Character.MAX_CODE_POINT : 0xFF)) {
        units[i] =
            units[i] + 1 == Character.MIN_SURROGATE ? Character.MAX_SURROGATE + 1 : units[i] + 1;
        String bound = new String(units, 0, i + 1);
        return JavaValues.createLiteral(
            type, isString ? bound : bound.getBytes(StandardCharsets.ISO_8859_1));
      }
    }
    return null;
  }
}
