package io.lineal.format.parquet.write;

import io.lineal.core.plan.Expression.Literal;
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
