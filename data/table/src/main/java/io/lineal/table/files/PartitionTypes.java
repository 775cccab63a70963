package io.lineal.table.files;

import io.lineal.core.file.SchemaGuesses.MixedText;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import io.lineal.format.schema.TextProfile;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.format.DateTimeFormatter;
import java.time.format.ResolverStyle;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Infers the type of a partition column from its directories' values, by Spark's rules. */
final class PartitionTypes {
  private static final int INT_PRECISION = 10;
  private static final int BIGINT_PRECISION = 20;

  /** Spark infers no TIMESTAMP from a {@code T}, an offset or several fractional digits. */
  private static final DateTimeFormatter TIMESTAMP_FORMAT =
      DateTimeFormatter.ofPattern("uuuu-MM-dd HH:mm:ss[.S]", Locale.ROOT)
          .withResolverStyle(ResolverStyle.STRICT);

  /** Spark reads {@code window=7d} as the Java literal 7.0. Here it keeps its text. */
  private static final Pattern JAVA_LITERAL = Pattern.compile("(?i).*[fd]\\s*|.*x.*");

  private PartitionTypes() {}

  /** Returns the narrowest type that holds all {@code values}, none of which denotes NULL. */
  static DataType inferType(List<String> values) {
    return values.stream()
        .map(PartitionTypes::inferValueType)
        .reduce(PartitionTypes::widenTypes)
        .orElse(DataType.STRING);
  }

  /** Returns null unless most {@code values} of the STRING column are numbers or dates. */
  static @Nullable MixedText findMixedText(String columnName, List<String> values) {
    TextProfile profile = new TextProfile();
    for (String value : values) {
      if (isTypedInSpark(value)) {
        profile.addTypedValue(value);
      } else {
        profile.addValue(value);
      }
    }
    if (!profile.isMostlyTyped() || values.stream().noneMatch(PartitionTypes::isTypedInSpark)) {
      return null;
    }
    return profile.createMixedText(
        findConflictingValue(values),
        "Declare the type of %s in the option schema, or set the option partitions=string to use text order"
            .formatted(columnName));
  }

  /** Returns whether a number of {@code type} prints differently, as for 007 or 1.10. */
  static boolean changesText(String value, DataType type) {
    return type.isNumeric()
        && !value.equals(
            type.isFloatingPoint()
                ? Double.valueOf(value).toString()
                : new BigDecimal(value).toPlainString());
  }

  /** Returns the first value that does not fit the type of the values before it. */
  private static String findConflictingValue(List<String> values) {
    DataType type = inferValueType(values.getFirst());
    for (String value : values) {
      type = widenTypes(type, inferValueType(value));
      if (type.equals(DataType.STRING)) {
        return value;
      }
    }
    DataType commonType = type;
    return values.stream()
        .filter(value -> changesText(value, commonType))
        .findFirst()
        .orElse(values.getFirst());
  }

  private static boolean isTypedInSpark(String value) {
    return !inferValueType(value).equals(DataType.STRING) || canParse(value, Double::valueOf);
  }

  private static DataType inferValueType(String value) {
    if (canParse(value, Integer::valueOf)) {
      return DataType.INT;
    } else if (canParse(value, Long::valueOf)) {
      return DataType.BIGINT;
    } else if (canParse(value, Double::valueOf)) {
      return JAVA_LITERAL.matcher(value).matches() ? DataType.STRING : inferWideNumberType(value);
    } else if (canParse(value, LocalDate::parse)) {
      return DataType.DATE;
    }
    return canParse(value, TIMESTAMP_FORMAT::parse) ? DataType.TIMESTAMP : DataType.STRING;
  }

  /** A number without fractional digits, such as 1E10, is a DECIMAL if it fits one. */
  private static DataType inferWideNumberType(String value) {
    if (canParse(value, BigDecimal::new)) {
      BigDecimal number = new BigDecimal(value);
      long precision = (long) number.precision() - number.scale();
      if (number.scale() <= 0 && precision <= DataType.MAX_DECIMAL_PRECISION) {
        return DataType.createDecimal((int) precision, 0);
      }
    }
    return DataType.DOUBLE;
  }

  /** A DOUBLE could round a BIGINT or DECIMAL, so those mixtures are STRING. */
  private static DataType widenTypes(DataType left, DataType right) {
    Set<TypeKind> kinds = EnumSet.of(left.kind(), right.kind());
    if (left.equals(right)) {
      return left;
    } else if (kinds.equals(Set.of(TypeKind.INT, TypeKind.BIGINT))) {
      return DataType.BIGINT;
    } else if (kinds.equals(Set.of(TypeKind.INT, TypeKind.DOUBLE))) {
      return DataType.DOUBLE;
    } else if (kinds.equals(Set.of(TypeKind.DATE, TypeKind.TIMESTAMP))) {
      return DataType.TIMESTAMP;
    }
    return Set.of(TypeKind.INT, TypeKind.BIGINT, TypeKind.DECIMAL).containsAll(kinds)
        ? DataType.createDecimal(Math.max(getPrecision(left), getPrecision(right)), 0)
        : DataType.STRING;
  }

  private static boolean canParse(String value, Function<String, ?> parser) {
    try {
      return parser.apply(value) != null;
    } catch (NumberFormatException | DateTimeException e) {
      return false;
    }
  }

  private static int getPrecision(DataType type) {
    return switch (type.kind()) {
      case INT -> INT_PRECISION;
      case BIGINT -> BIGINT_PRECISION;
      default -> type.precision();
    };
  }
}
