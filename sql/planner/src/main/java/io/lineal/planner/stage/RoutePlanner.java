package io.lineal.planner.stage;

import io.lineal.core.column.JavaValues;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.SourcePosition;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.plan.WindowCall.BoundKind;
import io.lineal.core.table.PartitionField;
import io.lineal.core.table.RowIds;
import io.lineal.core.table.Transform;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.WindowFunction;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * Clusters the rows of a scan or lookup by table partition, and shuffles only those that would give
 * small files. A group is the rows of one task and one partition. See journal/routed-writes.md.
 *
 * <ol>
 *   <li>A scan of the partition columns counts the rows of each group.
 *   <li>From all counts of a partition, each group gets a route: it stays, or moves to some task.
 *   <li>A scan shuffles the groups that move. It skips the tasks that have none.
 *   <li>The writer scans the groups that stay, unless its task has none, and adds the moved ones.
 * </ol>
 *
 * <p>If a task has 99,900 rows of one day and 100 late rows, only the 100 are shuffled, to a task
 * that writes their day anyway.
 *
 * @param keys the partition values among the columns of {@code rows}
 */
record RoutePlanner(
    StageContext context,
    Fragment rows,
    List<ColumnReference> keys,
    Estimate size,
    double targetFileBytes) {
  /** A group stays if it has this share of its task's rows, and {@link #MIN_GROUP_SIZE}. */
  private static final double MIN_TASK_SHARE = 0.25;

  /** A group also stays if it has most rows of its partition, and this share of its task's. */
  private static final double MIN_OPEN_FILE_SHARE = 1.0 / 64;

  // Uncompressed bytes, in target file sizes.
  private static final double MIN_GROUP_SIZE = 1.0 / 32;
  private static final double MIN_OUTPUT_SIZE = 0.25;

  private static final double ASSUMED_MOVED_SHARE = 0.1;
  private static final double MIN_RANGE_SHARE = 0.5;
  private static final double MAX_COUNTED_WIDTH_SHARE = 0.25;

  /** Returns whether the further scans are possible, and cheap beside a shuffle of all rows. */
  boolean isWorthwhile(List<PartitionField> fields) {
    if (size.getByteCount() < MIN_OUTPUT_SIZE * targetFileBytes || !Rescans.canRescan(rows)) {
      return false;
    }
    double fileBytes =
        Rescans.listScans(rows.root()).stream()
            .mapToDouble(scan -> scan.splits().byteCount())
            .sum();
    int countedColumnCount = countScannedColumns(keys);
    List<ColumnReference> otherColumns =
        Lists.filter(
            rows.columns(),
            column -> countScannedColumns(Lists.append(keys, column)) > countedColumnCount);
    return size.getByteCount() >= Math.min(rows.traits().inputBytes() / 2, fileBytes)
        && size.getRowWidth(otherColumns)
            >= (1 - MAX_COUNTED_WIDTH_SHARE) * size.getRowWidth(rows.columns())
        && mayFollowPartitions(fields);
  }

  /** If all rows move, the counts are wasted. Without a sample, only a hash predicts that. */
  private boolean mayFollowPartitions(List<PartitionField> fields) {
    double share = size.measureRangeShare(keys);
    return Double.isNaN(share)
        ? fields.stream().noneMatch(field -> field.transform().kind() == Transform.Kind.BUCKET)
        : share >= MIN_RANGE_SHARE;
  }

  private int countScannedColumns(List<ColumnReference> columns) {
    return Rescans.countScannedColumns(Rescans.selectColumns(rows, columns).root());
  }

  /**
   * @param bucketBytes the most bytes of one partition that move to the same task
   * @param arrangeMovedRows gets the read of the moved rows
   */
  Fragment routeRows(double bucketBytes, UnaryOperator<Fragment> arrangeMovedRows) {
    Expression hash = context.factory().createInternalCall("xxhash64", List.copyOf(keys));
    PlanNode routes = planRoutes(hash, countRows(bucketBytes));
    Expression boundHash = Fragment.bindExpression(hash, rows.columns());
    ColumnReference rowId = createColumn();
    Fragment moved =
        rows.withRoot(
                addRoute(rows.root(), boundHash, routes, true), Lists.append(rows.columns(), rowId))
            .addStep("move rows to their partitions");
    // Any share of the rows may move.
    rows.taskCount().raiseEstimate(context.sizing().countForInput(size.getByteCount()));
    Estimate movedSize = new Estimate(size.rowCount() * ASSUMED_MOVED_SHARE, size.columns());
    Fragment received =
        arrangeMovedRows.apply(
            context
                .graph()
                .shuffleByRowId(moved, rowId, rows.taskCount(), movedSize)
                .selectColumns(rows.columns()));
    PlanNode kept =
        addRoute(Rescans.selectColumns(rows, rows.columns()).root(), boundHash, routes, false);
    return rows.withRoot(
            new PlanNode.Union(List.of(kept, received.root()), kept.outputTypes()), rows.columns())
        .withDistribution(Distribution.ARBITRARY);
  }

  /** The route goes below the last projections, which then evaluate each row in only one stage. */
  private static PlanNode addRoute(
      PlanNode plan, Expression hash, PlanNode routes, boolean emitsMovedRows) {
    List<DataType> addedTypes = emitsMovedRows ? List.of(DataType.BIGINT) : List.of();
    List<DataType> types = Lists.concat(plan.outputTypes(), addedTypes);
    if (plan instanceof PlanNode.Project project && !Expressions.isLarge(hash)) {
      Expression inputHash =
          Expressions.substituteColumns(
              hash, Lists.zipToMap(listColumns(project.outputTypes()), project.expressions()));
      PlanNode input = addRoute(project.input(), inputHash, routes, emitsMovedRows);
      List<ColumnReference> columns = listColumns(input.outputTypes());
      return new PlanNode.Project(
          input,
          Lists.concat(
              project.expressions(),
              columns.subList(project.input().outputTypes().size(), columns.size())),
          types);
    }
    // A check must see all tasks: a speculation is verified by a sum over them.
    return new PlanNode.Route(plan, hash, routes, emitsMovedRows, hasCheck(plan), types);
  }

  private static boolean hasCheck(PlanNode plan) {
    return plan instanceof PlanNode.DuplicateCheck
        || plan instanceof PlanNode.ReadToEnd
        || plan.getInputs().stream().anyMatch(RoutePlanner::hasCheck);
  }

  private static List<ColumnReference> listColumns(List<DataType> types) {
    return Lists.map(
        Lists.findIndexes(types, _ -> true), i -> new ColumnReference(i, types.get(i)));
  }

  /** Returns each task's input of {@link PlanNode.Route}. */
  private PlanNode planRoutes(Expression hash, double bucketRowCount) {
    ColumnReference key = createColumn();
    Fragment hashed =
        Rescans.selectColumns(rows, keys).addProject(List.of(new Assignment(key, hash)));
    Aggregation counting = createAggregation("count", List.of());
    ColumnReference count = counting.column();
    ColumnReference task = context.registry().createColumn("", DataType.INT, List.of());
    WindowFunction taskTotal = createTotal("sum", count, BoundKind.UNBOUNDED_FOLLOWING);
    Fragment groups =
        new AggregatePlanner(context)
            .addAggregate(
                hashed,
                new Aggregate(hashed.toPlaceholder(), List.of(key), List.of(counting)),
                PlanNode.Mode.COMPLETE);
    groups = addWindow(groups, List.of(), List.of(), taskTotal).addTaskIndex(task);
    double groupCount = size.countGroups(keys) * context.graph().getTaskCount(rows.taskCount());
    Estimate groupSize = new Estimate(Math.min(groupCount, size.rowCount()), Map.of());
    groups =
        context
            .graph()
            .shuffleByHash(groups.addStep("count rows by partition"), List.of(key), groupSize);

    WindowFunction partitionTotal = createTotal("sum", count, BoundKind.UNBOUNDED_FOLLOWING);
    Expression stays = createStayTest(count, taskTotal.column(), partitionTotal.column());
    Assignment movedCount =
        assignValue(createCall("if", stays, Expressions.createBigint(0), count));
    Assignment stayingTask = assignValue(Expressions.createIf(stays, task));
    WindowFunction movedTotal =
        createTotal("sum", movedCount.column(), BoundKind.UNBOUNDED_FOLLOWING);
    WindowFunction movedSoFar = createTotal("sum", movedCount.column(), BoundKind.CURRENT_ROW);
    WindowFunction writer = createTotal("min", stayingTask.column(), BoundKind.UNBOUNDED_FOLLOWING);
    groups =
        addWindow(groups, List.of(key), List.of(), partitionTotal)
            .addColumns(List.of(movedCount, stayingTask));
    groups = addWindow(groups, List.of(key), List.of(task), movedTotal, movedSoFar, writer);

    // Consecutive groups fill equal buckets. A single one joins a group that stays, if one does.
    Expression bucketCount =
        createCall("ceil", createCall("/", movedTotal.column(), createDouble(bucketRowCount)));
    Expression position =
        createCall("/", createCall("-", movedSoFar.column(), count), movedTotal.column());
    Expression bucket = createCall("floor", createCall("*", position, bucketCount));
    Expression isSingleBucket = createCall("=", bucketCount, Expressions.createBigint(1));
    Assignment destination =
        assignValue(
            Expressions.createIf(
                Expressions.createPredicate("is_null", stayingTask.column()),
                createCall(
                    "coalesce",
                    Expressions.createIf(isSingleBucket, writer.column()),
                    context.factory().createInternalCall("xxhash64", List.of(key, bucket)))));
    Assignment rowId =
        assignValue(createCall("*", task, Expressions.createBigint(RowIds.createId(1, 0))));
    List<ColumnReference> columns = List.of(key, count, destination.column());
    Fragment routes =
        groups
            .addColumns(List.of(destination, rowId))
            .selectColumns(Lists.append(columns, rowId.column()))
            .addStep("route partitions");
    return SortPlanner.addSort(
            context
                .graph()
                .shuffleByRowId(routes, rowId.column(), rows.taskCount(), groupSize)
                .selectColumns(columns),
            List.of(Ordering.createAscending(key)))
        .root();
  }

  private Expression createStayTest(
      ColumnReference count, ColumnReference taskTotal, ColumnReference partitionTotal) {
    Expression taskShare = createCall("/", count, taskTotal);
    return createCall(
        "or",
        createCall(
            "and",
            createCall(">=", taskShare, createDouble(MIN_TASK_SHARE)),
            createCall(">=", count, createDouble(countRows(MIN_GROUP_SIZE * targetFileBytes)))),
        createCall(
            "and",
            createCall(">=", taskShare, createDouble(MIN_OPEN_FILE_SHARE)),
            createCall(">", count, createCall("-", partitionTotal, count))));
  }

  private double countRows(double byteCount) {
    return Math.max(1, byteCount / size.getRowWidth(rows.columns()));
  }

  private Fragment addWindow(
      Fragment input,
      List<ColumnReference> partitionKeys,
      List<ColumnReference> order,
      WindowFunction... functions) {
    Window window =
        new Window(
            input.toPlaceholder(),
            partitionKeys,
            Lists.map(order, Ordering::createAscending),
            List.of(functions));
    return new WindowPlanner(context).addWindow(input, window);
  }

  private WindowFunction createTotal(String function, ColumnReference argument, BoundKind end) {
    return WindowDecomposition.createFunction(
        createAggregation(function, List.of(argument)), true, BoundKind.UNBOUNDED_PRECEDING, end);
  }

  private Aggregation createAggregation(String function, List<ColumnReference> arguments) {
    return context
        .factory()
        .createAggregation(context.registry(), function, arguments, null, SourcePosition.NONE);
  }

  private Expression createCall(String function, Expression... arguments) {
    return context.factory().createCall(function, arguments);
  }

  private static Expression createDouble(double value) {
    return JavaValues.createLiteral(DataType.DOUBLE, value);
  }

  private Assignment assignValue(Expression value) {
    return new Assignment(context.registry().createColumn("", value), value);
  }

  private ColumnReference createColumn() {
    return context.registry().createColumn("", DataType.BIGINT, List.of());
  }
}
