package io.lineal.planner.deferral;

import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.Collections;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** Operations on the plans of several statements, including the shared plans that they read. */
final class OutputPlans {
  private OutputPlans() {}

  static List<LogicalNode> listNodes(List<QueryOutput> outputs) {
    return Plans.listAllNodes(Lists.map(outputs, QueryOutput::plan));
  }

  /**
   * Returns the indexes of {@code outputs} in groups, of which no two read the same shared plan.
   */
  static List<List<Integer>> findComponents(List<QueryOutput> outputs) {
    Map<SharedPlan, Integer> firstReaders = new HashMap<>();
    int[] parents = IntStream.range(0, outputs.size()).toArray();
    for (int i = 0; i < outputs.size(); i++) {
      for (SharedPlan shared : Plans.listSharedPlans(List.of(outputs.get(i).plan()))) {
        firstReaders.putIfAbsent(shared, i);
        parents[findRoot(parents, firstReaders.getOrDefault(shared, i))] = i;
      }
    }
    return List.copyOf(
        IntStream.range(0, outputs.size())
            .boxed()
            .collect(
                Collectors.groupingBy(i -> findRoot(parents, i), TreeMap::new, Collectors.toList()))
            .values());
  }

  private static int findRoot(int[] parents, int index) {
    int root = index;
    while (parents[root] != root) {
      root = parents[root];
    }
    return root;
  }

  /** Returns equal outputs with new shared plans, which a rewrite may then change in place. */
  static List<QueryOutput> copySharedPlans(List<QueryOutput> outputs) {
    Map<SharedPlan, SharedPlan> copies = new HashMap<>();
    UnaryOperator<LogicalNode> redirect =
        node ->
            node instanceof SharedRead read
                ? new SharedRead(
                    Objects.requireNonNull(copies.get(read.source())),
                    read.sourceColumns(),
                    read.columns())
                : node;
    for (SharedPlan shared :
        Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan)).reversed()) {
      copies.put(shared, shared.withPlan(Plans.rewriteBottomUp(shared.getPlan(), redirect)));
    }
    return Lists.map(
        outputs, output -> output.withPlan(Plans.rewriteBottomUp(output.plan(), redirect)));
  }

  /** Returns whether a statement may end before it has read all rows. */
  static boolean hasLimit(List<QueryOutput> outputs) {
    return listNodes(outputs).stream()
        .anyMatch(node -> node instanceof Limit || (node instanceof TopN top && top.limit() == 0));
  }

  /** Returns whether each operator reads all its rows before the outputs' one commit. */
  static boolean readsAllRowsBeforeCommit(List<QueryOutput> outputs) {
    return outputs.getFirst().commitGroup() == outputs.getLast().commitGroup()
        && !hasLimit(outputs);
  }

  static Set<LogicalNode> createNodeSet() {
    return Collections.newSetFromMap(new IdentityHashMap<>());
  }
}
