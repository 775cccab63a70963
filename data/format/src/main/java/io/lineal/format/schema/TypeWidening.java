package io.lineal.format.schema;

import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The lossless conversions between the types that different files of a table give one column. */
public final class TypeWidening {
  private TypeWidening() {}

  /**
   * Returns whether every value of the primitive type {@code source} is a value of {@code target}.
   */
  public static boolean canWiden(DataType source, DataType target) {
    if (source.equals(target) || source.kind() == TypeKind.NULL) {
      return true;
    }
    boolean isExact = source.isIntegral() || source.kind() == TypeKind.DECIMAL;
    return switch (target.kind()) {
      case SMALLINT, INT, BIGINT ->
          source.isIntegral() && getIntegerDigits(source) <= getIntegerDigits(target);
      case DECIMAL ->
          isExact
              && source.scale() <= target.scale()
              && getIntegerDigits(source) <= getIntegerDigits(target);
      case DOUBLE ->
          source.kind() == TypeKind.FLOAT
              || (source.isIntegral() && source.kind() != TypeKind.BIGINT);
      case TIMESTAMP_NTZ -> source.kind() == TypeKind.DATE;
      case TIMESTAMP -> source.kind() == TypeKind.TIMESTAMP_NTZ;
      case BINARY -> source.kind() == TypeKind.STRING;
      default -> false;
    };
  }

  /** Returns the narrowest type to which both widen, or null if there is none. */
  public static @Nullable DataType findCommonType(DataType left, DataType right) {
    if (canWiden(right, left)) {
      return left;
    }
    if (canWiden(left, right)) {
      return right;
    }
    if (left.getLayout() == Layout.ARRAY && right.kind() == left.kind()) {
      DataType element = findCommonType(left.getElementType(), right.getElementType());
      return element == null
          ? null
          : new DataType(
              left.kind(), 0, 0, List.of(new Field(left.children().getFirst().name(), element)));
    }
    if (left.kind() == TypeKind.STRUCT && right.kind() == TypeKind.STRUCT) {
      List<Field> fields = new ArrayList<>(left.children());
      return mergeFields(fields, right.children()) == null ? DataType.createStruct(fields) : null;
    }
    if (!left.isNumeric() || !right.isNumeric()) {
      return null;
    }
    if (left.isFloatingPoint() || right.isFloatingPoint()) {
      return canWiden(left, DataType.DOUBLE) && canWiden(right, DataType.DOUBLE)
          ? DataType.DOUBLE
          : null;
    }
    int scale = Math.max(left.scale(), right.scale());
    int precision = scale + Math.max(getIntegerDigits(left), getIntegerDigits(right));
    return precision > DataType.MAX_DECIMAL_PRECISION
        ? null
        : DataType.createDecimal(precision, scale);
  }

  /**
   * For each of {@code additions}, widens the field of the same name or appends it. Returns the
   * first one whose type conflicts, or null.
   */
  public static @Nullable Field mergeFields(List<Field> fields, List<Field> additions) {
    Map<String, Integer> indexes = FieldNames.indexFields(fields);
    for (Field field : additions) {
      Integer index = indexes.putIfAbsent(field.name(), fields.size());
      if (index == null) {
        fields.add(field);
        continue;
      }
      DataType type = findCommonType(fields.get(index).type(), field.type());
      if (type == null) {
        return field;
      }
      fields.set(index, new Field(fields.get(index).name(), type));
    }
    return null;
  }

  private static int getIntegerDigits(DataType type) {
    return switch (type.kind()) {
      case TINYINT -> 3;
      case SMALLINT -> 5;
      case INT -> 10;
      case BIGINT -> 19;
      default -> type.precision() - type.scale();
    };
  }
}
