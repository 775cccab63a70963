package io.lineal.planner.analyzer.statement;

import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.BranchWrite;
import io.lineal.core.table.Catalog;
import io.lineal.core.table.CompactionRequest;
import io.lineal.core.table.Metastore;
import io.lineal.core.table.TableAlteration;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.Transform;
import io.lineal.core.table.WriteOrder;
import io.lineal.core.type.Field;
import io.lineal.planner.analyzer.query.Clause;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.NameResolver;
import io.lineal.planner.analyzer.query.Namespace;
import io.lineal.planner.analyzer.query.PlanBuilder;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.Scope;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.PruningRanges;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Statement;
import io.lineal.planner.parser.TableStatement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.calcite.sql.SqlIdentifier;
import org.jspecify.annotations.Nullable;

/** Plans {@code rewrite_data_files} as a write of the rows of the selected files. */
final class CompactionAnalyzer {
  private record Compaction(Relation rows, TableTarget target, int commitGroup) {}

  private static final Pattern Z_ORDER = Pattern.compile("(?is)\\s*zorder\\s*\\((.*)\\)\\s*");

  private final QueryContext context;
  private final List<Compaction> compactions = new ArrayList<>();

  CompactionAnalyzer(QueryContext context) {
    this.context = context;
  }

  boolean hasCompaction(int commitGroup) {
    return compactions.stream().anyMatch(compaction -> compaction.commitGroup() == commitGroup);
  }

  /** Returns false if no file needs to be rewritten. */
  boolean addCompaction(SqlIdentifier table, ProcedureArguments arguments, int commitGroup) {
    String branch =
        arguments.hasArgument("branch") ? arguments.getString("branch") : BranchWrite.MAIN.name();
    SqlIdentifier name = NameResolver.createBranchName(table, branch);
    CompactionRequest request =
        new CompactionRequest(
            arguments.hasArgument("where") ? analyzePredicate(name, arguments) : null,
            parseSortFields(arguments),
            arguments.hasArgument("sort_order")
                && Z_ORDER.matcher(arguments.getString("sort_order")).matches(),
            arguments.getMap("options"));
    Metastore.Snapshots.Compaction planned =
        context
            .namespace()
            .getNames()
            .getMetastore()
            .getSnapshots()
            .planCompaction(name.getSimple(), request);
    if (planned != null) {
      compactions.add(
          new Compaction(createScan(name, planned.files()), planned.target(), commitGroup));
    }
    return planned != null;
  }

  /** {@code addReads} completes a target with what the whole script has read of its table. */
  List<QueryOutput> createOutputs(UnaryOperator<TableTarget> addReads) {
    return Lists.map(
        compactions,
        compaction ->
            new QueryOutput(
                compaction.rows().plan(),
                compaction.rows().getColumns(),
                new StageOutput.TableWrite(addReads.apply(compaction.target())),
                compaction.commitGroup()));
  }

  private Relation createScan(SqlIdentifier name, Catalog.Table table) {
    List<Field> schema = table.getSchema();
    List<ColumnReference> columns =
        Lists.map(
            schema,
            field -> context.registry().createColumn(field.name(), field.type(), List.of()));
    return Relation.create(
        new LogicalNode.Scan(
            Namespace.getKey(name), table, Lists.findIndexes(schema, _ -> true), columns),
        Lists.map(schema, Field::name),
        columns);
  }

  private Expression analyzePredicate(SqlIdentifier name, ProcedureArguments arguments) {
    if (!(arguments.parseText("where", "DELETE FROM t WHERE ")
        instanceof Statement.ChangeRows change)) {
      throw arguments.createTextError("where", "It is no condition");
    }
    Relation rows = createScan(name, context.namespace().getStoredTable(name));
    Expression condition;
    try {
      condition =
          new ExpressionAnalyzer(
                  context,
                  new Scope(rows.namedColumns(), context.outer()),
                  new PlanBuilder(rows.plan(), context),
                  Clause.createPlain("WHERE"))
              .analyzeFilter(Objects.requireNonNull(change.condition()));
    } catch (LinealException e) {
      throw arguments.createTextError("where", SqlErrors.getProblem(e));
    }
    Map<ColumnReference, ColumnReference> fields = new HashMap<>();
    rows.getColumns()
        .forEach(column -> fields.put(column, new ColumnReference(fields.size(), column.type())));
    if (!Expressions.usesOnly(condition, fields.keySet()) || Expressions.isVolatile(condition)) {
      throw arguments.createTextError("where", "It must be deterministic, and have no subquery");
    }
    return new PruningRanges(context.factory().getTimeZone())
        .addRanges(
            Expressions.substituteColumns(context.factory().simplifyExpression(condition), fields));
  }

  /** Returns {@link CompactionRequest#sortFields}. As in Spark, sort_order implies its strategy. */
  private static @Nullable List<WriteOrder.SortField> parseSortFields(
      ProcedureArguments arguments) {
    boolean hasOrder = arguments.hasArgument("sort_order");
    String strategy =
        arguments.hasArgument("strategy")
            ? arguments.getString("strategy").toLowerCase(Locale.ROOT)
            : hasOrder ? "sort" : "binpack";
    if (strategy.equals("binpack") && !hasOrder) {
      return null;
    }
    if (!strategy.equals("sort")) {
      throw arguments.createTextError("strategy", "It is binpack, without sort_order, or sort");
    }
    if (!hasOrder) {
      return List.of();
    }
    Matcher zOrder = Z_ORDER.matcher(arguments.getString("sort_order"));
    if (zOrder.matches()) {
      return parseZOrder(zOrder.group(1), arguments);
    }
    if (arguments.parseText("sort_order", "ALTER TABLE t WRITE ORDERED BY ")
            instanceof TableStatement.Alter alter
        && alter.alterations().getFirst() instanceof TableAlteration.SetWriteOrder order) {
      return order.sortFields();
    }
    throw arguments.createTextError("sort_order", "It is no list of sort keys");
  }

  private static List<WriteOrder.SortField> parseZOrder(
      String columnList, ProcedureArguments arguments) {
    if (arguments.parseText("sort_order", "ALTER TABLE t WRITE ORDERED BY ", columnList)
            instanceof TableStatement.Alter alter
        && alter.alterations().getFirst() instanceof TableAlteration.SetWriteOrder order
        && order.sortFields().stream()
            .allMatch(
                field ->
                    field.key().transform().equals(Transform.IDENTITY)
                        && !field.descending()
                        && field.nullsFirst())) {
      return order.sortFields();
    }
    throw arguments.createTextError("sort_order", "zorder takes only column names");
  }
}
