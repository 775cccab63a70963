package io.lineal.planner.parser;

import io.lineal.core.column.ColumnBuilder;
import io.lineal.core.column.JavaValues;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.text.TypeParser;
import io.lineal.core.text.ValueParser;
import io.lineal.core.type.DataType;
import java.math.BigDecimal;
import java.nio.charset.StandardCharsets;
import java.time.ZoneOffset;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Converts tokens to literals and types by Spark SQL's rules. */
final class Literals {
  private static final Pattern SUFFIX = Pattern.compile("(.*?)(BD|[LSYDF]?)");
  private static final int MAX_EXPONENT = 400;
  private static final int TIMESTAMP_PRECISION = 6;

  private Literals() {}

  /** Returns whether {@code token} is the sign of a literal. A parameter can have its own sign. */
  static boolean isNegativeNumber(Token token) {
    return token.kind == SparkGrammarConstants.MINUS
        && Keywords.isNumber(token.next)
        && !token.next.image.startsWith("-");
  }

  static Syntax parseNumber(Token token, String text) {
    Matcher matcher = SUFFIX.matcher(text.toUpperCase(Locale.ROOT));
    try {
      if (!matcher.matches()) {
        throw new NumberFormatException();
      }
      String digits = matcher.group(1);
      BigDecimal value = new BigDecimal(digits);
      if (Math.abs((long) value.scale()) > MAX_EXPONENT) {
        throw new NumberFormatException();
      }
      // BigDecimal has no negative zero, so floating-point types parse the digits themselves.
      return switch (matcher.group(2)) {
        case "L" -> createConstant(DataType.BIGINT, value.longValueExact());
        case "S" -> createConstant(DataType.SMALLINT, value.shortValueExact());
        case "Y" -> createConstant(DataType.TINYINT, value.byteValueExact());
        case "D" -> createFloatingPoint(DataType.DOUBLE, Double.parseDouble(digits));
        case "F" -> createFloatingPoint(DataType.FLOAT, Float.parseFloat(digits));
        case "BD" -> createDecimal(value);
        default -> createUnsuffixed(digits, value);
      };
    } catch (ArithmeticException | NumberFormatException | LinealException e) {
      throw ScriptParser.createError(
          ErrorCode.SQL_INVALID,
          token,
          "The number " + text + " is malformed or out of range for its type");
    }
  }

  private static Syntax createUnsuffixed(String digits, BigDecimal value) {
    if (digits.contains("E")) {
      return createFloatingPoint(DataType.DOUBLE, Double.parseDouble(digits));
    }
    int bitLength = value.unscaledValue().bitLength();
    if (digits.contains(".") || bitLength >= Long.SIZE) {
      return createDecimal(value);
    }
    return createConstant(bitLength < Integer.SIZE ? DataType.INT : DataType.BIGINT, value);
  }

  private static Syntax createFloatingPoint(DataType type, double value) {
    if (Double.isInfinite(value)) {
      throw new NumberFormatException();
    }
    return createConstant(type, value);
  }

  private static Syntax createDecimal(BigDecimal value) {
    BigDecimal scaled = value.setScale(Math.max(value.scale(), 0));
    int precision = Math.max(scaled.precision(), scaled.scale());
    return createConstant(DataType.createDecimal(precision, scaled.scale()), scaled);
  }

  static Syntax createString(String value) {
    return createConstant(DataType.STRING, value);
  }

  static Syntax parseBinary(Token token) {
    String digits = token.image.substring(2, token.image.length() - 1);
    if (!digits.chars().allMatch(HexFormat::isHexDigit)) {
      throw ScriptParser.createSyntaxError(
          token, "a binary literal consists of hexadecimal digits");
    }
    return createConstant(
        DataType.BINARY, HexFormat.of().parseHex("0".repeat(digits.length() % 2) + digits));
  }

  static Syntax parseKeyword(Token token) {
    return token.kind == SparkGrammarConstants.NULL
        ? createConstant(DataType.NULL, null)
        : createConstant(DataType.BOOLEAN, token.kind == SparkGrammarConstants.TRUE);
  }

  /** Converts a literal such as {@code DATE '2026-12-01'} to a cast. */
  static Syntax parseTypedString(Token type, Token value) {
    DataType target = parseType(type, List.of());
    return switch (target.kind()) {
      case DATE, TIMESTAMP, TIMESTAMP_NTZ -> {
        byte[] text = value.image.getBytes(StandardCharsets.UTF_8);
        if (!ValueParser.create(target, ZoneOffset.UTC)
            .appendValue(text, 0, text.length, ColumnBuilder.create(target))) {
          throw ScriptParser.createError(
              ErrorCode.SQL_INVALID,
              value,
              "'%s' is not a valid %s".formatted(value.image, target));
        }
        yield new Syntax.Cast(
            new SyntaxNode(createString(value.image), ScriptParser.getParserPosition(value)),
            target,
            false);
      }
      case DECIMAL -> parseNumber(value, value.image + "BD");
      default ->
          throw ScriptParser.createSyntaxError(type, "use CAST to convert a string to " + target);
    };
  }

  static DataType parseType(Token name, List<Integer> parameters) {
    DataType simpleType = TypeParser.findSimpleType(name.image);
    if (simpleType != null) {
      boolean isTimestamp =
          simpleType.equals(DataType.TIMESTAMP) || simpleType.equals(DataType.TIMESTAMP_NTZ);
      checkParameters(
          parameters.isEmpty() || (isTimestamp && parameters.equals(List.of(TIMESTAMP_PRECISION))),
          name,
          isTimestamp ? "has precision 6 only" : "takes no parameter");
      return simpleType;
    }
    return switch (name.image.toLowerCase(Locale.ROOT)) {
      case "void" -> DataType.NULL;
      case "decimal", "dec", "numeric" -> parseDecimalType(name, parameters);
      case "string", "varchar", "char", "character" -> {
        // As in Spark, a cast neither pads nor truncates a string.
        boolean isString = ScriptParser.isWord(name, "STRING");
        checkParameters(
            parameters.size() <= (isString ? 0 : 1),
            name,
            isString ? "takes no parameter" : "takes only a length");
        yield DataType.STRING;
      }
      default ->
          throw ScriptParser.createError(
              ErrorCode.SQL_UNSUPPORTED, name, "Type " + name.image + " is not supported");
    };
  }

  private static void checkParameters(boolean supported, Token name, String rule) {
    if (!supported) {
      throw ScriptParser.createError(
          ErrorCode.SQL_UNSUPPORTED, name, "Type " + name.image + " " + rule);
    }
  }

  private static DataType parseDecimalType(Token name, List<Integer> parameters) {
    try {
      return DataType.createDecimal(
          parameters.isEmpty() ? 10 : parameters.getFirst(),
          parameters.size() < 2 ? 0 : parameters.get(1));
    } catch (LinealException e) {
      throw ScriptParser.createError(e.getCode(), name, String.valueOf(e.getMessage()));
    }
  }

  static Syntax createConstant(DataType type, @Nullable Object value) {
    return new Syntax.Constant(JavaValues.createLiteral(type, value));
  }
}
