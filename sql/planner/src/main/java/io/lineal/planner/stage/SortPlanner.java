package io.lineal.planner.stage;

import io.lineal.core.plan.PlanNode;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.statistics.Estimate;
import java.util.List;

/** Plans ORDER BY, SORT BY and LIMIT. */
record SortPlanner(StageContext context) {
  /** Up to this size, one task sorts faster than the stages of a range partitioning start. */
  private static final long MAX_SINGLE_TASK_BYTE_COUNT = 32 << 20;

  private static final long MAX_SEQUENTIAL_SCAN_ROW_COUNT = 100_000;

  static Fragment addSort(Fragment input, List<Ordering> orderings) {
    return orderings.isEmpty()
        ? input
        : input
            .withRoot(
                new PlanNode.Sort(
                    input.root(), input.getSortKeys(orderings), input.root().outputTypes()),
                input.columns())
            .addStep("sort");
  }

  Fragment planSort(Sort sort) {
    Fragment input = context.planInput(sort.input(), List.of());
    Estimate size = context.estimateSize(sort);
    if (sort.global() && !context.graph().tryPinSingleTask(input)) {
      input =
          needsSeveralTasks(size) || needsSeveralTasks(context.estimateMaxSize(sort))
              ? new RangePlanner(context).partitionByRange(input, sort)
              : context.graph().shuffleByHash(input, List.of(), size);
    }
    return addSort(input, sort.orderings());
  }

  boolean needsSeveralTasks(Estimate size) {
    return size.getByteCount() > MAX_SINGLE_TASK_BYTE_COUNT
        || context.graph().hasExactPartitionCount();
  }

  Fragment planLimit(Limit limit) {
    LogicalNode source = limit.input();
    if (source instanceof Project project
        && project.input() instanceof Sort sort
        && sort.global()) {
      return planLimit(new Limit(sort, limit.offset(), limit.limit(), limit.position()))
          .addProject(project.assignments());
    }
    if (source instanceof Sort sort && sort.global()) {
      Fragment input = gatherRows(context.planInput(sort.input(), List.of()), sort);
      return addLimit(
          addSort(
              input,
              new WindowPlanner(context).breakTies(sort.orderings(), List.of(), input.columns())),
          limit.offset(),
          limit.limit());
    }
    Fragment input = context.planInput(source, List.of());
    if (isTotallyOrdered(source)) {
      return addLimit(input, limit.offset(), limit.limit());
    }
    String clause = limit.offset() + limit.limit() == Long.MAX_VALUE ? "OFFSET " : "LIMIT ";
    if (isPlainScan(input.root())
        && limit.offset() + limit.limit() <= MAX_SEQUENTIAL_SCAN_ROW_COUNT) {
      // One task stops after the first rows, while many would each open a file.
      input =
          new Fragment(
              input.root(),
              input.columns(),
              input.distribution(),
              TaskCount.createForScan(1),
              input.traits());
    } else if (!input.isSingleTask()) {
      input =
          gatherRows(
              addLimit(input, 0, limit.offset() + limit.limit())
                  .addOrderSensitivity(limit.position(), clause),
              limit);
    }
    return addLimit(input, limit.offset(), limit.limit())
        .addOrderSensitivity(limit.position(), clause);
  }

  private Fragment gatherRows(Fragment input, LogicalNode plan) {
    return input.isSingleTask()
        ? input
        : context.graph().shuffleByHash(input, List.of(), context.estimateSize(plan));
  }

  /** Only a stage without a shuffled input can take another task count. */
  private static boolean isPlainScan(PlanNode node) {
    return node instanceof PlanNode.Project project
        ? isPlainScan(project.input())
        : node instanceof PlanNode.Scan || node instanceof PlanNode.Range;
  }

  private static boolean isTotallyOrdered(LogicalNode plan) {
    return switch (plan) {
      case TopN top -> top.partitionKeys().isEmpty();
      case Project _, Limit _ -> isTotallyOrdered(plan.getInputs().getFirst());
      default -> false;
    };
  }

  private static Fragment addLimit(Fragment input, long offset, long limit) {
    return input
        .withRoot(
            new PlanNode.Limit(input.root(), offset, limit, input.root().outputTypes()),
            input.columns())
        .addStep("limit");
  }
}
