package io.lineal.functions.type;

import io.lineal.core.expression.Expression;
import io.lineal.core.type.DataType;
import io.lineal.core.type.TypeKind;
import java.math.BigDecimal;
import java.util.List;

/** Spark's rules for the precision and scale of decimal results. */
public final class DecimalTypes {
  private static final int MAX_PRECISION = DataType.MAX_DECIMAL_PRECISION;
  private static final int MINIMUM_ADJUSTED_SCALE = 6;

  private DecimalTypes() {}

  /** Returns the decimal type that holds every value of an integral or decimal type. */
  public static DataType toDecimalType(DataType type) {
    return switch (type.kind()) {
      case DECIMAL -> type;
      case TINYINT -> DataType.createDecimal(3, 0);
      case SMALLINT -> DataType.createDecimal(5, 0);
      case BIGINT -> DataType.createDecimal(20, 0);
      default -> DataType.createDecimal(10, 0);
    };
  }

  /** An integer literal gets only the digits it has, which keeps the result's scale large. */
  public static DataType toDecimalType(Expression operand) {
    if (operand instanceof Expression.Literal(String digits, DataType type)
        && digits != null
        && type.isIntegral()
        && type.kind() != TypeKind.TINYINT) {
      return DataType.createDecimal(new BigDecimal(digits).precision(), 0);
    }
    return toDecimalType(operand.type());
  }

  /** An untyped NULL takes the type of the first decimal among {@code operands}. */
  public static DataType toDecimalType(List<Expression> operands, int index) {
    return operands.get(index).type().kind() == TypeKind.NULL
        ? operands.stream()
            .map(Expression::type)
            .filter(type -> type.kind() == TypeKind.DECIMAL)
            .findFirst()
            .orElseThrow()
        : toDecimalType(operands.get(index));
  }

  /** Past 38 digits it gives up fraction digits, never integer digits. */
  static DataType getCommonType(DataType left, DataType right) {
    int integerDigitCount = Math.max(countIntegerDigits(left), countIntegerDigits(right));
    int scale = Math.min(Math.max(left.scale(), right.scale()), MAX_PRECISION - integerDigitCount);
    return DataType.createDecimal(integerDigitCount + scale, scale);
  }

  public static DataType getSumType(DataType left, DataType right) {
    return createAdjusted(
        Math.max(countIntegerDigits(left), countIntegerDigits(right)) + 1,
        Math.max(left.scale(), right.scale()));
  }

  public static DataType getProductType(DataType left, DataType right) {
    return createAdjusted(
        countIntegerDigits(left) + countIntegerDigits(right) + 1, left.scale() + right.scale());
  }

  public static DataType getQuotientType(DataType left, DataType right) {
    return createAdjusted(
        countIntegerDigits(left) + right.scale(),
        Math.max(MINIMUM_ADJUSTED_SCALE, left.scale() + right.precision() + 1));
  }

  public static DataType getRemainderType(DataType left, DataType right) {
    return createAdjusted(
        Math.min(countIntegerDigits(left), countIntegerDigits(right)),
        Math.max(left.scale(), right.scale()));
  }

  public static DataType createBounded(int precision, int scale) {
    return DataType.createDecimal(
        Math.min(precision, MAX_PRECISION), Math.min(scale, MAX_PRECISION));
  }

  public static int countIntegerDigits(DataType type) {
    return type.precision() - type.scale();
  }

  private static DataType createAdjusted(int integerDigitCount, int scale) {
    if (integerDigitCount + scale <= MAX_PRECISION) {
      return DataType.createDecimal(integerDigitCount + scale, scale);
    }
    return DataType.createDecimal(
        MAX_PRECISION,
        Math.max(MAX_PRECISION - integerDigitCount, Math.min(scale, MINIMUM_ADJUSTED_SCALE)));
  }
}
