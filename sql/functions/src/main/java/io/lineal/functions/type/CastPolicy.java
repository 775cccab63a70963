package io.lineal.functions.type;

import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.util.stream.IntStream;

/**
 * Restricts the implicit casts of a parameter for which Spark inserts few or none. What a policy
 * permits beyond Spark keeps the value or fails the job.
 */
public enum CastPolicy {
  /** For a parameter that Spark never casts to. */
  LOSSLESS,

  /**
   * Also permits Spark's promotions of an integer to floating point and of a date or local time to
   * a timestamp.
   */
  PROMOTION;

  /** Returns whether an argument of type {@code source} may be cast to {@code target}. */
  public boolean permitsCast(DataType source, DataType target) {
    // Both conversions validate their input: '1.5' is no integer, and X'A9' is no text.
    return (source.kind() == TypeKind.STRING && target.isIntegral())
        || (source.kind() == TypeKind.BINARY && target.kind() == TypeKind.STRING)
        || permitsWithoutParsing(source, target);
  }

  /** Like {@link #permitsCast}, for a value that is stored, where {@code '007'} is not 7. */
  public boolean permitsWithoutParsing(DataType source, DataType target) {
    if (source.equals(target) || source.kind() == TypeKind.NULL) {
      return true;
    }
    if (TypeCoercion.haveSameShape(source, target)) {
      return IntStream.range(0, source.children().size())
          .allMatch(
              i ->
                  permitsWithoutParsing(
                      source.children().get(i).type(), target.children().get(i).type()));
    }
    if (isExactNumber(source) && isExactNumber(target)) {
      // An overflow fails the cast, so only fraction digits can be lost silently.
      return target.scale() >= source.scale();
    }
    if (source.isIntegral() && target.isFloatingPoint()) {
      return this == PROMOTION
          || (target.kind() == TypeKind.DOUBLE && source.kind() != TypeKind.BIGINT);
    }
    boolean isWidened =
        source.isFloatingPoint()
            || TypeCoercion.isInterval(source)
            || (this == PROMOTION && TypeCoercion.isDateTime(source));
    return isWidened && target.equals(TypeCoercion.findCommonType(source, target));
  }

  private static boolean isExactNumber(DataType type) {
    return type.isIntegral() || type.kind() == TypeKind.DECIMAL;
  }
}
