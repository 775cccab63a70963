package io.lineal.execution.join;

import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import org.jspecify.annotations.Nullable;

/**
 * A hash or nested loop join. A broadcast build side uses the worker's shared table. If it is too
 * large for that, each task hashes its own probe rows, which are likely to be fewer, and streams
 * the broadcast past them.
 */
public final class JoinOperator implements Operator {
  private final BatchResources resources;
  private final Operator probe;
  private final Operator build;
  private final PlanNode.Join node;
  private final BroadcastTables broadcastTables;
  private final SpillingJoin join;
  private @Nullable Operator oversizedJoin;
  private boolean hasUsedSharedTable;

  public JoinOperator(
      BatchResources resources,
      Operator probe,
      Operator build,
      PlanNode.Join node,
      BroadcastTables broadcastTables,
      ProbeScanPruning scanPruning) {
    this.resources = resources;
    this.probe = probe;
    this.build = build;
    this.node = node;
    this.broadcastTables = broadcastTables;
    join = new SpillingJoin(resources, new JoinLayout(node));
    scanPruning.addJoin(node, () -> broadcastTables.getTable(node, () -> build.openTask(0)));
  }

  @Override
  public PageSource openTask(int taskIndex) {
    if (!(node.build() instanceof PlanNode.BroadcastRead)) {
      return joinInputs(taskIndex);
    }
    JoinTable table = broadcastTables.getTable(node, () -> build.openTask(taskIndex));
    hasUsedSharedTable = table != null;
    if (table != null) {
      return join.joinTable(table, () -> probe.openTask(taskIndex));
    }
    if (oversizedJoin == null) {
      oversizedJoin = createOversizedJoin();
    }
    return oversizedJoin.openTask(taskIndex);
  }

  /**
   * Returns whether the last task has probed the worker's table, in the order of its probe rows.
   */
  public boolean hasUsedSharedTable() {
    return hasUsedSharedTable;
  }

  /** Returns whether each task reads the whole broadcast, whose table exceeds the budget. */
  public boolean streamsBroadcast() {
    return node.build() instanceof PlanNode.BroadcastRead
        && broadcastTables.getTable(node, () -> build.openTask(0)) == null;
  }

  private PageSource joinInputs(int taskIndex) {
    return join.joinSources(build.openTask(taskIndex), () -> probe.openTask(taskIndex));
  }

  private Operator createOversizedJoin() {
    PlanNode.Join mirrored = JoinMirror.mirrorJoin(node);
    if (mirrored == null) {
      return this::joinInputs;
    }
    SpillingJoin mirroredJoin = new SpillingJoin(resources, new JoinLayout(mirrored));
    return taskIndex ->
        mirroredJoin.joinSources(probe.openTask(taskIndex), () -> build.openTask(taskIndex));
  }
}
