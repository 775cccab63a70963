package io.lineal.connect.translation;

import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.PathTables;
import io.lineal.planner.parser.SqlText;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.spark.connect.proto.Read;
import org.jspecify.annotations.Nullable;

/**
 * Translates a reader to a table's name or definition. Spark's defaults become explicit options,
 * because Lineal would otherwise detect the layout and the types of text files.
 */
final class ReadTranslator {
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
    if (format.equals("iceberg") && paths.size() == 1 && !paths.getFirst().contains("/")) {
      return readTable(paths.getFirst(), options);
    }
    return new ReadTranslator(
            relations, options, String.join(",", Lists.map(paths, PathTables::translatePattern)))
        .readFiles(
            format,
            source.getSchema().isEmpty() ? null : Types.parseType(source.getSchema()).children());
  }

  static String translatePath(String path) {
    return path.replaceFirst("^s3[an]://", "s3://").replaceFirst("^file:/+", "/");
  }

  private static Step readTable(String name, Options options) {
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
    tableOptions.put("format", format);
    if (options.takeFlag("recursiveFileLookup")) {
      tableOptions.put("partitions", "ignore");
    }
    options.requireValue("ignoreCorruptFiles", "false");
    options.requireValue("ignoreMissingFiles", "false");
    List<Field> schema =
        switch (format) {
          case "csv" -> prepareCsv(declared);
          case "json" -> {
            copyTextOptions();
            options.requireValue("multiLine", "false");
            yield declared;
          }
          case "text" -> {
            options.requireValue("wholetext", "false");
            yield declared;
          }
          case "iceberg" -> {
            copyOption("snapshot", "snapshot-id");
            yield declared;
          }
          default -> {
            if (options.takeFlag("mergeSchema")) {
              tableOptions.put("sample_files", "all");
            }
            yield declared;
          }
        };
    options.checkAllTaken();
    if (schema != null) {
      tableOptions.put("schema", Types.formatFields(schema));
    }
    Step files = createStep(tableOptions);
    return format.equals("json") && schema == null ? sortJsonFields(files) : files;
  }

  private void copyOption(String tableOption, String... sparkNames) {
    String value = options.takeValue(sparkNames);
    if (value != null) {
      tableOptions.put(tableOption, value);
    }
  }

  private void copyTextOptions() {
    copyOption("mode", "mode");
    copyOption("corrupt_record_column", "columnNameOfCorruptRecord");
    copyOption("max_malformed_rows", "max_malformed_rows");
    copyOption("encoding", "encoding", "charset");
    copyOption("date_format", "dateFormat");
    copyOption("timestamp_format", "timestampFormat");
    copyOption("time_zone", "timeZone");
  }

  private @Nullable List<Field> prepareCsv(@Nullable List<Field> declared) {
    tableOptions.putAll(new TreeMap<>(PathTables.SPARK_CSV_DEFAULTS));
    tableOptions.remove("infer_types");
    copyTextOptions();
    String delimiter = Objects.requireNonNullElse(options.takeValue("sep", "delimiter"), ",");
    tableOptions.put(
        "delimiter",
        Map.of("\t", "tab", "\\t", "tab", " ", "space").getOrDefault(delimiter, delimiter));
    String quote = Objects.requireNonNullElse(options.takeValue("quote"), "\"");
    tableOptions.put("quote", quote.isEmpty() || quote.equals("\0") ? "none" : quote);
    String escape = Objects.requireNonNullElse(options.takeValue("escape"), "\\");
    tableOptions.put("escape", escape.equals(quote) ? "none" : escape);

    copyOption("null_value", "nullValue");
    boolean trims = options.takeFlag("ignoreLeadingWhiteSpace");
    Refusals.refuseIf(
        trims != options.takeFlag("ignoreTrailingWhiteSpace"),
        "Only one of ignoreLeadingWhiteSpace and ignoreTrailingWhiteSpace");
    tableOptions.put("trim", String.valueOf(trims));
    // Only FAILFAST reads a quoted line break, with either value of multiLine.
    boolean isTolerant =
        !tableOptions.getOrDefault("mode", "FAILFAST").equalsIgnoreCase("FAILFAST");
    Refusals.refuseIf(
        options.takeFlag("multiLine") && isTolerant, "multiLine with a mode other than FAILFAST");
    options.requireValue("enforceSchema", "true");
    boolean hasHeader = options.takeFlag("header");
    boolean infersTypes = options.takeFlag("inferSchema");
    if (declared != null) {
      // Spark matches a schema by position, whatever the header says.
      tableOptions.put("skip_rows", hasHeader ? "1" : "0");
      return movePartitionsLast(declared);
    }
    tableOptions.put("header", String.valueOf(hasHeader));
    options.checkAllTaken();
    if (!infersTypes) {
      tableOptions.put("infer_types", "false");
      return null;
    }
    // A valid value that the sample's type cannot hold would count as malformed.
    Refusals.refuseIf(
        isTolerant, "inferSchema with a mode other than FAILFAST, unlike a declared schema,");
    Map<String, String> sampling = createSamplingOptions();
    sampling.putIfAbsent("date_format", "yyyy-MM-dd");
    return narrowIntegers(describeFiles(sampling));
  }

  /** A partition column takes no field of a row. The table adds those that a schema omits. */
  private List<Field> movePartitionsLast(List<Field> declared) {
    Map<String, String> probe = new LinkedHashMap<>(tableOptions);
    probe.keySet().retainAll(Set.of("encoding", "partitions"));
    probe.put("format", "text");
    probe.put("mode", "PERMISSIVE");
    probe.put("schema", "`(line)` STRING");
    Set<String> partitionNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    describeFiles(probe).forEach(field -> partitionNames.add(field.name()));
    return declared.stream()
        .sorted(Comparator.comparing(field -> partitionNames.contains(field.name())))
        .toList();
  }

  /** Spark infers INT if all values fit, for which it also reads all files. */
  private List<Field> narrowIntegers(List<Field> fields) {
    List<Integer> indexes =
        Lists.findIndexes(fields, field -> field.type().equals(DataType.BIGINT));
    if (indexes.isEmpty()) {
      return fields;
    }
    Map<String, String> declared = createSamplingOptions();
    declared.put("schema", Types.formatFields(fields));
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
        relations
            .collectRows(new Step("project", relations.addStep(createStep(declared))).addAll(tests))
            .getFirst();
    List<Field> narrowed = new ArrayList<>(fields);
    for (int i = 0; i < indexes.size(); i++) {
      if (Objects.equals(fits.get(i), true)) {
        narrowed.set(indexes.get(i), new Field(fields.get(indexes.get(i)).name(), DataType.INT));
      }
    }
    return narrowed;
  }

  /** A declared schema would hide the keys that the sample lacks, for which a read must fail. */
  private Step sortJsonFields(Step files) {
    List<Field> stored = describeFiles(createSamplingOptions());
    List<Field> partitions =
        Lists.filter(
            describeFiles(tableOptions),
            field ->
                stored.stream().noneMatch(other -> other.name().equalsIgnoreCase(field.name())));
    return new Step("to_schema", relations.addStep(files))
        .addAll(
            Lists.map(
                Lists.concat(sortFields(DataType.createStruct(stored)).children(), partitions),
                field -> Types.formatDeclaration(field.name(), field.type())));
  }

  private static DataType sortFields(DataType type) {
    return switch (type.kind()) {
      case ARRAY -> DataType.createArray(sortFields(type.getElementType()));
      case STRUCT ->
          DataType.createStruct(
              type.children().stream()
                  .map(field -> new Field(field.name(), sortFields(field.type())))
                  .sorted(Comparator.comparing(Field::name))
                  .toList());
      default -> type;
    };
  }

  /** Omits the partition columns, which keep their inferred types beside a declared schema. */
  private Map<String, String> createSamplingOptions() {
    Map<String, String> sampling = new LinkedHashMap<>(tableOptions);
    sampling.put("partitions", "ignore");
    return sampling;
  }

  private List<Field> describeFiles(Map<String, String> definitionOptions) {
    return Lists.map(
        relations.describeStep(relations.addStep(createStep(definitionOptions))),
        column -> new Field(column.name(), column.type()));
  }

  private Step createStep(Map<String, String> definitionOptions) {
    return createFilesStep(paths, definitionOptions);
  }

  static Step createFilesStep(String paths, Map<String, String> definitionOptions) {
    StringJoiner definition = new StringJoiner("&", paths + "?", "");
    definitionOptions.forEach(
        (name, value) ->
            definition.add(name + "=" + value.replace("%", "%25").replace("&", "%26")));
    return new Step("files").addStrings(List.of(definition.toString()));
  }
}
