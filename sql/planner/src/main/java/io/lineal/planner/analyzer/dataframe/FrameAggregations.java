package io.lineal.planner.analyzer.dataframe;

import io.lineal.core.expression.Expression.Literal;
import io.lineal.core.type.DataType;
import io.lineal.functions.Functions;
import io.lineal.planner.analyzer.dataframe.FrameProjections.Item;
import io.lineal.planner.analyzer.query.ExpressionAnalyzer;
import io.lineal.planner.analyzer.query.FrameRows;
import io.lineal.planner.analyzer.query.FromAnalyzer;
import io.lineal.planner.analyzer.query.NamedColumn;
import io.lineal.planner.analyzer.query.PivotAnalyzer;
import io.lineal.planner.analyzer.query.QueryContext;
import io.lineal.planner.analyzer.query.Relation;
import io.lineal.planner.analyzer.query.SelectAnalyzer;
import io.lineal.planner.analyzer.query.SparkNames;
import io.lineal.planner.analyzer.query.UnpivotAnalyzer;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.Frame;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlIdentifier;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;
import org.apache.calcite.sql.fun.SqlStdOperatorTable;
import org.apache.calcite.sql.parser.SqlParserPos;
import org.jspecify.annotations.Nullable;

/** The DataFrame steps that group, pivot and unpivot rows. */
final class FrameAggregations {
  private FrameAggregations() {}

  /**
   * Analyzes {@code aggregate(input)(kind)(key, ...)(aggregate, ...)(key of a set, ...)...}, and
   * the condition or the sort keys of a following step that has aggregate calls of its own.
   */
  static FrameRows aggregateRows(FrameStep step, @Nullable SqlNode having, List<SqlNode> sortKeys) {
    FrameRows input = step.readInput();
    List<Item> keys = FrameProjections.expandItems(step, input, step.getItems(2));
    List<SqlNode> keyItems = Lists.map(keys, FrameAggregations::getSelectItem);
    List<SqlNode> items = Lists.concat(keyItems, step.getItems(3));
    if (items.isEmpty()) {
      return new FrameRows(FromAnalyzer.createSingleRow());
    }
    SelectAnalyzer analyzer =
        new SelectAnalyzer(
            FrameProjections.createSelect(step, items, createGroupList(step, keyItems), having),
            input.relation(),
            step.context());
    Relation output = analyzer.analyzeSelect(FrameProjections.createClauses(step, sortKeys));
    return new FrameRows(keepKeyNames(output, keys));
  }

  /** A key that a star or pattern has selected is written as its name. */
  private static SqlNode getSelectItem(Item key) {
    SqlNode expression = Frame.getExpression(key.node());
    if (key.source() == null || (expression instanceof SqlIdentifier name && !name.isStar())) {
      return key.node();
    }
    return FrameProjections.createItem(
        new SqlIdentifier(key.source().name(), expression.getParserPosition()),
        key.source().name());
  }

  private static List<SqlNode> createGroupList(FrameStep step, List<SqlNode> keyItems) {
    SqlParserPos position = step.getNode().getParserPosition();
    List<SqlNode> keys = Lists.map(keyItems, FrameAggregations::getKeyExpression);
    String kind = step.getString(1, 0);
    return switch (kind) {
      case "keys" -> keys;
      case "rollup" -> List.of(SqlStdOperatorTable.ROLLUP.createCall(position, keys));
      case "cube" -> List.of(SqlStdOperatorTable.CUBE.createCall(position, keys));
      case "sets" -> {
        List<SqlNode> sets = new ArrayList<>();
        for (int i = 4; i < step.syntax().groups().size(); i++) {
          sets.add(
              new SqlNodeList(
                  Lists.map(step.getItems(i), FrameAggregations::getKeyExpression), position));
        }
        yield List.of(
            Syntax.wrap(new Syntax.DeclaredKeys(keys), step.getNode()),
            SqlStdOperatorTable.GROUPING_SETS.createCall(position, sets));
      }
      default -> throw SqlErrors.createUnsupported(step.getNode(), "The grouping " + kind);
    };
  }

  /** The cast keeps an integer from being read as an ordinal. */
  private static SqlNode getKeyExpression(SqlNode item) {
    SqlNode key = Frame.getExpression(item);
    return Syntax.unwrap(key) instanceof Syntax.Constant(Literal literal)
            && literal.type().equals(DataType.INT)
        ? Syntax.wrap(new Syntax.Cast(key, DataType.INT, false), key)
        : key;
  }

  /** A key that is an input column keeps its qualifier and plan ids. */
  private static Relation keepKeyNames(Relation output, List<Item> keys) {
    List<NamedColumn> columns = new ArrayList<>(output.namedColumns());
    for (int i = 0; i < keys.size(); i++) {
      NamedColumn source = keys.get(i).source();
      if (source != null) {
        columns.set(i, source.withColumn(columns.get(i).column()));
      }
    }
    return new Relation(output.plan(), columns);
  }

  /** Analyzes {@code pivot(input)(key, ...)(column)(value, ...)(aggregate, ...)}. */
  static FrameRows pivotRows(FrameStep step) {
    FrameRows input = step.readInput();
    List<Item> keys = FrameProjections.expandItems(step, input, step.getItems(1));
    SqlIdentifier pivotName = new SqlIdentifier("(pivot)", step.getNode().getParserPosition());
    Item pivotItem =
        new Item(
            FrameProjections.createItem(step.getExpression(2, 0), pivotName.getSimple()), null);
    FrameRows prepared = FrameProjections.projectItems(step, input, Lists.append(keys, pivotItem));
    List<NamedColumn> keyColumns = prepared.getColumns();
    NamedColumn pivotColumn = keyColumns.removeLast();
    // Only the pivot's generated names are visible beside the input's.
    List<NamedColumn> scope = Lists.append(input.relation().namedColumns(), pivotColumn);
    keyColumns.forEach(key -> scope.add(new NamedColumn(null, "(key)", key.column())));
    SparkNames names = new SparkNames(step.context().createScope(input.relation()), step.context());
    List<SqlNode> aggregates =
        Lists.map(
            step.getItems(4),
            item ->
                Frame.getAliases(item).isEmpty()
                    ? FrameProjections.createItem(
                        Frame.getExpression(item), names.getColumnName(Frame.getExpression(item)))
                    : item);
    List<SqlNode> values =
        Lists.map(
            step.syntax().getExpressions(3),
            value -> FrameProjections.createItem(value, getValueName(value, step.context())));
    Relation output =
        PivotAnalyzer.analyzePivot(
            new Syntax.Pivot(step.getNode(), aggregates, pivotName, values),
            new Relation(prepared.getPlan(), scope),
            Lists.map(keyColumns, NamedColumn::column),
            step.context());
    return new FrameRows(
        keepKeyNames(output, Lists.map(keyColumns, key -> new Item(step.getNode(), key))));
  }

  private static String getValueName(SqlNode value, QueryContext context) {
    if (Expressions.isNull(ExpressionAnalyzer.analyzeConstant(context, value, "pivot"))) {
      return "null";
    }
    String name =
        (String)
            context.evaluateConstant(
                Syntax.wrap(new Syntax.Cast(value, DataType.STRING, false), value),
                DataType.STRING,
                "pivot");
    context.namespace().literalNames.addName(name);
    return name;
  }

  /**
   * Analyzes {@code unpivot(input)(name column, value column)(id, ...)(value, ...)}. Without the
   * last list, the values are all columns that are no ids.
   */
  static FrameRows unpivotRows(FrameStep step) {
    FrameRows input = step.readInput();
    List<Item> ids = FrameProjections.expandItems(step, input, step.getItems(2));
    List<Item> values =
        step.syntax().groups().size() > 3
            ? FrameProjections.expandItems(step, input, step.getItems(3))
            : input.getColumns().stream()
                .filter(column -> ids.stream().noneMatch(id -> column.equals(id.source())))
                .map(column -> new Item(step.getNode(), column))
                .toList();
    if (step.syntax().groups().size() <= 3) {
      // Each further column would add rows, whichever columns the job then reads.
      step.context().addOmissions(input.getColumns());
    }
    if (values.isEmpty()) {
      throw SqlErrors.createInvalid(step.getNode(), "unpivot needs at least one value column");
    }
    FrameRows prepared = FrameProjections.projectItems(step, input, Lists.concat(ids, values));
    List<NamedColumn> columns = prepared.getColumns();
    List<Assignment> copies = new ArrayList<>();
    List<SqlNode> valueItems = new ArrayList<>();
    for (int i = ids.size(); i < columns.size(); i++) {
      // A copy keeps a column that is also an id in the result.
      NamedColumn value = columns.get(i);
      String name = "(value " + i + ")";
      copies.add(
          new Assignment(step.context().registry().createAlias(value.column()), value.column()));
      columns.set(i, new NamedColumn(null, name, copies.getLast().column()));
      valueItems.add(
          FrameProjections.createItem(
              new SqlIdentifier(name, step.getNode().getParserPosition()), value.name()));
    }
    Relation output =
        UnpivotAnalyzer.analyzeUnpivot(
            new Syntax.Unpivot(
                step.getNode(), true, step.getString(1, 1), step.getString(1, 0), valueItems),
            step.getNode(),
            new Relation(Plans.addColumns(prepared.getPlan(), copies), columns),
            step.context());
    return new FrameRows(keepKeyNames(output, ids));
  }

  /** Returns whether {@code node} calls an aggregate function outside a window or subquery. */
  static boolean hasAggregate(@Nullable SqlNode node, Functions functions) {
    List<SqlNode> children =
        switch (Syntax.unwrap(node)) {
          case Syntax.FunctionCall call -> call.arguments();
          case Syntax.Cast cast -> List.of(cast.operand());
          case Syntax.Case cases -> Lists.concat(cases.conditions(), cases.results());
          case null, default ->
              node instanceof SqlCall call && !call.isA(SqlKind.QUERY)
                  ? call.getOperandList()
                  : List.of();
        };
    return (Syntax.unwrap(node) instanceof Syntax.FunctionCall call
            && call.window() == null
            && (functions.isAggregate(call.name()) || call.name().startsWith("grouping")))
        || children.stream().anyMatch(child -> hasAggregate(child, functions));
  }
}
