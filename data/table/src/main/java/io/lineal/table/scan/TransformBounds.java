package io.lineal.table.scan;

import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.table.iceberg.IcebergValues;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.apache.iceberg.transforms.Transform;
import org.apache.iceberg.util.BinaryUtil;
import org.apache.iceberg.util.UnicodeUtil;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the values of {@code type} that a transform maps to a partition value; null is unknown.
 */
record TransformBounds(Transform<?, ?> transform, DataType type) {
  private static final Map<String, ChronoUnit> UNITS =
      Map.of(
          "year", ChronoUnit.YEARS,
          "month", ChronoUnit.MONTHS,
          "day", ChronoUnit.DAYS,
          "hour", ChronoUnit.HOURS);

  /** Returns the bucket count or the width. Iceberg's transform classes are not public. */
  static int getParameter(Transform<?, ?> transform) {
    return Integer.parseInt(transform.toString().replaceAll("\\D", ""));
  }

  @Nullable Literal findMinimum(Object lower, Object upper) {
    // In a column that was an INT, a value that wrapped around can lie between the two.
    boolean spansMaxInt =
        isTruncation()
            && lower instanceof Long first
            && upper instanceof Long last
            && first <= Integer.MAX_VALUE
            && last > Integer.MAX_VALUE - getParameter(transform);
    return spansMaxInt ? null : findBound(lower, false);
  }

  private boolean isTruncation() {
    return transform.toString().startsWith("truncate[");
  }

  @Nullable Literal findMaximum(Object value) {
    return findBound(value, true);
  }

  private @Nullable Literal findBound(Object value, boolean isMaximum) {
    ChronoUnit unit = UNITS.get(transform.toString());
    try {
      if (unit != null) {
        return findTimeBound(((Number) value).longValue(), unit, isMaximum);
      } else if (isTruncation()) {
        return findTruncatedBound(value, getParameter(transform), isMaximum);
      }
      return transform.isIdentity() ? IcebergValues.createLiteral(type, value) : null;
    } catch (ArithmeticException | DateTimeException _) {
      return null;
    }
  }

  private Literal findTimeBound(long unitCount, ChronoUnit unit, boolean isMaximum) {
    // Iceberg before 0.11 rounded times before 1970 up.
    long count = isMaximum ? unitCount + 1 : unitCount <= 0 ? unitCount - 1 : unitCount;
    LocalDateTime start = LocalDate.EPOCH.atStartOfDay().plus(count, unit);
    long ticks =
        type.kind() == TypeKind.DATE
            ? Math.toIntExact(start.toLocalDate().toEpochDay())
            : Dates.toMicros(start.toInstant(ZoneOffset.UTC));
    // Before 1970, Iceberg's Java library puts the time 0.999999 s into a unit in the previous one.
    long overlap = (type.kind() != TypeKind.DATE && ticks < 0) ? TimeUnit.SECONDS.toMicros(1) : 0;
    return IcebergValues.createLiteral(type, isMaximum ? ticks + overlap - 1 : ticks);
  }

  private @Nullable Literal findTruncatedBound(Object value, int width, boolean isMaximum) {
    Object bound =
        switch (value) {
          case BigDecimal decimal -> {
            BigDecimal maximum = decimal.add(BigDecimal.valueOf(width - 1, decimal.scale()));
            BigDecimal result = isMaximum ? maximum : decimal;
            yield result.precision() > type.precision() ? null : result;
          }
          case Number number -> {
            // The truncation of a value near the type's minimum wraps around to near its maximum.
            long maximum = Math.addExact(number.longValue(), width - 1);
            boolean mayHaveWrapped =
                number.longValue() % width != 0
                    || (type.kind() == TypeKind.INT && maximum > Integer.MAX_VALUE);
            yield mayHaveWrapped ? null : isMaximum ? maximum : number.longValue();
          }
          case CharSequence text when text.toString().indexOf('\uFFFD') >= 0 -> null;
          case CharSequence text ->
              !isMaximum || text.codePoints().count() < width
                  ? text
                  : UnicodeUtil.truncateStringMax(text + "x", width);
          case ByteBuffer bytes ->
              !isMaximum || bytes.remaining() < width
                  ? bytes
                  : BinaryUtil.truncateBinaryMax(
                      ByteBuffer.allocate(bytes.remaining() + 1).put(bytes.duplicate()).clear(),
                      width);
          default -> null;
        };
    return bound == null ? null : IcebergValues.createLiteral(type, bound);
  }
}
