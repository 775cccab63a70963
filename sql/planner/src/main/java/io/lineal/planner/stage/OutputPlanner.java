package io.lineal.planner.stage;

import io.lineal.core.column.Page;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.TableLayout;
import io.lineal.core.table.TableScan;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.WriteOrder;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.PartitionValues;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.RowOrder;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Plans the last stage of a statement. Rows of a partitioned table are clustered, for large files.
 */
record OutputPlanner(StageContext context) {
  /** A batch keeps one file open per table partition; this many cost little memory. */
  private static final int MAX_UNCLUSTERED_PARTITION_COUNT = 4;

  /** With more partitions per task, a sort lets the writer finish one file before the next. */
  private static final int MAX_UNSORTED_PARTITION_COUNT = 8;

  /**
   * The uncompressed bytes that one batch writes in its 20 s, and the batches of a smaller stage.
   */
  private static final double MAX_BYTES_PER_BATCH = 1 << 30;

  private static final int BATCHES_PER_SLOT = 12;

  /** Most partitions then have a task of their own, whose pages need no splitting. */
  private static final int TASKS_PER_PARTITION = 4;

  private static final int MAX_SEPARATING_TASK_COUNT = 8192;

  private static final int MAX_OPEN_FILE_COUNT = 16;

  private static final int ASSUMED_PARTITION_COUNT = 8;
  private static final int MIN_ROWS_PER_PARTITION = 100;

  /** The uncompressed size of one task's share of a table partition, in target file sizes. */
  private static final double MIN_BUCKET_SIZE = 0.5;

  private static final double MAX_BUCKET_SIZE = 3;

  /** The rows of a table, with columns for its partition fields and for its sort order. */
  private record KeyedRows(
      LogicalNode plan, List<ColumnReference> partitionValues, List<Ordering> orderings) {
    List<ColumnReference> getKeys() {
      return Lists.removeDuplicates(partitionValues);
    }
  }

  Fragment planOutput(QueryOutput output) {
    if (!(output.destination() instanceof StageOutput.TableWrite(TableTarget target))) {
      return planRows(output.plan())
          .selectColumns(output.columns())
          .addStep(
              output.destination() instanceof StageOutput.Discard ? "discard rows" : "return rows");
    }
    TableLayout layout = target.layout();
    KeyedRows keyed = addKeys(output.plan(), output.columns(), layout);
    Fragment rows;
    if (target.mode() == TableTarget.WriteMode.COMPACT) {
      rows = planCompaction(keyed, layout);
    } else if (output.plan() instanceof Union union && keepsClusteredRows(union, target)) {
      rows = planRewrite(union, layout);
      if (keyed.plan() instanceof Project project) {
        rows = rows.addProject(project.assignments());
      }
    } else {
      rows = arrangeRows(keyed, layout);
    }
    List<ColumnReference> computedValues =
        Lists.select(
            keyed.partitionValues(),
            Lists.findIndexes(layout.partitionFields(), field -> !field.isColumn()));
    return rows.selectColumns(Lists.concat(output.columns(), computedValues))
        .addStep("write " + target.name());
  }

  private KeyedRows addKeys(LogicalNode plan, List<ColumnReference> columns, TableLayout layout) {
    List<Assignment> assignments = new ArrayList<>();
    Function<PartitionField, ColumnReference> assignKey =
        field ->
            context
                .registry()
                .assignColumn(
                    PartitionValues.createValue(layout, field, columns::get), assignments);
    List<ColumnReference> values = Lists.map(layout.partitionFields(), assignKey);
    List<Ordering> orderings =
        Lists.map(
            layout.order().sortFields(),
            field ->
                new Ordering(assignKey.apply(field.key()), field.descending(), field.nullsFirst()));
    LogicalNode keyed = Plans.addColumns(plan, assignments);
    if (!layout.order().isZOrder()) {
      return new KeyedRows(keyed, values, orderings);
    }
    List<Assignment> keyAssignments = new ArrayList<>();
    Expression key =
        Expressions.createCall(
            "system.zorder",
            DataType.BINARY,
            orderings.stream().map(Ordering::column).toArray(Expression[]::new));
    Ordering ordering =
        new Ordering(context.registry().assignColumn(key, keyAssignments), false, true);
    return new KeyedRows(Plans.addColumns(keyed, keyAssignments), values, List.of(ordering));
  }

  /** Pins the task count, because a batch's file has the rows of at least one task. */
  private Fragment planCompaction(KeyedRows rows, TableLayout layout) {
    TableScan scan =
        Plans.listNodes(rows.plan()).stream()
            .filter(LogicalNode.Scan.class::isInstance)
            .map(node -> ((LogicalNode.Scan) node).table().planScan(List.of(), null))
            .findFirst()
            .orElseThrow();
    boolean keepsTasks = rows.orderings().isEmpty() && !layout.order().clustersPartitions();
    Fragment arranged = keepsTasks ? planRows(rows.plan()) : arrangeRows(rows, layout);
    TaskCount taskCount =
        TaskCount.createForScan(
            keepsTasks
                ? scan.listTaskStarts().length
                : Math.toIntExact(
                    Math.ceilDiv(
                        scan.splits().byteCount(), layout.fileOptions().targetFileBytes())));
    if (arranged.taskCount().canMerge(taskCount)) {
      arranged.taskCount().merge(taskCount);
    }
    return arranged;
  }

  private Fragment arrangeRows(KeyedRows rows, TableLayout layout) {
    List<ColumnReference> keys = rows.getKeys();
    if (!rows.orderings().isEmpty()) {
      // A file has the rows of consecutive tasks, so only a global sort leaves it sorted.
      return planRows(
          new Sort(
              rows.plan(),
              Lists.concat(
                  Lists.map(keys, Ordering::createAscending),
                  Lists.filter(rows.orderings(), ordering -> !keys.contains(ordering.column()))),
              true,
              true));
    }
    Estimate size = context.estimateSize(rows.plan());
    if (size.countGroups(keys) <= countUnclusteredPartitions(size, layout)) {
      return planRows(rows.plan());
    }
    return layout.order().clustersPartitions() && !isArrangedByQuery(rows.plan())
        ? clusterRows(planRows(rows.plan()), keys, size, layout)
        : sortByPartition(rows.plan(), keys);
  }

  /** Returns among how many partitions a batch can divide its rows and still write large files. */
  private double countUnclusteredPartitions(Estimate size, TableLayout layout) {
    double batchBytes =
        Math.min(
            size.getByteCount() / context.sizing().slotCount() / BATCHES_PER_SLOT,
            MAX_BYTES_PER_BATCH);
    return Math.clamp(
        batchBytes / MIN_BUCKET_SIZE / layout.fileOptions().targetFileBytes(),
        MAX_UNCLUSTERED_PARTITION_COUNT,
        MAX_OPEN_FILE_COUNT);
  }

  private Fragment planRows(LogicalNode plan) {
    Fragment rows = context.planInput(plan, List.of());
    rows.taskCount()
        .raiseEstimate(context.sizing().countForInput(context.estimateSize(plan).getByteCount()));
    return rows;
  }

  /** The kept rows, the union's first input, are clustered by their files unless they move. */
  private static boolean keepsClusteredRows(Union union, TableTarget target) {
    return target.mode() == TableTarget.WriteMode.REWRITE
        && !target.layout().partitionFields().isEmpty()
        && target.layout().order().equals(WriteOrder.DEFAULT)
        && Plans.listNodes(union.inputs().getFirst()).stream()
            .noneMatch(
                node -> node instanceof Join join && !(join.right() instanceof BroadcastHint));
  }

  /** Clusters only the new rows, the union's second input. */
  private Fragment planRewrite(Union union, TableLayout layout) {
    List<Fragment> inputs = new ArrayList<>();
    for (LogicalNode input : union.inputs()) {
      List<ColumnReference> columns = union.inputColumns().get(inputs.size());
      inputs.add(
          (inputs.size() == 1
                  ? clusterNewRows(addKeys(input, columns, layout), layout)
                  : context.planInput(input, List.of()))
              .selectColumns(columns));
    }
    return context.raiseWorstCase(
        StagePlanner.combineInputs(context, union, inputs),
        context.estimateMaxSize(union).getByteCount());
  }

  private Fragment clusterNewRows(KeyedRows keyed, TableLayout layout) {
    Fragment rows = planRows(keyed.plan());
    List<ColumnReference> keys = keyed.getKeys();
    Estimate size = context.estimateSize(keyed.plan());
    Fragment routed = tryRouteRows(rows, keys, size, layout);
    return routed != null
        ? routed
        : SortPlanner.addSort(
            shuffleByPartition(rows, keys, size, layout),
            Lists.map(keys, Ordering::createAscending));
  }

  private static boolean isArrangedByQuery(LogicalNode plan) {
    return plan instanceof Project project
        ? isArrangedByQuery(project.input())
        : plan instanceof Sort || plan instanceof Repartition;
  }

  /** Keeps the query's tasks, and its order of the rows within each file. */
  private Fragment sortByPartition(LogicalNode plan, List<ColumnReference> keys) {
    LogicalNode rows = RowOrder.exposeKeys(plan, context.registry());
    List<Ordering> orderings = RowOrder.findOrder(rows).keys();
    List<Ordering> leading = orderings.subList(0, Math.min(keys.size(), orderings.size()));
    if (Ordering.getColumns(leading).containsAll(keys)) {
      return planRows(plan);
    }
    Fragment input = planRows(rows);
    return SortPlanner.addSort(
        orderings.isEmpty() ? input : input.withRoot(removeSort(input.root()), input.columns()),
        Lists.concat(Lists.map(keys, Ordering::createAscending), orderings));
  }

  /** Removes the query's sort of each task, unless a volatile call can observe it. */
  private static PlanNode removeSort(PlanNode plan) {
    return switch (plan) {
      case PlanNode.Sort sort -> sort.input();
      case PlanNode.Project node
          when node.expressions().stream().noneMatch(Expressions::isVolatile) ->
          new PlanNode.Project(removeSort(node.input()), node.expressions(), node.outputTypes());
      default -> plan;
    };
  }

  /** Sends each table partition to as few tasks as its size and the slot count allow. */
  private Fragment clusterRows(
      Fragment rows, List<ColumnReference> keys, Estimate size, TableLayout layout) {
    Fragment clustered = rows;
    if (!rows.isGroupedBy(keys)) {
      Fragment routed = tryRouteRows(rows, keys, size, layout);
      if (routed != null) {
        return routed;
      }
      clustered = shuffleByPartition(rows, keys, size, layout);
      double groupCount = size.countGroups(keys) * countBuckets(keys, size, layout);
      double partitionsPerTask = groupCount / clustered.taskCount().getEstimatedCount();
      if (partitionsPerTask <= MAX_UNSORTED_PARTITION_COUNT
          && !context.graph().hasExactPartitionCount()) {
        clustered
            .taskCount()
            .raiseEstimate(
                (int)
                    Math.min(
                        TASKS_PER_PARTITION * groupCount,
                        Math.min(
                            size.rowCount() / Page.TARGET_ROW_COUNT, MAX_SEPARATING_TASK_COUNT)));
        return clustered;
      }
    }
    return context
        .graph()
        .markClusteringSort(
            SortPlanner.addSort(clustered, Lists.map(keys, Ordering::createAscending)));
  }

  private @Nullable Fragment tryRouteRows(
      Fragment rows, List<ColumnReference> keys, Estimate size, TableLayout layout) {
    double targetBytes = layout.fileOptions().targetFileBytes();
    RoutePlanner router = new RoutePlanner(context, rows, keys, size, targetBytes);
    if (!router.isWorthwhile(layout.partitionFields())) {
      return null;
    }
    double partitionsPerTask =
        size.countGroups(keys) / context.graph().getTaskCount(rows.taskCount());
    return router.routeRows(
        Math.clamp(
            size.getByteCount() / context.sizing().slotCount(),
            MIN_BUCKET_SIZE * targetBytes,
            MAX_BUCKET_SIZE * targetBytes),
        moved ->
            partitionsPerTask <= MAX_UNSORTED_PARTITION_COUNT
                ? moved
                : SortPlanner.addSort(moved, Lists.map(keys, Ordering::createAscending)));
  }

  /** Appends a hash of the row to {@code keys} if a table partition needs several tasks. */
  private Fragment shuffleByPartition(
      Fragment rows, List<ColumnReference> keys, Estimate size, TableLayout layout) {
    long bucketCount = countBuckets(keys, size, layout);
    if (bucketCount <= 1) {
      return context.graph().shuffleByHash(rows, keys, size);
    }
    ExpressionFactory factory = context.factory();
    Expression hash = factory.createInternalCall("xxhash64", List.copyOf(rows.columns()));
    Expression bucket = factory.createCall("pmod", hash, Expressions.createBigint(bucketCount));
    List<Assignment> assignments = new ArrayList<>();
    List<ColumnReference> shuffleKeys =
        Lists.append(keys, context.registry().assignColumn(bucket, assignments));
    return context.graph().shuffleByHash(rows.addColumns(assignments), shuffleKeys, size);
  }

  /** Returns the number of tasks among which one table partition is divided. */
  private long countBuckets(List<ColumnReference> keys, Estimate size, TableLayout layout) {
    double fileCount = size.getByteCount() / layout.fileOptions().targetFileBytes();
    double groupCount = size.countGroups(keys);
    if (groupCount > size.rowCount() / MIN_ROWS_PER_PARTITION) {
      // Such a count is only an upper bound. Too many buckets cost less than too few.
      return (long) Math.ceil(fileCount / ASSUMED_PARTITION_COUNT / MAX_BUCKET_SIZE);
    }
    double parallelCount = Math.min(context.sizing().slotCount(), fileCount / MIN_BUCKET_SIZE);
    return (long) Math.ceil(Math.max(parallelCount, fileCount / MAX_BUCKET_SIZE) / groupCount);
  }
}
