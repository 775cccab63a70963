package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.Transform;
import java.math.BigInteger;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Resolves a partition transform such as {@code days(ts)} or {@code bucket(16, id)}. */
final class TransformSyntax {
  private TransformSyntax() {}

  static PartitionField createField(Token name, List<String> source, @Nullable Token parameter) {
    Transform.Kind kind =
        switch (name.image.toLowerCase(Locale.ROOT)) {
          case "identity" -> Transform.Kind.IDENTITY;
          case "year", "years" -> Transform.Kind.YEAR;
          case "month", "months" -> Transform.Kind.MONTH;
          case "day", "days", "date" -> Transform.Kind.DAY;
          case "hour", "hours", "date_hour" -> Transform.Kind.HOUR;
          case "bucket" -> Transform.Kind.BUCKET;
          case "truncate" -> Transform.Kind.TRUNCATE;
          case "void" -> Transform.Kind.VOID;
          default ->
              throw ScriptParser.createError(
                  ErrorCode.SQL_INVALID,
                  name,
                  "Unknown partition transform %s; use years, months, days, hours, bucket or truncate"
                      .formatted(name.image));
        };
    boolean hasParameter = kind == Transform.Kind.BUCKET || kind == Transform.Kind.TRUNCATE;
    BigInteger value = parameter == null ? BigInteger.ZERO : new BigInteger(parameter.image);
    if (hasParameter
        ? value.signum() == 0 || value.bitLength() >= Integer.SIZE
        : parameter != null) {
      throw ScriptParser.createError(
          ErrorCode.SQL_INVALID,
          name,
          "Partition transform %s takes %s"
              .formatted(
                  name.image, hasParameter ? "a positive INT and a column" : "only a column"));
    }
    return new PartitionField(new Transform(kind, value.intValue()), List.copyOf(source));
  }
}
