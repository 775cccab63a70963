package io.lineal.format.parquet.write;

import io.lineal.core.column.Int128Column;
import io.lineal.core.column.JavaValues;
import io.lineal.core.plan.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.format.pruning.Literals;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.Objects;
import org.apache.parquet.format.SchemaElement;
import org.apache.parquet.format.Statistics;
import org.jspecify.annotations.Nullable;

/**
 * Bounds of the values other than NULL and NaN.
 *
 * @param lower null if there is no such value or the bound is unknown
 */
record ValueBounds(
    boolean hasValues, @Nullable Literal lower, @Nullable Literal upper, long nanCount) {
  static final ValueBounds EMPTY = new ValueBounds(false, null, null, 0);

  static ValueBounds measureLongs(DataType type, long[] values, int count) {
    if (type.isFloatingPoint()) {
      return measureDoubles(type, values, count);
    }
    long minimum = Long.MAX_VALUE;
    long maximum = Long.MIN_VALUE;
    for (int i = 0; i < count; i++) {
      minimum = Math.min(minimum, values[i]);
      maximum = Math.max(maximum, values[i]);
    }
    return count == 0
        ? EMPTY
        : new ValueBounds(
            true,
            new Literal(Long.toString(minimum), type),
            new Literal(Long.toString(maximum), type),
            0);
  }

  static ValueBounds measureInt128s(DataType type, Int128Column values) {
    int minimumRow = 0;
    int maximumRow = 0;
    for (int row = 1; row < values.rowCount(); row++) {
      minimumRow = isLess(values, row, minimumRow) ? row : minimumRow;
      maximumRow = isLess(values, maximumRow, row) ? row : maximumRow;
    }
    return values.rowCount() == 0
        ? EMPTY
        : new ValueBounds(
            true,
            Literals.convertValue(type, values, minimumRow),
            Literals.convertValue(type, values, maximumRow),
            0);
  }

  ValueBounds mergeBounds(ValueBounds other) {
    long totalNanCount = nanCount + other.nanCount;
    if (!hasValues || !other.hasValues) {
      ValueBounds known = hasValues ? this : other;
      return new ValueBounds(known.hasValues, known.lower, known.upper, totalNanCount);
    }
    return new ValueBounds(
        true,
        selectBound(lower, other.lower, -1),
        selectBound(upper, other.upper, 1),
        totalNanCount);
  }

  Statistics createStatistics(SchemaElement element, long nullCount) {
    Statistics statistics = new Statistics().setNull_count(nullCount);
    // Some readers would prune the rows of NaN, which SQL orders above the maximum.
    if (lower != null && upper != null && nanCount == 0) {
      statistics
          .setMin_value(encodeBound(element, lower))
          .setMax_value(encodeBound(element, upper));
      boolean isExact = lower.type().getLayout() != Layout.BYTES && !lower.type().isFloatingPoint();
      statistics.setIs_min_value_exact(isExact).setIs_max_value_exact(isExact);
    }
    return statistics;
  }

  private static ValueBounds measureDoubles(DataType type, long[] values, int count) {
    double minimum = Double.POSITIVE_INFINITY;
    double maximum = Double.NEGATIVE_INFINITY;
    int nanCount = 0;
    for (int i = 0; i < count; i++) {
      double value = Double.longBitsToDouble(values[i]);
      minimum = value < minimum ? value : minimum;
      maximum = value > maximum ? value : maximum;
      nanCount += Double.isNaN(value) ? 1 : 0;
    }
    if (nanCount == count) {
      return new ValueBounds(false, null, null, nanCount);
    }
    // The format requires that a bound of zero covers both of its signs.
    return new ValueBounds(
        true,
        JavaValues.createLiteral(type, minimum == 0 ? -0.0 : minimum),
        JavaValues.createLiteral(type, maximum == 0 ? 0.0 : maximum),
        nanCount);
  }

  private static boolean isLess(Int128Column values, int left, int right) {
    long[] highs = values.high();
    return highs[left] != highs[right]
        ? highs[left] < highs[right]
        : Long.compareUnsigned(values.low()[left], values.low()[right]) < 0;
  }

  private static @Nullable Literal selectBound(
      @Nullable Literal left, @Nullable Literal right, int sign) {
    if (left == null || right == null) {
      return null;
    }
    return Integer.signum(Literals.compareValues(left, right)) == sign ? left : right;
  }

  private static byte[] encodeBound(SchemaElement element, Literal bound) {
    String text = Objects.requireNonNull(bound.value());
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return switch (element.getType()) {
      case BOOLEAN -> new byte[] {Byte.parseByte(text)};
      case INT32 -> Arrays.copyOf(bytes.putInt(Integer.parseInt(text)).array(), Integer.BYTES);
      case FLOAT ->
          Arrays.copyOf(
              bytes.putFloat((float) Double.longBitsToDouble(Long.parseLong(text))).array(),
              Float.BYTES);
      case INT64, DOUBLE -> Arrays.copyOf(bytes.putLong(Long.parseLong(text)).array(), Long.BYTES);
      case BYTE_ARRAY ->
          bound.type().kind() == TypeKind.STRING
              ? text.getBytes(StandardCharsets.UTF_8)
              : HexFormat.of().parseHex(text);
      case FIXED_LEN_BYTE_ARRAY, INT96 -> {
        BigInteger value = new BigInteger(text);
        bytes
            .order(ByteOrder.BIG_ENDIAN)
            .putLong(value.shiftRight(Long.SIZE).longValue())
            .putLong(value.longValue());
        yield Arrays.copyOfRange(
            bytes.array(), bytes.capacity() - element.getType_length(), bytes.capacity());
      }
    };
  }
}
