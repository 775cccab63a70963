package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Translates the options of Spark's file readers, in SQL and in DataFrames, to a table's. */
public final class SparkReadOptions {
  /** Lineal would otherwise detect these. */
  private static final Map<String, String> CSV_DEFAULTS =
      Map.of(
          "header", "false",
          "delimiter", ",",
          "quote", "\"",
          "escape", "\\",
          "skip_rows", "0",
          "trim", "false",
          "trailing_delimiter", "false",
          "check_rows", "false",
          "infer_types", "false");

  private static final Map<String, String> NAMES_BY_SPARK_NAME =
      Map.of(
          "sep", "delimiter",
          "charset", "encoding",
          "nullvalue", "null_value",
          "dateformat", "date_format",
          "timestampformat", "timestamp_format",
          "timezone", "time_zone",
          "inferschema", "infer_types",
          "basepath", "base_path",
          "columnnameofcorruptrecord", "corrupt_record_column");

  /** The options of which only Spark's default is implemented. */
  private static final Map<String, String> FIXED_VALUES =
      Map.of(
          "ignorecorruptfiles", "false",
          "ignoremissingfiles", "false",
          "wholetext", "false",
          "multiline", "false",
          "enforceschema", "true");

  private SparkReadOptions() {}

  /** Passes any other name on, so that the table accepts its own options and refuses the rest. */
  public static Map<String, String> translateOptions(String format, Map<String, String> given) {
    Map<String, String> remaining = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    remaining.putAll(given);
    Map<String, String> options = new TreeMap<>();
    if (takeFlag(remaining, "recursiveFileLookup")) {
      options.put("partitions", "ignore");
    }
    if (takeFlag(remaining, "mergeSchema")) {
      options.put("sample_files", "all");
    }
    if (format.equals("csv")) {
      translateCsvOptions(remaining, options);
    }
    remaining.forEach(
        (name, value) -> {
          String key = name.toLowerCase(Locale.ROOT);
          String fixedValue = FIXED_VALUES.get(key);
          if (fixedValue == null) {
            options.put(NAMES_BY_SPARK_NAME.getOrDefault(key, key), value);
          } else if (!fixedValue.equalsIgnoreCase(value)) {
            throw createUnsupported(
                "Option %s=%s of the %s reader, unlike %s,"
                    .formatted(name, value, format, fixedValue));
          }
        });
    return options;
  }

  /** Adds the defaults to the result of {@link #translateOptions}. */
  public static void addDefaults(String format, Map<String, String> options) {
    if (format.equals("iceberg")) {
      return;
    }
    // The option schema, unlike a column list, matches a CSV header by name.
    boolean matchesByName =
        options.containsKey("schema") && Boolean.parseBoolean(options.get("header"));
    options.putIfAbsent("conventions", matchesByName ? "lineal" : "spark");
    options.putIfAbsent("format", format);
    if (format.equals("csv")) {
      CSV_DEFAULTS.forEach(options::putIfAbsent);
    }
  }

  /** Returns {@code PATH?NAME=VALUE&...}. */
  public static String formatDefinition(String path, Map<String, String> options) {
    return options.entrySet().stream()
        .map(
            option ->
                option.getKey() + "=" + option.getValue().replace("%", "%25").replace("&", "%26"))
        .collect(Collectors.joining("&", path + (options.isEmpty() ? "" : "?"), ""));
  }

  private static void translateCsvOptions(
      Map<String, String> remaining, Map<String, String> options) {
    if (takeFlag(remaining, "multiLine")) {
      options.put("multi_line", "true");
    }
    boolean trims = takeFlag(remaining, "ignoreLeadingWhiteSpace");
    if (trims != takeFlag(remaining, "ignoreTrailingWhiteSpace")) {
      throw createUnsupported("Only one of ignoreLeadingWhiteSpace and ignoreTrailingWhiteSpace");
    } else if (trims) {
      options.put("trim", "true");
    }
    for (String name : new String[] {"quote", "escape"}) {
      remaining.computeIfPresent(
          name, (_, value) -> value.isEmpty() || value.equals("\0") ? "none" : value);
    }
    if (remaining.getOrDefault("quote", "\"").equals(remaining.get("escape"))) {
      remaining.put("escape", "none");
    }
  }

  private static boolean takeFlag(Map<String, String> options, String name) {
    String value = options.remove(name);
    if (value != null && !value.matches("(?i)true|false")) {
      throw new LinealException(
          ErrorCode.SQL_INVALID,
          "Option %s must be true or false, not '%s'".formatted(name, value));
    }
    return Boolean.parseBoolean(value);
  }

  private static LinealException createUnsupported(String feature) {
    return new LinealException(ErrorCode.SQL_UNSUPPORTED, feature + " is not supported");
  }
}
