package io.lineal.planner.parser;

import io.lineal.core.type.DataType;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** Writes values, names and types as SQL. */
public final class SqlText {
  private static final Pattern PLAIN_NAME = Pattern.compile("[A-Za-z_]\\w*");

  /** Stands for <code>${</code> in a quoted name, which has no backslash escapes. */
  static final String ESCAPED_PARAMETER_START = "${$}{";

  private SqlText() {}

  /** Keeps {@code quotedName} from having a parameter. */
  public static String escapeParameters(String quotedName) {
    return quotedName.replace("${", ESCAPED_PARAMETER_START);
  }

  /** The escape of the brace keeps the result from having a parameter. */
  public static String quoteString(String value) {
    return "'" + value.replace("\\", "\\\\").replace("'", "\\'").replace("${", "$\\{") + "'";
  }

  public static String quoteName(String name) {
    return PLAIN_NAME.matcher(name).matches() ? name : "`" + name.replace("`", "``") + "`";
  }

  public static String formatName(List<String> parts) {
    return parts.stream().map(SqlText::quoteName).collect(Collectors.joining("."));
  }

  /** Returns a type as in CREATE TABLE, such as {@code MAP<STRING, STRUCT<a: INT>>}. */
  public static String formatType(DataType type) {
    return switch (type.kind()) {
      case ARRAY -> "ARRAY<" + formatType(type.getElementType()) + ">";
      case MAP ->
          "MAP<" + formatType(type.getKeyType()) + ", " + formatType(type.getValueType()) + ">";
      case STRUCT ->
          type.children().stream()
              .map(field -> quoteName(field.name()) + ": " + formatType(field.type()))
              .collect(Collectors.joining(", ", "STRUCT<", ">"));
      default -> type.toString();
    };
  }

  /** Returns a type as DESCRIBE shows it, such as {@code map<string,struct<a:int>>}. */
  public static String describeType(DataType type) {
    return switch (type.kind()) {
      case ARRAY -> "array<" + describeType(type.getElementType()) + ">";
      case MAP ->
          "map<" + describeType(type.getKeyType()) + "," + describeType(type.getValueType()) + ">";
      case STRUCT ->
          type.children().stream()
              .map(field -> field.name() + ":" + describeType(field.type()))
              .collect(Collectors.joining(",", "struct<", ">"));
      default -> type.toString().toLowerCase(Locale.ROOT);
    };
  }
}
