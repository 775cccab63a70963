package io.lineal.planner.stage;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.core.plan.SourcePosition;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.table.TableTarget;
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
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.statistics.Estimate;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Plans the last stage of a statement. Rows of a partitioned table are clustered, for large files.
 */
record OutputPlanner(StageContext context) {
  /** A batch keeps one file open per table partition; this many cost little memory. */
  private static final int MAX_UNCLUSTERED_PARTITION_COUNT = 4;

  private static final int ASSUMED_PARTITION_COUNT = 8;
  private static final int MIN_ROWS_PER_PARTITION = 100;
  private static final double MIN_BYTES_PER_BUCKET = 64 << 20;
  private static final double MAX_BYTES_PER_BUCKET = 256 << 20;

  Fragment planOutput(QueryOutput output) {
    Union rewrite = clusterNewRows(output);
    Estimate size = context.estimateSize(output.plan());
    TableTarget target =
        output.destination() instanceof StageOutput.TableWrite write ? write.target() : null;
    List<ColumnReference> keys =
        target == null
            ? List.of()
            : Lists.removeDuplicates(Lists.select(output.columns(), target.partitionColumns()));
    boolean needsClustering =
        rewrite == null && size.countGroups(keys) > MAX_UNCLUSTERED_PARTITION_COUNT;
    boolean isArranged = isArrangedByQuery(output.plan());
    LogicalNode plan = rewrite == null ? output.plan() : rewrite;
    Fragment rows =
        context.planInput(
            needsClustering && isArranged ? sortByPartition(plan, keys) : plan, List.of());
    rows.taskCount().raiseEstimate(context.sizing().countForInput(size.getByteCount()));
    if (target == null) {
      return rows.selectColumns(output.columns())
          .addStep(
              output.destination() instanceof StageOutput.Discard ? "discard rows" : "return rows");
    }
    if (needsClustering && !isArranged) {
      rows = clusterRows(rows, keys, size);
    }
    return rows.selectColumns(output.columns()).addStep("write " + target.name());
  }

  /**
   * Returns the plan of a rewrite with only its new rows clustered, or null for another output. The
   * kept rows, the union's first input, are clustered by their files unless a join shuffles them.
   */
  private @Nullable Union clusterNewRows(QueryOutput output) {
    if (!(output.destination() instanceof StageOutput.TableWrite(TableTarget target))
        || target.mode() != TableTarget.WriteMode.REWRITE
        || target.partitionColumns().isEmpty()
        || !(output.plan() instanceof Union union)
        || Plans.listNodes(union.inputs().getFirst()).stream()
            .anyMatch(
                node -> node instanceof Join join && !(join.right() instanceof BroadcastHint))) {
      return null;
    }
    LogicalNode newRows = union.inputs().get(1);
    List<ColumnReference> columns = union.inputColumns().get(1);
    List<ColumnReference> keys =
        Lists.removeDuplicates(Lists.select(columns, target.partitionColumns()));
    List<Assignment> assignments = new ArrayList<>();
    List<ColumnReference> shuffleKeys =
        addBucketKey(keys, columns, context.estimateSize(newRows), assignments);
    List<LogicalNode> inputs = new ArrayList<>(union.inputs());
    inputs.set(
        1,
        new Sort(
            new Repartition(
                Plans.addColumns(newRows, assignments), shuffleKeys, 0, SourcePosition.NONE),
            Lists.map(keys, Ordering::createAscending),
            false));
    return new Union(inputs, union.inputColumns(), union.columns());
  }

  private static boolean isArrangedByQuery(LogicalNode plan) {
    return plan instanceof Project project
        ? isArrangedByQuery(project.input())
        : plan instanceof Sort || plan instanceof Repartition;
  }

  /** Keeps the query's tasks, and its order of the rows within each file. */
  private static LogicalNode sortByPartition(LogicalNode plan, List<ColumnReference> keys) {
    LogicalNode rows = addSortColumns(plan);
    List<Ordering> orderings = Plans.findTaskOrderings(rows);
    List<Ordering> leading = orderings.subList(0, Math.min(keys.size(), orderings.size()));
    return Ordering.getColumns(leading).containsAll(keys)
        ? plan
        : new Sort(
            rows, Lists.concat(Lists.map(keys, Ordering::createAscending), orderings), false);
  }

  private static LogicalNode addSortColumns(LogicalNode plan) {
    if (!(plan instanceof Project project)) {
      return plan;
    }
    LogicalNode input = addSortColumns(project.input());
    List<ColumnReference> omitted =
        Lists.filter(
            Lists.removeDuplicates(Ordering.getColumns(Plans.findTaskOrderings(input))),
            column -> !project.getExpressions().contains(column));
    return new Project(
        input, Lists.concat(project.assignments(), Assignment.createIdentities(omitted)));
  }

  /** Sends each table partition to as few tasks as its size and the slot count allow. */
  private Fragment clusterRows(Fragment rows, List<ColumnReference> keys, Estimate size) {
    Fragment clustered = rows;
    if (!rows.isGroupedBy(keys)) {
      List<Assignment> assignments = new ArrayList<>();
      List<ColumnReference> shuffleKeys = addBucketKey(keys, rows.columns(), size, assignments);
      clustered = context.graph().shuffleByHash(rows.addColumns(assignments), shuffleKeys, size);
    }
    return SortPlanner.addSort(clustered, Lists.map(keys, Ordering::createAscending));
  }

  /** Appends a hash of {@code columns} to {@code keys} if a table partition needs several tasks. */
  private List<ColumnReference> addBucketKey(
      List<ColumnReference> keys,
      List<ColumnReference> columns,
      Estimate size,
      List<Assignment> assignments) {
    long bucketCount = countBuckets(keys, size);
    if (bucketCount <= 1) {
      return keys;
    }
    ExpressionFactory factory = context.factory();
    Expression hash = factory.createInternalCall("xxhash64", List.copyOf(columns));
    Expression bucket = factory.createCall("pmod", hash, Expressions.createBigint(bucketCount));
    return Lists.append(keys, context.registry().assignColumn(bucket, assignments));
  }

  /** Returns the number of tasks among which one table partition is divided. */
  private long countBuckets(List<ColumnReference> keys, Estimate size) {
    double groupCount = size.countGroups(keys);
    if (groupCount > size.rowCount() / MIN_ROWS_PER_PARTITION) {
      // Such a count is only an upper bound. Too many buckets cost less than too few.
      return (long) Math.ceil(size.getByteCount() / ASSUMED_PARTITION_COUNT / MAX_BYTES_PER_BUCKET);
    }
    double parallelCount =
        Math.min(context.sizing().slotCount(), size.getByteCount() / MIN_BYTES_PER_BUCKET);
    return (long)
        Math.ceil(Math.max(parallelCount, size.getByteCount() / MAX_BYTES_PER_BUCKET) / groupCount);
  }
}
