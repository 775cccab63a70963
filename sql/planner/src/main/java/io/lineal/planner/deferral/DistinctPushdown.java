package io.lineal.planner.deferral;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Moves a DISTINCT below filters and joins, so that it becomes a selection of the source. That is
 * valid if the rows still show all columns of both inputs.
 *
 * <pre>
 * SELECT DISTINCT c.*, d.name FROM clicks c LEFT JOIN campaigns d USING (campaign_id)
 *
 * Join LEFT on campaign_id
 *   SELECT DISTINCT * FROM clicks
 *   SELECT DISTINCT campaign_id, name FROM campaigns
 * </pre>
 */
record DistinctPushdown(DeferralContext context) {
  /** Returns the rewritten outputs, and changes their shared plans. */
  List<QueryOutput> rewriteOutputs() {
    Plans.listSharedPlans(context.listRoots())
        .forEach(shared -> shared.setPlan(rewritePlan(shared.getPlan())));
    return Lists.map(context.outputs(), output -> output.withPlan(rewritePlan(output.plan())));
  }

  private LogicalNode rewritePlan(LogicalNode plan) {
    if (context.isSource(plan)) {
      return plan;
    }
    LogicalNode rows =
        plan instanceof Aggregate aggregate && aggregate.aggregations().isEmpty()
            ? tryDeduplicate(aggregate.input(), new HashSet<>(aggregate.keys()))
            : null;
    if (rows == null) {
      return plan.mapInputs(this::rewritePlan);
    }
    // Only a projection that renames columns keeps their order, which decides the order of ties.
    List<ColumnReference> aliases = Lists.map(plan.getColumns(), context.registry()::createAlias);
    return Plans.renameColumns(
        Plans.renameColumns(rows, plan.getColumns(), aliases), aliases, plan.getColumns());
  }

  /** Returns the rows of {@code node} that differ in {@code keys}, or null. */
  private @Nullable LogicalNode tryDeduplicate(LogicalNode node, Set<ColumnReference> keys) {
    if (context.isSource(node)) {
      return findDeterminedColumns(node, keys).containsAll(node.getColumns())
              && !node.getColumns().isEmpty()
          ? Plans.createDistinct(node, node.getColumns())
          : null;
    }
    // DISTINCT turns -0.0 into 0.0, which an expression can tell apart, or produce.
    if (Plans.hasVolatileCall(node)
        || hasFloatingPoint(ColumnNeeds.findExaminedColumns(node))
        || node.getExpressions().stream()
            .anyMatch(
                value -> !(value instanceof ColumnReference) && hasFloatingPoint(List.of(value)))) {
      return null;
    }
    return switch (node) {
      case Filter _, Project _ -> {
        LogicalNode input = tryDeduplicate(node.getInputs().getFirst(), findInputKeys(node, keys));
        yield input == null ? null : node.withInputs(List.of(input));
      }
      case Join join -> {
        LogicalNode rows = tryDeduplicateJoin(join, 0, keys);
        yield rows == null && join.kind() == JoinKind.INNER
            ? tryDeduplicateJoin(join, 1, keys)
            : rows;
      }
      default -> null;
    };
  }

  private @Nullable LogicalNode tryDeduplicateJoin(
      Join join, int inputIndex, Set<ColumnReference> keys) {
    LogicalNode other = join.getInputs().get(1 - inputIndex);
    if (!context.broadcastsOtherInput(join, inputIndex)) {
      return null;
    }
    boolean repeatsRows =
        (join.kind() == JoinKind.INNER || join.kind() == JoinKind.LEFT)
            && !UniqueKeys.isUnique(other, List.of());
    if (repeatsRows) {
      // The rows of the other input that match one row are equal in the join's keys.
      Set<Expression> known = new HashSet<>(keys);
      EquiCondition.findAll(join)
          .forEach(key -> known.add(inputIndex == 0 ? key.right() : key.left()));
      if (!known.containsAll(other.getColumns())
          || hasFloatingPoint(other.getColumns())
          || other.getColumns().isEmpty()) {
        return null;
      }
      other = Plans.createDistinct(other, other.getColumns());
    } else if (join.kind().emitsRightColumns() && hasFloatingPoint(other.getColumns())) {
      return null;
    }
    LogicalNode rows = tryDeduplicate(join.getInputs().get(inputIndex), keys);
    return rows == null
        ? null
        : join.withInputs(inputIndex == 0 ? List.of(rows, other) : List.of(other, rows));
  }

  private static Set<ColumnReference> findInputKeys(LogicalNode node, Set<ColumnReference> keys) {
    Map<ColumnReference, ColumnReference> passed = ColumnNeeds.findPassedColumns(node, 0);
    passed.keySet().retainAll(keys);
    return new HashSet<>(passed.values());
  }

  /** Adds to {@code keys} the columns that are computed from them, such as the key of a join. */
  private static Set<ColumnReference> findDeterminedColumns(
      LogicalNode node, Set<ColumnReference> keys) {
    Set<ColumnReference> columns = new HashSet<>(keys);
    if (node instanceof Project project) {
      Set<ColumnReference> inputs =
          findDeterminedColumns(project.input(), findInputKeys(node, keys));
      inputs.removeIf(column -> column.type().containsFloatingPoint());
      Lists.filter(project.assignments(), item -> Expressions.usesOnly(item.expression(), inputs))
          .forEach(item -> columns.add(item.column()));
    }
    return columns;
  }

  private static boolean hasFloatingPoint(Collection<? extends Expression> values) {
    return values.stream().anyMatch(value -> value.type().containsFloatingPoint());
  }
}
