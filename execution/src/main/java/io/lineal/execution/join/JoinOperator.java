package io.lineal.execution.join;

import io.lineal.core.plan.PlanNode;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import java.util.function.Supplier;

/**
 * A hash or nested loop join. A broadcast build side uses the worker's shared table; if it is too
 * large for that, each task joins it like any other build side.
 */
public final class JoinOperator implements Operator {
  private final Operator probe;
  private final Operator build;
  private final PlanNode.Join node;
  private final BroadcastTables broadcastTables;
  private final SpillingJoin join;

  public JoinOperator(
      BatchResources resources,
      Operator probe,
      Operator build,
      PlanNode.Join node,
      BroadcastTables broadcastTables) {
    this.probe = probe;
    this.build = build;
    this.node = node;
    this.broadcastTables = broadcastTables;
    join = new SpillingJoin(resources, new JoinLayout(node));
  }

  @Override
  public PageSource openTask(int taskIndex) {
    Supplier<PageSource> openProbe = () -> probe.openTask(taskIndex);
    if (node.build() instanceof PlanNode.BroadcastRead) {
      JoinTable table = broadcastTables.getTable(node, () -> build.openTask(taskIndex));
      if (table != null) {
        return join.joinTable(table, openProbe);
      }
    }
    return join.joinSources(build.openTask(taskIndex), openProbe);
  }
}
