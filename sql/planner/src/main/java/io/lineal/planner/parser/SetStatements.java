package io.lineal.planner.parser;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.time.ZoneConverter;
import java.time.DateTimeException;
import java.util.List;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlIdentifier;

/**
 * Accepts a SET of the overwrite mode, the time zone, an audit or the files of exports, and skips
 * one that only tunes Spark.
 */
public final class SetStatements {
  /**
   * Excludes JVM options, which can set the time zone, and class paths, which can replace
   * functions.
   */
  private static final Pattern TUNING_PROPERTY =
      Pattern.compile(
          "(?i)spark\\.(sql\\.(shuffle|adaptive|cbo|codegen|optimizer\\.(runtime|dynamicPartitionPruning))|(executor|driver)(?!\\.(extra|defaultJava|userClassPath))|memory|shuffle|dynamicAllocation)\\..+"
              + "|spark\\.sql\\.(autoBroadcastJoinThreshold|broadcastTimeout|join\\.preferSortMergeJoin|files\\.(maxPartitionBytes|openCostInBytes))"
              + "|spark\\.default\\.parallelism|hive\\.exec\\.max\\.dynamic\\.partitions.*");

  /** The values that allow dynamic partitions, which are always allowed here. */
  private static final Pattern DEFAULT_ASSIGNMENT =
      Pattern.compile("(?i)hive\\.exec\\.dynamic\\.partition(=true|\\.mode=nonstrict)");

  private static final String OVERWRITE_MODE = "spark.sql.sources.partitionOverwriteMode";
  private static final String TIME_ZONE = "spark.sql.session.timeZone";
  private static final Pattern TIME_ZONE_CLAUSE =
      Pattern.compile("(?i)TIMEZONE['\"]([^'\"]*)['\"]");

  private static final List<String> AUDIT_KEYS =
      List.of(SqlSettings.WAP_BRANCH.name(), SqlSettings.WAP_ID.name());

  private static final List<String> EXPORT_KEYS =
      List.of(SqlSettings.EXPORT_CODEC.name(), SqlSettings.EXPORT_FILE_ROW_COUNT.name());

  private SetStatements() {}

  /** Returns whether the assignment cannot change a result in Spark, and so needs no effect. */
  public static boolean isTuning(String key, String value) {
    return TUNING_PROPERTY.matcher(key).matches()
        || DEFAULT_ASSIGNMENT.matcher(key + "=" + value).matches();
  }

  /** Returns whether a statement starts with {@code token}, and it is SET. */
  static boolean isStart(Token token, List<Token> preceding) {
    return token.kind == SparkGrammarConstants.SET
        && (preceding.isEmpty() || preceding.getLast().kind == SparkGrammarConstants.SEMICOLON);
  }

  static boolean isVariableKeyword(Token token) {
    return token.image.matches("(?i)var|variable");
  }

  /**
   * Consumes the statement that starts with {@code keyword}, and returns the tokens that replace
   * it: its terminator, which for an effective statement follows SET and strings with the key and
   * the value. SET VAR is left to the grammar.
   */
  static List<Token> readStatement(Token keyword, Supplier<Token> tokens) {
    StringBuilder text = new StringBuilder();
    Token token = tokens.get();
    if (isVariableKeyword(token)) {
      return List.of(keyword, token);
    }
    for (;
        token.kind != SparkGrammarConstants.SEMICOLON && token.kind != SparkGrammarConstants.EOF;
        token = tokens.get()) {
      // A value ends with its line, so that a missing semicolon cannot hide the next statement.
      if (token.beginLine != keyword.beginLine) {
        throw ScriptParser.createSyntaxError(token, "SET must end with ';' on its own line");
      }
      text.append(token.image);
    }
    String[] assignment = text.toString().split("=", 2);
    if (assignment.length == 2
        && (List.of(OVERWRITE_MODE, TIME_ZONE).contains(assignment[0])
            || AUDIT_KEYS.contains(assignment[0])
            || EXPORT_KEYS.contains(assignment[0]))) {
      return List.of(
          keyword,
          createString(assignment[0], keyword),
          createString(assignment[1], keyword),
          token);
    }
    Matcher timeZone = TIME_ZONE_CLAUSE.matcher(text);
    if (timeZone.matches()) {
      return List.of(
          keyword,
          createString(TIME_ZONE, keyword),
          createString(timeZone.group(1), keyword),
          token);
    }
    if (!isTuning(assignment[0], assignment.length == 2 ? assignment[1] : "")) {
      throw ScriptParser.createError(
          ErrorCode.SQL_UNSUPPORTED,
          keyword,
          "A script cannot change settings; pass them with --set, and parameters with --param");
    }
    return List.of(token);
  }

  static Statement parseAssignment(String key, Token value) {
    if (AUDIT_KEYS.contains(key) || EXPORT_KEYS.contains(key)) {
      if (value.image.matches("(?s).*['\"`].*")) {
        throw ScriptParser.createSyntaxError(
            value, "Spark keeps the quotes in the value of %s; remove them".formatted(key));
      }
      return new Statement.SetAudit(key, value.image);
    }
    return key.equals(TIME_ZONE) ? parseTimeZone(value) : parseOverwriteMode(value);
  }

  static Statement parseReset(SqlIdentifier name) {
    String key = String.join(".", name.names);
    if (!AUDIT_KEYS.contains(key)) {
      throw SqlErrors.createUnsupported(name, "RESET of " + key);
    }
    return new Statement.SetAudit(key, "");
  }

  private static Token createString(String text, Token position) {
    Token value = new Token();
    value.kind = SparkGrammarConstants.STRING_VALUE;
    value.image = "'" + text + "'";
    value.beginLine = position.beginLine;
    value.endLine = position.endLine;
    value.beginColumn = position.beginColumn;
    value.endColumn = position.endColumn;
    return value;
  }

  private static Statement parseTimeZone(Token value) {
    try {
      return new Statement.SetTimeZone(
          new SqlIdentifier("SET", ScriptParser.getParserPosition(value)),
          ZoneConverter.parseZone(value.image));
    } catch (DateTimeException e) {
      throw ScriptParser.createSyntaxError(
          value, "a time zone is a region such as Europe/Berlin, or an offset such as +01:00");
    }
  }

  private static Statement parseOverwriteMode(Token value) {
    try {
      return new Statement.SetOverwriteMode(
          SqlSettings.PARTITION_OVERWRITE_MODE.parser().apply(value.image));
    } catch (IllegalArgumentException e) {
      throw ScriptParser.createSyntaxError(
          value, "the partition overwrite mode is static or dynamic, without quotes");
    }
  }
}
