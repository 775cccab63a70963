package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.core.type.Layout;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.statistics.Estimate;
import java.util.List;

/** Plans ORDER BY, SORT BY and LIMIT. */
record SortPlanner(StageContext context) {
  /** Up to this size, one task sorts faster than the stages of a range partitioning start. */
  private static final long MAX_SINGLE_TASK_BYTE_COUNT = 32 << 20;

  private static final long MAX_SEQUENTIAL_SCAN_ROW_COUNT = 100_000;
  private static final int SAMPLE_MARGIN = 8;
  private static final int SAMPLE_ROWS_PER_PARTITION = 50;
  private static final int MIN_SAMPLE_ROW_COUNT = 2000;
  private static final int MAX_SAMPLE_ROW_COUNT = 200_000;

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
              ? partitionForSort(input, sort)
              : context.graph().shuffleByHash(input, List.of(), size);
    }
    return addSort(input, sort.orderings());
  }

  /**
   * All rows of a union's input without keys, such as an Iceberg table, are ties, which one task
   * would receive. A hash of each row divides their range.
   */
  private Fragment partitionForSort(Fragment input, Sort sort) {
    String firstKeyName = context.registry().getName(sort.orderings().getFirst().column());
    if (!firstKeyName.equals(RowOrder.UNION_INDEX_NAME)) {
      return partitionByRange(input, sort);
    }
    Expression hash =
        context.factory().createInternalCall("xxhash64", List.copyOf(input.columns()));
    Assignment key = new Assignment(context.registry().createColumn("", hash), hash);
    Sort divided =
        new Sort(
            Plans.addColumns(sort.input(), List.of(key)),
            Lists.append(sort.orderings(), Ordering.createAscending(key.column())),
            true);
    return partitionByRange(input.addColumns(List.of(key)), divided).selectColumns(input.columns());
  }

  boolean needsSeveralTasks(Estimate size) {
    return size.getByteCount() > MAX_SINGLE_TASK_BYTE_COUNT
        || context.graph().hasExactPartitionCount();
  }

  /** Returns a fragment with the rows of {@code plan} that several stages can start with. */
  Fragment makeRepeatable(Fragment source, LogicalNode plan) {
    Estimate size = context.estimateSize(plan);
    boolean selective = size.getByteCount() < source.traits().inputBytes() / 4;
    boolean repeatable =
        (Plans.isCheapToRepeat(plan) && !selective)
            || source.root() instanceof PlanNode.ShuffleRead;
    return repeatable ? source : context.graph().materializeFragment(source, size, "");
  }

  Fragment partitionByRange(Fragment source, Sort sort) {
    Estimate size = context.estimateSize(sort);
    // The sample and the shuffle must see the same rows.
    Fragment input = makeRepeatable(source, sort.input());
    int partitionCount = context.sizing().countForState(size.getByteCount());
    PlanNode.BroadcastRead sample =
        planSample(
            input,
            sort,
            Math.clamp(
                (long) partitionCount * SAMPLE_ROWS_PER_PARTITION,
                MIN_SAMPLE_ROW_COUNT,
                MAX_SAMPLE_ROW_COUNT));
    List<SortKey> keys = input.getSortKeys(sort.orderings());
    TaskCount taskCount = TaskCount.createForShuffle(0);
    taskCount.raiseEstimate(partitionCount);
    if (!needsSeveralTasks(size)) {
      taskCount.expectSingleTask();
    }
    return context
        .graph()
        .shuffleRows(
            input, count -> new Partitioning.KeyRange(keys, sample, count), taskCount, size, "");
  }

  /** Samples the keys with the smallest hashes, which every run agrees on. */
  private PlanNode.BroadcastRead planSample(Fragment input, Sort sort, int rowCount) {
    List<ColumnReference> keys = Ordering.getColumns(sort.orderings());
    // One more column keeps the rows of a frequent key from entering the sample all or none.
    List<ColumnReference> others =
        Lists.filter(
            input.columns(),
            column -> !keys.contains(column) && column.type().getLayout() == Layout.LONG);
    List<Expression> hashed = Lists.concat(keys, others.subList(0, Math.min(others.size(), 2)));
    Expression hash = context.factory().createInternalCall("xxhash64", hashed);
    ColumnReference hashColumn = context.registry().createColumn("", hash);
    Project project =
        new Project(
            sort.input(),
            Lists.append(Assignment.createIdentities(keys), new Assignment(hashColumn, hash)));
    ColumnReference rowNumber = context.registry().createColumn("", DataType.INT, List.of());
    TopN top =
        new TopN(
            project, List.of(), List.of(Ordering.createAscending(hashColumn)), rowCount, rowNumber);
    // Without this bound, every batch would send a full sample to one task.
    double fraction =
        Math.min(1, (double) SAMPLE_MARGIN * rowCount / context.estimateSize(sort).rowCount());
    Expression bound = Expressions.createBigint((long) ((2 * fraction - 1) * 0x1p63));
    Fragment candidates =
        input
            .addProject(project.assignments())
            .addFilter(Expressions.createPredicate("<=", hashColumn, bound));
    Fragment sample =
        new WindowPlanner(context).addTopN(candidates.addStep("sample sort keys"), top, List.of());
    return (PlanNode.BroadcastRead)
        context.graph().broadcastRows(sample.selectColumns(keys), context.estimateSize(top)).root();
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
