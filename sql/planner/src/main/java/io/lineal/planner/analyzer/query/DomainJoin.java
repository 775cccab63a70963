package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Field;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.apache.calcite.sql.SqlNode;

/**
 * Decorrelates any subquery by evaluating it for all distinct values of the outer columns at once.
 * The join with these values, the domain, moves down until no correlation is left below it (the
 * method of Neumann and Kemper). If the subquery has a volatile call, the domain also has a row id,
 * so that equal outer rows do not share an evaluation.
 */
final class DomainJoin {
  /**
   * A plan that says which outer values each row belongs to.
   *
   * @param keys the encoded values, by which rows are grouped and matched
   * @param values the replacements of the correlated columns
   */
  private record Evaluated(
      LogicalNode plan, List<ColumnReference> keys, List<ColumnReference> values) {
    Evaluated withPlan(LogicalNode newPlan) {
      return new Evaluated(newPlan, keys, values);
    }
  }

  private final List<ColumnReference> correlatedColumns;
  private final ColumnRegistry registry;
  private final SqlNode node;
  private final LogicalNode outerPlan;
  private final List<Expression> outerKeys;
  private final Aggregate domain;

  /** Returns the domain join of {@code subquery} with {@code outer}. */
  static DomainJoin create(
      LogicalNode outer, LogicalNode subquery, QueryContext context, SqlNode node) {
    ColumnRegistry registry = context.registry();
    List<ColumnReference> columns =
        Lists.filter(Plans.findOuterColumns(subquery), outer.getColumns()::contains);
    if (Plans.listNodes(subquery).stream()
        .noneMatch(part -> Plans.hasVolatileCall(part) && isCorrelated(part, columns))) {
      return new DomainJoin(outer, columns, registry, node);
    }
    List<Assignment> assignments = new ArrayList<>();
    ColumnReference rowId =
        registry.assignColumn(
            new Expression.Call(
                "monotonically_increasing_id",
                List.of(),
                DataType.BIGINT,
                context.source().identifyCall(node)),
            assignments);
    return new DomainJoin(
        Plans.addColumns(outer, assignments), Lists.append(columns, rowId), registry, node);
  }

  private DomainJoin(
      LogicalNode outer,
      List<ColumnReference> correlatedColumns,
      ColumnRegistry registry,
      SqlNode node) {
    this.correlatedColumns = correlatedColumns;
    this.registry = registry;
    this.node = node;
    if (Plans.findOuterColumns(outer).isEmpty()) {
      outerPlan =
          new SharedRead(
              new SharedPlan("outer query", outer), outer.getColumns(), outer.getColumns());
    } else if (Plans.listNodes(outer).stream().allMatch(Plans::isRepeatable)) {
      outerPlan = outer;
    } else {
      throw SqlErrors.createUnsupported(
          node,
          "A non-equality correlation inside a correlated subquery with a volatile call, a user function, LIMIT or row numbering");
    }
    outerKeys =
        Lists.map(correlatedColumns, column -> castColumn(column, getKeyType(column.type())));
    List<Assignment> assignments = new ArrayList<>();
    List<ColumnReference> keys =
        Lists.map(outerKeys, key -> registry.assignColumn(key, assignments));
    domain = Plans.createDistinct(Plans.addColumns(outerPlan, assignments), keys);
  }

  /** As a key, -0.0 equals 0.0, but a subquery can distinguish them. Their text is lossless. */
  private static DataType getKeyType(DataType type) {
    return type.isFloatingPoint()
        ? DataType.STRING
        : new DataType(
            type.kind(),
            type.precision(),
            type.scale(),
            Lists.map(type.children(), field -> new Field(field.name(), getKeyType(field.type()))));
  }

  private static Expression castColumn(ColumnReference column, DataType type) {
    return column.type().equals(type) ? column : Expressions.createCall("cast", type, column);
  }

  private Evaluated decodeKeys(LogicalNode plan, List<ColumnReference> keys) {
    List<Assignment> assignments = new ArrayList<>();
    List<ColumnReference> values = new ArrayList<>();
    for (int i = 0; i < keys.size(); i++) {
      values.add(
          registry.assignColumn(
              castColumn(keys.get(i), correlatedColumns.get(i).type()), assignments));
    }
    return new Evaluated(Plans.addColumns(plan, assignments), keys, values);
  }

  /** Returns the replacement of the outer plan, which has the same rows as the domain's source. */
  LogicalNode getOuterPlan() {
    return outerPlan;
  }

  Decorrelator.Decorrelated decorrelateSubquery(LogicalNode subquery) {
    Evaluated result = evaluatePlan(subquery);
    return new Decorrelator.Decorrelated(
        result.plan(), Expressions.matchNullSafely(outerKeys, result.keys()));
  }

  private Evaluated readDomain() {
    PlanCopy copy = PlanCopy.create(domain, registry);
    return decodeKeys(copy.plan(), copy.mapColumns(domain.keys()));
  }

  private boolean isCorrelated(LogicalNode plan) {
    return isCorrelated(plan, correlatedColumns);
  }

  private static boolean isCorrelated(LogicalNode plan, List<ColumnReference> columns) {
    return !Collections.disjoint(Plans.findOuterColumns(plan), columns);
  }

  private Evaluated evaluatePlan(LogicalNode plan) {
    if (!isCorrelated(plan)) {
      Evaluated values = readDomain();
      return values.withPlan(new Join(JoinKind.INNER, plan, values.plan(), List.of()));
    }
    return switch (plan) {
      case Join join -> evaluateJoin(join);
      case Union union -> evaluateUnion(union);
      case Limit limit -> evaluatePlan(convertToWindow(limit));
      default -> evaluateUnary(plan);
    };
  }

  private Evaluated evaluateUnary(LogicalNode original) {
    Evaluated input = evaluatePlan(original.getInputs().getFirst());
    List<ColumnReference> keys = input.keys();
    LogicalNode plan =
        PlanCopy.replaceInNode(
            original.withInputs(List.of(input.plan())),
            Lists.zipToMap(correlatedColumns, input.values()));
    return switch (plan) {
      case Project project ->
          input.withPlan(
              new Project(
                  input.plan(),
                  Lists.concat(
                      project.assignments(),
                      Assignment.createIdentities(
                          Lists.removeDuplicates(Lists.concat(keys, input.values()))))));
      case Aggregate aggregate -> evaluateAggregate(aggregate, keys);
      case Window window ->
          input.withPlan(
              new Window(
                  input.plan(),
                  Lists.concat(keys, window.partitionKeys()),
                  window.orderings(),
                  window.functions()));
      default -> input.withPlan(plan);
    };
  }

  private Evaluated evaluateAggregate(Aggregate aggregate, List<ColumnReference> keys) {
    if (!aggregate.keys().isEmpty()) {
      return decodeKeys(
          new Aggregate(
              aggregate.input(), Lists.concat(aggregate.keys(), keys), aggregate.aggregations()),
          keys);
    }
    Aggregate grouped =
        Decorrelator.renameResults(
            new Aggregate(aggregate.input(), keys, aggregate.aggregations()), registry);
    Evaluated values = readDomain();
    Join join =
        new Join(
            JoinKind.LEFT,
            values.plan(),
            grouped,
            Expressions.matchNullSafely(values.keys(), keys));
    return values.withPlan(Decorrelator.fillEmptyResults(join, grouped, aggregate));
  }

  private Evaluated evaluateJoin(Join join) {
    if (join.kind() == JoinKind.FULL) {
      throw SqlErrors.createUnsupported(node, "A correlated FULL JOIN");
    }
    if (join.kind() == JoinKind.INNER && !isCorrelated(join.left()) && isCorrelated(join.right())) {
      return evaluateJoin(join.with(join.right(), join.left(), join.conditions()));
    }
    Evaluated left = evaluatePlan(join.left());
    Join result = join.with(left.plan(), join.right(), join.conditions());
    if (isCorrelated(join.right())) {
      Evaluated right = evaluatePlan(join.right());
      result =
          join.with(
              left.plan(),
              right.plan(),
              Lists.concat(
                  Expressions.matchNullSafely(left.keys(), right.keys()), join.conditions()));
    }
    return left.withPlan(
        PlanCopy.replaceInNode(result, Lists.zipToMap(correlatedColumns, left.values())));
  }

  private Evaluated evaluateUnion(Union union) {
    List<Evaluated> inputs = Lists.map(union.inputs(), this::evaluatePlan);
    List<List<ColumnReference>> inputColumns = new ArrayList<>();
    for (int i = 0; i < inputs.size(); i++) {
      inputColumns.add(Lists.concat(union.inputColumns().get(i), inputs.get(i).keys()));
    }
    List<ColumnReference> keys = Lists.map(domain.keys(), registry::createAlias);
    return decodeKeys(
        new Union(
            Lists.map(inputs, Evaluated::plan), inputColumns, Lists.concat(union.columns(), keys)),
        keys);
  }

  /** A limit applies to each outer value separately, as a filter on the row number does. */
  private LogicalNode convertToWindow(Limit limit) {
    WindowFunction rowNumber = WindowFunction.createRowNumber(registry, limit.position());
    Window window =
        new Window(
            limit.input(),
            List.of(),
            RowOrder.findOrder(limit.input()).getGlobalKeys(),
            List.of(rowNumber));
    return new Filter(
        window,
        List.of(
            Expressions.createPredicate(
                "<=",
                rowNumber.column(),
                Expressions.createInt(
                    Math.clamp(limit.offset() + limit.limit(), 0, Integer.MAX_VALUE))),
            Expressions.createPredicate(
                ">",
                rowNumber.column(),
                Expressions.createInt(Math.clamp(limit.offset(), 0, Integer.MAX_VALUE)))));
  }
}
