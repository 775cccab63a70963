package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** Translates {@code format.`path`} and {@code USING format OPTIONS (...)} to table definitions. */
public final class PathTables {
  private static final Pattern FORMAT =
      Pattern.compile("(?i)parquet|avro|csv|json|text|iceberg|orc|delta|xml|binaryFile");
  private static final Pattern OPTIONS_START =
      Pattern.compile("\\?(?=(?:[A-Za-z_]+|format\\.[^/=]+)=)");

  /** Lineal would otherwise detect these. */
  public static final Map<String, String> SPARK_CSV_DEFAULTS =
      Map.of(
          "header",
          "false",
          "delimiter",
          ",",
          "quote",
          "\"",
          "escape",
          "\\",
          "skip_rows",
          "0",
          "trim",
          "false",
          "trailing_delimiter",
          "false",
          "check_rows",
          "false",
          "decimal_separator",
          ".",
          "infer_types",
          "false");

  private static final Map<String, String> NAMES_BY_SPARK_NAME =
      Map.of(
          "sep",
          "delimiter",
          "charset",
          "encoding",
          "nullvalue",
          "null_value",
          "dateformat",
          "date_format",
          "timestampformat",
          "timestamp_format",
          "timezone",
          "time_zone",
          "inferschema",
          "infer_types",
          "columnnameofcorruptrecord",
          "corrupt_record_column");

  private PathTables() {}

  /** Returns the PATH?options of a name such as {@code json.`/logs`}; null for any other name. */
  public static @Nullable String findDefinition(SqlIdentifier name) {
    if (name.names.size() != 2
        || !FORMAT.matcher(name.names.get(0)).matches()
        || !name.names.get(1).contains("/")) {
      return null;
    }
    String format = name.names.get(0).toLowerCase(Locale.ROOT);
    String[] parts = OPTIONS_START.split(name.names.get(1), 2);
    List<String> options =
        new ArrayList<>(parts.length == 1 ? List.of() : List.of(parts[1].split("&", -1)));
    Map<String, String> defaults =
        new TreeMap<>(format.equals("csv") ? SPARK_CSV_DEFAULTS : Map.of());
    if (!format.equals("iceberg")) {
      defaults.put("format", format);
    }
    options.forEach(option -> defaults.remove(option.split("=", 2)[0].toLowerCase(Locale.ROOT)));
    defaults.forEach((key, value) -> options.add(formatOption(key, value)));
    return translatePattern(parts[0]) + (options.isEmpty() ? "" : "?" + String.join("&", options));
  }

  /** Translates Hadoop's schemes, and escapes the commas that would separate two paths. */
  public static String translatePattern(String path) {
    return path.replaceFirst("^s3[an]://", "s3://")
        .replaceFirst("^file:/+", "/")
        .replaceAll(",(?![^{]*})", Matcher.quoteReplacement("\\,"));
  }

  /** Returns a temporary view of a path table. {@code schema} is the text of the column list. */
  static Statement.CreateView createView(
      SqlIdentifier name,
      boolean replace,
      @Nullable String schema,
      Token formatToken,
      Map<String, String> sparkOptions) {
    String format = formatToken.image.toLowerCase(Locale.ROOT);
    if (!FORMAT.matcher(format).matches()) {
      throw ScriptParser.createError(
          ErrorCode.SQL_UNSUPPORTED, formatToken, "The format " + format + " is not supported");
    }
    Map<String, String> options = new TreeMap<>();
    sparkOptions.forEach((key, value) -> addOption(options, key.toLowerCase(Locale.ROOT), value));
    String path = options.remove("path");
    if (path == null || !path.contains("/")) {
      throw ScriptParser.createError(
          ErrorCode.SQL_INVALID,
          formatToken,
          "USING " + format + " needs OPTIONS (path '...') with an absolute path or a URI");
    }
    if (options.remove("multiline") != null
        && !options.getOrDefault("mode", "FAILFAST").equalsIgnoreCase("FAILFAST")) {
      throw ScriptParser.createError(
          ErrorCode.SQL_UNSUPPORTED,
          formatToken,
          "multiLine is not supported with the mode " + options.get("mode"));
    }
    if (schema != null) {
      options.put("schema", schema);
      // Spark matches a schema by position, whatever the header says.
      if ("true".equalsIgnoreCase(options.get("header"))) {
        options.putAll(Map.of("header", "false", "skip_rows", "1"));
      }
    }
    String location =
        options.entrySet().stream()
            .map(option -> formatOption(option.getKey(), option.getValue()))
            .collect(Collectors.joining("&", path + (options.isEmpty() ? "" : "?"), ""));
    SqlParserPos position = ScriptParser.getParserPosition(formatToken);
    SqlIdentifier table = new SqlIdentifier(List.of(format, location), position);
    return new Statement.CreateView(
        name,
        List.of(),
        replace,
        SqlStdOperatorTable.EXPLICIT_TABLE.createCall(position, table),
        "TABLE " + SqlText.formatName(table.names));
  }

  /**
   * Any other name is passed on, so that the table accepts its own options and refuses the rest.
   */
  private static void addOption(Map<String, String> options, String key, String value) {
    boolean isFalse = value.equalsIgnoreCase("false");
    switch (key) {
      case "quote" -> options.put(key, value.isEmpty() ? "none" : value);
      case "mergeschema" -> options.putAll(isFalse ? Map.of() : Map.of("sample_files", "all"));
      case "recursivefilelookup" ->
          options.putAll(isFalse ? Map.of() : Map.of("partitions", "ignore"));
      case "multiline", "ignorecorruptfiles", "ignoremissingfiles", "wholetext" ->
          options.putAll(isFalse ? Map.of() : Map.of(key, value));
      default -> options.put(NAMES_BY_SPARK_NAME.getOrDefault(key, key), value);
    }
  }

  private static String formatOption(String name, String value) {
    return name + "=" + value.replace("%", "%25").replace("&", "%26");
  }
}
