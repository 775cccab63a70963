package io.lineal.functions.type;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.IntervalField;
import io.lineal.core.type.Layout;
import io.lineal.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Spark's ANSI rules for common types, implicit casts and explicit casts. */
public final class TypeCoercion {
  /** The cost of an implicit cast that cannot lose information or fail, or that parses a string. */
  public static final int MAX_WIDENING_COST = 6;

  public static final int NO_IMPLICIT_CAST = Integer.MAX_VALUE;

  /** So high that a BINARY overload beats a STRING one only if it needs no such cast. */
  private static final int TO_BINARY_COST = 1000;

  private TypeCoercion() {}

  public static @Nullable DataType findCommonType(DataType left, DataType right) {
    if (left.equals(right) || right.kind() == TypeKind.NULL) {
      return left;
    }
    if (left.kind() == TypeKind.NULL) {
      return right;
    }
    if (left.kind() == TypeKind.STRING || right.kind() == TypeKind.STRING) {
      return promoteString(left.kind() == TypeKind.STRING ? right : left);
    }
    if (left.isNumeric() && right.isNumeric()) {
      return findCommonNumericType(left, right);
    }
    if (isDateTime(left) && isDateTime(right)) {
      return left.kind() == TypeKind.TIMESTAMP || right.kind() == TypeKind.TIMESTAMP
          ? DataType.TIMESTAMP
          : DataType.TIMESTAMP_NTZ;
    }
    if (isInterval(left) && left.kind() == right.kind()) {
      return IntervalField.mergeTypes(left, right);
    }
    return haveSameShape(left, right) ? findCommonNestedType(left, right) : null;
  }

  /**
   * Returns the type of a result that takes its value from any of {@code types}, or null. They are
   * merged from left to right, as in Spark. Struct fields must have the same names.
   */
  public static @Nullable DataType findCommonType(List<DataType> types) {
    DataType common = findPositionalType(types);
    return common != null && types.stream().allMatch(type -> haveSameFieldNames(type, common))
        ? common
        : null;
  }

  /** Returns the common type, or null if there is none without converting a string. */
  public static @Nullable DataType findCommonTypeWithoutParsing(List<DataType> types) {
    DataType common = findCommonType(types);
    return common != null && types.stream().noneMatch(type -> convertsString(type, common))
        ? common
        : null;
  }

  /** Returns the type in which values are compared, matching struct fields by position. */
  public static @Nullable DataType findPositionalType(List<DataType> types) {
    DataType common = DataType.NULL;
    for (DataType type : types) {
      common = common == null ? null : findCommonType(common, type);
    }
    return common;
  }

  /** Beside a decimal, an integer literal takes no more integer digits than it has. */
  public static @Nullable DataType findComparisonType(Expression left, Expression right) {
    DataType common = findCommonType(left.type(), right.type());
    if (common != null && !canCompareAs(List.of(left.type(), right.type()), common)) {
      return null;
    }
    return common != null && common.kind() == TypeKind.DECIMAL
        ? DecimalTypes.getCommonType(
            DecimalTypes.toDecimalType(left), DecimalTypes.toDecimalType(right))
        : common;
  }

  /** Returns whether the casts of a comparison could make unequal numbers equal. */
  public static boolean roundsInComparison(Expression left, Expression right) {
    DataType common = findComparisonType(left, right);
    if (common == null || !(common.isNumeric() || isNested(common))) {
      return false;
    }
    // Beside a floating-point operand, a string literal can only denote such a number.
    boolean hasFloatingPoint = left.type().isFloatingPoint() || right.type().isFloatingPoint();
    return Stream.of(left, right)
        .filter(operand -> !CastPolicy.LOSSLESS.permitsCast(operand.type(), common))
        .anyMatch(
            operand ->
                !(operand instanceof Expression.Literal literal
                    && hasFloatingPoint
                    && fitsDouble(literal)));
  }

  private static boolean fitsDouble(Expression.Literal literal) {
    return !(JavaValues.getValue(literal) instanceof Number number)
        || new BigDecimal(number.toString()).compareTo(BigDecimal.valueOf(number.doubleValue()))
            == 0;
  }

  /**
   * Spark only promotes the elements of nested operands, and only if the field names match. Other
   * names permit lossless casts, unless matching by name and by position would disagree.
   */
  public static boolean canCompareAs(List<DataType> types, DataType common) {
    if (!isNested(common)) {
      return true;
    }
    CastPolicy policy = findCommonType(types) == null ? CastPolicy.LOSSLESS : CastPolicy.PROMOTION;
    return types.stream().allMatch(type -> policy.permitsCast(type, common))
        && (types.stream().allMatch(type -> differOnlyInNames(type, common))
            || types.stream().noneMatch(type -> hasMovedField(type, common)));
  }

  private static boolean differOnlyInNames(DataType left, DataType right) {
    return haveSameShape(left, right)
        ? IntStream.range(0, left.children().size())
            .allMatch(
                i ->
                    differOnlyInNames(
                        left.children().get(i).type(), right.children().get(i).type()))
        : left.equals(right) || left.kind() == TypeKind.NULL;
  }

  /** Returns whether a field's name has another position in {@code other}. */
  private static boolean hasMovedField(DataType type, DataType other) {
    for (int i = 0; i < type.children().size(); i++) {
      Field field = type.children().get(i);
      Field counterpart = other.children().get(i);
      if (hasMovedField(field.type(), counterpart.type())
          || (!field.name().equalsIgnoreCase(counterpart.name())
              && other.children().stream()
                  .anyMatch(each -> each.name().equalsIgnoreCase(field.name())))) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether {@code types} are two strings, or a string and an untyped NULL. */
  public static boolean areUntypedOperands(List<DataType> types) {
    return types.size() == 2 && DataType.STRING.equals(findCommonType(types.get(0), types.get(1)));
  }

  /** Ranks the implicit casts of an argument; the overload with the lowest sum is chosen. */
  public static int getImplicitCastCost(DataType source, DataType target) {
    if (source.equals(target)) {
      return 0;
    }
    if (target.kind() == TypeKind.BINARY
        && (source.kind() == TypeKind.STRING || source.kind() == TypeKind.NULL)) {
      return TO_BINARY_COST;
    }
    if (source.kind() == TypeKind.STRING) {
      boolean isPreferred = target.kind() == TypeKind.DOUBLE || target.kind() == TypeKind.TIMESTAMP;
      return isNested(target)
          ? NO_IMPLICIT_CAST
          : isPreferred ? 3 : target.isNumeric() ? 4 : MAX_WIDENING_COST;
    }
    if (target.equals(findCommonType(source, target))
        || (source.isIntegral() && target.kind() == TypeKind.DECIMAL)) {
      return 1;
    }
    if ((source.isNumeric() && target.isNumeric()) || (isDateTime(source) && isDateTime(target))) {
      return MAX_WIDENING_COST + 1;
    }
    if (haveSameShape(source, target)) {
      return IntStream.range(0, source.children().size())
          .map(
              i ->
                  getImplicitCastCost(
                      source.children().get(i).type(), target.children().get(i).type()))
          .max()
          .orElse(0);
    }
    return target.kind() == TypeKind.STRING && !isNested(source)
        ? MAX_WIDENING_COST + 2
        : NO_IMPLICIT_CAST;
  }

  public static boolean canCast(DataType source, DataType target) {
    if (source.equals(target)
        || source.kind() == TypeKind.NULL
        || target.kind() == TypeKind.STRING) {
      return true;
    }
    if (isNested(source) || isNested(target)) {
      return haveSameShape(source, target)
          && IntStream.range(0, source.children().size())
              .allMatch(
                  i -> canCast(source.children().get(i).type(), target.children().get(i).type()));
    }
    if (source.kind() == TypeKind.STRING) {
      return target.kind() != TypeKind.NULL;
    }

    return (source.isNumeric() && (target.isNumeric() || convertsWithNumbers(target)))
        || (convertsWithNumbers(source) && target.isNumeric())
        || (isDateTime(source) && isDateTime(target))
        || (isInterval(source)
            && (target.equals(findCommonType(source, target))
                || (target.isNumeric() && !target.isFloatingPoint())));
  }

  public static boolean isDateTime(DataType type) {
    return type.kind() == TypeKind.DATE
        || type.kind() == TypeKind.TIMESTAMP
        || type.kind() == TypeKind.TIMESTAMP_NTZ;
  }

  public static boolean isInterval(DataType type) {
    return type.kind() == TypeKind.INTERVAL_DAY_TIME || type.kind() == TypeKind.INTERVAL_YEAR_MONTH;
  }

  public static boolean isNested(DataType type) {
    return type.getLayout() == Layout.ARRAY || type.kind() == TypeKind.STRUCT;
  }

  /** Returns the width of an integral type. */
  public static int getBitCount(DataType type) {
    return switch (type.kind()) {
      case TINYINT -> Byte.SIZE;
      case SMALLINT -> Short.SIZE;
      case INT, DATE, INTERVAL_YEAR_MONTH -> Integer.SIZE;
      default -> Long.SIZE;
    };
  }

  public static boolean containsMap(DataType type) {
    return type.kind() == TypeKind.MAP
        || type.children().stream().anyMatch(field -> containsMap(field.type()));
  }

  /** Returns whether a cast to the common type {@code target} parses a string at any depth. */
  public static boolean convertsString(DataType source, DataType target) {
    return source.kind() == TypeKind.STRING
        ? target.kind() != TypeKind.STRING
        : IntStream.range(0, source.children().size())
            .anyMatch(
                i ->
                    convertsString(
                        source.children().get(i).type(), target.children().get(i).type()));
  }

  private static boolean haveSameFieldNames(DataType left, DataType right) {
    return IntStream.range(0, Math.min(left.children().size(), right.children().size()))
        .allMatch(
            i -> {
              Field field = left.children().get(i);
              Field other = right.children().get(i);
              return (left.kind() != TypeKind.STRUCT || field.name().equalsIgnoreCase(other.name()))
                  && haveSameFieldNames(field.type(), other.type());
            });
  }

  private static boolean convertsWithNumbers(DataType type) {
    return type.kind() == TypeKind.BOOLEAN || type.kind() == TypeKind.TIMESTAMP;
  }

  static boolean haveSameShape(DataType left, DataType right) {
    return isNested(left)
        && left.kind() == right.kind()
        && left.children().size() == right.children().size();
  }

  private static @Nullable DataType promoteString(DataType other) {
    if (other.isNumeric()) {
      return other.isIntegral() ? DataType.BIGINT : DataType.DOUBLE;
    }
    return isNested(other) || isInterval(other) ? null : other;
  }

  private static DataType findCommonNumericType(DataType left, DataType right) {
    if (left.isFloatingPoint() || right.isFloatingPoint()) {
      return DataType.DOUBLE;
    }
    if (left.isIntegral() && right.isIntegral()) {
      return getBitCount(left) > getBitCount(right) ? left : right;
    }
    return DecimalTypes.getCommonType(
        DecimalTypes.toDecimalType(left), DecimalTypes.toDecimalType(right));
  }

  private static @Nullable DataType findCommonNestedType(DataType left, DataType right) {
    List<Field> fields = new ArrayList<>();
    for (int i = 0; i < left.children().size(); i++) {
      DataType common =
          findCommonType(left.children().get(i).type(), right.children().get(i).type());
      if (common == null) {
        return null;
      }
      fields.add(new Field(left.children().get(i).name(), common));
    }
    DataType common = new DataType(left.kind(), 0, 0, List.copyOf(fields));
    // Parsing could make distinct keys, such as '7' and '007', equal.
    boolean parsesKeys =
        common.kind() == TypeKind.MAP
            && (convertsString(left.getKeyType(), common.getKeyType())
                || convertsString(right.getKeyType(), common.getKeyType()));
    return parsesKeys ? null : common;
  }
}
