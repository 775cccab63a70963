package io.lineal.planner.draw;

import io.lineal.core.expression.Expression.Call;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.GeneratedSeeds;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.logical.SharedPlan;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Turns each seeded call into a function of its seed and of a key column that identifies the row.
 * It runs before the optimizer, so no rewrite or distribution can change a draw. The same keys
 * break the ties of {@link RepeatedOrderings}. See
 * journal/bugs/determinism/seeded-draws-depend-on-plan.md.
 */
public final class SeededDraws {
  private SeededDraws() {}

  /**
   * Rewrites {@code outputs}, and changes their shared plans. A call with one of {@code
   * generatedSeeds} gets a seed of its own where it cannot equal the calls below it.
   */
  public static List<QueryOutput> bindCalls(
      List<QueryOutput> outputs,
      GeneratedSeeds generatedSeeds,
      ColumnRegistry registry,
      ExpressionFactory factory) {
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
    Map<SharedPlan, LogicalNode> originals =
        Lists.zipToMap(sharedPlans, Lists.map(sharedPlans, SharedPlan::getPlan));

    List<QueryOutput> remaining = outputs;
    while (true) {
      try {
        return bindAllCalls(remaining, generatedSeeds, registry, factory);
      } catch (SeedConflict conflict) {
        Long alternative = generatedSeeds.takeAlternative(conflict.getCall());
        if (alternative == null) {
          throw conflict;
        }
        UnaryOperator<LogicalNode> change =
            node -> DrawSequence.replaceSeed(node, conflict.getCall(), alternative);
        originals.replaceAll((_, plan) -> Plans.rewriteBottomUp(plan, change));
        originals.forEach(SharedPlan::setPlan);
        remaining =
            Lists.map(
                remaining, output -> output.withPlan(Plans.rewriteBottomUp(output.plan(), change)));
      }
    }
  }

  private static List<QueryOutput> bindAllCalls(
      List<QueryOutput> outputs,
      GeneratedSeeds generatedSeeds,
      ColumnRegistry registry,
      ExpressionFactory factory) {
    List<Call> calls = findUnboundCalls(outputs);
    List<QueryOutput> result = outputs;
    PlanShapes shapes = new PlanShapes();
    IdentityHashMap<LogicalNode, KeyedPlan> commonKeys = new IdentityHashMap<>();
    for (DrawSequence sequence :
        Lists.removeDuplicates(
            Lists.map(calls, call -> DrawSequence.create(call, generatedSeeds)))) {
      Lists.filter(listAllNodes(result), sequence::isBindableIn)
          .forEach(node -> RepeatedSeeds.checkGuards(node, sequence));
      RowKeys keys = new RowKeys(registry, factory, shapes, false);
      result = addKeys(result, sequence, sequence::isBindableIn, keys, commonKeys);
    }
    List<Call> unboundCalls = calls.isEmpty() ? calls : findUnboundCalls(result);
    if (!unboundCalls.isEmpty()) {
      throw DrawSequence.createError(
          unboundCalls.getFirst(),
          generatedSeeds.isGenerated(SeededCalls.getSeed(unboundCalls.getFirst()))
              ? "has a seed from its client, and cannot repeat its values in VALUES. For other values in each action, use expr(\"rand()\")"
              : "cannot repeat its values in a lambda, a join condition or VALUES. Move the call to a select list or WHERE clause, or remove the seed");
    }
    result = CommonTieColumns.addSortKeys(result, registry);
    Set<LogicalNode> orderings =
        RepeatedOrderings.findNodes(Lists.map(result, QueryOutput::plan), registry);
    return orderings.isEmpty()
        ? result
        : addKeys(
            result,
            DrawSequence.EMPTY,
            orderings::contains,
            new RowKeys(registry, factory, shapes, true),
            new IdentityHashMap<>());
  }

  private static List<QueryOutput> addKeys(
      List<QueryOutput> outputs,
      DrawSequence sequence,
      Predicate<LogicalNode> usesKey,
      RowKeys keys,
      IdentityHashMap<LogicalNode, KeyedPlan> commonKeys) {
    Set<SharedPlan> keyedPlans =
        Set.copyOf(Plans.listSharedPlans(Lists.filter(listAllNodes(outputs), usesKey)));
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
    DrawBinder binder = new DrawBinder(sequence, usesKey, true, keys, sharedPlans, commonKeys);
    sharedPlans
        .reversed()
        .forEach(shared -> binder.rewriteSharedPlan(shared, keyedPlans.contains(shared)));
    return Lists.map(outputs, output -> output.withPlan(binder.rewritePlan(output.plan())));
  }

  private static List<Call> findUnboundCalls(List<QueryOutput> outputs) {
    return Lists.filter(
        SeededCalls.findCalls(Lists.flatMap(listAllNodes(outputs), LogicalNode::getExpressions)),
        SeededCalls::hasConstantSeed);
  }

  private static List<LogicalNode> listAllNodes(List<QueryOutput> outputs) {
    return Plans.listAllNodes(Lists.map(outputs, QueryOutput::plan));
  }
}
