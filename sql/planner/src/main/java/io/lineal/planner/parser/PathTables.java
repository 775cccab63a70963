package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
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
    Map<String, String> given = new TreeMap<>();
    for (String option : options) {
      String[] nameAndValue = option.split("=", 2);
      given.put(nameAndValue[0].toLowerCase(Locale.ROOT), nameAndValue[nameAndValue.length - 1]);
    }
    Map<String, String> defaults = new TreeMap<>(given);
    SparkReadOptions.addDefaults(format, defaults);
    boolean detectsSpellings =
        defaults.containsKey("schema")
            ? "lineal".equals(defaults.get("conventions"))
            : Boolean.parseBoolean(defaults.get("infer_types"));
    if (format.equals("csv") && detectsSpellings) {
      // Spark has no decimal comma, so 1.234 has one reading, and 1,5 is text.
      defaults.putIfAbsent("decimal_separator", ".");
    }
    defaults.keySet().removeAll(given.keySet());
    defaults.forEach((key, value) -> options.add(key + "=" + value));
    return translatePattern(parts[0]) + (options.isEmpty() ? "" : "?" + String.join("&", options));
  }

  /** Returns whether a path ends with options, as in {@code /logs?header=true}. */
  public static boolean hasOptions(String path) {
    return OPTIONS_START.matcher(path).find();
  }

  /** Escapes the commas that would separate two paths. */
  public static String translatePattern(String path) {
    return path.replaceAll(",(?![^{]*})", Matcher.quoteReplacement("\\,"));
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
    Map<String, String> given = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);
    given.putAll(sparkOptions);
    if (format.equals("json")
        && given.getOrDefault("mode", "FAILFAST").equalsIgnoreCase("FAILFAST")) {
      // In this mode, a JSON value can always span lines.
      given.remove("multiLine");
    }
    Map<String, String> options = SparkReadOptions.translateOptions(format, given);
    String path = options.remove("path");
    if (path == null || !path.contains("/")) {
      throw ScriptParser.createError(
          ErrorCode.SQL_INVALID,
          formatToken,
          "USING " + format + " needs OPTIONS (path '...') with an absolute path or a URI");
    }
    if (schema != null) {
      SparkReadOptions.addDefaults(format, options);
      options.put("schema", schema);
    }
    String location = SparkReadOptions.formatDefinition(path, options);
    SqlParserPos position = ScriptParser.getParserPosition(formatToken);
    SqlIdentifier table = new SqlIdentifier(List.of(format, location), position);
    return new Statement.CreateView(
        name,
        List.of(),
        replace,
        SqlStdOperatorTable.EXPLICIT_TABLE.createCall(position, table),
        "TABLE " + SqlText.formatName(table.names));
  }
}
