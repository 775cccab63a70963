package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.RowAddresses;
import io.lineal.core.table.RowIds;
import io.lineal.core.table.TableScan;
import io.lineal.core.type.DataType;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.ExpressionFactory;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.statistics.Estimate;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Plans the anti join of a table's stored rows with a large bitmap of those that DELETE, UPDATE or
 * MERGE removes. The rows stay in their scan, and each word goes to the tasks that read its file:
 *
 * <pre>
 * listing of the scan: (file key, task)     broadcast
 * words JOIN listing ON the word's file     shuffled to that task
 * scan ANTI JOIN the task's words
 * </pre>
 */
record RemovalPlanner(StageContext context, Join join) {
  private static final int WORD_BYTES = 2 * Long.BYTES;

  boolean hasLargeBitmap() {
    return join.kind() == JoinKind.ANTI
        && readsBitmap(join.right())
        && !context.broadcasts().isSmall(countMaxWords() * WORD_BYTES);
  }

  private static boolean readsBitmap(LogicalNode plan) {
    return switch (plan) {
      case BroadcastHint _, Project _, Filter _ -> readsBitmap(plan.getInputs().getFirst());
      case SharedRead read -> read.source().holdsRemovedRows();
      default -> false;
    };
  }

  private double countMaxWords() {
    return Math.min(
        context.estimateMaxSize(join.left()).rowCount() / Long.SIZE,
        context.estimateMaxSize(join.right()).rowCount());
  }

  Fragment planJoin() {
    Fragment rows = context.planInput(join.left(), List.of());
    Fragment words = context.planInput(join.right(), List.of());
    Estimate size = new Estimate(countMaxWords(), Map.of());
    for (EquiCondition key : EquiCondition.findAll(join)) {
      TableScan scan = findAddressedScan(rows, key.left());
      if (scan != null) {
        return new JoinPlanner(context, join)
            .joinFragments(rows, shuffleToFiles(words, key.right(), scan, rows.taskCount(), size));
      }
    }
    return new JoinPlanner(context, join)
        .joinFragments(rows, context.graph().broadcastRows(words, size));
  }

  /** Returns null unless {@code wordIndex} is that of a row that is still in its scan's task. */
  private static @Nullable TableScan findAddressedScan(Fragment rows, Expression wordIndex) {
    List<Expression> arguments = Expressions.getArguments(wordIndex);
    return Expressions.isCall(wordIndex, "shiftright")
            && arguments.getFirst() instanceof ColumnReference address
            && arguments.getLast().equals(Expressions.createInt(RowAddresses.WORD_SHIFT))
        ? findAddressedScan(rows.root(), Fragment.getIndex(address, rows.columns()))
        : null;
  }

  private static @Nullable TableScan findAddressedScan(PlanNode plan, int column) {
    return switch (plan) {
      case PlanNode.Scan(TableScan scan, var _) ->
          column == scan.columns().indexOf(scan.schema().indexOf(RowAddresses.ADDRESS))
              ? scan
              : null;
      case PlanNode.Filter _, PlanNode.ReadToEnd _ ->
          findAddressedScan(plan.getInputs().getFirst(), column);
      case PlanNode.Project node
          when node.expressions().get(column) instanceof ColumnReference input ->
          findAddressedScan(node.input(), input.index());
      case PlanNode.Join node
          when node.type() == JoinType.PROBE_SEMI || node.type() == JoinType.PROBE_ANTI ->
          findAddressedScan(node.probe(), node.outputColumns().get(column));
      default -> null;
    };
  }

  private Fragment shuffleToFiles(
      Fragment words, Expression wordIndex, TableScan scan, TaskCount taskCount, Estimate size) {
    ExpressionFactory factory = context.factory();
    ColumnReference fileKey = context.registry().createColumn("", DataType.BIGINT, List.of());
    ColumnReference task = context.registry().createColumn("", DataType.INT, List.of());
    ColumnReference rowId = context.registry().createColumn("", DataType.BIGINT, List.of());
    TableScan listing =
        scan.withColumns(List.of(scan.schema().indexOf(RowAddresses.FILE_KEY))).markAsListing();
    Estimate listingSize =
        new Estimate(
            (double) listing.splits().fileCount() + context.graph().getTaskCount(taskCount),
            Map.of());
    Expression firstRowId =
        factory.createCall("*", task, Expressions.createBigint(RowIds.createId(1, 0)));
    Fragment tasks =
        new Fragment(
                new PlanNode.Scan(listing, List.of(DataType.BIGINT)),
                List.of(fileKey),
                Distribution.ARBITRARY,
                taskCount,
                StageTraits.createForInput(List.of(), listingSize.rowCount() * Long.BYTES))
            .addTaskIndex(task)
            .addProject(
                List.of(new Assignment(fileKey, fileKey), new Assignment(rowId, firstRowId)))
            .addStep("list the files of each task");
    // A direct broadcast would exempt the scan from scan.tasks.
    Fragment stored = context.graph().shuffleByHash(tasks, List.of(), listingSize);
    Expression wordFile =
        factory.createCall(
            "shiftright",
            wordIndex,
            Expressions.createInt(RowAddresses.POSITION_BITS - RowAddresses.WORD_SHIFT));
    Join routing =
        new Join(
            JoinKind.INNER,
            words.toPlaceholder(),
            stored.toPlaceholder(),
            List.of(Expressions.createPredicate("=", wordFile, fileKey)));
    Fragment routed =
        new JoinPlanner(context, routing)
            .joinFragments(words, context.graph().broadcastRows(stored, listingSize))
            .selectColumns(Lists.append(words.columns(), rowId));
    return context
        .graph()
        .shuffleByRowId(routed, rowId, taskCount, size)
        .selectColumns(words.columns());
  }
}
