package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlSetOperator;

/** Converts UNION, INTERSECT and EXCEPT to unions, aggregations and joins. */
public final class SetOperations {
  private SetOperations() {}

  static Relation analyzeOperation(SqlCall call, QueryContext context) {
    List<SqlNode> queries = listOperands(call);
    List<Relation> operands =
        Lists.map(queries, query -> QueryAnalyzer.analyzeQuery(query, context));
    View view = context.namespace().getViews().findOpenView();
    if (view != null) {
      view.inputs.addSetOperation(operands);
    }
    new JsonFieldOrder(context.namespace(), call).checkOperands(operands, queries);
    return combineRelations(
        call.getKind(), ((SqlSetOperator) call.getOperator()).isAll(), operands, call, context);
  }

  public static Relation combineRelations(
      SqlKind operation,
      boolean keepsDuplicates,
      List<Relation> operands,
      SqlNode call,
      QueryContext context) {
    List<Relation> inputs = castPairwise(operands, call, context);
    if (operation != SqlKind.UNION || !keepsDuplicates) {
      Grouping.refuseMapKeys(inputs.getFirst().getColumns(), call);
    }
    if (operation == SqlKind.UNION) {
      return keepsDuplicates
          ? OrderedUnion.createUnion(inputs, context)
          : removeDuplicates(createUnion(inputs, context));
    }
    Relation left =
        keepsDuplicates
            ? numberDuplicates(inputs.getFirst(), call, context)
            : removeDuplicates(inputs.getFirst());
    Relation right =
        keepsDuplicates ? numberDuplicates(inputs.getLast(), call, context) : inputs.getLast();
    List<Expression> conditions =
        Expressions.matchNullSafely(left.getColumns(), right.getColumns());
    JoinKind kind = operation == SqlKind.INTERSECT ? JoinKind.SEMI : JoinKind.ANTI;
    return inputs.getFirst().withPlan(new Join(kind, left.plan(), right.plan(), conditions));
  }

  /** As in Spark, each operand widens those before it, which may be cast several times. */
  private static List<Relation> castPairwise(
      List<Relation> operands, SqlNode call, QueryContext context) {
    List<Relation> inputs = new ArrayList<>(operands.subList(0, 1));
    for (Relation operand : operands.subList(1, operands.size())) {
      List<ColumnReference> columns = inputs.getFirst().getColumns();
      List<DataType> types =
          QueryAnalyzer.findCommonTypes(List.of(columns, operand.getColumns()), call, context);
      if (!types.equals(Lists.map(columns, ColumnReference::type))) {
        inputs.replaceAll(input -> QueryAnalyzer.castColumns(input, types, context));
      }
      inputs.add(QueryAnalyzer.castColumns(operand, types, context));
    }
    return inputs;
  }

  /** Returns the UNION ALL of relations with equal column types. */
  public static Relation createUnion(List<Relation> inputs, QueryContext context) {
    List<List<ColumnReference>> inputColumns = Lists.map(inputs, Relation::getColumns);
    List<String> names = inputs.getFirst().getNames();
    List<ColumnReference> columns = new ArrayList<>();
    for (int i = 0; i < names.size(); i++) {
      int index = i;
      List<ColumnReference> sources = Lists.map(inputColumns, row -> row.get(index));
      columns.add(
          context.registry().createColumn(names.get(i), sources.getFirst().type(), sources));
    }
    return Relation.create(
        new Union(Lists.map(inputs, Relation::plan), inputColumns, columns), names, columns);
  }

  /** Flattens a chain of equal unions. */
  private static List<SqlNode> listOperands(SqlCall call) {
    List<SqlNode> operands = new ArrayList<>(call.getOperandList());
    while (call.getKind() == SqlKind.UNION
        && operands.getFirst() instanceof SqlCall first
        && first.getOperator().equals(call.getOperator())) {
      operands.removeFirst();
      operands.addAll(0, first.getOperandList());
    }
    return operands;
  }

  private static Relation removeDuplicates(Relation input) {
    return input.withPlan(Plans.createDistinct(input.plan(), input.getColumns()));
  }

  /** Appends a column that numbers equal rows, which turns a multiset into a set. */
  private static Relation numberDuplicates(Relation input, SqlNode node, QueryContext context) {
    WindowFunction rowNumber =
        WindowFunction.createRowNumber(context.registry(), SqlErrors.getPosition(node));
    return new Relation(
        new Window(input.plan(), input.getColumns(), List.of(), List.of(rowNumber)),
        Lists.append(input.namedColumns(), new NamedColumn(null, "", rowNumber.column())));
  }
}
