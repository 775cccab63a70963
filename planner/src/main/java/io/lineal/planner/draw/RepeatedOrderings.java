package io.lineal.planner.draw;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Sets;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the limits and windows that may order the same rows in the same way. Each would break ties
 * by the columns that its own statement reads, so an archive and its DELETE would select different
 * rows. Keys are compared by type, which no alias changes; a false match only costs time.
 */
final class RepeatedOrderings {
  private record Signature(String source, List<Object> keyTypes) {}

  private RepeatedOrderings() {}

  /** Returns a set that compares by identity. */
  static Set<LogicalNode> findNodes(List<LogicalNode> nodes) {
    ListMultimap<Signature, LogicalNode> nodesBySignature = ArrayListMultimap.create();
    for (LogicalNode node : nodes) {
      List<Object> keyTypes = findKeyTypes(node);
      if (keyTypes != null) {
        findSources(node)
            .forEach(source -> nodesBySignature.put(new Signature(source, keyTypes), node));
      }
    }
    Set<LogicalNode> repeated = Sets.newIdentityHashSet();
    Multimaps.asMap(nodesBySignature).values().stream()
        .filter(group -> group.size() > 1)
        .forEach(repeated::addAll);
    return repeated;
  }

  /** Returns null unless the order of ties decides the result of {@code node}. */
  private static @Nullable List<Object> findKeyTypes(LogicalNode node) {
    if (node instanceof LogicalNode.Window window && window.breaksTies()) {
      return listTypes(window.partitionKeys(), window.orderings());
    }
    if (!(node instanceof LogicalNode.Limit limit)) {
      return null;
    }
    LogicalNode input = limit.input();
    while (input instanceof LogicalNode.Project project) {
      input = project.input();
    }
    return input instanceof LogicalNode.Sort sort ? listTypes(List.of(), sort.orderings()) : null;
  }

  private static List<Object> listTypes(
      List<ColumnReference> partitionKeys, List<Ordering> orderings) {
    return List.of(
        partitionKeys.stream().map(ColumnReference::type).collect(Collectors.toSet()),
        orderings.stream().map(ordering -> ordering.column().type()).toList());
  }

  /** Returns the names of the tables below {@code node}, and "" for generated rows. */
  private static Set<String> findSources(LogicalNode node) {
    return Stream.concat(
            Stream.of(node), Plans.listSharedPlans(List.of(node)).stream().map(SharedPlan::getPlan))
        .flatMap(plan -> Plans.listNodes(plan).stream())
        .filter(leaf -> leaf.getInputs().isEmpty() && !(leaf instanceof LogicalNode.SharedRead))
        .map(
            leaf ->
                leaf instanceof LogicalNode.Scan scan ? scan.name().toLowerCase(Locale.ROOT) : "")
        .collect(Collectors.toSet());
  }
}
