package io.lineal.planner.draw;

import com.google.common.collect.Sets;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the limits and windows whose ties the row's key should break: those over a table that the
 * script writes, and orders twice by the same columns. Otherwise each uses the columns that its own
 * statement reads, so an archive and its DELETE can select different rows. A join or aggregation
 * gives a row another key, so either all orderings of a table qualify or none. The others are left
 * to {@link CommonTieColumns}.
 */
final class RepeatedOrderings {
  /** {@code keyTables} is empty if the rows do not have the keys of their tables. */
  private record Ordered(
      LogicalNode node, Set<String> readTables, Optional<Set<String>> keyTables) {}

  private final Map<SharedPlan, Optional<Set<String>>> keyTablesByPlan = new HashMap<>();

  private RepeatedOrderings() {}

  /** Returns a set that compares by identity. */
  static Set<LogicalNode> findNodes(List<LogicalNode> roots, ColumnRegistry registry) {
    Set<String> writtenTables =
        Plans.listSharedPlans(roots).stream()
            .map(SharedPlan::getWrite)
            .filter(Objects::nonNull)
            .map(SharedPlan.Write::tableName)
            .collect(Collectors.toSet());
    RepeatedOrderings finder = new RepeatedOrderings();
    List<Ordered> orderings =
        Plans.listAllNodes(roots).stream()
            .filter(node -> findSortColumns(node) != null)
            .map(node -> new Ordered(node, findReadTables(node), finder.findKeyTables(node)))
            .toList();
    Set<LogicalNode> repeated = Sets.newIdentityHashSet();
    orderings.stream()
        .collect(Collectors.groupingBy(Ordered::keyTables))
        .forEach(
            (keyTables, group) -> {
              Set<String> readTables = new HashSet<>();
              group.forEach(member -> readTables.addAll(member.readTables()));
              if (keyTables
                      .filter(tables -> !Collections.disjoint(tables, writtenTables))
                      .isPresent()
                  && group.stream()
                          .map(member -> getSortNames(member.node(), registry))
                          .distinct()
                          .count()
                      < group.size()
                  && orderings.stream()
                      .allMatch(
                          other ->
                              other.keyTables().equals(keyTables)
                                  || Collections.disjoint(other.readTables(), readTables))) {
                group.forEach(member -> repeated.add(member.node()));
              }
            });
    return repeated;
  }

  /** Returns null unless the order of ties decides the result of {@code node}. */
  private static @Nullable List<ColumnReference> findSortColumns(LogicalNode node) {
    if (!(node instanceof Limit limit)) {
      return node instanceof Window window && window.breaksTies()
          ? Lists.concat(window.partitionKeys(), Ordering.getColumns(window.orderings()))
          : null;
    }
    LogicalNode input = limit.input();
    while (input instanceof Project || input instanceof Filter) {
      input = input.getInputs().getFirst();
    }
    return input instanceof Sort sort ? Ordering.getColumns(sort.orderings()) : null;
  }

  private static Set<String> getSortNames(LogicalNode node, ColumnRegistry registry) {
    return Set.copyOf(
        Lists.map(
            Objects.requireNonNull(findSortColumns(node)),
            column -> findSourceName(column, registry)));
  }

  /** Returns the name that {@code column} has before any alias or cast. */
  static String findSourceName(ColumnReference column, ColumnRegistry registry) {
    ColumnReference source = column;
    while (!registry.getSourceColumns(source).isEmpty()) {
      source = registry.getSourceColumns(source).iterator().next();
    }
    return registry.getName(source);
  }

  static Set<String> findReadTables(LogicalNode node) {
    return Plans.listAllNodes(List.of(node)).stream()
        .flatMap(leaf -> leaf instanceof Scan scan ? Stream.of(scan.name()) : Stream.empty())
        .collect(Collectors.toSet());
  }

  /** Follows the cases in which {@link RowKeys} leaves a key unchanged. */
  private Optional<Set<String>> findKeyTables(LogicalNode plan) {
    return switch (plan) {
      case Scan scan -> Optional.of(Set.of(scan.name()));
      case SharedRead read -> findKeyTables(read.source());
      case Union union -> findKeyTables(union.inputs());
      case Join join
          when UniqueRows.isIdentifiedByLeft(join) != UniqueRows.isIdentifiedByRight(join) ->
          findKeyTables(UniqueRows.isIdentifiedByLeft(join) ? join.left() : join.right());
      case Filter _, Project _, Sort _, Limit _, Window _, Repartition _, BroadcastHint _ ->
          findKeyTables(plan.getInputs().getFirst());
      default -> Optional.empty();
    };
  }

  private Optional<Set<String>> findKeyTables(SharedPlan shared) {
    // A changed row keeps its key. One that an INSERT writes again gets another.
    SharedPlan.Write write = shared.getWrite();
    if (write != null && write.keepsRows()) {
      return write.address() == null ? Optional.empty() : Optional.of(Set.of());
    }
    if (!keyTablesByPlan.containsKey(shared)) {
      keyTablesByPlan.put(shared, findKeyTables(shared.getPlan()));
    }
    return keyTablesByPlan.get(shared);
  }

  private Optional<Set<String>> findKeyTables(List<LogicalNode> inputs) {
    Set<String> tables = new HashSet<>();
    for (LogicalNode input : inputs) {
      Optional<Set<String>> inputTables = findKeyTables(input);
      if (inputTables.isEmpty() || !Collections.disjoint(tables, inputTables.get())) {
        return Optional.empty();
      }
      tables.addAll(inputTables.get());
    }
    return Optional.of(tables);
  }
}
