package io.lineal.planner.draw;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Derives, for any data, how a set of writes can change the rows of the plans that read them. */
final class WriteEffects {
  /** Whether rows can leave and enter a relation. An updated row does neither. */
  record Effect(boolean removesRows, boolean addsRows) {
    static final Effect NONE = new Effect(false, false);
    static final Effect BOTH = new Effect(true, true);

    Effect combineWith(Effect other) {
      return new Effect(removesRows || other.removesRows, addsRows || other.addsRows);
    }
  }

  private final Set<SharedPlan> writes;
  private final Set<String> earlierTables;
  private final Set<ColumnReference> changedColumns = new HashSet<>();
  private final Map<SharedPlan, Effect> effectsByPlan = new HashMap<>();

  /** An overwrite changes one of {@code earlierTables}, and only stores rows in any other table. */
  WriteEffects(Set<SharedPlan> writes, Set<String> earlierTables) {
    this.writes = writes;
    this.earlierTables = earlierTables;
  }

  /** Returns whether a remaining row of an analyzed plan can have another {@code expression}. */
  boolean isChanged(Expression expression) {
    return Expressions.usesAny(expression, changedColumns);
  }

  Effect analyzePlan(LogicalNode plan) {
    if (plan instanceof SharedRead read) {
      if (!effectsByPlan.containsKey(read.source())) {
        effectsByPlan.put(read.source(), analyzeSharedPlan(read.source()));
      }
      markChangedColumns(read.columns(), read.sourceColumns());
      return Objects.requireNonNull(effectsByPlan.get(read.source()));
    }
    List<Effect> inputs = Lists.map(plan.getInputs(), this::analyzePlan);
    Effect effect = inputs.stream().reduce(Effect.NONE, Effect::combineWith);
    boolean readsChange = plan.getExpressions().stream().anyMatch(this::isChanged);
    boolean isAffected = readsChange || !effect.equals(Effect.NONE);
    switch (plan) {
      case Project project -> markChangedColumns(project.getColumns(), project.getExpressions());
      case Union union ->
          union.inputColumns().forEach(sources -> markChangedColumns(union.columns(), sources));
      case Expand expand ->
          expand.projections().forEach(sources -> markChangedColumns(expand.columns(), sources));
      case Explode _ when readsChange -> changedColumns.addAll(plan.getDefinedColumns());
      case Window _ when isAffected -> changedColumns.addAll(plan.getDefinedColumns());
      default -> {}
    }
    return switch (plan) {
      case Filter _, Explode _ when readsChange -> Effect.BOTH;
      case Limit limit when isAffected || isOrderChanged(limit.input()) -> Effect.BOTH;
      case Aggregate aggregate -> analyzeAggregate(aggregate, effect);
      case Join join ->
          analyzeJoin(join, inputs.getFirst(), readsChange ? Effect.BOTH : inputs.getLast());
      default -> effect;
    };
  }

  private Effect analyzeSharedPlan(SharedPlan shared) {
    SharedPlan.Write write = shared.getWrite();
    if (write == null) {
      // The removed rows include the updated ones, so their write accounts for them.
      return shared.holdsRemovedRows() ? Effect.NONE : analyzePlan(shared.getPlan());
    }
    if (!writes.contains(shared)) {
      return Effect.NONE;
    }
    if (write.keepsRows()) {
      changedColumns.addAll(write.updatedColumns());
      return new Effect(write.removesRows(), write.insertsRows());
    }
    Effect effect = analyzePlan(shared.getPlan());
    if (!earlierTables.contains(write.tableName())) {
      return effect;
    }
    changedColumns.addAll(write.updatedColumns());
    return Effect.BOTH;
  }

  private Effect analyzeAggregate(Aggregate aggregate, Effect input) {
    Effect effect = aggregate.keys().stream().anyMatch(this::isChanged) ? Effect.BOTH : input;
    for (Aggregation call : aggregate.aggregations()) {
      if (!effect.equals(Effect.NONE)
          || call.getInputColumns().stream().anyMatch(this::isChanged)) {
        changedColumns.add(call.column());
      }
    }
    return effect;
  }

  /** {@code matches} is the effect on the right rows that match one left row. */
  private Effect analyzeJoin(Join join, Effect left, Effect matches) {
    if (join.kind() != JoinKind.INNER && !matches.equals(Effect.NONE)) {
      changedColumns.addAll(Lists.concat(join.right().getColumns(), join.getDefinedColumns()));
    }
    if (join.kind() == JoinKind.FULL && !left.equals(Effect.NONE)) {
      changedColumns.addAll(join.left().getColumns());
    }
    return switch (join.kind()) {
      case MARK, SINGLE -> left;
      case LEFT -> UniqueRows.isIdentifiedByLeft(join) ? left : left.combineWith(matches);
      case ANTI ->
          left.combineWith(
              new Effect(
                  /* removesRows= */ matches.addsRows(), /* addsRows= */ matches.removesRows()));
      case INNER, SEMI, FULL -> left.combineWith(matches);
    };
  }

  private boolean isOrderChanged(LogicalNode plan) {
    return Plans.listAllNodes(List.of(plan)).stream()
        .filter(Sort.class::isInstance)
        .anyMatch(sort -> sort.getExpressions().stream().anyMatch(this::isChanged));
  }

  private void markChangedColumns(
      List<ColumnReference> columns, List<? extends Expression> sources) {
    changedColumns.addAll(Lists.select(columns, Lists.findIndexes(sources, this::isChanged)));
  }
}
