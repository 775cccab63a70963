package io.lineal.planner.draw;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.GeneratedSeeds;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.session.CacheState.KeyOrigin;
import io.lineal.planner.session.CacheState.RowKey;
import io.lineal.planner.session.CacheState.RowKeyLayout;
import io.lineal.planner.session.CacheState.SequenceKey;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A relation with the keys of its rows. A cache stores them, so that a seeded draw above it has the
 * values that it has without the cache. Rows that {@code rand(7)} has selected have another key for
 * that seed than for all others.
 */
public final class StoredKeys {
  private final List<ColumnReference> columns;
  private final RowKeys keys;
  private final List<ColumnReference> keyColumns = new ArrayList<>();
  private final List<Set<KeyOrigin>> keyOrigins = new ArrayList<>();
  private LogicalNode plan;

  /** The cache stores {@code columns} of {@code plan}. */
  public StoredKeys(
      LogicalNode plan,
      List<ColumnReference> columns,
      ColumnRegistry registry,
      ExpressionFactory factory) {
    this.plan = plan;
    this.columns = columns;
    this.keys = new RowKeys(registry, factory, new PlanShapes(), false);
  }

  public LogicalNode getPlan() {
    return plan;
  }

  public List<ColumnReference> getKeyColumns() {
    return keyColumns;
  }

  /** Adds the key columns to the plan, and changes the shared plans below it. */
  public RowKeyLayout addKeys(GeneratedSeeds generatedSeeds) {
    List<Integer> uniqueIndexes = findUniqueIndexes(plan, columns);
    Set<DrawSequence> sequences = listSequences(generatedSeeds);
    RowKey commonKey = Objects.requireNonNull(addKey(DrawSequence.EMPTY));
    List<SequenceKey> sequenceKeys =
        Lists.map(
            sequences,
            sequence -> new SequenceKey(sequence.function(), sequence.seed(), addKey(sequence)));
    return new RowKeyLayout(keyColumns.size(), commonKey, sequenceKeys, uniqueIndexes);
  }

  private Set<DrawSequence> listSequences(GeneratedSeeds generatedSeeds) {
    Set<DrawSequence> sequences = new LinkedHashSet<>();
    SeededCalls.findCalls(
            Lists.flatMap(Plans.listAllNodes(List.of(plan)), LogicalNode::getExpressions))
        .stream()
        .filter(SeededCalls::hasConstantSeed)
        .forEach(call -> sequences.add(DrawSequence.create(call, generatedSeeds)));
    for (SequenceKey stored : CachedTable.listSequences(plan)) {
      sequences.add(
          new DrawSequence(
              stored.function(), stored.seed(), generatedSeeds.isGenerated(stored.seed())));
    }
    return sequences;
  }

  /**
   * Returns null if a further call of {@code sequence} would be ambiguous. Equal keys share a
   * column.
   */
  private @Nullable RowKey addKey(DrawSequence sequence) {
    Runnable undo = Plans.saveSharedPlans(plan);
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(List.of(plan));
    DrawBinder binder =
        new DrawBinder(
            sequence, sequence::isBindableIn, false, keys, sharedPlans, new IdentityHashMap<>());
    KeyedPlan rows;
    try {
      sharedPlans.reversed().forEach(shared -> binder.rewriteSharedPlan(shared, true));
      rows = binder.addKey(plan);
    } catch (SeedConflict _) {
      // The binding of the calls reports the conflict, or changes a generated seed.
      undo.run();
      return null;
    }
    if (rows.matchesSample()
        || Lists.append(columns, rows.keyColumn()).stream().anyMatch(binder::readsSample)) {
      undo.run();
      return null;
    }
    List<KeyOrigin> origins = rows.origins().encodeOrigins();
    if (keyOrigins.contains(Set.copyOf(origins))) {
      undo.run();
    } else {
      KeyedPlan computed = keys.computeKey(rows, rows.key());
      plan = computed.plan();
      keyColumns.add(computed.keyColumn());
      keyOrigins.add(Set.copyOf(origins));
    }
    return new RowKey(
        keyOrigins.indexOf(Set.copyOf(origins)),
        origins,
        Lists.findIndexes(columns, binder::readsDraw),
        binder.readsDraw(rows.keyColumn()));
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
