package io.lineal.functions.json;

import io.lineal.core.type.DataType;
import io.lineal.functions.kernel.Arguments;
import io.lineal.functions.kernel.RowErrors;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Reads the map of options that is the last argument of a CSV or JSON function. */
final class FormatOptions {
  private FormatOptions() {}

  /** Returns the options, whose names ignore letter case. One that is not supported is an error. */
  static Map<String, String> readOptions(Arguments row, int argument, String... supportedNames) {
    Map<String, String> options = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    if (argument < row.getArgumentCount() && row.getValue(argument) instanceof List<?> entries) {
      for (Object entry : entries) {
        String name = (String) ((List<?>) entry).getFirst();
        if (Arrays.stream(supportedNames).noneMatch(name::equalsIgnoreCase)) {
          throw RowErrors.createInvalidArgument(
              "option %s is none of %s".formatted(name, List.of(supportedNames)));
        }
        options.put(name, String.valueOf(((List<?>) entry).getLast()));
      }
    }
    return options;
  }

  /** Returns a type as Spark's {@code schema_of} functions print it. */
  static String formatType(DataType type) {
    return switch (type.kind()) {
      case NULL -> "STRING";
      case ARRAY -> "ARRAY<" + formatType(type.getElementType()) + ">";
      case STRUCT ->
          type.children().stream()
              .map(
                  field ->
                      (field.name().matches("[A-Za-z_]\\w*")
                              ? field.name()
                              : "`" + field.name().replace("`", "``") + "`")
                          + ": "
                          + formatType(field.type()))
              .collect(Collectors.joining(", ", "STRUCT<", ">"));
      default -> type.toString();
    };
  }
}
