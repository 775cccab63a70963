package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.parser.SqlErrors;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/** Stacks the operators of one query block on its FROM clause. */
public final class PlanBuilder {
  private final QueryContext context;
  private final Map<ColumnReference, Deferred> deferred = new LinkedHashMap<>();
  private final Map<List<Object>, ColumnReference> windowColumns = new HashMap<>();
  private final Map<ColumnReference, Expression> sharedValues = new HashMap<>();
  private LogicalNode plan;

  /** Each of thousands of select items is checked against the same plan. */
  private final IdentityHashMap<LogicalNode, Set<ColumnReference>> columnsByPlan =
      new IdentityHashMap<>();

  private List<Ordering> inputOrder;
  private final boolean isOrderGlobal;

  /** Whether a window or the join of a subquery has shuffled the rows. */
  private boolean isReordered;

  private Map<Expression, ColumnReference> groupKeys = Map.of();
  private String groupingClause = "";
  private @Nullable TimeWindow timeWindow;

  public PlanBuilder(LogicalNode plan, QueryContext context) {
    this.plan = plan;
    this.context = context;
    inputOrder = RowOrder.findOrder(plan).keys();
    isOrderGlobal = RowOrder.findOrder(plan).isGlobal();
  }

  /**
   * Returns the ORDER BY or SORT BY of the subquery in FROM, until an aggregation replaces its
   * rows.
   */
  List<Ordering> getInputOrder() {
    return inputOrder;
  }

  /** Sorts the rows by {@link #getInputOrder} again. The optimizer removes an unobserved sort. */
  public void restoreInputOrder() {
    if (isReordered && !inputOrder.isEmpty()) {
      plan = new LogicalNode.Sort(plan, inputOrder, isOrderGlobal);
    }
    isReordered = false;
  }

  public LogicalNode getPlan() {
    return plan;
  }

  public void setPlan(LogicalNode plan) {
    this.plan = plan;
  }

  /** From now on, replaces the expressions of {@code keys} by the columns of an aggregation. */
  void setGroupKeys(Map<Expression, ColumnReference> keys, String clause) {
    inputOrder = List.of();
    groupKeys = new HashMap<>(keys);
    // With GROUP BY on the alias of a user function's call, a repetition of the call is the key
    // too.
    keys.forEach(
        (key, column) ->
            groupKeys.putIfAbsent(Expressions.substituteColumns(key, sharedValues), column));
    groupingClause = clause;
  }

  void setTimeWindow(@Nullable TimeWindow window) {
    timeWindow = window;
  }

  @Nullable TimeWindow findTimeWindow() {
    return timeWindow;
  }

  void deferOperator(Deferred operator) {
    operator.getOutputColumns().forEach(column -> deferred.put(column, operator));
  }

  /**
   * Defers a window call, or returns the column of an earlier call with an equal {@code
   * definition}.
   */
  ColumnReference deferWindow(List<Object> definition, Deferred.WindowValue value) {
    ColumnReference earlier = windowColumns.putIfAbsent(definition, value.column());
    if (earlier == null) {
      deferOperator(value);
    }
    return earlier == null ? value.column() : earlier;
  }

  List<Deferred> getDeferredOperators() {
    return Lists.removeDuplicates(deferred.values());
  }

  /** Returns an expression that has the value of {@code expression} and may be used repeatedly. */
  public Expression evaluateOnce(Expression expression) {
    return Expressions.isVolatile(expression) ? shareValue(expression) : expression;
  }

  /** Returns a column with the value of {@code expression}, which a group key may repeat. */
  ColumnReference shareValue(Expression expression) {
    ColumnReference column = deferColumn(expression);
    sharedValues.put(column, Expressions.substituteColumns(expression, sharedValues));
    return column;
  }

  ColumnReference deferColumn(Expression expression) {
    ColumnReference column = context.registry().createColumn("", expression);
    deferOperator(new Deferred.Computation(new Assignment(column, expression)));
    return column;
  }

  /** Returns the input columns that {@code expression} needs, also through deferred operators. */
  public Set<ColumnReference> findSourceColumns(Expression expression) {
    Set<ColumnReference> sources = new LinkedHashSet<>();
    for (ColumnReference column : Expressions.getColumns(expression)) {
      Deferred operator = deferred.get(column);
      sources.addAll(
          operator == null
              ? List.of(column)
              : Lists.flatMap(operator.getInputColumns(), this::findSourceColumns));
    }
    return sources;
  }

  /**
   * Returns whether {@code test} holds for a part of {@code expression} or of its window functions.
   */
  boolean hasPart(Expression expression, Predicate<Expression> test) {
    List<Expression> operands =
        switch (expression instanceof ColumnReference column ? deferred.get(column) : null) {
          case Deferred.WindowValue window -> window.operands();
          case Deferred.Computation(Assignment assignment) -> List.of(assignment.expression());
          case null, default -> Expressions.getArguments(expression);
        };
    return test.test(expression) || operands.stream().anyMatch(operand -> hasPart(operand, test));
  }

  /** Returns the input of the generator that {@code item} reads, or else {@code item}. */
  Expression replaceGenerator(Expression item) {
    for (ColumnReference column : Expressions.getColumns(item)) {
      if (deferred.get(column) instanceof Deferred.Elements elements) {
        return elements.array();
      }
      if (deferred.get(column) instanceof Deferred.Computation(Assignment field)
          && usesGenerator(column)) {
        return replaceGenerator(field.expression());
      }
    }
    return item;
  }

  boolean usesWindow(Expression expression) {
    return usesOperator(Expressions.getColumns(expression), Deferred.WindowValue.class);
  }

  boolean usesGenerator(Expression expression) {
    return usesOperator(Expressions.getColumns(expression), Deferred.Elements.class);
  }

  private boolean usesOperator(Set<ColumnReference> columns, Class<? extends Deferred> kind) {
    return columns.stream()
        .map(deferred::get)
        .anyMatch(
            operator ->
                operator != null
                    && (kind.isInstance(operator)
                        || usesOperator(operator.getInputColumns(), kind)));
  }

  /** Adds the generators that are still deferred, in the order of the text. */
  void addGenerators(SqlNode node) {
    for (Deferred operator : getDeferredOperators()) {
      if (operator instanceof Deferred.Elements) {
        prepareExpressions(operator.getOutputColumns(), node);
      }
    }
  }

  /**
   * Applies the conjuncts without a subquery first, so that the subqueries see fewer rows. One that
   * can fail and follows a subquery is only a prefilter there, unless a join may need it as a key.
   * An assertion keeps its position, and later conjuncts pass it only above a join.
   */
  public void addFilter(Expression predicate, SqlNode node) {
    List<Expression> conjuncts =
        Expressions.splitConjuncts(Expressions.replaceSubexpressions(predicate, groupKeys));
    List<Expression> dependent =
        Lists.filter(conjuncts, conjunct -> Expressions.usesAny(conjunct, deferred.keySet()));
    List<Expression> early = new ArrayList<>();
    List<Expression> late = new ArrayList<>();
    boolean keepsOrder = false;
    for (Expression conjunct : conjuncts) {
      if (Fallibility.hasAssertion(conjunct) && (!late.isEmpty() || dependent.contains(conjunct))) {
        keepsOrder = !isAboveJoin(predicate);
        late.add(keepsOrder ? Fallibility.createRecheck(conjunct) : conjunct);
      } else if (keepsOrder || dependent.contains(conjunct)) {
        late.add(conjunct);
      } else if (canFollowSubqueries(conjunct, late, conjuncts)) {
        late.add(conjunct);
        keepsOrder = true;
      } else if (!late.isEmpty()
          && Fallibility.canFail(conjunct)
          && !Expressions.isVolatile(conjunct)
          && !EquiCondition.isKeyEquality(conjunct)) {
        early.add(Fallibility.createPrefilter(conjunct));
        late.add(Fallibility.createRecheck(conjunct));
      } else {
        early.add(conjunct);
      }
    }
    // A window function must see the rows that the other conjuncts of QUALIFY reject.
    if (usesWindow(predicate)) {
      prepareExpressions(dependent, node);
    }
    addConjuncts(early, node);
    late.forEach(conjunct -> addConjuncts(List.of(conjunct), node));
  }

  /**
   * A user function cannot be a prefilter, which would call it twice. It keeps its position, unless
   * it may be needed as a join key, or may guard one or a preceding subquery that can fail.
   */
  private boolean canFollowSubqueries(
      Expression conjunct, List<Expression> preceding, List<Expression> conjuncts) {
    return !preceding.isEmpty()
        && Fallibility.canFail(conjunct)
        && Expressions.isVolatile(conjunct)
        && preceding.stream().noneMatch(this::canFailWithOperators)
        && conjuncts.stream()
            .noneMatch(other -> Fallibility.canFail(other) && EquiCondition.isKeyEquality(other));
  }

  private boolean canFailWithOperators(Expression conjunct) {
    return Fallibility.canFail(conjunct)
        || Expressions.getColumns(conjunct).stream()
            .map(deferred::get)
            .anyMatch(operator -> operator != null && operator.canFailOnRow());
  }

  /** Returns whether a conjunct of {@code predicate} may become the condition of a join. */
  private boolean isAboveJoin(Expression predicate) {
    return Expressions.getColumns(predicate).stream().anyMatch(context.outer()::containsColumn)
        || Plans.hasJoin(plan)
        || Plans.listSharedPlans(List.of(plan)).stream()
            .anyMatch(shared -> Plans.hasJoin(shared.getPlan()));
  }

  private void addConjuncts(List<Expression> conjuncts, SqlNode node) {
    List<Expression> prepared = prepareExpressions(conjuncts, node);
    plan = Plans.addFilter(plan, prepared);
  }

  /** Adds the operators that {@code expressions} need, and returns them in terms of the plan. */
  List<Expression> prepareExpressions(List<? extends Expression> expressions, SqlNode node) {
    List<Expression> result =
        Lists.map(
            expressions, expression -> Expressions.replaceSubexpressions(expression, groupKeys));
    Set<ColumnReference> columns = Expressions.getColumns(result);
    addWindows(columns, node);
    for (ColumnReference column : columns) {
      Deferred operator = deferred.get(column);
      if (operator != null) {
        addOperator(operator, node);
      }
    }
    checkAvailable(columns, node);
    return result;
  }

  /** Returns a column of the plan with the value of each expression. */
  public List<ColumnReference> computeColumns(
      List<? extends Expression> expressions, SqlNode node) {
    List<Expression> prepared = prepareExpressions(expressions, node);
    Map<Expression, ColumnReference> columns = new HashMap<>();
    plan.getColumns().forEach(column -> columns.put(column, column));
    List<Assignment> assignments = new ArrayList<>();
    for (Expression expression : prepared) {
      if (!columns.containsKey(expression)) {
        assignments.add(
            new Assignment(context.registry().createColumn("", expression), expression));
        columns.put(expression, assignments.getLast().column());
      }
    }
    plan = Plans.addColumns(plan, assignments);
    return Lists.map(prepared, expression -> Objects.requireNonNull(columns.get(expression)));
  }

  /** Throws if {@code expression} uses a column that an aggregation has removed. */
  void checkGrouping(Expression expression, SqlNode node) {
    if (!groupingClause.isEmpty()) {
      checkAvailable(
          Lists.filter(
              Expressions.getColumns(Expressions.replaceSubexpressions(expression, groupKeys)),
              column -> !deferred.containsKey(column)),
          node);
    }
  }

  private void checkAvailable(Collection<ColumnReference> columns, SqlNode node) {
    Set<ColumnReference> available =
        columnsByPlan.computeIfAbsent(plan, key -> new HashSet<>(key.getColumns()));
    for (ColumnReference column : columns) {
      if (!available.contains(column) && !context.outer().containsColumn(column)) {
        String name = context.registry().getName(column);
        throw SqlErrors.createInvalid(
            node,
            name.isEmpty()
                ? "An aggregate or window function is not allowed here"
                : "Column '" + name + "' must appear in " + groupingClause);
      }
    }
  }

  private void addWindows(Set<ColumnReference> columns, SqlNode node) {
    List<Deferred.WindowValue> values = new ArrayList<>();
    for (ColumnReference column : columns) {
      if (deferred.get(column) instanceof Deferred.WindowValue value) {
        values.add(value);
      }
    }
    if (values.isEmpty()) {
      return;
    }
    // Windows in other clauses come along, because equal windows must see ties in the same order.
    List<ColumnReference> available = plan.getColumns();
    for (Deferred operator : getDeferredOperators()) {
      if (operator instanceof Deferred.WindowValue value
          && !columns.contains(value.column())
          && value.operands().stream()
              .allMatch(
                  operand ->
                      Expressions.usesOnly(
                          Expressions.replaceSubexpressions(operand, groupKeys), available))) {
        values.add(value);
      }
    }
    List<Expression> operands = Lists.flatMap(values, Deferred.WindowValue::operands);
    // A window in these operands, reached through an alias, is added by this call.
    Map<Expression, ColumnReference> operandColumns =
        Lists.zipToMap(operands, computeColumns(operands, node));
    List<WindowOperators.BoundCall> calls = new ArrayList<>();
    for (Deferred.WindowValue value : values) {
      if (deferred.remove(value.column()) != null) {
        calls.add(
            value.function().apply(operand -> Objects.requireNonNull(operandColumns.get(operand))));
      }
    }
    isReordered = true;
    Predicate<WindowOperators.BoundCall> isUnordered =
        call ->
            inputOrder.isEmpty()
                && call.function().dependsOnTieOrder()
                && Ordering.getColumns(call.orderings()).stream().allMatch(this::isConstant);
    SourceOrder.KeyedRows source =
        calls.stream().anyMatch(isUnordered)
            ? SourceOrder.addKeys(plan, context)
            : new SourceOrder.KeyedRows(plan, List.of());
    plan =
        WindowOperators.addWindows(
            source.plan(),
            Lists.map(
                calls,
                call ->
                    call.breakTies(isUnordered.test(call) ? source.getOrderings() : inputOrder)));
  }

  /** Follows aliases, as in {@code withColumn("one", lit(1))}. */
  private boolean isConstant(Expression value) {
    Expression source = value;
    while (source instanceof ColumnReference column
        && !context.registry().isCallResult(column)
        && context.registry().getSources(column).size() == 1) {
      source = context.registry().getSources(column).getFirst();
    }
    return source instanceof Expression.Literal;
  }

  void addWindowCall(WindowOperators.BoundCall call) {
    isReordered = true;
    plan = WindowOperators.addWindows(plan, List.of(call));
  }

  private void addOperator(Deferred operator, SqlNode node) {
    operator.getOutputColumns().forEach(deferred::remove);
    switch (operator) {
      case Deferred.Computation(Assignment assignment) -> {
        Expression expression =
            prepareExpressions(List.of(assignment.expression()), node).getFirst();
        plan = Plans.addColumns(plan, List.of(new Assignment(assignment.column(), expression)));
      }
      case Deferred.Elements elements -> {
        ColumnReference array = computeColumns(List.of(elements.array()), node).getFirst();
        plan = new Explode(plan, array, elements.outer(), elements.index(), elements.element());
        if (!inputOrder.isEmpty()) {
          inputOrder = Lists.append(inputOrder, Ordering.createAscending(elements.index()));
        }
      }
      case Deferred.Subquery subquery -> addSubquery(subquery);
      case Deferred.WindowValue _ -> throw new IllegalStateException("addWindows adds " + operator);
    }
  }

  private void addSubquery(Deferred.Subquery subquery) {
    List<ColumnReference> outerColumns = List.copyOf(Plans.findOuterColumns(subquery.plan()));
    LogicalNode inner =
        PlanCopy.replaceColumns(
            subquery.plan(),
            Lists.zipToMap(
                outerColumns,
                Lists.map(
                    prepareExpressions(outerColumns, subquery.node()),
                    ColumnReference.class::cast)));
    List<Expression> conditions =
        Lists.map(
            subquery.conditions(),
            condition -> Expressions.replaceSubexpressions(condition, groupKeys));
    List<ColumnReference> innerColumns = inner.getColumns();
    prepareExpressions(
        Lists.filter(Expressions.getColumns(conditions), column -> !innerColumns.contains(column)),
        subquery.node());
    isReordered = true;
    Decorrelator decorrelator = new Decorrelator(plan, context, subquery.node());
    plan =
        subquery.mark()
            ? decorrelator.joinMark(inner, subquery.column(), conditions, subquery.threeValued())
            : decorrelator.joinScalar(inner);
  }
}
