package io.lineal.table.iceberg;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.time.Dates;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.iceberg.types.Conversions;
import org.apache.iceberg.types.Type;
import org.apache.iceberg.types.Types;
import org.apache.iceberg.util.ByteBuffers;
import org.jspecify.annotations.Nullable;

/** Converts between literals and the values of Iceberg partitions and bounds. */
public final class IcebergValues {
  private IcebergValues() {}

  public static @Nullable Object convertLiteral(Expression.Literal literal) {
    Object value = JavaValues.getValue(literal);
    if (value == null) {
      return null;
    }
    return switch (literal.type().kind()) {
      case TINYINT, SMALLINT, INT, DATE -> Integer.valueOf(literal.value());
      case TIMESTAMP, TIMESTAMP_NTZ -> Long.valueOf(literal.value());
      case FLOAT -> ((Double) value).floatValue();
      case BINARY -> ByteBuffer.wrap((byte[]) value);
      default -> value;
    };
  }

  public static Expression.Literal createLiteral(DataType type, @Nullable Object value) {
    return switch (value) {
      case null -> new Expression.Literal(null, type);
      case Integer _, Long _ -> new Expression.Literal(value.toString(), type);
      case CharSequence text -> new Expression.Literal(text.toString(), type);
      case ByteBuffer bytes -> JavaValues.createLiteral(type, ByteBuffers.toByteArray(bytes));
      default -> JavaValues.createLiteral(type, value);
    };
  }

  /** Returns null for a missing bound, and for a string that was truncated inside a character. */
  public static Expression.@Nullable Literal decodeBound(
      DataType type, Type storedType, @Nullable ByteBuffer bound) {
    if (bound == null) {
      return null;
    }
    if (type.kind() == TypeKind.STRING) {
      String text = StandardCharsets.UTF_8.decode(bound.duplicate()).toString();
      return text.indexOf('\uFFFD') < 0 ? new Expression.Literal(text, type) : null;
    }
    if (type.kind() == TypeKind.TIMESTAMP_NTZ && bound.remaining() == Integer.BYTES) {
      // The column was a date when the file was written. Iceberg would return its days as
      // microseconds.
      int epochDay = Conversions.fromByteBuffer(Types.DateType.get(), bound);
      return createLiteral(type, Math.multiplyExact(Dates.MICROS_PER_DAY, epochDay));
    }
    return createLiteral(type, Conversions.fromByteBuffer(storedType, bound));
  }
}
