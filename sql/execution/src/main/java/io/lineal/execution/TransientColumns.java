package io.lineal.execution;

import io.lineal.core.expression.Expression;
import io.lineal.core.plan.JoinType;
import io.lineal.core.plan.PlanNode;
import io.lineal.execution.output.PrefixClustering;
import io.lineal.execution.runtime.Columns;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Finds the output columns of each plan node that nothing reads after the node's next page is
 * requested, so that the node may reuse their arrays. Such a column passes only through operators
 * that hold one page at a time, and ends in a digest or in a sink that copies it. Any other
 * operator or function is assumed to retain its input.
 */
final class TransientColumns {
  private final IdentityHashMap<PlanNode, Set<Integer>> columnsByNode = new IdentityHashMap<>();
  private final boolean clustersScan;

  TransientColumns(PlanNode root, boolean isOutputRetained) {
    this(root, isOutputRetained, false);
  }

  TransientColumns(PlanNode root, boolean isOutputRetained, boolean isOutputClustered) {
    addNode(root, isOutputRetained ? Set.of() : getAllColumns(root));
    clustersScan = isOutputClustered && PrefixClustering.appliesToScan(root);
  }

  /** Returns whether the pages of {@code scan} reach the clustering of a file's rows as views. */
  boolean isClustered(PlanNode.Scan scan) {
    return clustersScan && !getColumns(scan).isEmpty();
  }

  Set<Integer> getColumns(PlanNode node) {
    return columnsByNode.getOrDefault(node, Set.of());
  }

  private void addNode(PlanNode node, Set<Integer> columns) {
    // A node with two consumers must satisfy both.
    columnsByNode.computeIfAbsent(node, _ -> new HashSet<>(columns)).retainAll(columns);
    switch (node) {
      case PlanNode.Filter filter -> {
        Set<Integer> inputColumns = new HashSet<>(columns);
        removeRetainedColumns(filter.predicate(), inputColumns);
        addNode(filter.input(), inputColumns);
      }
      case PlanNode.Project project -> {
        Set<Integer> inputColumns = getAllColumns(project.input());
        for (int i = 0; i < project.expressions().size(); i++) {
          Expression expression = project.expressions().get(i);
          if (!(columns.contains(i) && expression instanceof Expression.ColumnReference)) {
            removeRetainedColumns(expression, inputColumns);
          }
        }
        addNode(project.input(), inputColumns);
      }
      case PlanNode.RowLookup _, PlanNode.ExceptionMerge _ -> {
        List<PlanNode> inputs = node.getInputs();
        int inputCount = inputs.getFirst().outputTypes().size();
        inputs.subList(0, inputs.size() - 1).forEach(input -> addNode(input, Set.of()));
        addNode(
            inputs.getLast(),
            columns.stream()
                .filter(column -> column >= inputCount)
                .map(column -> column - inputCount)
                .collect(Collectors.toSet()));
      }
      case PlanNode.Join join when streamsProbeRows(join) -> {
        addNode(join.probe(), findProbeColumns(join, columns));
        addNode(join.build(), Set.of());
      }
      case PlanNode.Speculation _, PlanNode.ReadToEnd _, PlanNode.Union _ ->
          node.getInputs().forEach(input -> addNode(input, columns));
      case PlanNode.RowIdFilter filter -> {
        addNode(filter.input(), columns);
        addNode(filter.rowIds(), Set.of());
      }
      case PlanNode.Route route -> {
        Set<Integer> inputColumns = getAllColumns(route.input());
        inputColumns.retainAll(columns);
        removeRetainedColumns(route.key(), inputColumns);
        addNode(route.input(), inputColumns);
        addNode(route.routes(), Set.of());
      }
      case PlanNode.DuplicateCheck check -> {
        Set<Integer> inputColumns = new HashSet<>(columns);
        check.digest().forEach(word -> removeRetainedColumns(word, inputColumns));
        addNode(check.input(), inputColumns);
        addNode(check.pairs(), Set.of());
      }
      default -> node.getInputs().forEach(input -> addNode(input, Set.of()));
    }
  }

  /** Such a join emits a probe page's rows, or copies them, before it requests the next page. */
  private static boolean streamsProbeRows(PlanNode.Join join) {
    return join.build() instanceof PlanNode.BroadcastRead
        && join.nearest() == null
        && (join.residual() == null || join.type() == JoinType.PROBE_ANTI);
  }

  private static Set<Integer> findProbeColumns(PlanNode.Join join, Set<Integer> outputColumns) {
    Set<Integer> columns = getAllColumns(join.probe());
    if (join.residual() != null) {
      removeRetainedColumns(join.residual(), columns);
    }
    for (int i = 0; i < join.outputColumns().size(); i++) {
      if (!outputColumns.contains(i)) {
        columns.remove(join.outputColumns().get(i));
      }
    }
    return columns;
  }

  private static void removeRetainedColumns(Expression expression, Set<Integer> columns) {
    if (expression instanceof Expression.ColumnReference reference) {
      columns.remove(reference.index());
    } else if (expression instanceof Expression.Call call) {
      boolean isDigest = call.function().equals("keyed_hash");
      for (Expression argument : call.arguments()) {
        if (!(isDigest && argument instanceof Expression.ColumnReference)) {
          removeRetainedColumns(argument, columns);
        }
      }
    }
  }

  private static Set<Integer> getAllColumns(PlanNode node) {
    return new HashSet<>(Columns.createIndexes(0, node.outputTypes().size()));
  }
}
