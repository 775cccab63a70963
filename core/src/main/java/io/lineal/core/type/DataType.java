package io.lineal.core.type;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A SQL type.
 *
 * @param precision of a DECIMAL; for an interval, a bit mask of the fields that its range omits
 * @param children the element of an ARRAY, the entry of a MAP or the fields of a STRUCT
 */
public record DataType(TypeKind kind, int precision, int scale, List<Field> children) {
  public static final int MAX_SHORT_DECIMAL_PRECISION = 18;
  public static final int MAX_DECIMAL_PRECISION = 38;
  private static final int MAX_FIELD_COUNT = 100_000;

  public static final DataType NULL = createPrimitive(TypeKind.NULL);
  public static final DataType BOOLEAN = createPrimitive(TypeKind.BOOLEAN);
  public static final DataType TINYINT = createPrimitive(TypeKind.TINYINT);
  public static final DataType SMALLINT = createPrimitive(TypeKind.SMALLINT);
  public static final DataType INT = createPrimitive(TypeKind.INT);
  public static final DataType BIGINT = createPrimitive(TypeKind.BIGINT);
  public static final DataType FLOAT = createPrimitive(TypeKind.FLOAT);
  public static final DataType DOUBLE = createPrimitive(TypeKind.DOUBLE);
  public static final DataType DATE = createPrimitive(TypeKind.DATE);
  public static final DataType TIMESTAMP = createPrimitive(TypeKind.TIMESTAMP);
  public static final DataType TIMESTAMP_NTZ = createPrimitive(TypeKind.TIMESTAMP_NTZ);
  public static final DataType INTERVAL_DAY_TIME = createPrimitive(TypeKind.INTERVAL_DAY_TIME);
  public static final DataType INTERVAL_YEAR_MONTH = createPrimitive(TypeKind.INTERVAL_YEAR_MONTH);
  public static final DataType STRING = createPrimitive(TypeKind.STRING);
  public static final DataType BINARY = createPrimitive(TypeKind.BINARY);

  private static DataType createPrimitive(TypeKind kind) {
    return new DataType(kind, 0, 0, List.of());
  }

  public static DataType createDecimal(int precision, int scale) {
    if (precision < 1 || precision > MAX_DECIMAL_PRECISION || scale < 0 || scale > precision) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "DECIMAL(%d,%d) is invalid: precision must be 1 to 38 and scale 0 to precision"
              .formatted(precision, scale));
    }
    return new DataType(TypeKind.DECIMAL, precision, scale, List.of());
  }

  public static DataType createArray(DataType elementType) {
    return new DataType(TypeKind.ARRAY, 0, 0, List.of(new Field("element", elementType)));
  }

  public static DataType createStruct(List<Field> fields) {
    // A struct of two copies of a struct doubles the type, which a short script can repeat.
    long nodeCount = 0;
    for (Field field : fields) {
      nodeCount += field.type().countNodes();
      if (nodeCount > MAX_FIELD_COUNT) {
        throw new LinealException(
            ErrorCode.SQL_UNSUPPORTED,
            "A STRUCT has over %d fields, including nested ones".formatted(MAX_FIELD_COUNT));
      }
    }
    return new DataType(TypeKind.STRUCT, 0, 0, List.copyOf(fields));
  }

  /** Counts this type and all types nested in it. */
  public long countNodes() {
    long count = 1;
    for (Field child : children) {
      count += child.type().countNodes();
    }
    return count;
  }

  public static DataType createMap(DataType keyType, DataType valueType) {
    DataType entry =
        createStruct(List.of(new Field("key", keyType), new Field("value", valueType)));
    return new DataType(TypeKind.MAP, 0, 0, List.of(new Field("key_value", entry)));
  }

  public DataType getKeyType() {
    return getElementType().children.getFirst().type();
  }

  public DataType getValueType() {
    return getElementType().children.getLast().type();
  }

  /** Returns the element of an ARRAY, or the key and value struct of a MAP. */
  public DataType getElementType() {
    return children.getFirst().type();
  }

  public Layout getLayout() {
    return switch (kind) {
      case STRING, BINARY -> Layout.BYTES;
      case ARRAY, MAP -> Layout.ARRAY;
      case STRUCT -> Layout.STRUCT;
      case DECIMAL -> precision > MAX_SHORT_DECIMAL_PRECISION ? Layout.INT128 : Layout.LONG;
      default -> Layout.LONG;
    };
  }

  public boolean isIntegral() {
    return kind == TypeKind.TINYINT
        || kind == TypeKind.SMALLINT
        || kind == TypeKind.INT
        || kind == TypeKind.BIGINT;
  }

  public boolean containsFloatingPoint() {
    return isFloatingPoint()
        || (!children.isEmpty()
            && children.stream().anyMatch(child -> child.type().containsFloatingPoint()));
  }

  public boolean isFloatingPoint() {
    return kind == TypeKind.FLOAT || kind == TypeKind.DOUBLE;
  }

  public boolean isNumeric() {
    return isIntegral() || isFloatingPoint() || kind == TypeKind.DECIMAL;
  }

  @Override
  public String toString() {
    return switch (kind) {
      case DECIMAL -> "DECIMAL(" + precision + "," + scale + ")";
      case ARRAY -> "ARRAY<" + getElementType() + ">";
      case STRUCT ->
          children.stream()
              .map(field -> field.name() + ": " + field.type())
              .collect(Collectors.joining(", ", "STRUCT<", ">"));
      case MAP -> "MAP<" + getKeyType() + ", " + getValueType() + ">";
      case INTERVAL_DAY_TIME, INTERVAL_YEAR_MONTH ->
          precision == 0 ? kind.name() : "INTERVAL " + IntervalField.formatRange(this);
      default -> kind.name();
    };
  }
}
