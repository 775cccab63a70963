package io.lineal.planner.exceptions;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.exceptions.RowFlow.Carried;
import io.lineal.planner.exceptions.RowFlow.Reduced;
import io.lineal.planner.exceptions.RowFlow.Untraced;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.ExceptionCriteria.Match;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Nearest;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Follows a table's rows through a plan on the assumption that they match in no join, and collects
 * the criteria that find the rows for which it is false.
 */
final class FlowAnalysis {
  /**
   * A join of the table's rows with an independent input.
   *
   * @param dropsNullKeys whether the join ignores the rows of {@code other} that have a NULL key
   */
  record JoinedInput(LogicalNode other, Match match, boolean dropsNullKeys) {}

  private final LogicalNode table;
  private final DefaultValues values;
  private final Map<SharedPlan, RowFlow> sharedFlows = new LinkedHashMap<>();
  private final List<JoinedInput> joinedInputs = new ArrayList<>();
  private List<ColumnReference> closureKeys = List.of();

  FlowAnalysis(LogicalNode table, DefaultValues values) {
    this.table = table;
    this.values = values;
  }

  /** Returns each join after the joins below it. */
  List<JoinedInput> getJoinedInputs() {
    return joinedInputs;
  }

  List<ColumnReference> getClosureKeys() {
    return closureKeys;
  }

  List<SharedPlan> listDependentPlans() {
    return Lists.filter(
        sharedFlows.keySet(), shared -> sharedFlows.get(shared) != Untraced.INDEPENDENT);
  }

  RowFlow findFlow(LogicalNode plan) {
    if (plan.equals(table)) {
      Map<ColumnReference, Expression> identities =
          Lists.zipToMap(plan.getColumns(), plan.getColumns());
      return new Carried(identities, List.of(), identities, false);
    }
    if (plan instanceof SharedRead read) {
      RowFlow source = sharedFlows.get(read.source());
      if (source == null) {
        source = findFlow(read.source().getPlan());
        sharedFlows.put(read.source(), source);
      }
      return projectFlow(source, Plans.renameColumns(read, read.sourceColumns(), read.columns()));
    }
    List<RowFlow> inputs = Lists.map(plan.getInputs(), this::findFlow);
    if (inputs.contains(Untraced.UNSUPPORTED)) {
      return Untraced.UNSUPPORTED;
    }
    if (inputs.stream().allMatch(Untraced.INDEPENDENT::equals)) {
      return Untraced.INDEPENDENT;
    }
    RowFlow input = inputs.getFirst();
    return switch (plan) {
      case Join join -> joinFlows(join, input, inputs.getLast());
      case Project project -> projectFlow(input, project);
      case Filter filter when input instanceof Carried carried -> filterFlow(carried, filter);
      // Other operators keep the ids of the columns that they pass on.
      default ->
          inputs.stream().anyMatch(Carried.class::isInstance)
              ? Untraced.UNSUPPORTED
              : new Reduced(input.sources());
    };
  }

  private RowFlow projectFlow(RowFlow input, Project project) {
    if (input instanceof Untraced) {
      return input;
    }
    Map<ColumnReference, Expression> sources = new HashMap<>();
    Map<ColumnReference, Expression> defaults = new HashMap<>();
    for (Assignment assignment : project.assignments()) {
      Expression expression = assignment.expression();
      Expression source = Expressions.substituteColumns(expression, input.sources());
      if (Expressions.usesOnly(expression, input.sources().keySet())
          && !Expressions.isVolatile(source)
          && !Expressions.isLarge(source)) {
        sources.put(assignment.column(), source);
      }
      if (input instanceof Carried carried) {
        Expression value = values.findValue(expression, carried.defaults());
        if (value == null) {
          return Untraced.UNSUPPORTED;
        }
        defaults.put(assignment.column(), value);
      }
    }
    return input instanceof Carried carried
        ? new Carried(defaults, carried.filters(), sources, carried.followsJoinBack())
        : new Reduced(sources);
  }

  private RowFlow filterFlow(Carried input, Filter filter) {
    List<Expression> filters = new ArrayList<>(input.filters());
    for (Expression conjunct : filter.conjuncts()) {
      Expression value = values.findValue(conjunct, input.defaults());
      if (value == null) {
        return Untraced.UNSUPPORTED;
      }
      filters.addAll(Expressions.splitConjuncts(value));
    }
    return new Carried(input.defaults(), filters, input.sources(), input.followsJoinBack());
  }

  private RowFlow joinFlows(Join join, RowFlow left, RowFlow right) {
    boolean isLeft = left instanceof Carried;
    RowFlow other = isLeft ? right : left;
    if (!((isLeft ? left : right) instanceof Carried carried)) {
      return left instanceof Reduced ? left : right;
    }
    // On the right of IN, a row without a match can still turn FALSE into NULL.
    if (other instanceof Carried
        || join.kind() == JoinKind.FULL
        || Plans.hasVolatileCall(join)
        || (!isLeft && join.membership() != null)) {
      return Untraced.UNSUPPORTED;
    }
    List<EquiCondition> keys =
        Lists.map(EquiCondition.findAll(join), key -> isLeft ? key : key.swapSides());
    if (join.membership() != null) {
      List<Expression> operands = join.membership().arguments();
      keys.add(new EquiCondition(operands.getFirst(), operands.getLast(), false));
    }
    if (!rejectsDefaultRow(keys, carried)) {
      return Untraced.UNSUPPORTED;
    }
    if (other == Untraced.INDEPENDENT) {
      addJoinedInput(join, isLeft, keys, carried);
    } else if (!tryNarrowClosure(keys, carried, other)) {
      return Untraced.UNSUPPORTED;
    }
    return isLeft && join.kind() != JoinKind.INNER && join.kind() != JoinKind.SEMI
        ? padUnmatchedRows(join, carried, other != Untraced.INDEPENDENT)
        : reduceToMatches(join, keys, carried);
  }

  /** The default row takes the path of an unmatched row only if one of its keys is NULL. */
  private boolean rejectsDefaultRow(List<EquiCondition> keys, Carried carried) {
    boolean isRejected = false;
    for (EquiCondition key : keys) {
      Expression value = values.findValue(key.left(), carried.defaults());
      if (value == null) {
        return false;
      }
      isRejected |=
          !key.nullSafe()
              && values.isTotal(value)
              && Expressions.isNull(values.evaluateOnDefaultRow(value));
    }
    return isRejected;
  }

  /** Omitting a condition only adds exceptions, but it may have guarded one that can fail. */
  private void addJoinedInput(
      Join join, boolean isLeft, List<EquiCondition> keys, Carried carried) {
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
    // The matches of a join back are marked last, so a row that it drops could win an as-of join.
    boolean isExact =
        !carried.followsJoinBack()
            && usableKeys.size() == keys.size()
            && carried.filters().stream().allMatch(values::isTotal)
            && conditions.stream().allMatch(values::isKnown);
    List<Expression> residual =
        Lists.filter(
            Lists.concat(carried.filters(), conditions),
            condition -> isExact || values.isTotal(condition));
    joinedInputs.add(
        new JoinedInput(
            isLeft ? join.right() : join.left(),
            new Match(
                usableKeys, residual, isExact ? translateNearest(join, carried) : null, List.of()),
            isLeft ? join.membership() == null : join.kind() == JoinKind.INNER));
  }

  /** Keeps a prefix of the orderings, under which more rows tie, and so more are exceptions. */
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
   * Handles a join back to a result of the exceptions. If that has each exception's {@code (a, b)}
   * and is joined on them, only the rows that equal an exception in {@code (a, b)} can match.
   */
  private boolean tryNarrowClosure(List<EquiCondition> keys, Carried carried, RowFlow other) {
    Set<ColumnReference> commonKeys = new LinkedHashSet<>();
    for (EquiCondition key : keys) {
      if (!key.nullSafe()
          && carried.sources().get(key.left()) instanceof ColumnReference column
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
    return new Carried(
        defaults, left.filters(), left.sources(), isJoinBack || left.followsJoinBack());
  }

  private static Reduced reduceToMatches(Join join, List<EquiCondition> keys, Carried carried) {
    Map<ColumnReference, Expression> sources = new HashMap<>(carried.sources());
    for (EquiCondition key : keys) {
      Expression source = carried.sources().get(key.left());
      if (join.kind() == JoinKind.INNER
          && source != null
          && key.right() instanceof ColumnReference alias) {
        sources.put(alias, source);
      }
    }
    return new Reduced(sources);
  }
}
