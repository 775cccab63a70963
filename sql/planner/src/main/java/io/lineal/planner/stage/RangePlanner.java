package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.Partitioning;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.SortKey;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.statistics.ColumnEstimate;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Plans a shuffle by key range, and the sample for its bounds. Each task hashes its rows into
 * buckets, and a bucket gives its row count and the keys of its row with the least hash. Neither
 * depends on the arrival order of shuffled rows or on an estimate of their number.
 */
record RangePlanner(StageContext context) {
  private static final int SAMPLE_ROWS_PER_PARTITION = 50;
  private static final int MIN_SAMPLE_ROW_COUNT = 2000;
  private static final int MAX_SAMPLE_ROW_COUNT = 200_000;
  private static final int MIN_BUCKETS_PER_TASK = 8;
  private static final int MAX_BUCKETS_PER_TASK = 10_000;

  /** Further columns tell the rows of a frequent key apart, but each costs a hash per row. */
  private static final int MAX_OTHER_COLUMN_COUNT = 2;

  /** A prime above the bucket count, so that a row's part is independent of its bucket. */
  private static final int TIE_PART_COUNT = 65_521;

  /** Returns a fragment with the rows of {@code plan} that several stages can start with. */
  Fragment makeRepeatable(Fragment source, LogicalNode plan) {
    Estimate size = context.estimateSize(plan);
    boolean repeatable =
        (Plans.isCheapToRepeat(plan) && !isSelective(source, size))
            || source.root() instanceof PlanNode.ShuffleRead;
    return repeatable ? source : context.graph().materializeFragment(source, size, "");
  }

  private static boolean isSelective(Fragment source, Estimate size) {
    return size.getByteCount() < source.traits().inputBytes() / 4;
  }

  Fragment partitionByRange(Fragment source, Sort sort) {
    Estimate size = context.estimateSize(sort);
    // The sample and the shuffle must see the same rows.
    Fragment input =
        Rescans.canRescan(source) && !isSelective(source, size)
            ? source
            : makeRepeatable(source, sort.input());
    ColumnReference hash = context.registry().createColumn("", DataType.BIGINT, List.of());
    Fragment hashed = addRowHash(input, Ordering.getColumns(sort.orderings()), hash, size);
    List<Ordering> orderings = sort.orderings();
    Fragment rows = input;
    // All rows of a union's input without keys, such as an Iceberg table, are ties.
    if (sort.splitsTies()
        || context
            .registry()
            .getName(orderings.getFirst().column())
            .equals(RowOrder.UNION_INDEX_NAME)) {
      Assignment part = assignValue(computeModulo(hash, TIE_PART_COUNT));
      orderings = Lists.append(orderings, Ordering.createAscending(part.column()));
      hashed = hashed.addColumns(List.of(part));
      rows = hashed.selectColumns(Lists.append(input.columns(), part.column()));
    }
    TaskCount taskCount = TaskCount.createForShuffle(0);
    taskCount.raiseEstimate(context.sizing().countForState(size.getByteCount()));
    if (!new SortPlanner(context).needsSeveralTasks(size)) {
      taskCount.expectSingleTask();
    }
    List<ColumnReference> keyColumns = Ordering.getColumns(orderings);
    Fragment sampled =
        Rescans.canRescan(input)
            ? Rescans.selectColumns(hashed, Lists.removeDuplicates(Lists.append(keyColumns, hash)))
            : hashed;
    PlanNode.BroadcastRead sample =
        planSample(sampled, keyColumns, hash, countBuckets(input, taskCount), size);
    List<SortKey> keys = rows.getSortKeys(orderings);
    return context
        .graph()
        .shuffleRows(
            rows, count -> new Partitioning.KeyRange(keys, sample, count), taskCount, size, "")
        .selectColumns(input.columns());
  }

  /** Hashes a row's position if every run agrees on it, and otherwise its values and its task. */
  private Fragment addRowHash(
      Fragment input, List<ColumnReference> keys, ColumnReference hash, Estimate size) {
    if (hasFixedOrder(input.root())) {
      List<ColumnReference> columns = Lists.append(input.columns(), hash);
      return input.withRoot(
          new PlanNode.DrawKey(input.root(), Fragment.getTypes(columns)), columns);
    }
    List<ColumnReference> others =
        input.columns().stream()
            .filter(column -> !keys.contains(column) && column.type().children().isEmpty())
            .sorted(
                Comparator.comparing(
                    size::getColumn,
                    Comparator.comparingDouble(ColumnEstimate::domainSize)
                        .reversed()
                        .thenComparingDouble(ColumnEstimate::byteWidth)))
            .limit(MAX_OTHER_COLUMN_COUNT)
            .toList();
    ColumnReference task = context.registry().createColumn("", DataType.BIGINT, List.of());
    List<Expression> arguments = Lists.concat(Lists.concat(keys, others), List.of(task));
    return input
        .addTaskIndex(task)
        .addColumns(
            List.of(
                new Assignment(hash, context.factory().createInternalCall("xxhash64", arguments))));
  }

  private static boolean hasFixedOrder(PlanNode node) {
    return switch (node) {
      case PlanNode.Scan _, PlanNode.Range _, PlanNode.Values _ -> true;
      case PlanNode.Filter _, PlanNode.Project _, PlanNode.Union _ ->
          node.getInputs().stream().allMatch(RangePlanner::hasFixedOrder);
      default -> false;
    };
  }

  private int countBuckets(Fragment input, TaskCount partitionCount) {
    int rowCount =
        Math.clamp(
            (long) context.graph().getTaskCount(partitionCount) * SAMPLE_ROWS_PER_PARTITION,
            MIN_SAMPLE_ROW_COUNT,
            MAX_SAMPLE_ROW_COUNT);
    return Math.clamp(
        rowCount / context.graph().getTaskCount(input.taskCount()),
        MIN_BUCKETS_PER_TASK,
        MAX_BUCKETS_PER_TASK);
  }

  private PlanNode.BroadcastRead planSample(
      Fragment hashed,
      List<ColumnReference> keys,
      ColumnReference hash,
      int bucketCount,
      Estimate size) {
    Assignment bucket = assignValue(computeModulo(hash, bucketCount));
    Assignment entry = assignValue(Expressions.createStruct(Lists.concat(List.of(hash), keys)));
    Fragment entries = hashed.addProject(List.of(bucket, entry));
    Aggregation least = createAggregation("min", List.of(entry.column()));
    Aggregation weight = createAggregation("count", List.of());
    Aggregate buckets =
        new Aggregate(entries.toPlaceholder(), List.of(bucket.column()), List.of(least, weight));
    List<Assignment> outputs = new ArrayList<>();
    for (int field = 1; field <= keys.size(); field++) {
      outputs.add(assignValue(Expressions.createFieldAccess(least.column(), field)));
    }
    outputs.add(assignValue(weight.column()));
    Fragment sample =
        new AggregatePlanner(context)
            .addAggregate(entries, buckets, PlanNode.Mode.COMPLETE)
            .addProject(outputs)
            .addStep("sample sort keys");
    Estimate sampleSize =
        new Estimate(
            (double) bucketCount * context.graph().getTaskCount(hashed.taskCount()),
            size.columns());
    // A direct broadcast would exempt the input, and so its shuffle too, from scan.tasks.
    Fragment stored = context.graph().shuffleByHash(sample, List.of(), sampleSize);
    return (PlanNode.BroadcastRead) context.graph().broadcastRows(stored, sampleSize).root();
  }

  private Expression computeModulo(ColumnReference hash, int divisor) {
    return context.factory().createCall("pmod", hash, Expressions.createBigint(divisor));
  }

  private Assignment assignValue(Expression value) {
    return new Assignment(context.registry().createColumn("", value), value);
  }

  private Aggregation createAggregation(String function, List<ColumnReference> arguments) {
    return context
        .factory()
        .createAggregation(context.registry(), function, arguments, null, SourcePosition.NONE);
  }
}
