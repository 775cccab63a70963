package io.lineal.planner.draw;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Ordering;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.WindowFunction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Appends the same sort keys to a limit or window that selects the rows of a removal and to its
 * repetitions: the columns that both read. Their selections are then equal in these columns,
 * whichever other columns each reads, and whichever operators produced the rows.
 */
final class CommonTieColumns {
  private final ColumnRegistry registry;
  private final ColumnLineage lineage;

  /** The value numbers by which each sort, window or unordered limit breaks ties. */
  private final IdentityHashMap<LogicalNode, List<Integer>> tieValuesByNode =
      new IdentityHashMap<>();

  /** Has the orderings that must agree with one that has no self-join. */
  private final IdentityHashMap<LogicalNode, Set<ColumnReference>> selfJoinColumnsByNode =
      new IdentityHashMap<>();

  private final Set<Integer> allTieValues = new HashSet<>();

  /** Renamed columns, whose sources are carried beside them. */
  private final Set<ColumnReference> aliases = new HashSet<>();

  private CommonTieColumns(ColumnRegistry registry, ColumnLineage lineage) {
    this.registry = registry;
    this.lineage = lineage;
  }

  /** Rewrites {@code outputs}, and changes their shared plans. */
  static List<QueryOutput> addSortKeys(List<QueryOutput> outputs, ColumnRegistry registry) {
    List<LogicalNode> roots = Lists.map(outputs, QueryOutput::plan);
    List<LogicalNode> nodes = Plans.listAllNodes(roots);
    List<LogicalNode> orderings = findOrderings(nodes);
    if (orderings.size() < 2) {
      return outputs;
    }
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(roots);
    List<LogicalNode> removalPlans =
        Lists.map(Lists.filter(sharedPlans, CommonTieColumns::readsOwnTable), SharedPlan::getPlan);
    Set<LogicalNode> removals = Sets.newIdentityHashSet();
    removals.addAll(findOrderings(Plans.listAllNodes(removalPlans)));
    if (removals.isEmpty()) {
      return outputs;
    }
    Set<LogicalNode> keyed = Sets.newIdentityHashSet();
    keyed.addAll(findOrderings(RepeatedOrderings.findNodes(roots, registry)));
    CommonTieColumns rewrite =
        new CommonTieColumns(
            registry,
            new ColumnLineage(
                nodes.reversed(), Lists.flatMap(outputs, QueryOutput::columns), registry));
    for (List<LogicalNode> group : rewrite.groupBySortKeys(orderings)) {
      if (!keyed.containsAll(group)) {
        rewrite.chooseTieValues(group, Lists.filter(group, removals::contains));
      }
    }
    if (rewrite.allTieValues.isEmpty()) {
      return outputs;
    }
    sharedPlans.reversed().forEach(shared -> shared.setPlan(rewrite.rewritePlan(shared.getPlan())));
    return Lists.map(outputs, output -> output.withPlan(rewrite.rewritePlan(output.plan())));
  }

  /** Returns whether {@code shared} is a row change, or a write that reads the table's rows. */
  private static boolean readsOwnTable(SharedPlan shared) {
    SharedPlan.Write write = shared.getWrite();
    return write != null
        && Plans.listAllNodes(List.of(shared.getPlan())).stream()
            .anyMatch(node -> write.tableName().equals(findTableName(node)));
  }

  private static @Nullable String findTableName(LogicalNode node) {
    SharedPlan.Write write = node instanceof SharedRead read ? read.source().getWrite() : null;
    return write != null ? write.tableName() : node instanceof Scan scan ? scan.name() : null;
  }

  /** Returns the sorts, windows and unordered limits whose ties decide a result, each once. */
  private static List<LogicalNode> findOrderings(Collection<LogicalNode> nodes) {
    Set<LogicalNode> seen = Sets.newIdentityHashSet();
    return nodes.stream()
        .map(CommonTieColumns::findOrdering)
        .flatMap(Optional::stream)
        .filter(seen::add)
        .toList();
  }

  private static Optional<LogicalNode> findOrdering(LogicalNode node) {
    return switch (node) {
      case Limit limit -> {
        LogicalNode input = limit.input();
        while (input instanceof Project
            || input instanceof Filter
            || input instanceof Explode
            || input instanceof BroadcastHint) {
          input = input.getInputs().getFirst();
        }
        yield input instanceof Limit
            ? Optional.empty()
            : Optional.of(input instanceof Sort ? input : limit);
      }
      case Window window -> {
        List<WindowFunction> calls =
            Lists.filter(window.functions(), WindowFunction::dependsOnTieOrder);
        yield calls.isEmpty() || calls.stream().anyMatch(WindowFunction::dependsOnPeers)
            ? Optional.empty()
            : Optional.of(window);
      }
      default -> Optional.empty();
    };
  }

  private List<List<LogicalNode>> groupBySortKeys(List<LogicalNode> orderings) {
    Map<List<Set<Object>>, List<LogicalNode>> groups = new LinkedHashMap<>();
    for (LogicalNode ordering : orderings) {
      List<Set<Object>> keys = Lists.map(getSortColumns(ordering), this::describeSources);
      List<Set<Object>> groupKeys =
          groups.keySet().stream()
              .filter(other -> matchesAll(keys, other) && matchesAll(other, keys))
              .findFirst()
              .orElse(keys);
      groups.computeIfAbsent(groupKeys, _ -> new ArrayList<>()).add(ordering);
    }
    return List.copyOf(groups.values());
  }

  /** Omits partition keys, for which another statement can have a filter or a correlation. */
  private static List<ColumnReference> getSortColumns(LogicalNode ordering) {
    return switch (ordering) {
      case Sort sort -> Ordering.getColumns(sort.orderings());
      case Window window -> Ordering.getColumns(window.orderings());
      default -> List.of();
    };
  }

  /** The name identifies the result of an aggregate, which has a value number per statement. */
  private Set<Object> describeSources(ColumnReference column) {
    Set<Object> sources =
        new HashSet<>(
            Lists.flatMap(
                lineage.findTransitiveSources(List.of(column)), lineage::getValueNumbers));
    sources.add(RepeatedOrderings.findSourceName(column, registry));
    return sources;
  }

  private static boolean matchesAll(List<Set<Object>> keys, List<Set<Object>> otherKeys) {
    return keys.stream()
        .allMatch(key -> otherKeys.stream().anyMatch(other -> !Collections.disjoint(key, other)));
  }

  private void chooseTieValues(List<LogicalNode> orderings, List<LogicalNode> removals) {
    // A column that a removal reads only below its ordering does not identify the removed rows.
    Set<Integer> selectedValues =
        Set.copyOf(Lists.flatMap(removals, node -> findValues(lineage.findColumnsReadAbove(node))));
    Multiset<Integer> readCounts =
        HashMultiset.create(Lists.flatMap(orderings, this::findReadValues));
    // An aggregation or union can hide a column from an ordering, so the most widely read are
    // first.
    List<Integer> tieValues =
        Lists.flatMap(removals, this::findReadValues).stream()
            .distinct()
            .filter(number -> readCounts.count(number) > 1)
            .sorted(
                Comparator.comparing((Integer number) -> !selectedValues.contains(number))
                    .thenComparingInt(number -> -readCounts.count(number)))
            .toList();
    if (!tieValues.isEmpty()) {
      allTieValues.addAll(tieValues);
      orderings.forEach(node -> tieValuesByNode.put(node, tieValues));
      if (orderings.stream().anyMatch(node -> findSelfJoinColumns(node).isEmpty())) {
        orderings.forEach(node -> selfJoinColumnsByNode.put(node, findSelfJoinColumns(node)));
      }
    }
  }

  /** Returns the columns that a self-join adds to the join input that has the sort keys. */
  private Set<ColumnReference> findSelfJoinColumns(LogicalNode ordering) {
    Set<ColumnReference> sortSources = lineage.findTransitiveSources(getSortColumns(ordering));
    Set<ColumnReference> columns = new HashSet<>();
    Set<SharedPlan> visited = new HashSet<>();
    Queue<LogicalNode> nodes = new ArrayDeque<>(Plans.listNodes(ordering));
    while (!nodes.isEmpty()) {
      LogicalNode node = nodes.remove();
      if (node instanceof SharedRead read
          && read.source().getWrite() == null
          && visited.add(read.source())) {
        nodes.addAll(Plans.listNodes(read.source().getPlan()));
      } else if (node instanceof Join join) {
        List<ColumnReference> left = join.left().getColumns();
        List<ColumnReference> right = join.right().getColumns();
        boolean sortsLeft = left.stream().anyMatch(sortSources::contains);
        if (sortsLeft != right.stream().anyMatch(sortSources::contains)) {
          Set<Set<Integer>> sortedValues =
              Set.copyOf(Lists.map(sortsLeft ? left : right, lineage::getValueNumbers));
          (sortsLeft ? right : left)
              .stream()
                  .filter(column -> sortedValues.contains(lineage.getValueNumbers(column)))
                  .filter(join.getColumns()::contains)
                  .forEach(columns::add);
        }
      }
    }
    return columns;
  }

  private List<Integer> findReadValues(LogicalNode ordering) {
    return findValues(Lists.filter(ordering.getColumns(), lineage::isRead));
  }

  /** Returns value numbers, in the order in which their columns break ties in any other job. */
  private List<Integer> findValues(List<ColumnReference> columns) {
    return lineage.findTransitiveSources(columns).stream()
        .filter(column -> !registry.getName(column).equals(ColumnRegistry.ROW_KEY_NAME))
        .sorted(Comparator.comparing(column -> column.type().getLayout()))
        .flatMap(column -> lineage.getValueNumbers(column).stream())
        .distinct()
        .toList();
  }

  /** Carries the tie columns up to all operators; column pruning removes the unused ones. */
  private LogicalNode rewritePlan(LogicalNode original) {
    List<Integer> tieValues = tieValuesByNode.get(original);
    LogicalNode node = original.mapInputs(this::rewritePlan);
    if (tieValues != null) {
      return appendSortKeys(
          node, tieValues, selfJoinColumnsByNode.getOrDefault(original, Set.of()));
    }
    return switch (node) {
      case Project project -> {
        for (Assignment item : project.assignments()) {
          if (item.expression() instanceof ColumnReference && !item.isIdentity()) {
            aliases.add(item.column());
          }
        }
        List<ColumnReference> omitted = findTieColumns(project.input(), project.getColumns());
        yield new Project(
            project.input(),
            Lists.concat(project.assignments(), Assignment.createIdentities(omitted)));
      }
      case SharedRead read when read.source().getWrite() == null -> {
        List<ColumnReference> omitted =
            findTieColumns(read.source().getPlan(), read.sourceColumns());
        List<ColumnReference> copies = Lists.map(omitted, registry::createAlias);
        Lists.zipToMap(copies, omitted).forEach(lineage::addAssignment);
        yield new SharedRead(
            read.source(),
            Lists.concat(read.sourceColumns(), omitted),
            Lists.concat(read.columns(), copies));
      }
      case Aggregate aggregate -> {
        aggregate.keys().forEach(aliases::remove);
        yield aggregate;
      }
      default -> node;
    };
  }

  private List<ColumnReference> findTieColumns(LogicalNode plan, List<ColumnReference> excluded) {
    return Lists.filter(
        Sets.difference(new LinkedHashSet<>(plan.getColumns()), Set.copyOf(excluded)),
        column ->
            !aliases.contains(column)
                && !Collections.disjoint(allTieValues, lineage.getValueNumbers(column)));
  }

  private LogicalNode appendSortKeys(
      LogicalNode node, List<Integer> tieValues, Set<ColumnReference> selfJoinColumns) {
    LogicalNode input = node.getInputs().getFirst();
    // A self-join gives several columns one value number, as does an INSERT of one value into two.
    List<ColumnReference> candidates = findTieColumns(input, getSortColumns(node));
    candidates.sort(
        Comparator.comparing((ColumnReference column) -> lineage.getValueNumbers(column).getFirst())
            .thenComparingInt(ColumnReference::index));
    // An ordering without the self-join lacks the columns of the matched row, so they are last.
    List<ColumnReference> matched =
        Lists.filter(
            candidates,
            column ->
                !Collections.disjoint(
                    selfJoinColumns, lineage.findTransitiveSources(List.of(column))));
    Set<Set<Integer>> ownValues =
        Set.copyOf(
            Lists.map(
                Lists.filter(
                    input.getColumns(),
                    column -> !matched.contains(column) && !aliases.contains(column)),
                lineage::getValueNumbers));
    List<Ordering> keys =
        tieValues.stream()
            .flatMap(
                number ->
                    candidates.stream()
                        .filter(column -> lineage.getValueNumbers(column).contains(number)))
            .distinct()
            .sorted(
                Comparator.comparing(
                    column ->
                        matched.contains(column)
                            && ownValues.contains(lineage.getValueNumbers(column))))
            .map(Ordering::createAscending)
            .toList();
    if (keys.isEmpty()) {
      return node;
    }
    return switch (node) {
      case Sort sort -> new Sort(input, Lists.concat(sort.orderings(), keys), true);
      case Window window -> {
        // Further keys would change the peers of a rank, so it gets its own operator.
        List<WindowFunction> peerCalls =
            Lists.filter(window.functions(), WindowFunction::dependsOnPeers);
        yield new Window(
            peerCalls.isEmpty()
                ? input
                : new Window(input, window.partitionKeys(), window.orderings(), peerCalls),
            window.partitionKeys(),
            Lists.concat(window.orderings(), keys),
            Lists.filter(window.functions(), call -> !call.dependsOnPeers()));
      }
      default -> node.withInputs(List.of(new Sort(input, keys, true)));
    };
  }
}
