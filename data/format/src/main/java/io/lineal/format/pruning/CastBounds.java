package io.lineal.format.pruning;

import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Carries bounds through the casts that keep the order of values. */
final class CastBounds {
  private static final Set<TypeKind> TEMPORAL_KINDS =
      EnumSet.of(TypeKind.DATE, TypeKind.TIMESTAMP, TypeKind.TIMESTAMP_NTZ);

  /** The largest offset of any time zone. Allowing for it makes the bounds valid in every zone. */
  private static final long MAX_ZONE_OFFSET_MICROS = Duration.ofHours(18).toNanos() / 1000;

  private CastBounds() {}

  /** Returns bounds that {@link LiteralOrder} can compare with values of {@code target}. */
  static ColumnBounds convertBounds(ColumnBounds bounds, DataType source, DataType target) {
    if (isExactNumeric(source) && isExactNumeric(target) && target.scale() >= source.scale()) {
      return bounds;
    }
    if (source.equals(DataType.FLOAT) && target.equals(DataType.DOUBLE)) {
      return bounds;
    }
    if (!TEMPORAL_KINDS.contains(source.kind()) || !TEMPORAL_KINDS.contains(target.kind())) {
      return ColumnBounds.UNKNOWN;
    }
    long margin =
        source.kind() == TypeKind.TIMESTAMP || target.kind() == TypeKind.TIMESTAMP
            ? MAX_ZONE_OFFSET_MICROS
            : 0;
    return new ColumnBounds(
        convertTemporal(bounds.minimum(), -margin, target),
        convertTemporal(bounds.maximum(), margin, target),
        bounds.mayHaveNulls(),
        bounds.mayHaveValues());
  }

  private static @Nullable Literal convertTemporal(
      @Nullable Literal bound, long marginMicros, DataType target) {
    if (bound == null) {
      return null;
    }
    try {
      long micros =
          Math.multiplyExact(
              Long.parseLong(Objects.requireNonNull(bound.value())), getUnitMicros(bound.type()));
      return new Literal(
          Long.toString(Math.floorDiv(Math.addExact(micros, marginMicros), getUnitMicros(target))),
          target);
    } catch (ArithmeticException e) {
      // Some writers store infinity as the largest integer.
      return null;
    }
  }

  private static long getUnitMicros(DataType type) {
    return type.kind() == TypeKind.DATE ? Dates.MICROS_PER_DAY : 1;
  }

  private static boolean isExactNumeric(DataType type) {
    return type.isNumeric() && !type.isFloatingPoint();
  }
}
