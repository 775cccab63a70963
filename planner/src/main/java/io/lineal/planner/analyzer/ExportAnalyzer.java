package io.lineal.planner.analyzer;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.SourcePosition;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.ExportFormat;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableTarget;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.core.type.TypeKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;

/** Plans INSERT OVERWRITE DIRECTORY as a write of the table that stages the directory's files. */
final class ExportAnalyzer {
  private record Export(Relation rows, TableTarget target, SourcePosition position) {}

  private final QueryContext context;
  private final List<Export> exports = new ArrayList<>();

  ExportAnalyzer(QueryContext context) {
    this.context = context;
  }

  void addExport(Statement.Export statement) {
    ExportOptions options = new ExportOptions(statement);
    String path = options.takePath();
    ExportFormat format = options.takeFormat();
    String existingAction = options.takeChoice("if_exists", "replace", "error", "ignore");
    Relation query = QueryAnalyzer.analyzeQuery(statement.query(), context);
    List<Field> fields = WriteAnalyzer.getStorableFields(query);
    if (query.getNames().stream().map(name -> name.toLowerCase(Locale.ROOT)).distinct().count()
        < fields.size()) {
      throw SqlErrors.createInvalid(
          statement.keyword(),
          "The columns %s need different names; add an alias".formatted(query.getNames()));
    }
    Relation typed = QueryAnalyzer.castColumns(query, Lists.map(fields, Field::type), context);
    Relation rows =
        switch (format.format()) {
          case PARQUET -> typed;
          default ->
              RewrittenTable.projectValues(
                  typed, List.of("line"), List.of(formatJson(typed)), context);
          case CSV ->
              RewrittenTable.projectValues(
                  typed, query.getNames(), formatCsv(typed, options), context);
        };
    options.checkAllTaken();
    Metastore.Exports directories = context.namespace().getNames().getMetastore().getExports();
    if (existingAction.equals("replace") || !directories.hasFiles(path)) {
      exports.add(
          new Export(
              rows,
              directories.planExport(path, WriteAnalyzer.getStorableFields(rows), format),
              SqlErrors.getPosition(statement.keyword())));
    } else if (existingAction.equals("error")) {
      throw SqlErrors.createInvalid(
          statement.keyword(), "The directory %s exists and is not empty".formatted(path));
    }
  }

  /** Exports are published after the last commit, so that one stages them all. */
  List<QueryOutput> createOutputs(int lastCommitGroup) {
    return Lists.map(
        exports,
        export ->
            new QueryOutput(
                export.rows().plan(),
                export.rows().getColumns(),
                new StageOutput.TableWrite(export.target()),
                lastCommitGroup,
                export.position()));
  }

  private Expression formatJson(Relation rows) {
    List<Expression> arguments = new ArrayList<>();
    for (int i = 0; i < rows.getColumns().size(); i++) {
      arguments.add(createString(rows.getNames().get(i)));
      arguments.add(rows.getColumns().get(i));
    }
    return context
        .factory()
        .createCall(
            "to_json",
            context.factory().createCall("named_struct", arguments.toArray(Expression[]::new)));
  }

  private List<Expression> formatCsv(Relation rows, ExportOptions options) {
    Map<TypeKind, String> patterns =
        Map.of(
            TypeKind.DATE, options.takeText("dateFormat", "yyyy-MM-dd"),
            TypeKind.TIMESTAMP, options.takeText("timestampFormat", "yyyy-MM-dd'T'HH:mm:ss.SSSXXX"),
            TypeKind.TIMESTAMP_NTZ,
                options.takeText("timestampNTZFormat", "yyyy-MM-dd'T'HH:mm:ss.SSS"));
    List<Expression> texts = new ArrayList<>();
    for (ColumnReference column : rows.getColumns()) {
      TypeKind kind = column.type().kind();
      if (!column.type().children().isEmpty() || kind == TypeKind.BINARY) {
        throw new LinealException(
            ErrorCode.SQL_INVALID,
            "CSV cannot hold column %s of type %s; convert it with to_json or base64"
                .formatted(rows.getNames().get(texts.size()), column.type()));
      }
      texts.add(
          patterns.containsKey(kind)
              ? context
                  .factory()
                  .createCall(
                      "date_format",
                      column,
                      createString(Objects.requireNonNull(patterns.get(kind))))
              : context.factory().createCast(column, DataType.STRING));
    }
    return texts;
  }

  private static Expression createString(String text) {
    return new Expression.Literal(text, DataType.STRING);
  }
}
