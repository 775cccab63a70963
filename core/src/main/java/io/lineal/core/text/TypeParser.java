package io.lineal.core.text;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.IntervalField;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Parses types and schemas in Spark's DDL syntax. Malformed text raises SQL_INVALID. */
public final class TypeParser {
  private static final int MAX_NESTING_DEPTH = 100;
  private static final Pattern INTERVAL_END = Pattern.compile("(?i)\\s+to\\s+(\\w+)");

  private final String text;
  private int position;

  private TypeParser(String text) {
    this.text = text;
  }

  /** Parses a type such as {@code array<struct<id: bigint, price: decimal(10,2)>>}. */
  public static DataType parseType(String text) {
    TypeParser parser = new TypeParser(text);
    DataType type = parser.readType(0);
    parser.requireEnd();
    return type;
  }

  /** Parses a field list such as {@code id BIGINT, name STRING}. */
  public static List<Field> parseSchema(String text) {
    TypeParser parser = new TypeParser(text);
    List<Field> fields = parser.readFields(0);
    parser.requireEnd();
    return fields;
  }

  /** Returns the SQL type with this name that takes no parameter, or null. */
  public static @Nullable DataType findSimpleType(String name) {
    return switch (name.toUpperCase(Locale.ROOT)) {
      case "BOOLEAN" -> DataType.BOOLEAN;
      case "TINYINT", "BYTE" -> DataType.TINYINT;
      case "SMALLINT", "SHORT" -> DataType.SMALLINT;
      case "INT", "INTEGER" -> DataType.INT;
      case "BIGINT", "LONG" -> DataType.BIGINT;
      case "FLOAT", "REAL" -> DataType.FLOAT;
      case "DOUBLE" -> DataType.DOUBLE;
      case "DATE" -> DataType.DATE;
      case "TIMESTAMP", "TIMESTAMP_LTZ" -> DataType.TIMESTAMP;
      case "TIMESTAMP_NTZ" -> DataType.TIMESTAMP_NTZ;
      case "BINARY" -> DataType.BINARY;
      default -> null;
    };
  }

  private List<Field> readFields(int depth) {
    List<Field> fields = new ArrayList<>();
    do {
      String name = readName();
      skipSymbol(':');
      fields.add(new Field(name, readType(depth)));
    } while (skipSymbol(','));
    return fields;
  }

  private DataType readType(int depth) {
    if (depth > MAX_NESTING_DEPTH) {
      throw createError("at most " + MAX_NESTING_DEPTH + " levels of nesting");
    }
    String name = readName().toUpperCase(Locale.ROOT);
    DataType simpleType = findSimpleType(name);
    if (simpleType != null) {
      return simpleType;
    }
    return switch (name) {
      case "INTERVAL_DAY_TIME" -> DataType.INTERVAL_DAY_TIME;
      case "INTERVAL_YEAR_MONTH" -> DataType.INTERVAL_YEAR_MONTH;
      case "INTERVAL" -> readInterval();
      case "STRING", "VARCHAR", "CHAR" -> {
        if (skipSymbol('(')) {
          readInteger();
          requireSymbol(')');
        }
        yield DataType.STRING;
      }
      case "DECIMAL", "DEC", "NUMERIC" -> readDecimal();
      case "ARRAY", "STRUCT" -> {
        requireSymbol('<');
        DataType type =
            name.equals("ARRAY")
                ? DataType.createArray(readType(depth + 1))
                : DataType.createStruct(readFields(depth + 1));
        requireSymbol('>');
        yield type;
      }
      case "MAP" -> {
        requireSymbol('<');
        DataType keyType = readType(depth + 1);
        requireSymbol(',');
        DataType type = DataType.createMap(keyType, readType(depth + 1));
        requireSymbol('>');
        yield type;
      }
      default -> throw createError("a supported type instead of " + name);
    };
  }

  private DataType readInterval() {
    try {
      IntervalField first = IntervalField.valueOf(readName().toUpperCase(Locale.ROOT));
      Matcher range = INTERVAL_END.matcher(text).region(position, text.length());
      if (!range.lookingAt()) {
        return IntervalField.createType(first, first);
      }
      position = range.end();
      return IntervalField.createType(
          first, IntervalField.valueOf(range.group(1).toUpperCase(Locale.ROOT)));
    } catch (IllegalArgumentException e) {
      throw createError("interval fields such as DAY TO SECOND");
    }
  }

  private DataType readDecimal() {
    if (!skipSymbol('(')) {
      return DataType.createDecimal(10, 0);
    }
    DataType type = DataType.createDecimal(readInteger(), skipSymbol(',') ? readInteger() : 0);
    requireSymbol(')');
    return type;
  }

  private int readInteger() {
    try {
      return Integer.parseInt(readName());
    } catch (NumberFormatException e) {
      throw createError("an integer");
    }
  }

  private String readName() {
    boolean isQuoted = skipSymbol('`');
    int start = position;
    while (position < text.length()) {
      if (isQuoted && text.startsWith("``", position)) {
        position += 2;
      } else if (isNameCharacter(text.charAt(position), isQuoted)) {
        position++;
      } else {
        break;
      }
    }
    if (position == start) {
      throw createError("a name");
    }
    String name = text.substring(start, position).replace("``", "`");
    if (isQuoted) {
      requireSymbol('`');
    }
    return name;
  }

  private static boolean isNameCharacter(char character, boolean isQuoted) {
    return isQuoted ? character != '`' : Character.isLetterOrDigit(character) || character == '_';
  }

  private boolean skipSymbol(char symbol) {
    while (position < text.length() && Character.isWhitespace(text.charAt(position))) {
      position++;
    }
    boolean isPresent = position < text.length() && text.charAt(position) == symbol;
    position += isPresent ? 1 : 0;
    return isPresent;
  }

  private void requireSymbol(char symbol) {
    if (!skipSymbol(symbol)) {
      throw createError("'" + symbol + "'");
    }
  }

  private void requireEnd() {
    if (!text.substring(position).isBlank()) {
      throw createError("the end of the text");
    }
  }

  private LinealException createError(String expected) {
    return new LinealException(
        ErrorCode.SQL_INVALID,
        "Invalid type or schema '%s': expected %s at offset %d"
            .formatted(text, expected, position));
  }
}
