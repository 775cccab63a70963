package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.deferral.RowFlow.Carried;
import io.lineal.planner.deferral.RowFlow.Independent;
import io.lineal.planner.deferral.RowFlow.Reduced;
import io.lineal.planner.deferral.RowFlow.Step;
import io.lineal.planner.logical.ActiveRowCriteria.Match;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Nearest;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Follows a sparse source's rows through each operator on the assumption that they match in no
 * join, and collects the criteria that find the rows for which it is false. In {@code SELECT c.*,
 * o.n FROM clicks c LEFT JOIN orders o USING (k)}, only the clicks that have an order are active.
 * The join gets those, and the lookup emits all others with a NULL {@code n}.
 */
final class FlowAnalysis {
  /**
   * A join that makes the rows active that match in an independent input.
   *
   * @param inputIndex the input of {@code join} that has the source's rows
   */
  record JoinedInput(Join join, int inputIndex, Match match) {
    LogicalNode getOther() {
      return join.getInputs().get(1 - inputIndex);
    }

    /** Returns whether the join ignores the rows of the other input that have a NULL key. */
    boolean dropsNullKeys() {
      return inputIndex == 0 ? join.membership() == null : join.kind() == JoinKind.INNER;
    }
  }

  private final DeferralContext context;
  private final DefaultValues values;
  private final Predicate<JoinedInput> prefersRepetition;
  private final List<JoinedInput> joinedInputs = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final List<Join> joinBacks = new ArrayList<>();
  private List<ColumnReference> closureKeys = List.of();

  /** {@code prefersRepetition} chooses the joins that become {@link Step}s, if they can. */
  FlowAnalysis(DeferralContext context, Predicate<JoinedInput> prefersRepetition) {
    this.context = context;
    this.prefersRepetition = prefersRepetition;
    values = new DefaultValues(context.factory(), context.source().getColumns());
  }

  /** Returns each join after the joins below it. */
  List<JoinedInput> getJoinedInputs() {
    return joinedInputs;
  }

  List<Step> getSteps() {
    return steps;
  }

  List<Join> getJoinBacks() {
    return joinBacks;
  }

  List<Expression> getConditions() {
    return values.getConditions();
  }

  /** A row that equals an active one in a unique key is that row, so such a closure adds none. */
  List<ColumnReference> getClosureKeys() {
    return UniqueKeys.isUnique(context.source().getPlan(), closureKeys) ? List.of() : closureKeys;
  }

  Carried createSourceFlow() {
    List<ColumnReference> columns = context.source().getColumns();
    return new Carried(
        Lists.zipToMap(columns, columns), List.of(), Lists.zipToMap(columns, columns), null);
  }

  /** Returns whether a lookup can compute each column for the inactive rows. */
  boolean isRestorable(Carried flow, List<ColumnReference> columns) {
    return columns.stream()
        .allMatch(column -> values.isRestorable(flow.defaults().getOrDefault(column, column)));
  }

  /** Returns null if {@code node} needs the inactive rows themselves, as a window does. */
  @Nullable RowFlow findFlow(LogicalNode node, List<RowFlow> inputs) {
    if (inputs.stream().allMatch(Independent.INSTANCE::equals)) {
      return Independent.INSTANCE;
    }
    RowFlow input = inputs.getFirst();
    return switch (node) {
      case Join join -> joinFlows(join, input, inputs.getLast());
      case Project project -> projectFlow(input, project);
      case SharedRead read ->
          projectFlow(input, Plans.renameColumns(read, read.sourceColumns(), read.columns()));
      case Filter filter when input instanceof Carried carried -> filterFlow(carried, filter);
      case Union union -> uniteFlows(union, inputs);
      case Repartition repartition when repartition.partitionCount() != 1 -> input;
      // Other operators keep the ids of the columns that they pass on.
      default ->
          inputs.stream().anyMatch(Carried.class::isInstance) ? null : new Reduced(input.sources());
    };
  }

  private @Nullable RowFlow projectFlow(RowFlow input, Project project) {
    Map<ColumnReference, ColumnReference> sources = new HashMap<>();
    project
        .getDefinitions()
        .forEach(
            (column, value) -> {
              ColumnReference source = input.sources().get(value);
              if (source != null) {
                sources.put(column, source);
              }
            });
    if (!(input instanceof Carried carried)) {
      return new Reduced(sources);
    }
    Map<ColumnReference, Expression> defaults = new HashMap<>();
    List<Expression> fallibleValues = new ArrayList<>();
    for (Assignment assignment : project.assignments()) {
      Expression value = values.findValue(assignment.expression(), carried.defaults());
      if (value == null) {
        return null;
      }
      defaults.put(assignment.column(), value);
      if (values.canFailOnInactiveRow(assignment.expression(), value)) {
        fallibleValues.add(value);
      }
    }
    Carried result = new Carried(defaults, carried.steps(), sources, carried.joinBack());
    return fallibleValues.isEmpty() ? result : tryAddStep(result, project, 0, fallibleValues);
  }

  private @Nullable RowFlow filterFlow(Carried input, Filter filter) {
    List<Expression> predicates = new ArrayList<>();
    for (Expression conjunct : filter.conjuncts()) {
      Expression value = values.findValue(conjunct, input.defaults());
      if (value == null) {
        return null;
      }
      if (values.isNeverTrue(value) && predicates.stream().noneMatch(Fallibility::canFail)) {
        return new Reduced(input.sources());
      }
      predicates.addAll(Expressions.splitConjuncts(value));
    }
    return predicates.isEmpty() ? input : tryAddStep(input, filter, 0, predicates);
  }

  private @Nullable Carried tryAddStep(
      Carried flow, LogicalNode node, int inputIndex, List<Expression> expressions) {
    if (!expressions.stream().allMatch(values::isRepeatable)) {
      return null;
    }
    steps.add(new Step(node, inputIndex, expressions));
    return flow.addStep(steps.getLast());
  }

  /** One input may have the default rows, if the others have only active rows. */
  private static @Nullable RowFlow uniteFlows(Union union, List<RowFlow> inputs) {
    List<Integer> carriedIndexes = Lists.findIndexes(inputs, Carried.class::isInstance);
    Map<ColumnReference, ColumnReference> sources = new HashMap<>();
    for (int i = 0; i < union.columns().size(); i++) {
      Set<@Nullable ColumnReference> candidates = new HashSet<>();
      for (int input = 0; input < inputs.size(); input++) {
        candidates.add(inputs.get(input).sources().get(union.inputColumns().get(input).get(i)));
      }
      ColumnReference source = candidates.iterator().next();
      if (candidates.size() == 1 && source != null) {
        sources.put(union.columns().get(i), source);
      }
    }
    if (carriedIndexes.size() != 1) {
      return carriedIndexes.isEmpty() ? new Reduced(sources) : null;
    }
    Carried carried = (Carried) inputs.get(carriedIndexes.getFirst());
    List<Expression> defaults =
        Lists.map(
            union.inputColumns().get(carriedIndexes.getFirst()),
            column -> carried.defaults().getOrDefault(column, column));
    return new Carried(
        Lists.zipToMap(union.columns(), defaults), carried.steps(), sources, carried.joinBack());
  }

  private @Nullable RowFlow joinFlows(Join join, RowFlow left, RowFlow right) {
    boolean isLeft = left instanceof Carried;
    int inputIndex = isLeft ? 0 : 1;
    RowFlow other = isLeft ? right : left;
    if (!((isLeft ? left : right) instanceof Carried carried)) {
      Map<ColumnReference, ColumnReference> sources =
          left.sources().isEmpty() ? right.sources() : left.sources();
      return new Reduced(sources);
    }
    // On the right of IN, a row without a match can still turn FALSE into NULL.
    if (other instanceof Carried
        || join.kind() == JoinKind.FULL
        || Plans.hasVolatileCall(join)
        || (!isLeft && join.membership() != null)
        || mayHideErrors(join, inputIndex)) {
      return null;
    }
    List<EquiCondition> keys =
        Lists.map(EquiCondition.findAll(join), key -> isLeft ? key : key.swapSides());
    if (join.membership() != null) {
      List<Expression> operands = join.membership().arguments();
      keys.add(new EquiCondition(operands.getFirst(), operands.getLast(), false));
    }
    if (!keys.stream().allMatch(key -> isTotalKey(key.left(), carried))) {
      return null;
    }
    boolean isIndependent = other.equals(Independent.INSTANCE);
    JoinedInput input = new JoinedInput(join, inputIndex, createMatch(join, keys, carried));
    boolean canMatch =
        !input.match().keys().isEmpty() && keys.stream().anyMatch(key -> isNullKey(key, carried));
    if (isIndependent
        && context.broadcastsOtherInput(join, inputIndex)
        && (!canMatch || prefersRepetition.test(input))) {
      return repeatJoin(input, carried);
    }
    if (!canMatch || !(isIndependent || tryNarrowClosure(keys, carried, other))) {
      return null;
    }
    if (isIndependent) {
      joinedInputs.add(input);
    } else {
      joinBacks.add(join);
    }
    return isLeft && join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI
        ? padUnmatchedRows(join, carried, !isIndependent)
        : reduceToMatches(join, keys, carried);
  }

  /** Such a join prunes the scan at run time, which then does not evaluate the pruned rows. */
  private boolean mayHideErrors(Join join, int inputIndex) {
    return (join.kind() == JoinKind.INNER || join.kind() == JoinKind.SEMI)
        && !context.source().hasSelection()
        && context.source().hasFallibleColumn()
        && Plans.listNodes(join.getInputs().get(inputIndex)).stream().anyMatch(context::isSource);
  }

  /** The join computes its keys for the default row, and not for the rows that it stands for. */
  private boolean isTotalKey(Expression key, Carried carried) {
    Expression value = values.findValue(key, carried.defaults());
    return value != null
        && !values.canFailOnInactiveRow(key, value)
        && !DefaultValues.hasRowCall(value);
  }

  /** The default row takes the path of an unmatched row only if one of its keys is NULL. */
  private boolean isNullKey(EquiCondition key, Carried carried) {
    Expression value = values.substituteValues(key.left(), carried.defaults());
    return !key.nullSafe()
        && values.isTotal(value)
        && Expressions.isNull(values.evaluateOnDefaultRow(value));
  }

  private @Nullable Carried repeatJoin(JoinedInput input, Carried carried) {
    Join join = input.join();
    List<ColumnReference> added =
        Lists.concat(input.getOther().getColumns(), join.getDefinedColumns());
    values.addRepeatedColumns(input.getOther().getColumns(), join.mark());
    return tryAddStep(
        carried.addDefaults(Lists.zipToMap(added, added)),
        join,
        input.inputIndex(),
        Lists.map(
            join.getExpressions(),
            value -> Expressions.substituteColumns(value, carried.defaults())));
  }

  /** Omitting a condition only adds active rows, but it may have guarded one that can fail. */
  private Match createMatch(Join join, List<EquiCondition> keys, Carried carried) {
    UnaryOperator<Expression> translate =
        value -> values.substituteValues(value, carried.defaults());
    List<EquiCondition> usableKeys =
        Lists.filter(
            Lists.map(
                keys,
                key -> new EquiCondition(translate.apply(key.left()), key.right(), key.nullSafe())),
            key -> values.isTotal(key.left()));
    List<Expression> conditions =
        Lists.map(
            Lists.filter(
                join.conditions(),
                condition ->
                    EquiCondition.matchCondition(
                            condition, join.left().getColumns(), join.right().getColumns())
                        == null),
            translate);
    List<Expression> filters =
        Lists.flatMap(
            Lists.filter(carried.steps(), step -> step.node() instanceof Filter),
            Step::expressions);
    // The matches of a join back are marked last, so a row that it drops could win an as-of join.
    boolean isExact =
        carried.joinBack() == null
            && carried.steps().stream()
                .allMatch(
                    step ->
                        step.node() instanceof Filter
                            || ColumnNeeds.keepsAllRows(step.node(), step.inputIndex()))
            && usableKeys.size() == keys.size()
            && filters.stream().allMatch(values::isTotal)
            && conditions.stream().allMatch(values::isKnown);
    List<Expression> residual =
        Lists.filter(
            Lists.concat(filters, conditions), condition -> isExact || values.isTotal(condition));
    return new Match(
        usableKeys, residual, isExact ? translateNearest(join, carried) : null, List.of());
  }

  /** Keeps a prefix of the orderings, under which more rows tie, and so more are active. */
  private @Nullable Nearest translateNearest(Join join, Carried carried) {
    Nearest nearest = join.nearest();
    if (nearest == null) {
      return null;
    }
    List<Ordering> orderings = new ArrayList<>();
    for (Ordering ordering : nearest.orderings()) {
      if (!(carried.defaults().get(ordering.column()) instanceof ColumnReference column)
          || !values.isKnown(column)) {
        break;
      }
      orderings.add(ordering.mapColumn(_ -> column));
    }
    return orderings.isEmpty() ? null : new Nearest(orderings, nearest.limit());
  }

  /**
   * Handles a join back to a result of the active rows. If that has each such row's {@code (a, b)}
   * and is joined on them, only the rows that equal an active row in {@code (a, b)} can match.
   */
  private boolean tryNarrowClosure(List<EquiCondition> keys, Carried carried, RowFlow other) {
    Set<ColumnReference> commonKeys = new LinkedHashSet<>();
    for (EquiCondition key : keys) {
      ColumnReference column = carried.sources().get(key.left());
      if (!key.nullSafe()
          && column != null
          && column.equals(other.sources().get(key.right()))
          && (closureKeys.isEmpty() || closureKeys.contains(column))) {
        commonKeys.add(column);
      }
    }
    closureKeys = List.copyOf(commonKeys);
    return !closureKeys.isEmpty();
  }

  private Carried padUnmatchedRows(Join join, Carried left, boolean isJoinBack) {
    Map<ColumnReference, Expression> defaults = new HashMap<>(left.defaults());
    join.right()
        .getColumns()
        .forEach(column -> defaults.put(column, Expressions.createNull(column.type())));
    if (join.mark() != null && join.membership() != null) {
      values.addUntrueColumn(join.mark());
      defaults.put(join.mark(), join.mark());
    } else if (join.mark() != null) {
      defaults.put(join.mark(), Expressions.FALSE);
    }
    return new Carried(defaults, left.steps(), left.sources(), isJoinBack ? join : left.joinBack());
  }

  private static Reduced reduceToMatches(Join join, List<EquiCondition> keys, Carried carried) {
    Map<ColumnReference, ColumnReference> sources = new HashMap<>(carried.sources());
    for (EquiCondition key : keys) {
      ColumnReference source = carried.sources().get(key.left());
      if (join.kind() == JoinKind.INNER
          && source != null
          && key.right() instanceof ColumnReference alias) {
        sources.put(alias, source);
      }
    }
    return new Reduced(sources);
  }
}
