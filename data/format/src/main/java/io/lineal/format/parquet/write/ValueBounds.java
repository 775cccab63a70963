package io.lineal.format.parquet.write;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import io.lineal.format.pruning.LiteralOrder;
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
 * Bounds of the values other than NULL and NaN, where -0.0 is less than 0.0.
 *
 * @param lower null if there is no such value or the bound is unknown
 */
record ValueBounds(
    boolean hasValues, @Nullable Literal lower, @Nullable Literal upper, long nanCount) {
  static final ValueBounds EMPTY = new ValueBounds(false, null, null, 0);

  /** As in parquet-java, a footer omits longer bounds. */
  private static final int MAX_FOOTER_BOUND_BYTES = 4096;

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
      // The format requires that a bound of zero covers both of its signs.
      statistics
          .setMin_value(encodeBound(element, replaceZero(lower, -0.0)))
          .setMax_value(encodeBound(element, replaceZero(upper, 0.0)));
      boolean isExact = lower.type().getLayout() != Layout.BYTES && !lower.type().isFloatingPoint();
      statistics.setIs_min_value_exact(isExact).setIs_max_value_exact(isExact);
      if (statistics.getMin_value().length + statistics.getMax_value().length
          > MAX_FOOTER_BOUND_BYTES) {
        return new Statistics().setNull_count(nullCount);
      }
    }
    return statistics;
  }

  /**
   * Returns null for -0.0. Spark answers {@code max} from a manifest's bound, so 0.0 would be a
   * wrong value, and with -0.0 it would skip the file for {@code x = 0}.
   */
  @Nullable Literal findManifestUpperBound() {
    boolean isNegativeZero =
        upper != null
            && upper.type().isFloatingPoint()
            && Double.compare(getDouble(upper), -0.0) == 0;
    return isNegativeZero ? null : upper;
  }

  private static Literal replaceZero(Literal bound, double zero) {
    return bound.type().isFloatingPoint() && getDouble(bound) == 0
        ? JavaValues.createLiteral(bound.type(), zero)
        : bound;
  }

  private static double getDouble(Literal bound) {
    return Double.longBitsToDouble(Long.parseLong(Objects.requireNonNull(bound.value())));
  }

  private static @Nullable Literal selectBound(
      @Nullable Literal left, @Nullable Literal right, int sign) {
    if (left == null || right == null) {
      return null;
    }
    int order =
        left.type().isFloatingPoint()
            ? Double.compare(getDouble(left), getDouble(right))
            : LiteralOrder.compareValues(left, right);
    return Integer.signum(order) == sign ? left : right;
  }

  private static byte[] encodeBound(SchemaElement element, Literal bound) {
    String text = Objects.requireNonNull(bound.value());
    ByteBuffer bytes = ByteBuffer.allocate(2 * Long.BYTES).order(ByteOrder.LITTLE_ENDIAN);
    return switch (element.getType()) {
      case BOOLEAN -> new byte[] {Byte.parseByte(text)};
      case INT32 -> Arrays.copyOf(bytes.putInt(Integer.parseInt(text)).array(), Integer.BYTES);
      case FLOAT -> Arrays.copyOf(bytes.putFloat((float) getDouble(bound)).array(), Float.BYTES);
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
