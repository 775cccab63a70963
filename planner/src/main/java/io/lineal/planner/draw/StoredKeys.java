package io.lineal.planner.draw;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.session.CacheState.RowKeyLayout;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relation with the keys of its rows. A cache stores them, so that a seeded draw above it has the
 * values that it has without the cache.
 */
public record StoredKeys(LogicalNode plan, ColumnReference keyColumn, RowKeyLayout layout) {
  /** Like {@link #addKeys}, but changes no plan. */
  public static @Nullable RowKeyLayout describeKeys(
      LogicalNode plan,
      List<ColumnReference> columns,
      ColumnRegistry registry,
      ExpressionFactory factory) {
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(List.of(plan));
    Map<SharedPlan, LogicalNode> originals =
        Lists.zipToMap(sharedPlans, Lists.map(sharedPlans, SharedPlan::getPlan));
    StoredKeys keys = addKeys(plan, columns, registry, factory);
    originals.forEach(SharedPlan::setPlan);
    return keys == null ? null : keys.layout;
  }

  /**
   * Changes the shared plans below {@code plan}, of which the cache stores {@code columns}. Returns
   * null above a Python map, whose keys would add a window and a sort to every cache.
   */
  public static @Nullable StoredKeys addKeys(
      LogicalNode plan,
      List<ColumnReference> columns,
      ColumnRegistry registry,
      ExpressionFactory factory) {
    List<LogicalNode> nodes = Plans.listAllNodes(List.of(plan));
    if (nodes.stream().anyMatch(LogicalNode.PythonMap.class::isInstance)) {
      return null;
    }
    Set<String> sequences = new HashSet<>(CachedTable.listSequences(plan));
    SeededCalls.findCalls(Lists.flatMap(nodes, LogicalNode::getExpressions)).stream()
        .filter(SeededCalls::hasConstantSeed)
        .map(call -> new DrawSequence(call.function(), SeededCalls.getSeed(call), false))
        .forEach(sequence -> sequences.add(sequence.formatCall()));
    List<Integer> uniqueIndexes = findUniqueIndexes(plan, columns);

    List<SharedPlan> sharedPlans = Plans.listSharedPlans(List.of(plan));
    DrawBinder binder =
        new DrawBinder(
            DrawSequence.EMPTY,
            _ -> false,
            new RowKeys(registry, factory, new PlanShapes(), false),
            sharedPlans,
            new IdentityHashMap<>());
    sharedPlans.reversed().forEach(shared -> binder.rewriteSharedPlan(shared, true));
    KeyedPlan rows = binder.addKey(plan);
    return new StoredKeys(
        rows.plan(),
        rows.keyColumn(),
        new RowKeyLayout(rows.origins().encodeOrigins(), sequences, uniqueIndexes));
  }

  private static @Nullable List<Integer> findUniqueIndexes(
      LogicalNode plan, List<ColumnReference> columns) {
    List<Expression> unique = new ArrayList<>(columns);
    if (!UniqueRows.isUnique(plan, unique)) {
      return null;
    }
    for (int i = columns.size() - 1; i >= 0; i--) {
      unique.remove(i);
      if (!UniqueRows.isUnique(plan, unique)) {
        unique.add(i, columns.get(i));
      }
    }
    return Lists.findIndexes(columns, unique::contains);
  }
}
