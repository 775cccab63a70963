package io.lineal.planner.analyzer.statement;

import io.lineal.core.file.ExportFormat;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.Settings;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.settings.SqlSettings.PartitionOverwriteMode;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * The OPTIONS of INSERT OVERWRITE DIRECTORY, with Spark's names and defaults. Each is taken once.
 */
final class ExportOptions {
  private final Statement.Export statement;
  private final Map<String, String> remaining = new TreeMap<>(String.CASE_INSENSITIVE_ORDER);

  ExportOptions(Statement.Export statement, Settings settings) {
    this.statement = statement;
    remaining.putAll(statement.options());
    remaining.putIfAbsent(
        "maxRecordsPerFile", settings.getValue(SqlSettings.EXPORT_FILE_ROW_COUNT).toString());
    if (statement.format().equalsIgnoreCase("parquet")) {
      remaining.putIfAbsent("compression", settings.getValue(SqlSettings.EXPORT_CODEC));
    }
  }

  String takePath() {
    String option = remaining.remove("path");
    if ((option == null) == (statement.path() == null)) {
      throw SqlErrors.createInvalid(
          statement.keyword(), "Give the path either after DIRECTORY or as the option path");
    }
    return Objects.requireNonNullElse(option, statement.path());
  }

  /** Spark applies the dynamic mode only to an overwrite with partition columns. */
  ExportFormat.Mode takeMode(String existingAction, PartitionOverwriteMode sessionMode) {
    String defaultMode = sessionMode.isDynamic() ? "dynamic" : "static";
    String otherMode = defaultMode.equals("static") ? "dynamic" : "static";
    boolean isDynamic =
        takeChoice("partitionOverwriteMode", defaultMode, otherMode).equals("dynamic");
    if (existingAction.equals("append")) {
      return ExportFormat.Mode.APPEND;
    }
    return isDynamic && existingAction.equals("replace") && !statement.partitionNames().isEmpty()
        ? ExportFormat.Mode.REPLACE_PARTITIONS
        : ExportFormat.Mode.REPLACE;
  }

  ExportFormat takeFormat(ExportFormat.Mode mode, List<String> partitionNames) {
    FileFormat format =
        switch (statement.format().toLowerCase(Locale.ROOT)) {
          case "parquet" -> FileFormat.PARQUET;
          case "csv" -> FileFormat.CSV;
          case "json" -> FileFormat.JSON_LINES;
          default ->
              throw SqlErrors.createUnsupported(
                  statement.keyword(), "A directory's format other than parquet, csv or json");
        };
    String codec =
        format == FileFormat.PARQUET
            ? takeChoice("compression", "snappy", "zstd", "gzip", "none", "uncompressed")
            : takeChoice("compression", "none", "uncompressed", "gzip");
    if (format != FileFormat.PARQUET) {
      var _ = takeChoice("encoding", "utf-8", "utf8");
    }
    return new ExportFormat(
        format,
        codec.equals("none") ? "uncompressed" : codec,
        format == FileFormat.CSV ? takeCsv() : null,
        takeBoolean("atomic", true),
        mode,
        partitionNames,
        takeRowCount("maxRecordsPerFile"));
  }

  private long takeRowCount(String name) {
    String value = takeText(name, "0");
    try {
      return Long.parseLong(value);
    } catch (NumberFormatException e) {
      throw SqlErrors.createInvalid(
          statement.keyword(), "Option %s is '%s', but must be an integer".formatted(name, value));
    }
  }

  /** Returns the value in lower case. The first choice is the default. */
  String takeChoice(String name, String... choices) {
    String value = takeText(name, choices[0]).toLowerCase(Locale.ROOT);
    if (!List.of(choices).contains(value)) {
      throw SqlErrors.createInvalid(
          statement.keyword(),
          "Option %s is '%s', but must be one of %s".formatted(name, value, List.of(choices)));
    }
    return value;
  }

  String takeText(String name, String defaultValue) {
    return Objects.requireNonNullElse(remaining.remove(name), defaultValue);
  }

  void checkAllTaken() {
    if (!remaining.isEmpty()) {
      throw SqlErrors.createUnsupported(
          statement.keyword(),
          "The option %s for %s"
              .formatted(String.join(", ", remaining.keySet()), statement.format()));
    }
  }

  private ExportFormat.Csv takeCsv() {
    String delimiter = takeText("sep", takeText("delimiter", ",")).replace("\\t", "\t");
    char quote = takeCharacter("quote", "\"");
    if (delimiter.isEmpty()
        || delimiter
            .chars()
            .anyMatch(character -> character == quote || character == '\n' || character == '\r')) {
      throw SqlErrors.createInvalid(
          statement.keyword(),
          "The delimiter '%s' is empty, or has a quote or a line break".formatted(delimiter));
    }
    return new ExportFormat.Csv(
        takeBoolean("header", false),
        delimiter,
        quote,
        takeCharacter("escape", "\\"),
        takeBoolean("quoteAll", false),
        takeText("nullValue", ""),
        takeText("emptyValue", Character.toString(quote).repeat(2)),
        takeBoolean("ignoreLeadingWhiteSpace", true),
        takeBoolean("ignoreTrailingWhiteSpace", true));
  }

  private boolean takeBoolean(String name, boolean defaultValue) {
    return Boolean.parseBoolean(
        takeChoice(name, Boolean.toString(defaultValue), Boolean.toString(!defaultValue)));
  }

  private char takeCharacter(String name, String defaultValue) {
    String value = takeText(name, defaultValue);
    if (!value.matches("\\p{Punct}")) {
      throw SqlErrors.createInvalid(
          statement.keyword(),
          "Option %s is '%s', but must be one ASCII punctuation character".formatted(name, value));
    }
    return value.charAt(0);
  }
}
