package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.List;
import org.apache.calcite.sql.SqlCall;
import org.apache.calcite.sql.SqlKind;
import org.apache.calcite.sql.SqlNode;

/** Analyzes a subquery in an expression, which becomes a join below that expression. */
record SubqueryAnalyzer(ExpressionAnalyzer analyzer) {
  static boolean isInSubquery(SqlNode node) {
    return (node.getKind() == SqlKind.IN || node.getKind() == SqlKind.NOT_IN)
        && ((SqlCall) node).operand(1).isA(SqlKind.QUERY);
  }

  Expression analyzeScalar(SqlNode query) {
    return readScalar(analyzeSubquery(query, 1), query);
  }

  Expression readScalar(Relation relation, SqlNode query) {
    ColumnReference column = relation.getColumns().getFirst();
    analyzer
        .builder()
        .deferOperator(
            new Deferred.Subquery(relation.plan(), column, false, List.of(), false, query));
    return column;
  }

  Expression analyzeExists(SqlNode query) {
    LogicalNode plan =
        QueryAnalyzer.analyzeQuery(query, analyzer.context().withOuter(analyzer.scope())).plan();
    // Only the existence of a row matters.
    while (plan instanceof Project
        || plan instanceof Sort
        || (plan instanceof Limit limit && limit.offset() == 0 && limit.limit() > 0)) {
      plan = plan.getInputs().getFirst();
    }
    if (!Plans.findOuterColumns(plan).isEmpty()) {
      return addMark(plan, List.of(), false, query);
    }
    // A count keeps the subquery's rows from being broadcast.
    QueryContext context = analyzer.context();
    Aggregation count =
        context
            .factory()
            .createAggregation(
                context.registry(), "count", List.of(), null, SqlErrors.getPosition(query));
    analyzer
        .builder()
        .deferOperator(
            new Deferred.Subquery(
                new Aggregate(plan, List.of(), List.of(count)),
                count.column(),
                false,
                List.of(),
                false,
                query));
    return Expressions.createPredicate(">", count.column(), Expressions.createBigint(0));
  }

  /** Analyzes [NOT] IN; {@code inFilter} says that a NULL result may be replaced by FALSE. */
  Expression analyzeIn(SqlCall call, boolean inFilter) {
    SqlNode left = call.operand(0);
    List<SqlNode> values =
        left.getKind() == SqlKind.ROW ? ((SqlCall) left).getOperandList() : List.of(left);
    if (values.size() > 1 && !inFilter) {
      throw SqlErrors.createUnsupported(
          call, "IN with several columns, other than as a conjunct of a filter,");
    }
    Relation relation = analyzeSubquery(call.operand(1), values.size());
    new JsonFieldOrder(analyzer.context().namespace(), call)
        .checkInSubquery(values, call.operand(1), relation);
    List<Expression> equalities = new ArrayList<>();
    for (int i = 0; i < values.size(); i++) {
      Expression operand = analyzer.analyzeExpression(values.get(i));
      // A join evaluates its key once per row, and needs no column for it.
      boolean isJoinKey =
          values.size() == 1
              && !Expression.hasVolatileCall(operand)
              && !Expressions.getColumns(operand).isEmpty();
      Expression value = isJoinKey ? operand : analyzer.builder().evaluateOnce(operand);
      ExpressionFactory factory = analyzer.context().factory();
      List<Expression> operands =
          Expressions.getArguments(
              analyzer.createCall(call, "=", value, relation.getColumns().get(i)));
      // A hash key needs one type, which = does not always require.
      DataType type =
          SqlErrors.callAt(
              call, () -> factory.findCommonType(Lists.map(operands, Expression::type)));
      equalities.add(
          Expressions.createPredicate(
              "=",
              factory.createCast(operands.getFirst(), type),
              factory.createCast(operands.getLast(), type)));
    }
    boolean negated = call.getKind() == SqlKind.NOT_IN;
    boolean threeValued = values.size() == 1 && (negated || !inFilter);
    if (negated && !threeValued) {
      // NOT IN is true only if every candidate certainly differs.
      equalities.replaceAll(
          equality -> Expressions.createPredicate("coalesce", equality, Expressions.TRUE));
    }
    Expression mark = addMark(relation.plan(), equalities, threeValued, call);
    return negated ? Expressions.createPredicate("not", mark) : mark;
  }

  private Relation analyzeSubquery(SqlNode query, int columnCount) {
    Relation relation =
        QueryAnalyzer.analyzeQuery(query, analyzer.context().withOuter(analyzer.scope()));
    if (relation.getColumns().size() != columnCount) {
      throw SqlErrors.createInvalid(
          query,
          "The subquery returns %d columns, not %d"
              .formatted(relation.getColumns().size(), columnCount));
    }
    return relation;
  }

  private ColumnReference addMark(
      LogicalNode plan, List<Expression> conditions, boolean threeValued, SqlNode node) {
    ColumnReference mark =
        analyzer.context().registry().createColumn("", DataType.BOOLEAN, conditions);
    analyzer
        .builder()
        .deferOperator(new Deferred.Subquery(plan, mark, true, conditions, threeValued, node));
    return mark;
  }
}
