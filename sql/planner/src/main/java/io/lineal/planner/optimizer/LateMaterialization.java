package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.SourcePosition;
import io.lineal.planner.exceptions.ExceptionRule;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.RowLookup;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.SourceRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowSource;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.optimizer.CarriedColumns.Route;
import io.lineal.planner.statistics.Estimator;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the columns that an output copies from a table out of all shuffles. A row id travels in
 * their place, and the last stage reads them from the table by that id. See
 * journal/late-materialization.md.
 */
public final class LateMaterialization {
  /** A plan that also emits the row id of a source below it. */
  private record Identified(LogicalNode plan, ColumnReference rowId) {
    Identified withPlan(LogicalNode newPlan, ColumnReference newRowId) {
      return new Identified(newPlan, newRowId);
    }
  }

  private record SharedRoute(SharedPlan source, List<Integer> inputIndexes) {}

  private final ColumnRegistry registry;
  private final ExpressionFactory factory;
  private final Map<SharedRoute, Identified> identifiedPlans = new HashMap<>();
  private final Map<ColumnReference, KeyDigests.GroupSource> groupSources = new HashMap<>();

  private final Map<LogicalNode, Optional<RowSource>> sources = new IdentityHashMap<>();
  private final CarriedColumns carriedColumns = new CarriedColumns(this::findSource);
  private boolean allowsSelections;

  private @Nullable RowSource findSource(LogicalNode plan) {
    if (plan instanceof SourceRead read) {
      return read.source();
    }
    return sources
        .computeIfAbsent(
            plan, _ -> Optional.ofNullable(RowSource.matchPlan(plan, registry, factory)))
        .filter(source -> allowsSelections || !source.hasSelection())
        .orElse(null);
  }

  public LateMaterialization(ColumnRegistry registry, ExpressionFactory factory) {
    this.registry = registry;
    this.factory = factory;
  }

  /**
   * Returns the rewritten outputs, or null if none copies a column from a table. It changes their
   * shared plans, so {@code outputs} cannot be planned afterwards.
   *
   * @param looksUpKeys whether an aggregation shuffles a digest of all its keys, and a further
   *     lookup restores those that later operators read
   */
  public @Nullable List<QueryOutput> rewriteOutputs(
      List<QueryOutput> outputs, boolean looksUpKeys) {
    Estimator estimator = new Estimator();
    List<QueryOutput> rewritten = addLookups(outputs, estimator);
    return rewritten != null
        ? ColumnPruner.pruneOutputs(
            rewritten, new KeyDigests(registry, estimator, groupSources, looksUpKeys))
        : null;
  }

  /** Like {@link #rewriteOutputs}, but returns null unless {@link ExceptionRule} applies too. */
  public @Nullable List<QueryOutput> rewriteWithExceptions(
      List<QueryOutput> outputs, long broadcastThreshold) {
    allowsSelections = true;
    List<QueryOutput> late = addLookups(outputs, new Estimator());
    if (late == null) {
      return null;
    }
    KeyDigests digests = new KeyDigests(registry, new Estimator(), groupSources, false);
    List<QueryOutput> rewritten =
        new ExceptionRule(registry, factory, broadcastThreshold)
            .rewriteOutputs(ColumnPruner.pruneOutputs(late));
    return Plans.listAllNodes(Lists.map(rewritten, QueryOutput::plan)).stream()
            .anyMatch(LogicalNode.Exceptions.class::isInstance)
        ? ColumnPruner.pruneOutputs(rewritten, digests)
        : null;
  }

  private @Nullable List<QueryOutput> addLookups(List<QueryOutput> outputs, Estimator estimator) {
    List<QueryOutput> rewritten = new ArrayList<>();
    boolean changed = false;
    for (QueryOutput output : outputs) {
      LogicalNode plan = addLookup(output.plan(), estimator);
      changed |= plan != null;
      rewritten.add(plan == null ? output : output.withPlan(plan));
    }
    return changed ? rewritten : null;
  }

  /** A lookup reorders rows, so it goes below the operators that arrange the output. */
  private @Nullable LogicalNode addLookup(LogicalNode plan, Estimator estimator) {
    if (plan instanceof Project || isArranged(plan)) {
      LogicalNode input = addLookup(plan.getInputs().getFirst(), estimator);
      return input == null ? null : plan.withInputs(List.of(input));
    }
    Map.Entry<Route, Map<Integer, ColumnReference>> widest =
        carriedColumns.findWidestRoute(plan, estimator.estimateSize(plan));
    if (widest == null) {
      return null;
    }
    Identified input = addRowId(plan, widest.getKey().inputIndexes());
    return new RowLookup(input.plan(), input.rowId(), createRead(widest), plan.getColumns(), false);
  }

  private static SourceRead createRead(Map.Entry<Route, Map<Integer, ColumnReference>> carried) {
    RowSource source = carried.getKey().source();
    return new SourceRead(
        source,
        Lists.select(source.getColumns(), carried.getValue().keySet()),
        List.copyOf(carried.getValue().values()));
  }

  private static boolean isArranged(LogicalNode plan) {
    return switch (plan) {
      case Sort _, Limit _, Repartition _ -> true;
      case TopN top -> top.partitionKeys().isEmpty();
      case Project _, Filter _, LogicalNode.Explode _ -> isArranged(plan.getInputs().getFirst());
      default -> false;
    };
  }

  private Identified addRowId(LogicalNode plan, List<Integer> route) {
    if (route.isEmpty()) {
      RowSource source = Objects.requireNonNull(findSource(plan));
      return new Identified(
          source.createRead(Lists.append(source.getColumns(), source.getRowId())),
          source.getRowId());
    }
    List<Integer> remainingRoute = route.subList(1, route.size());
    if (plan instanceof SharedRead read) {
      return addRowIdToSharedRead(read, remainingRoute);
    }
    List<LogicalNode> inputs = new ArrayList<>(plan.getInputs());
    Identified input = addRowId(inputs.get(route.getFirst()), remainingRoute);
    inputs.set(route.getFirst(), input.plan());
    ColumnReference rowId = input.rowId();
    return switch (plan.withInputs(inputs)) {
      case Project project when !project.getColumns().contains(rowId) ->
          input.withPlan(
              new Project(
                  project.input(),
                  Lists.append(project.assignments(), new Assignment(rowId, rowId))),
              rowId);
      case Aggregate aggregate -> addRowIdToAggregate(aggregate, input, route);
      case LogicalNode other -> input.withPlan(other, rowId);
    };
  }

  private Identified addRowIdToSharedRead(SharedRead read, List<Integer> route) {
    SharedPlan shared = read.source();
    SharedRoute key = new SharedRoute(shared, route);
    Identified source = identifiedPlans.get(key);
    if (source == null) {
      source = addRowId(shared.getPlan(), route);
      shared.setPlan(source.plan());
      identifiedPlans.put(key, source);
    }
    int index = read.sourceColumns().indexOf(source.rowId());
    if (index >= 0) {
      return source.withPlan(read, read.columns().get(index));
    }
    ColumnReference rowId = registry.createAlias(source.rowId());
    return source.withPlan(
        new SharedRead(
            shared,
            Lists.append(read.sourceColumns(), source.rowId()),
            Lists.append(read.columns(), rowId)),
        rowId);
  }

  /** The carried columns are keys, so any row of a group has them. The least id is repeatable. */
  private Identified addRowIdToAggregate(
      Aggregate aggregate, Identified input, List<Integer> route) {
    Aggregation leastRowId =
        factory.createAggregation(
            registry, "min", List.of(input.rowId()), null, SourcePosition.NONE);
    SourceRead keys =
        createRead(
            carriedColumns.findRoutes(aggregate).entrySet().stream()
                .filter(entry -> entry.getKey().inputIndexes().equals(route))
                .findFirst()
                .orElseThrow());
    groupSources.put(leastRowId.column(), new KeyDigests.GroupSource(keys));
    return input.withPlan(
        new Aggregate(
            aggregate.input(),
            aggregate.keys(),
            Lists.append(aggregate.aggregations(), leastRowId)),
        leastRowId.column());
  }
}
