package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.parser.SqlErrors;
import io.lineal.planner.parser.Syntax;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.calcite.sql.JoinConditionType;
import org.apache.calcite.sql.JoinType;
import org.apache.calcite.sql.SqlJoin;
import org.apache.calcite.sql.SqlNode;
import org.apache.calcite.sql.SqlNodeList;

/** Analyzes the type and condition of one join. */
public final class JoinAnalyzer {
  private final SqlJoin join;
  private final QueryContext context;
  private final JoinKind kind;

  /** The conditions that relate a LATERAL subquery to the left input. */
  private final List<Expression> correlations;

  private JoinAnalyzer(SqlJoin join, List<Expression> correlations, QueryContext context) {
    this.join = join;
    this.correlations = correlations;
    this.context = context;
    this.kind = getKind(join);
  }

  static JoinKind getKind(SqlJoin join) {
    return switch (join.getJoinType()) {
      case INNER, CROSS, COMMA -> JoinKind.INNER;
      case LEFT, RIGHT -> JoinKind.LEFT;
      case FULL -> JoinKind.FULL;
      case LEFT_SEMI_JOIN -> JoinKind.SEMI;
      case LEFT_ANTI_JOIN -> JoinKind.ANTI;
      default -> throw SqlErrors.createUnsupported(join, join.getJoinType() + " JOIN");
    };
  }

  public static Relation joinRelations(
      SqlJoin join, Relation left, Relation right, boolean lateral, QueryContext context) {
    if (!lateral) {
      return new JoinAnalyzer(join, List.of(), context).joinRelations(left, right);
    }
    if (join.getJoinType() == JoinType.RIGHT || join.getJoinType() == JoinType.FULL) {
      throw SqlErrors.createInvalid(join, "A LATERAL subquery cannot be in a RIGHT or FULL join");
    }
    Join decorrelated = new Decorrelator(left.plan(), context, join).joinLateral(right.plan());
    return new JoinAnalyzer(join, decorrelated.conditions(), context)
        .joinRelations(left.withPlan(decorrelated.left()), right.withPlan(decorrelated.right()));
  }

  private Relation joinRelations(Relation left, Relation right) {
    if (join.isNatural()) {
      if (join.getConditionType() != JoinConditionType.NONE) {
        throw SqlErrors.createInvalid(join, "A NATURAL join takes no ON or USING");
      }
      context.addAbsences(right.getNames(), left.getVisibleColumns());
      context.addAbsences(left.getNames(), right.getVisibleColumns());
      return joinUsing(
          left,
          right,
          Lists.filter(
              left.getNames(), name -> right.getNames().stream().anyMatch(name::equalsIgnoreCase)));
    }
    SqlNode condition = join.getCondition();
    if (condition instanceof SqlNodeList names) {
      // Unlike those of NATURAL, these names are evidence of a header.
      for (String name : Syntax.getNames(names)) {
        context.resolveColumn(context.createScope(left), null, name, join);
        context.resolveColumn(context.createScope(right), null, name, join);
      }
      return joinUsing(left, right, Syntax.getNames(names));
    }
    List<NamedColumn> columns = Lists.concat(left.namedColumns(), right.namedColumns());
    LogicalNode plan =
        condition == null
            ? createJoin(left.plan(), right.plan(), List.of())
            : joinOn(left.plan(), right.plan(), condition, new Scope(columns, context.outer()));
    return new Relation(plan, kind.emitsRightColumns() ? columns : left.namedColumns());
  }

  private LogicalNode joinOn(LogicalNode left, LogicalNode right, SqlNode node, Scope scope) {
    PlanBuilder builder =
        new PlanBuilder(new Join(JoinKind.INNER, left, right, correlations), context);
    Expression condition =
        new ExpressionAnalyzer(context, scope, builder, Clause.createPlain("ON"))
            .analyzeFilter(node);
    if (kind == JoinKind.INNER) {
      builder.addFilter(condition, node);
      return builder.getPlan();
    }
    // An outer join has no filter above it, so each subquery joins the one input that it refers to.
    PlanBuilder leftBuilder = new PlanBuilder(left, context);
    PlanBuilder rightBuilder = new PlanBuilder(right, context);
    for (Deferred operator : builder.getDeferredOperators()) {
      Set<ColumnReference> inputs = operator.getInputColumns();
      PlanBuilder side =
          leftBuilder.getPlan().getColumns().containsAll(inputs) ? leftBuilder : rightBuilder;
      if (!(operator instanceof Deferred.Subquery)
          || !side.getPlan().getColumns().containsAll(inputs)) {
        throw SqlErrors.createUnsupported(
            node,
            "In the condition of an outer, semi or anti join, a subquery that refers to both inputs, or a volatile operand of IN with a subquery,");
      }
      side.deferOperator(operator);
      side.prepareExpressions(operator.getOutputColumns(), node);
    }
    return createJoin(
        leftBuilder.getPlan(), rightBuilder.getPlan(), Expressions.splitConjuncts(condition));
  }

  private Relation joinUsing(Relation left, Relation right, List<String> names) {
    List<Expression> conditions = new ArrayList<>();
    List<Assignment> assignments = new ArrayList<>();
    List<NamedColumn> columns = new ArrayList<>();
    for (String name : names) {
      ColumnReference leftKey = getColumn(left, name);
      ColumnReference rightKey = getColumn(right, name);
      new JsonFieldOrder(context.namespace(), join).checkCall("=", List.of(leftKey, rightKey));
      conditions.add(
          SqlErrors.callAt(join, () -> context.factory().createCall("=", leftKey, rightKey)));
      Expression merged =
          kind == JoinKind.FULL
              ? context.factory().createCall("coalesce", leftKey, rightKey)
              : join.getJoinType() == JoinType.RIGHT ? rightKey : leftKey;
      columns.add(
          new NamedColumn(null, name, context.registry().assignColumn(name, merged, assignments)));
    }
    for (Relation input : kind.emitsRightColumns() ? List.of(left, right) : List.of(left)) {
      // As in Spark, a qualified star lists hidden keys, then visible keys, then the other columns.
      List<NamedColumn> keys =
          Lists.removeDuplicates(
              Lists.<String, NamedColumn>flatMap(
                  names,
                  name ->
                      Lists.filter(
                          input.namedColumns(), column -> column.name().equalsIgnoreCase(name))));
      List<NamedColumn> hidden =
          Lists.filter(
              input.namedColumns(),
              column -> column.qualifiedOnly() && !input.getColumns().contains(column.column()));
      boolean suppliesKeys =
          kind != JoinKind.FULL
              && input.equals(join.getJoinType() == JoinType.RIGHT ? right : left);
      List<NamedColumn> leading = suppliesKeys ? Lists.concat(hidden, keys) : keys;
      for (NamedColumn column :
          Lists.<NamedColumn>removeDuplicates(Lists.concat(leading, input.namedColumns()))) {
        columns.add(keys.contains(column) ? column.restrictToQualified() : column);
      }
    }
    return new Relation(
        Plans.addColumns(createJoin(left.plan(), right.plan(), conditions), assignments), columns);
  }

  private ColumnReference getColumn(Relation input, String name) {
    Scope scope = context.createScope(input);
    ColumnReference column = scope.findColumn(null, name, join);
    if (column == null) {
      throw scope.createUnknownColumnError(name, join);
    }
    return column;
  }

  private Join createJoin(LogicalNode left, LogicalNode right, List<Expression> conditions) {
    return join.getJoinType() == JoinType.RIGHT
        ? new Join(kind, right, left, conditions)
        : new Join(kind, left, right, Lists.concat(correlations, conditions));
  }
}
