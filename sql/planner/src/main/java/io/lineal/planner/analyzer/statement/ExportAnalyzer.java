package io.lineal.planner.analyzer.statement;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.file.ExportFormat;
import io.lineal.core.file.FileFormat;
import io.lineal.core.plan.Settings;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.settings.SqlSettings.PartitionOverwriteMode;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.analyzer.query.QueryAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.RewrittenTable;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** Plans INSERT OVERWRITE DIRECTORY as a write of the table that stages the directory's files. */
final class ExportAnalyzer {
  private record Export(
      Relation rows, TableTarget target, int commitGroup, SourcePosition position) {}

  private final QueryContext context;
  private final List<Export> exports = new ArrayList<>();

  ExportAnalyzer(QueryContext context) {
    this.context = context;
  }

  void addExport(
      Statement.Export statement,
      PartitionOverwriteMode overwriteMode,
      Settings settings,
      int commitGroup) {
    ExportOptions options = new ExportOptions(statement, settings);
    String path = options.takePath();
    String existingAction = options.takeChoice("if_exists", "replace", "error", "ignore", "append");
    Relation query = QueryAnalyzer.analyzeQuery(statement.query(), context);
    List<Field> fields = WriteAnalyzer.getStorableFields(query);
    if (query.getNames().stream().map(name -> name.toLowerCase(Locale.ROOT)).distinct().count()
        < fields.size()) {
      throw SqlErrors.createInvalid(
          statement.keyword(),
          "The columns %s need different names; add an alias".formatted(query.getNames()));
    }
    List<Integer> partitionIndexes = findPartitionIndexes(statement, fields);
    ExportFormat format =
        options.takeFormat(
            options.takeMode(existingAction, overwriteMode),
            Lists.map(partitionIndexes, query.getNames()::get));
    Relation typed = QueryAnalyzer.castColumns(query, Lists.map(fields, Field::type), context);
    Relation rows =
        format.format() == FileFormat.PARQUET && partitionIndexes.isEmpty()
            ? typed
            : formatRows(typed, format, partitionIndexes, options);
    options.checkAllTaken();
    Metastore.Exports directories = context.namespace().getNames().getMetastore().getExports();
    if (existingAction.matches("replace|append") || !directories.hasFiles(path)) {
      exports.add(
          new Export(
              rows,
              directories.planExport(path, WriteAnalyzer.getStorableFields(rows), format),
              commitGroup,
              SqlErrors.getPosition(statement.keyword())));
    } else if (existingAction.equals("error")) {
      throw SqlErrors.createInvalid(
          statement.keyword(), "The directory %s exists and is not empty".formatted(path));
    }
  }

  List<QueryOutput> createOutputs() {
    return Lists.map(
        exports,
        export ->
            new QueryOutput(
                export.rows().plan(),
                export.rows().getColumns(),
                new StageOutput.TableWrite(export.target()),
                export.commitGroup(),
                export.position()));
  }

  private static List<Integer> findPartitionIndexes(
      Statement.Export statement, List<Field> fields) {
    List<Integer> indexes = new ArrayList<>();
    for (String name : statement.partitionNames()) {
      List<Integer> matches =
          Lists.findIndexes(fields, field -> field.name().equalsIgnoreCase(name));
      if (matches.isEmpty() || indexes.contains(matches.getFirst())) {
        throw SqlErrors.createInvalid(
            statement.keyword(),
            "Partition column %s is repeated, or is not one of %s"
                .formatted(name, Lists.map(fields, Field::name)));
      }
      DataType type = fields.get(matches.getFirst()).type();
      if (!hasText(type)) {
        throw SqlErrors.createInvalid(
            statement.keyword(),
            "Column %s of type %s cannot name a partition directory".formatted(name, type));
      }
      indexes.add(matches.getFirst());
    }
    if (indexes.size() == fields.size()) {
      throw SqlErrors.createInvalid(
          statement.keyword(), "The files need a column that is not a partition column");
    }
    return indexes;
  }

  private static boolean hasText(DataType type) {
    return type.children().isEmpty() && type.kind() != TypeKind.BINARY;
  }

  /** Returns the columns of the files, followed by the texts of the partition columns. */
  private Relation formatRows(
      Relation rows, ExportFormat format, List<Integer> partitionIndexes, ExportOptions options) {
    List<Integer> fileIndexes =
        IntStream.range(0, rows.getColumns().size())
            .filter(index -> !partitionIndexes.contains(index))
            .boxed()
            .toList();
    List<String> fileNames = Lists.map(fileIndexes, rows.getNames()::get);
    List<ColumnReference> columns = Lists.map(fileIndexes, rows.getColumns()::get);
    List<Expression> values =
        new ArrayList<>(
            format.format() == FileFormat.PARQUET
                ? columns
                : format.format() == FileFormat.CSV
                    ? formatCsv(fileNames, columns, options)
                    : List.of(formatJson(fileNames, columns)));
    List<String> names =
        new ArrayList<>(format.format() == FileFormat.JSON_LINES ? List.of("line") : fileNames);
    for (int index : partitionIndexes) {
      values.add(context.factory().createCast(rows.getColumns().get(index), DataType.STRING));
      names.add("_lineal_partition_" + index);
    }
    return RewrittenTable.projectValues(rows, names, values, context);
  }

  private Expression formatJson(List<String> names, List<ColumnReference> columns) {
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < columns.size(); i++) {
      arguments.add(createString(names.get(i)));
      arguments.add(columns.get(i));
    }
    return context
        .factory()
        .createCall(
            "to_json",
            context.factory().createCall("named_struct", arguments.toArray(Expression[]::new)));
  }

  private List<Expression> formatCsv(
      List<String> names, List<ColumnReference> columns, ExportOptions options) {
    Map<TypeKind, String> patterns =
        Map.of(
            TypeKind.DATE, options.takeText("dateFormat", "yyyy-MM-dd"),
            TypeKind.TIMESTAMP,
                options.takeText("timestampFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXXXX"),
            TypeKind.TIMESTAMP_NTZ,
                options.takeText("timestampNTZFormat", "yyyy-MM-dd'T'HH:mm:ss.SSS"));
    List<Expression> texts = new ArrayList<>();
    for (ColumnReference column : columns) {
      TypeKind kind = column.type().kind();
      if (!hasText(column.type())) {
        throw new LinealException(
            ErrorCode.SQL_INVALID,
            "CSV cannot hold column %s of type %s; convert it with to_json or base64"
                .formatted(names.get(texts.size()), column.type()));
      }
      // date_format casts to TIMESTAMP, which would move a local time that the job's zone skips.
      ExpressionFactory factory =
          kind == TypeKind.TIMESTAMP
              ? context.factory()
              : context.factory().withTimeZone(ZoneOffset.UTC);
      texts.add(
          patterns.containsKey(kind)
              ? factory.createCall(
                  "date_format", column, createString(Objects.requireNonNull(patterns.get(kind))))
              : context.factory().createCast(column, DataType.STRING));
    }
    return texts;
  }

  private static Expression createString(String text) {
    return new Expression.Literal(text, DataType.STRING);
  }
}
