package io.lineal.connect.translation;

import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.PathTables;
import io.lineal.planner.parser.SparkReadOptions;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Read;
import org.jspecify.annotations.Nullable;

/** Translates a reader to a table's name or definition. */
final class ReadTranslator {
  /**
   * The names of a table's options, which errors offer as remedies. Spark's others are one word.
   */
  private static final Pattern TABLE_OPTION =
      Pattern.compile(
          ".*_.*|format\\..+|schema|conventions|partitions|split|mode|encoding|header|delimiter|quote|escape|trim");

  private final RelationTranslator relations;
  private final Options options;
  private final String paths;
  private final Map<String, String> tableOptions = new LinkedHashMap<>();

  private ReadTranslator(RelationTranslator relations, Options options, String paths) {
    this.relations = relations;
    this.options = options;
    this.paths = paths;
  }

  static Step translateRead(Read read, RelationTranslator relations) {
    Refusals.refuseIf(read.getIsStreaming(), "Streaming");
    if (read.hasNamedTable()) {
      return readTable(
          read.getNamedTable().getUnparsedIdentifier(),
          new Options(read.getNamedTable().getOptionsMap(), "a table"));
    }
    Read.DataSource source = read.getDataSource();
    String format =
        source.getFormat().isEmpty() ? "parquet" : source.getFormat().toLowerCase(Locale.ROOT);
    Refusals.refuseIf(
        !format.matches("parquet|avro|csv|json|text|iceberg"), "The format " + format);
    Options options = new Options(source.getOptionsMap(), "the " + format + " reader");
    List<String> paths =
        Lists.concat(source.getPathsList(), Stream.ofNullable(options.takeValue("path")).toList());
    if (paths.isEmpty()) {
      throw Refusals.createInvalid("The " + format + " reader needs a path");
    }
    Refusals.refuseIf(
        paths.stream().anyMatch(PathTables::hasOptions),
        "An option after ? in a reader's path, unlike option(name, value),");
    if (format.equals("iceberg") && paths.size() == 1 && !paths.getFirst().contains("/")) {
      return readTable(relations.qualifyTableName(paths.getFirst().strip()), options);
    }
    return new ReadTranslator(
            relations, options, String.join(",", Lists.map(paths, PathTables::translatePattern)))
        .readFiles(
            format,
            source.getSchema().isEmpty() ? null : Types.parseType(source.getSchema()).children());
  }

  private static Step readTable(String name, Options options) {
    List<String> selectors =
        Lists.filter(
            List.of(
                "versionAsOf", "snapshot-id", "branch", "tag", "timestampAsOf", "as-of-timestamp"),
            options::hasValue);
    if (selectors.size() > 1) {
      throw Refusals.createInvalid(
          "The options %s each select a version of %s; set only one".formatted(selectors, name));
    }
    String version = options.takeValue("versionAsOf", "snapshot-id", "branch", "tag");
    String time = options.takeValue("timestampAsOf");
    String millis = options.takeValue("as-of-timestamp");
    options.checkAllTaken();
    String table = Names.quotePath(name.strip());
    if (version != null) {
      return Step.createQuery(
          "SELECT * FROM %s VERSION AS OF %s".formatted(table, SqlText.quoteString(version)));
    }
    if (time != null || millis != null) {
      String instant =
          time != null
              ? SqlText.quoteString(time)
              : "timestamp_millis(bigint(%s))"
                  .formatted(SqlText.quoteString(Objects.requireNonNull(millis)));
      return Step.createQuery("SELECT * FROM %s TIMESTAMP AS OF %s".formatted(table, instant));
    }
    return Step.createQuery("TABLE " + table);
  }

  private Step readFiles(String format, @Nullable List<Field> declared) {
    if (format.equals("iceberg")) {
      tableOptions.put("format", format);
      String snapshotId = options.takeValue("snapshot-id");
      tableOptions.putAll(snapshotId == null ? Map.of() : Map.of("snapshot", snapshotId));
      options.checkAllTaken();
    } else {
      tableOptions.putAll(SparkReadOptions.translateOptions(format, options.takeAll()));
      List<String> unknownNames =
          Lists.filter(
              List.copyOf(tableOptions.keySet()), TABLE_OPTION.asMatchPredicate().negate());
      Refusals.refuseIf(
          !unknownNames.isEmpty(), "Option %s of the %s reader".formatted(unknownNames, format));
      SparkReadOptions.addDefaults(format, tableOptions);
    }
    if (declared != null) {
      tableOptions.put("schema", Types.formatFields(declared));
    }
    if (tableOptions.containsKey("schema")) {
      return createStep(tableOptions);
    } else if (format.equals("json")) {
      tableOptions.put("infer_types", "spark");
    } else if (format.equals("csv") && Boolean.parseBoolean(tableOptions.get("infer_types"))) {
      // Spark also infers the types from the rows that it then drops.
      Refusals.refuseIf(
          !tableOptions.getOrDefault("mode", "FAILFAST").equalsIgnoreCase("FAILFAST"),
          "inferSchema with a mode other than FAILFAST, unlike a declared schema,");
      tableOptions.put("infer_types", "spark");
      return narrowIntegers(relations.addStep(createStep(tableOptions)));
    }
    return createStep(tableOptions);
  }

  /** Spark infers INT if all values fit, for which it also reads all files. */
  private Step narrowIntegers(String filesId) {
    List<Field> fields = new ArrayList<>(describeStep(filesId));
    for (int index : relations.loadIntColumns(() -> findIntColumns(filesId, fields))) {
      fields.set(index, new Field(fields.get(index).name(), DataType.INT));
    }
    return new Step("to_schema", filesId)
        .addAll(Lists.map(fields, field -> Types.formatDeclaration(field.name(), field.type())));
  }

  private List<Integer> findIntColumns(String filesId, List<Field> fields) {
    List<Integer> indexes =
        Lists.findIndexes(fields, field -> field.type().equals(DataType.BIGINT));
    List<String> tests =
        Lists.map(
            indexes,
            i ->
                "every(%s BETWEEN %d AND %d)"
                    .formatted(
                        Names.quoteName(fields.get(i).name()),
                        Integer.MIN_VALUE,
                        Integer.MAX_VALUE));
    List<@Nullable Object> fits =
        tests.isEmpty()
            ? List.of()
            : relations.collectRows(new Step("project", filesId).addAll(tests)).getFirst();
    return Lists.select(indexes, Lists.findIndexes(fits, Boolean.TRUE::equals));
  }

  private List<Field> describeStep(String stepId) {
    return Lists.map(
        relations.describeStep(stepId), column -> new Field(column.name(), column.type()));
  }

  private Step createStep(Map<String, String> definitionOptions) {
    return createFilesStep(paths, relations.addReaderKey(definitionOptions));
  }

  static Step createFilesStep(String paths, Map<String, String> definitionOptions) {
    return new Step("files")
        .addStrings(List.of(SparkReadOptions.formatDefinition(paths, definitionOptions)));
  }
}
