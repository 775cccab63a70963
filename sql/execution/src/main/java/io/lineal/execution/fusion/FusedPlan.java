package io.lineal.execution.fusion;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.type.DataType;
import io.lineal.execution.join.BroadcastTables;
import io.lineal.execution.runtime.Columns;
import io.lineal.execution.runtime.PrunedExpressions;
import io.lineal.functions.FunctionRegistry;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * An operator tree that evaluates several tasks at once. Each node has one more column, the last,
 * with the index of the row's task, and each operator that combines rows has it among its keys. So
 * a task's rows do not depend on which tasks run with it. See journal/task-fusion.md.
 */
public final class FusedPlan {
  /** Each output row of these has a build row, but not always a probe row. */
  private static final Set<JoinType> BUILD_JOIN_TYPES =
      Set.of(JoinType.BUILD_OUTER, JoinType.BUILD_SEMI, JoinType.BUILD_ANTI);

  private final IdentityHashMap<PlanNode.ShuffleRead, PlanNode.ShuffleRead> originalReads =
      new IdentityHashMap<>();
  private final BroadcastTables broadcastTables;
  private final PlanNode root;

  private FusedPlan(PlanNode original, BroadcastTables broadcastTables) {
    this.broadcastTables = broadcastTables;
    root = fuseNode(original);
  }

  /** Returns null if an operator needs a task's index, or all of its rows as one group. */
  public static @Nullable FusedPlan createPlan(PlanNode original, BroadcastTables broadcastTables) {
    return isFusable(original) ? new FusedPlan(original, broadcastTables) : null;
  }

  public PlanNode getRoot() {
    return root;
  }

  /** Returns the read that has all columns of {@code read} but the task index. */
  public PlanNode.ShuffleRead getOriginalRead(PlanNode.ShuffleRead read) {
    return Objects.requireNonNull(originalReads.get(read));
  }

  private static boolean isFusable(PlanNode plan) {
    boolean isSupported =
        switch (plan) {
          case PlanNode.ShuffleRead _,
              PlanNode.Buffer _,
              PlanNode.BufferRead _,
              PlanNode.Union _,
              PlanNode.OncePerPartition _,
              PlanNode.FirstRowMark _ ->
              true;
          case PlanNode.Filter node -> isRepeatable(List.of(node.predicate()));
          case PlanNode.Project node -> isRepeatable(node.expressions());
          case PlanNode.Expand node ->
              node.projections().stream().allMatch(FusedPlan::isRepeatable);
          case PlanNode.Aggregate node ->
              node.mode() != PlanNode.Mode.PARTIAL && !node.groupColumns().isEmpty();
          case PlanNode.TopN node ->
              node.mode() == PlanNode.Mode.COMPLETE && !node.partitionColumns().isEmpty();
          case PlanNode.Join node -> isFusableJoin(node);
          default -> false;
        };
    if (plan instanceof PlanNode.Join join && isBroadcast(join)) {
      return isSupported && isFusable(join.probe());
    }
    return isSupported && plan.getInputs().stream().allMatch(FusedPlan::isFusable);
  }

  /** A broadcast row has no task, so its result must not depend on several probe rows. */
  private static boolean isFusableJoin(PlanNode.Join join) {
    return (join.residual() == null || isRepeatable(List.of(join.residual())))
        && (isBroadcast(join)
            ? (join.type().isPerProbeRow() && join.nearest() == null)
            : (join.type() != JoinType.FULL_OUTER && join.type() != JoinType.NULL_AWARE_MARK));
  }

  private static boolean isBroadcast(PlanNode.Join join) {
    return join.build() instanceof PlanNode.BroadcastRead;
  }

  private static boolean isRepeatable(List<Expression> expressions) {
    return expressions.stream().noneMatch(FunctionRegistry::hasUnrepeatableCall);
  }

  private PlanNode fuseNode(PlanNode plan) {
    List<DataType> types = append(plan.outputTypes(), DataType.BIGINT);
    return switch (plan) {
      case PlanNode.ShuffleRead node -> {
        PlanNode.ShuffleRead read = new PlanNode.ShuffleRead(node.stageId(), node.columns(), types);
        originalReads.put(read, node);
        yield read;
      }
      case PlanNode.BufferRead _ -> new PlanNode.BufferRead(types);
      case PlanNode.Buffer node ->
          new PlanNode.Buffer(fuseNode(node.input()), fuseNode(node.body()), types);
      case PlanNode.Union node ->
          new PlanNode.Union(node.inputs().stream().map(this::fuseNode).toList(), types);
      case PlanNode.OncePerPartition node ->
          new PlanNode.OncePerPartition(fuseNode(node.input()), types);
      case PlanNode.Filter node ->
          new PlanNode.Filter(fuseNode(node.input()), node.predicate(), types);
      case PlanNode.Project node ->
          new PlanNode.Project(
              fuseNode(node.input()), appendTask(node.expressions(), node.input()), types);
      case PlanNode.Expand node ->
          new PlanNode.Expand(
              fuseNode(node.input()),
              node.projections().stream().map(row -> appendTask(row, node.input())).toList(),
              types);
      case PlanNode.Aggregate node ->
          moveTaskToEnd(
              node,
              node.groupColumns().size(),
              fusedTypes ->
                  new PlanNode.Aggregate(
                      fuseNode(node.input()),
                      node.mode(),
                      append(node.groupColumns(), getWidth(node.input())),
                      node.calls(),
                      fusedTypes));
      case PlanNode.TopN node ->
          moveTaskToEnd(
              node,
              getWidth(node.input()),
              fusedTypes ->
                  new PlanNode.TopN(
                      fuseNode(node.input()),
                      node.mode(),
                      append(node.partitionColumns(), getWidth(node.input())),
                      node.orderKeys(),
                      node.limit(),
                      fusedTypes));
      case PlanNode.FirstRowMark node ->
          moveTaskToEnd(
              node,
              getWidth(node.input()),
              fusedTypes ->
                  new PlanNode.FirstRowMark(
                      fuseNode(node.input()),
                      node.keyColumns(),
                      append(node.dependentColumns(), getWidth(node.input())),
                      node.orderColumn(),
                      node.rowIdColumn(),
                      fusedTypes));
      case PlanNode.Join node -> fuseJoin(node, types);
      default ->
          throw new IllegalArgumentException(
              "Cannot fuse the tasks of " + plan.getClass().getSimpleName());
    };
  }

  private PlanNode fuseJoin(PlanNode.Join join, List<DataType> types) {
    int probeWidth = getWidth(join.probe());
    int buildWidth = getWidth(join.build());
    // For each column of the fused probe row, build row and mark, its original index or -1.
    List<Integer> oldColumns =
        new ArrayList<>(Columns.createIndexes(0, probeWidth + buildWidth + 1));
    if (!isBroadcast(join)) {
      oldColumns.add(probeWidth + buildWidth, -1);
    }
    oldColumns.add(probeWidth, -1);
    int taskColumn =
        BUILD_JOIN_TYPES.contains(join.type()) ? oldColumns.lastIndexOf(-1) : probeWidth;
    PlanNode.Join fused =
        new PlanNode.Join(
            fuseNode(join.probe()),
            isBroadcast(join) ? join.build() : fuseNode(join.build()),
            join.type(),
            isBroadcast(join)
                ? join.keys()
                : append(join.keys(), new PlanNode.JoinKey(probeWidth, buildWidth, false)),
            join.residual() == null
                ? null
                : PrunedExpressions.remapColumns(join.residual(), oldColumns),
            join.nearest() == null ? null : join.nearest().mapColumns(oldColumns::indexOf),
            append(join.outputColumns().stream().map(oldColumns::indexOf).toList(), taskColumn),
            types);
    if (isBroadcast(join)) {
      broadcastTables.shareTable(join, fused);
    }
    return fused;
  }

  /** {@code createNode} gets the types of {@code original} with the task at {@code taskColumn}. */
  private static PlanNode moveTaskToEnd(
      PlanNode original, int taskColumn, Function<List<DataType>, PlanNode> createNode) {
    List<DataType> types = new ArrayList<>(original.outputTypes());
    types.add(taskColumn, DataType.BIGINT);
    List<Expression> columns = new ArrayList<>();
    for (int i = 0; i < types.size(); i++) {
      columns.add(new Expression.ColumnReference(i, types.get(i)));
    }
    columns.add(columns.remove(taskColumn));
    return new PlanNode.Project(
        createNode.apply(types), columns, append(original.outputTypes(), DataType.BIGINT));
  }

  private static List<Expression> appendTask(List<Expression> expressions, PlanNode originalInput) {
    return append(
        expressions, new Expression.ColumnReference(getWidth(originalInput), DataType.BIGINT));
  }

  private static int getWidth(PlanNode node) {
    return node.outputTypes().size();
  }

  private static <T> List<T> append(List<T> list, T element) {
    return Stream.concat(list.stream(), Stream.of(element)).toList();
  }
}
