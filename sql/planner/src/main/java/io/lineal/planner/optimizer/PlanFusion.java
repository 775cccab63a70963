package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Builds one plan from which the rows of several similar plans can be derived. */
record PlanFusion(ColumnRegistry registry) {
  private static final int MAX_EXPRESSION_SIZE = 200;
  private static final Set<JoinKind> FUSIBLE_KINDS =
      Set.of(JoinKind.INNER, JoinKind.SEMI, JoinKind.ANTI);

  /**
   * Derives one original plan from the fused plan.
   *
   * @param values the expression for each original column
   * @param conjuncts select the original rows; they cannot fail
   */
  record Branch(Map<ColumnReference, Expression> values, List<Expression> conjuncts) {
    Expression mapExpression(Expression original) {
      return Expressions.substituteColumns(original, values);
    }
  }

  record Fused(LogicalNode plan, List<Branch> branches) {
    boolean hasEqualRows() {
      return branches.stream().allMatch(branch -> branch.conjuncts().isEmpty());
    }
  }

  /**
   * Returns a value that is equal for plans with the same tables, joins and aggregations; null if
   * {@code plan} has any other operator, or a volatile or user call.
   */
  static @Nullable Object findShape(LogicalNode plan) {
    List<Object> inputs = new ArrayList<>();
    for (LogicalNode input : plan.getInputs()) {
      Object shape = findShape(input);
      if (shape == null) {
        return null;
      }
      inputs.add(shape);
    }
    if (Plans.hasVolatileCall(plan)) {
      return null;
    }
    return switch (plan) {
      case Scan scan -> scan.table();
      case SharedRead read -> read.source();
      case Filter _, Project _ -> inputs.getFirst();
      case Join join when FUSIBLE_KINDS.contains(join.kind()) -> List.of(join.kind(), inputs);
      case Aggregate aggregate -> List.of(aggregate.keys().size(), inputs);
      default -> null;
    };
  }

  /** Fuses {@code plans}, which have one shape. Returns null if they differ too much. */
  @Nullable Fused fusePlans(List<LogicalNode> plans) {
    List<LogicalNode> cores = Lists.map(plans, PlanFusion::skipRowOperators);
    Fused core =
        switch (cores.getFirst()) {
          case Scan _, SharedRead _ -> fuseLeaves(cores);
          case Join _ -> fuseJoins(Lists.map(cores, Join.class::cast));
          default -> fuseAggregates(Lists.map(cores, Aggregate.class::cast));
        };
    return core == null ? null : fuseRowOperators(plans, core);
  }

  private static LogicalNode skipRowOperators(LogicalNode plan) {
    return plan instanceof Filter || plan instanceof Project
        ? skipRowOperators(plan.getInputs().getFirst())
        : plan;
  }

  private static Fused fuseLeaves(List<LogicalNode> leaves) {
    Map<Object, ColumnReference> columnsBySource = new LinkedHashMap<>();
    List<Branch> branches = new ArrayList<>();
    for (LogicalNode leaf : leaves) {
      List<?> sources =
          leaf instanceof Scan scan ? scan.fields() : ((SharedRead) leaf).sourceColumns();
      Map<ColumnReference, Expression> values = new HashMap<>();
      for (ColumnReference column : leaf.getColumns()) {
        values.put(
            column, columnsBySource.computeIfAbsent(sources.get(values.size()), _ -> column));
      }
      branches.add(new Branch(values, List.of()));
    }
    List<ColumnReference> columns = List.copyOf(columnsBySource.values());
    Set<Object> sources = columnsBySource.keySet();
    return new Fused(
        leaves.getFirst() instanceof Scan scan
            ? new Scan(scan.name(), scan.table(), Lists.map(sources, Integer.class::cast), columns)
            : new SharedRead(
                ((SharedRead) leaves.getFirst()).source(),
                Lists.map(sources, ColumnReference.class::cast),
                columns),
        branches);
  }

  /** Filters by the conjuncts that all plans have, and by the disjunction of the others. */
  private static @Nullable Fused fuseRowOperators(List<LogicalNode> plans, Fused core) {
    List<Branch> own = new ArrayList<>();
    for (int i = 0; i < plans.size(); i++) {
      Branch branch = applyRowOperators(plans.get(i), core.branches().get(i).values());
      if (branch == null) {
        return null;
      }
      own.add(branch);
    }
    List<List<Expression>> conjuncts = Lists.map(own, Branch::conjuncts);
    // A conjunct that can fail must see no further rows.
    if (!(core.hasEqualRows() && areEqual(conjuncts))
        && Lists.flatMap(conjuncts, list -> list).stream().anyMatch(Fallibility::canFail)) {
      return null;
    }
    List<Expression> common =
        Lists.filter(
            conjuncts.getFirst(),
            conjunct -> conjuncts.stream().allMatch(list -> list.contains(conjunct)));
    List<List<Expression>> others =
        Lists.map(conjuncts, list -> Lists.filter(list, conjunct -> !common.contains(conjunct)));
    List<Expression> filter =
        others.stream().anyMatch(List::isEmpty)
            ? common
            : Lists.append(
                common,
                Expressions.combineDisjuncts(
                    Lists.removeDuplicates(Lists.map(others, Expressions::combineConjuncts))));
    List<Branch> branches = new ArrayList<>();
    for (int i = 0; i < plans.size(); i++) {
      branches.add(
          new Branch(
              own.get(i).values(),
              Lists.concat(core.branches().get(i).conjuncts(), others.get(i))));
    }
    return new Fused(Plans.addFilter(core.plan(), filter), branches);
  }

  /** Expresses the filters and projections at the top of {@code plan} by {@code coreValues}. */
  private static @Nullable Branch applyRowOperators(
      LogicalNode plan, Map<ColumnReference, Expression> coreValues) {
    if (!(plan instanceof Filter || plan instanceof Project)) {
      return new Branch(coreValues, List.of());
    }
    Branch input = applyRowOperators(plan.getInputs().getFirst(), coreValues);
    if (input == null) {
      return null;
    }
    List<Expression> expressions = Lists.map(plan.getExpressions(), input::mapExpression);
    if (expressions.stream().anyMatch(item -> Expressions.countNodes(item) > MAX_EXPRESSION_SIZE)) {
      return null;
    }
    return plan instanceof Filter
        ? new Branch(input.values(), Lists.concat(input.conjuncts(), expressions))
        : new Branch(Lists.zipToMap(plan.getColumns(), expressions), input.conjuncts());
  }

  private @Nullable Fused fuseJoins(List<Join> joins) {
    JoinKind kind = joins.getFirst().kind();
    Fused left = fusePlans(Lists.map(joins, Join::left));
    Fused right = fusePlans(Lists.map(joins, Join::right));
    if (left == null || right == null || (kind != JoinKind.INNER && !right.hasEqualRows())) {
      return null;
    }
    List<Branch> branches = new ArrayList<>();
    List<List<Expression>> conditions = new ArrayList<>();
    for (int i = 0; i < joins.size(); i++) {
      Branch leftBranch = left.branches().get(i);
      Branch rightBranch = right.branches().get(i);
      Map<ColumnReference, Expression> values = new HashMap<>(leftBranch.values());
      values.putAll(rightBranch.values());
      branches.add(
          new Branch(values, Lists.concat(leftBranch.conjuncts(), rightBranch.conjuncts())));
      conditions.add(Lists.map(joins.get(i).conditions(), branches.getLast()::mapExpression));
    }
    Join join = new Join(kind, left.plan(), right.plan(), conditions.getFirst());
    Fused result = new Fused(join, branches);
    // An inlined projection can make a key a constant, and the join a cross product.
    boolean keepsKeys =
        EquiCondition.findAll(join).size() == EquiCondition.findAll(joins.getFirst()).size();
    return keepsKeys
            && areEqual(conditions)
            && (result.hasEqualRows() || join.conditions().stream().noneMatch(Fallibility::canFail))
        ? result
        : null;
  }

  /** Without keys, each call selects the rows of its own plan by a FILTER clause. */
  private @Nullable Fused fuseAggregates(List<Aggregate> aggregates) {
    Fused input = fusePlans(Lists.map(aggregates, Aggregate::input));
    if (input == null || !(input.hasEqualRows() || aggregates.getFirst().keys().isEmpty())) {
      return null;
    }
    List<Set<Expression>> keySets = new ArrayList<>();
    for (int i = 0; i < aggregates.size(); i++) {
      keySets.add(
          Set.copyOf(Lists.map(aggregates.get(i).keys(), input.branches().get(i)::mapExpression)));
    }
    if (!areEqual(keySets)) {
      return null;
    }
    List<Assignment> operands = new ArrayList<>();
    List<ColumnReference> keys = new ArrayList<>();
    List<Aggregation> calls = new ArrayList<>();
    List<Branch> branches = new ArrayList<>();
    for (int i = 0; i < aggregates.size(); i++) {
      Branch source = input.branches().get(i);
      Map<ColumnReference, Expression> values = new HashMap<>();
      for (ColumnReference key : aggregates.get(i).keys()) {
        keys.add(registry.assignColumn(source.mapExpression(key), operands));
        values.put(key, keys.getLast());
      }
      for (Aggregation call : aggregates.get(i).aggregations()) {
        values.put(call.column(), addCall(mapCall(call, source, operands), calls));
      }
      branches.add(new Branch(values, List.of()));
    }
    return new Fused(
        new Aggregate(
            Plans.addColumns(input.plan(), operands), Lists.removeDuplicates(keys), calls),
        branches);
  }

  private Aggregation mapCall(Aggregation call, Branch source, List<Assignment> operands) {
    List<Expression> conjuncts = source.conjuncts();
    if (call.filter() != null) {
      conjuncts = Lists.append(conjuncts, guardValue(call.filter(), source));
    }
    return new Aggregation(
        call.column(),
        call.signature(),
        Lists.map(
            call.arguments(),
            argument -> registry.assignColumn(guardValue(argument, source), operands)),
        conjuncts.isEmpty()
            ? null
            : registry.assignColumn(Expressions.combineConjuncts(conjuncts), operands),
        call.distinct(),
        call.position());
  }

  /** Keeps an expression from failing on a row that only another plan has. */
  private static Expression guardValue(ColumnReference column, Branch source) {
    Expression value = source.mapExpression(column);
    return Fallibility.canFail(value) && !source.conjuncts().isEmpty()
        ? Expressions.createIf(Expressions.combineConjuncts(source.conjuncts()), value)
        : value;
  }

  /** Adds {@code call} unless {@code calls} has an equal one, and returns the result column. */
  private static ColumnReference addCall(Aggregation call, List<Aggregation> calls) {
    for (Aggregation existing : calls) {
      if (existing.signature().equals(call.signature())
          && existing.arguments().equals(call.arguments())
          && Objects.equals(existing.filter(), call.filter())
          && existing.distinct() == call.distinct()) {
        return existing.column();
      }
    }
    calls.add(call);
    return call.column();
  }

  private static boolean areEqual(List<?> values) {
    return values.stream().allMatch(values.getFirst()::equals);
  }
}
