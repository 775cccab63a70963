package io.lineal.connect.translation;

import io.lineal.core.settings.SqlSettings;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlText;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.spark.connect.proto.Expression;
import org.apache.spark.connect.proto.MergeAction;
import org.apache.spark.connect.proto.MergeIntoTableCommand;
import org.apache.spark.connect.proto.Relation;
import org.apache.spark.connect.proto.WriteOperation;
import org.apache.spark.connect.proto.WriteOperationV2;
import org.jspecify.annotations.Nullable;

/**
 * Translates writers to statements. The text does not depend on whether the table exists, so a
 * request that is sent again has the digest of the first.
 */
record WriteTranslator(RelationTranslator relations) {
  private static final String OVERWRITE_MODE =
      "SET spark.sql.sources.partitionOverwriteMode = %s;\n";

  String translateWrite(WriteOperation write) {
    Refusals.refuseIf(
        write.hasBucketBy() || write.getSortColumnNamesCount() > 0,
        "bucketBy or sortBy, unlike partitionedBy(bucket(...)),");
    checkLayout(write.getClusteringColumnsCount(), write.getWithSchemaEvolution());
    Options options = new Options(write.getOptionsMap(), "the writer");
    String query = translateQuery(write.getInput());
    List<String> partitions = Lists.map(write.getPartitioningColumnsList(), Names::quoteName);
    String format = write.getSource().toLowerCase(Locale.ROOT);
    boolean namesTable =
        format.equals("iceberg") && write.hasPath() && !write.getPath().contains("/");
    if (!write.hasTable() && !namesTable) {
      return writeDirectory(write, partitions, options, query);
    }
    checkTableFormat(format);
    String table = Names.quotePath(namesTable ? write.getPath() : write.getTable().getTableName());
    boolean overwrites = write.getMode() == WriteOperation.SaveMode.SAVE_MODE_OVERWRITE;
    if (write.getTable().getSaveMethod()
        == WriteOperation.SaveTable.TableSaveMethod.TABLE_SAVE_METHOD_INSERT_INTO) {
      Refusals.refuseIf(!partitions.isEmpty(), "partitionBy with insertInto");
      boolean isDynamic =
          "dynamic"
              .equalsIgnoreCase(
                  relations.getConfiguration(SqlSettings.PARTITION_OVERWRITE_MODE.name()));
      String mode = takeOverwriteMode(options, isDynamic ? "dynamic_if_partitioned" : "static");
      // Spark ignores the option for an Iceberg table, and keeps the partitions that get no rows.
      Refusals.refuseIf(
          overwrites
              && isDynamic
              && mode.equalsIgnoreCase("static")
              && relations.isPartitioned(removeBranch(table)),
          "The option partitionOverwriteMode=static of insertInto in a dynamic session, unlike writeTo(table).overwrite(lit(True)),");
      return insertRows(table, overwrites, mode, query, options);
    }
    if (namesTable && (overwrites || write.getMode() == WriteOperation.SaveMode.SAVE_MODE_APPEND)) {
      return insertRows(
          table,
          overwrites,
          takeOverwriteMode(options, "static"),
          matchByName(table, "", write.getInput()),
          options);
    }
    String verb =
        switch (write.getMode()) {
          case SAVE_MODE_APPEND -> "INSERT";
          case SAVE_MODE_OVERWRITE -> "CREATE OR REPLACE TABLE";
          case SAVE_MODE_IGNORE -> "CREATE TABLE IF NOT EXISTS";
          default -> "CREATE TABLE";
        };
    if (!verb.equals("INSERT")) {
      return createTable(verb, table, partitions, Map.of(), query, options);
    }
    options.checkAllTaken();
    return "INSERT INTO %s%s %s"
        .formatted(
            table,
            formatClause(" PARTITION", partitions),
            matchByName(table, "", write.getInput()));
  }

  /** Returns the end of an INSERT, whose {@code clause} precedes the query. */
  private String matchByName(String table, String clause, Relation input) {
    Step checked = new Step("complete", relations.addRelation(input)).addList(table);
    return "BY NAME " + clause + relations.formatQuery(relations.addStep(checked));
  }

  /** Iceberg's overwrite-mode can only make an overwrite dynamic, so static means the default. */
  private static String takeOverwriteMode(Options options, String defaultMode) {
    String icebergMode = takeMode(options, "overwrite-mode");
    String mode = takeMode(options, "partitionOverwriteMode");
    return "dynamic".equalsIgnoreCase(icebergMode)
        ? "dynamic"
        : Objects.requireNonNullElse(mode, defaultMode);
  }

  private static @Nullable String takeMode(Options options, String name) {
    String mode = options.takeValue(name);
    if (mode != null && !mode.matches("(?i)static|dynamic")) {
      throw Refusals.createInvalid("%s must be static or dynamic, not '%s'".formatted(name, mode));
    }
    return mode;
  }

  private static String writeDirectory(
      WriteOperation write, List<String> partitions, Options options, String query) {
    String path = write.hasPath() ? write.getPath() : options.takeValue("path");
    if (path == null) {
      throw Refusals.createInvalid("The writer needs a path or a table");
    }
    Map<String, String> properties = options.takeAll();
    properties.put(
        "if_exists",
        switch (write.getMode()) {
          case SAVE_MODE_OVERWRITE -> "replace";
          case SAVE_MODE_APPEND -> "append";
          case SAVE_MODE_IGNORE -> "ignore";
          default -> "error";
        });
    return "INSERT OVERWRITE DIRECTORY %s USING %s%s%s %s"
        .formatted(
            SqlText.quoteString(path),
            Names.quoteName(write.getSource().isEmpty() ? "parquet" : write.getSource()),
            formatClause(" OPTIONS", formatProperties(properties)),
            formatClause(" PARTITIONED BY", partitions),
            query);
  }

  String translateWriteTo(WriteOperationV2 write) {
    checkLayout(write.getClusteringColumnsCount(), write.getWithSchemaEvolution());
    checkTableFormat(write.getProvider().toLowerCase(Locale.ROOT));
    Options options = new Options(write.getOptionsMap(), "writeTo");
    String table = Names.quotePath(write.getTableName());
    List<String> partitions =
        Lists.map(write.getPartitioningColumnsList(), this::translatePartitionField);
    String query = translateQuery(write.getInput());
    Map<String, String> properties = write.getTablePropertiesMap();
    return switch (write.getMode()) {
      case MODE_CREATE ->
          createTable("CREATE TABLE", table, partitions, properties, query, options);
      case MODE_REPLACE ->
          createTable("REPLACE TABLE", table, partitions, properties, query, options);
      case MODE_CREATE_OR_REPLACE ->
          createTable("CREATE OR REPLACE TABLE", table, partitions, properties, query, options);
      case MODE_APPEND ->
          insertRows(table, false, null, matchByName(table, "", write.getInput()), options);
      case MODE_OVERWRITE -> {
        Expression condition = write.getOverwriteCondition();
        boolean replacesAll = condition.getLiteral().getBoolean();
        String clause =
            replacesAll
                ? ""
                : "REPLACE WHERE "
                    + relations.getExpressions().translateExpression(condition)
                    + " ";
        yield insertRows(
            table, replacesAll, "static", matchByName(table, clause, write.getInput()), options);
      }
      case MODE_OVERWRITE_PARTITIONS ->
          insertRows(table, true, "dynamic", matchByName(table, "", write.getInput()), options);
      default -> throw Refusals.createUnsupported("The write mode", write.getMode());
    };
  }

  private String translatePartitionField(Expression field) {
    if (field.hasUnresolvedAttribute()) {
      return Names.quotePath(field.getUnresolvedAttribute().getUnparsedIdentifier());
    }
    if (!field.hasUnresolvedFunction()) {
      return relations.getExpressions().translateExpression(field);
    }
    return "%s(%s)"
        .formatted(
            SqlText.quoteName(field.getUnresolvedFunction().getFunctionName()),
            String.join(
                ", ",
                Lists.map(
                    field.getUnresolvedFunction().getArgumentsList(),
                    this::translatePartitionField)));
  }

  /** Returns a statement that fails for a missing table, which INSERT would create. */
  static String requireTable(String quotedName) {
    return "REFRESH TABLE " + removeBranch(quotedName) + ";\n";
  }

  private static String removeBranch(String quotedName) {
    return quotedName.replaceFirst("\\.`branch_[^`]*`$", "");
  }

  private static String insertRows(
      String table,
      boolean overwrites,
      @Nullable String overwriteMode,
      String source,
      Options options) {
    options.checkAllTaken();
    return "%s%sINSERT %s %s %s"
        .formatted(
            overwriteMode == null ? "" : OVERWRITE_MODE.formatted(overwriteMode),
            requireTable(table),
            overwrites ? "OVERWRITE" : "INTO",
            table,
            source);
  }

  private static String createTable(
      String verb,
      String table,
      List<String> partitions,
      Map<String, String> givenProperties,
      String query,
      Options options) {
    Map<String, String> properties = new TreeMap<>(givenProperties);
    String codec = options.takeValue("compression", "compression-codec");
    if (codec != null) {
      properties.put(
          "write.parquet.compression-codec",
          codec.equalsIgnoreCase("none") ? "uncompressed" : codec);
    }
    options.checkAllTaken();
    return "%s %s%s%s AS %s"
        .formatted(
            verb,
            table,
            formatClause(" PARTITIONED BY", partitions),
            formatClause(" TBLPROPERTIES", formatProperties(properties)),
            query);
  }

  private static List<String> formatProperties(Map<String, String> properties) {
    return Lists.map(
        properties.entrySet(),
        entry ->
            SqlText.quoteString(entry.getKey()) + " = " + SqlText.quoteString(entry.getValue()));
  }

  private static String formatClause(String keyword, List<String> items) {
    return items.isEmpty() ? "" : keyword + " (" + String.join(", ", items) + ")";
  }

  private static void checkLayout(int clusteringColumnCount, boolean evolvesSchema) {
    Refusals.refuseIf(clusteringColumnCount > 0, "clusterBy");
    Refusals.refuseIf(evolvesSchema, "Schema evolution in a write");
  }

  private static void checkTableFormat(String format) {
    Refusals.refuseIf(!format.matches("|parquet|iceberg"), "A table in the format " + format);
  }

  private String translateQuery(Relation input) {
    return relations.formatQuery(relations.addRelation(input));
  }

  String translateMerge(MergeIntoTableCommand merge) {
    checkLayout(0, merge.getWithSchemaEvolution());
    StringJoiner text = new StringJoiner("\n");
    text.add(
        "MERGE INTO %s USING (%s)"
            .formatted(
                Names.quotePath(merge.getTargetTableName()),
                translateQuery(merge.getSourceTablePlan())));
    text.add("ON " + relations.getExpressions().translateExpression(merge.getMergeCondition()));
    merge.getMatchActionsList().forEach(action -> text.add(translateAction("MATCHED", action)));
    merge
        .getNotMatchedActionsList()
        .forEach(action -> text.add(translateAction("NOT MATCHED", action)));
    merge
        .getNotMatchedBySourceActionsList()
        .forEach(action -> text.add(translateAction("NOT MATCHED BY SOURCE", action)));
    return text.toString();
  }

  private String translateAction(String match, Expression expression) {
    ExpressionTranslator expressions = relations.getExpressions();
    MergeAction action = expression.getMergeAction();
    List<String> columns =
        Lists.map(action.getAssignmentsList(), item -> translateTarget(item.getKey()));
    List<String> values =
        Lists.map(
            action.getAssignmentsList(), item -> expressions.translateExpression(item.getValue()));
    String effect =
        switch (action.getActionType()) {
          case ACTION_TYPE_DELETE -> "DELETE";
          case ACTION_TYPE_INSERT_STAR -> "INSERT *";
          case ACTION_TYPE_UPDATE_STAR -> "UPDATE SET *";
          case ACTION_TYPE_INSERT ->
              formatClause("INSERT", columns) + formatClause(" VALUES", values);
          case ACTION_TYPE_UPDATE ->
              IntStream.range(0, columns.size())
                  .mapToObj(i -> columns.get(i) + " = " + values.get(i))
                  .collect(Collectors.joining(", ", "UPDATE SET ", ""));
          default -> throw Refusals.createUnsupported("The merge action", action.getActionType());
        };
    String condition =
        action.hasCondition()
            ? " AND " + expressions.translateExpression(action.getCondition())
            : "";
    return "WHEN " + match + condition + " THEN " + effect;
  }

  private static String translateTarget(Expression key) {
    return Names.quotePath(
        key.hasExpressionString()
            ? key.getExpressionString().getExpression().strip()
            : key.getUnresolvedAttribute().getUnparsedIdentifier());
  }
}
