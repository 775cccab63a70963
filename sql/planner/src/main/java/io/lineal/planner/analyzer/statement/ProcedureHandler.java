package io.lineal.planner.analyzer.statement;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.settings.SqlSettings;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.core.table.SnapshotOperation;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.NameResolver;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import java.util.List;
import java.util.stream.Stream;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Plans CALL. A procedure is part of its group's commit to the table, which gives its result. */
final class ProcedureHandler {
  /** {@code origin} is null if the procedure has nothing to do, so that all counts are 0. */
  record Result(SqlNode node, List<Field> fields, CatalogUpdate.@Nullable ProcedureResult origin) {
    /** Returns the rows that a stage computes. The leader writes those of {@code origin}. */
    Relation createRows(QueryContext context) {
      List<ColumnReference> columns =
          Lists.map(
              fields,
              field -> context.registry().createColumn(field.name(), field.type(), List.of()));
      List<Expression> zeros =
          Lists.map(fields, field -> new Expression.Literal("0", field.type()));
      return Relation.create(
          new LogicalNode.Values(origin == null ? List.of(zeros) : List.of(), columns),
          Lists.map(fields, Field::name),
          columns);
    }
  }

  private final QueryContext context;
  private final TableHandler tables;
  private final CompactionAnalyzer compactions;

  ProcedureHandler(QueryContext context, TableHandler tables, CompactionAnalyzer compactions) {
    this.context = context;
    this.tables = tables;
    this.compactions = compactions;
  }

  Result handleCall(Statement.Call call, int commitGroup) {
    Procedure procedure = resolveProcedure(call.procedure());
    ProcedureArguments arguments =
        new ProcedureArguments(call, procedure.listParameters(), context);
    SqlIdentifier table = resolveTable(arguments);
    boolean hasCommit = true;
    if (procedure == Procedure.REWRITE_DATA_FILES) {
      hasCommit = compactions.addCompaction(table, arguments, commitGroup);
    } else {
      tables.applyOperation(table, createOperation(procedure, arguments));
    }
    List<Field> fields = procedure.listResultFields();
    return new Result(
        call.procedure(),
        fields,
        hasCommit
            ? new CatalogUpdate.ProcedureResult(
                table.getSimple(), fields, procedure == Procedure.EXPIRE_SNAPSHOTS)
            : null);
  }

  private Procedure resolveProcedure(SqlIdentifier name) {
    NameResolver names = context.namespace().getNames();
    List<String> parts = name.names;
    if (parts.size() < 2
        || !parts.get(parts.size() - 2).equalsIgnoreCase("system")
        || (parts.size() > 2 && !names.resolveNamespace(name.skipLast(2)).isEmpty())) {
      throw SqlErrors.createInvalid(
          name,
          "A procedure's name is [catalog.]system.NAME; name the catalog with --set %s=NAME"
              .formatted(SqlSettings.CATALOG_NAME.name()));
    }
    return Stream.of(Procedure.values())
        .filter(procedure -> procedure.name().equalsIgnoreCase(parts.getLast()))
        .findFirst()
        .orElseThrow(
            () ->
                SqlErrors.createUnsupported(
                    name,
                    "A procedure other than %s"
                        .formatted(Lists.map(List.of(Procedure.values()), Procedure::getName))));
  }

  private SqlIdentifier resolveTable(ProcedureArguments arguments) {
    if (arguments.parseText("table", "TRUNCATE TABLE ")
        instanceof TableStatement.Truncate(SqlIdentifier name)) {
      return tables.resolveTable(
          new SqlIdentifier(name.names, arguments.getNode("table").getParserPosition()));
    }
    throw arguments.createTextError("table", "It is no name");
  }

  private static SnapshotOperation createOperation(
      Procedure procedure, ProcedureArguments arguments) {
    return switch (procedure) {
      case ROLLBACK_TO_SNAPSHOT ->
          new SnapshotOperation.RollbackToSnapshot(arguments.getLong("snapshot_id"));
      case ROLLBACK_TO_TIMESTAMP ->
          new SnapshotOperation.RollbackToTime(arguments.getTimeMillis("timestamp"));
      case SET_CURRENT_SNAPSHOT -> {
        if (!arguments.hasArgument("ref")) {
          yield new SnapshotOperation.SetCurrentSnapshot(arguments.getLong("snapshot_id"), null);
        }
        if (arguments.hasArgument("snapshot_id")) {
          throw arguments.createTextError("ref", "It excludes snapshot_id");
        }
        yield new SnapshotOperation.SetCurrentSnapshot(null, arguments.getString("ref"));
      }
      case CHERRYPICK_SNAPSHOT ->
          new SnapshotOperation.CherryPick(arguments.getLong("snapshot_id"), null);
      case PUBLISH_CHANGES -> new SnapshotOperation.CherryPick(null, arguments.getString("wap_id"));
      case FAST_FORWARD ->
          new SnapshotOperation.FastForward(
              arguments.getString("branch"), arguments.getString("to"));
      case REWRITE_MANIFESTS ->
          new SnapshotOperation.RewriteManifests(arguments.findValue("spec_id", arguments::getInt));
      case EXPIRE_SNAPSHOTS ->
          new SnapshotOperation.ExpireSnapshots(
              arguments.findValue("older_than", arguments::getTimeMillis),
              arguments.findValue("retain_last", arguments::getInt),
              arguments.listLongs("snapshot_ids"),
              arguments.isTrue("clean_expired_metadata"));
      case REWRITE_DATA_FILES -> throw new IllegalArgumentException(procedure + " is a write");
    };
  }
}
