package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.Call;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Lambdas;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SeededCalls;
import io.lineal.planner.logical.SharedPlan;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Plans one filter or projection that has seeded calls. Each call becomes a function of its seed
 * and a {@link PlanNode.DrawKey}. See journal/seeded-draws.md.
 */
final class SeededDrawPlanner {
  private final StageContext context;
  private final DrawSequences sequences;
  private final ColumnReference key;

  /** Makes the draws independent of those that selected or reordered the operator's input. */
  private int inputCallCount;

  SeededDrawPlanner(StageContext context, DrawSequences sequences) {
    this.sequences = sequences;
    this.context = context;
    key = context.registry().createColumn("", DataType.BIGINT, List.of());
  }

  /** The conjuncts after a draw do not prune the scan, since that would change row positions. */
  Fragment planFilter(Filter filter, List<ColumnReference> preferredKeys) {
    List<Expression> conjuncts = filter.conjuncts();
    int firstDraw =
        Lists.findIndexes(
                conjuncts, conjunct -> !SeededCalls.findCalls(List.of(conjunct)).isEmpty())
            .getFirst();
    Expression predicate =
        Expressions.combineConjuncts(conjuncts.subList(firstDraw, conjuncts.size()));
    Fragment input =
        planKeyedInput(
            Plans.addFilter(filter.input(), conjuncts.subList(0, firstDraw)),
            List.of(predicate),
            preferredKeys);
    return input
        .addFilter(bindCalls(predicate))
        .selectColumns(Lists.filter(input.columns(), column -> !column.equals(key)));
  }

  Fragment planProject(Project project, List<ColumnReference> preferredKeys) {
    Fragment input =
        planKeyedInput(
            project.input(),
            project.getExpressions(),
            SharedKeys.translateKeys(preferredKeys, project));
    return input.addProject(
        Lists.map(
            project.assignments(),
            item -> new Assignment(item.column(), bindCalls(item.expression()))));
  }

  private Fragment planKeyedInput(
      LogicalNode plan, List<Expression> expressions, List<ColumnReference> preferredKeys) {
    inputCallCount = countCalls(DrawSequences.listEqualRowNodes(plan).getLast());
    Fragment input = context.planInput(plan, preferredKeys);
    boolean isOrdered = hasFixedOrder(input.root());
    // Without the task index, the draws do not depend on the number of tasks.
    boolean includesTask =
        isOrdered || !(input.isGroupedBy(input.columns()) || hasTaskLocalRowId(plan, input));
    List<ColumnReference> columns = Lists.append(input.columns(), key);
    PlanNode.DrawKey drawKey =
        new PlanNode.DrawKey(
            input.root(),
            isOrdered ? List.of() : input.getIndexes(input.columns()),
            includesTask,
            Fragment.getTypes(columns));
    sequences.addCalls(expressions, plan, drawKey, input.taskCount(), isOrdered);
    return input.withRoot(drawKey, columns);
  }

  /** A call in a lambda, which runs once per element, keeps its seed and is refused later. */
  private Expression bindCalls(Expression expression) {
    if (SeededCalls.isSeeded(expression)) {
      return Expressions.mapArguments(
          expression, _ -> createCallKey(DrawSequences.Sequence.create((Call) expression)));
    }
    boolean isLet = Expressions.isCall(expression, "let");
    return Expressions.mapArguments(
        expression,
        argument -> Lambdas.isLambda(argument) && !isLet ? argument : bindCalls(argument));
  }

  private Call createCallKey(DrawSequences.Sequence sequence) {
    long sequenceHash = mixBits(mixBits(sequence.seed()) + sequence.function().hashCode());
    long callHash = mixBits(sequenceHash + inputCallCount);
    return Expressions.createCall("^", DataType.BIGINT, key, Expressions.createBigint(callHash));
  }

  private static long mixBits(long value) {
    return new SplittableRandom(value).nextLong();
  }

  private static int countCalls(LogicalNode plan) {
    List<LogicalNode> roots =
        Lists.append(Lists.map(Plans.listSharedPlans(List.of(plan)), SharedPlan::getPlan), plan);
    return SeededCalls.findCalls(
            Lists.flatMap(Lists.flatMap(roots, Plans::listNodes), LogicalNode::getExpressions))
        .size();
  }

  /** Returns whether every execution of a task emits its rows in the same order. */
  private static boolean hasFixedOrder(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Scan _, PlanNode.Range _, PlanNode.Values _ -> true;
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.DrawKey _, PlanNode.Union _ ->
          plan.getInputs().stream().allMatch(SeededDrawPlanner::hasFixedOrder);
      default -> false;
    };
  }

  /** Returns whether the rows have a row id that was unique in this stage. */
  private static boolean hasTaskLocalRowId(LogicalNode plan, Fragment fragment) {
    return fragment.columns().stream()
        .anyMatch(
            column ->
                isRowId(column, plan, true) && !fragment.traits().inputColumns().contains(column));
  }

  /**
   * Returns whether {@code column} is the row id of a scan, or the least such id of a group.
   *
   * @param allowsCopies whether a join may have repeated the id after it was unique
   */
  private static boolean isRowId(ColumnReference column, LogicalNode plan, boolean allowsCopies) {
    return switch (plan) {
      case Scan scan -> scan.hasRowId() && scan.columns().getLast().equals(column);
      case Filter _, Project _ -> isRowId(column, plan.getInputs().getFirst(), allowsCopies);
      case Join join ->
          allowsCopies && join.kind() != JoinKind.FULL && isRowId(column, join.left(), true);
      case Aggregate aggregate ->
          aggregate.aggregations().stream()
              .anyMatch(
                  call ->
                      call.column().equals(column)
                          && call.signature().name().equals("min")
                          && isRowId(call.arguments().getFirst(), aggregate.input(), false));
      default -> false;
    };
  }
}
