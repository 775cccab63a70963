package io.lineal.planner.draw;

import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.Window;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import io.lineal.planner.logical.WindowFunction;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Appends the same sort keys to a limit or window that selects the rows of a removal and to its
 * repetitions. Their selections are then equal in these columns, whichever other columns each
 * reads, and whichever operators produced the rows. A tie that no common key breaks fails the job.
 */
final class CommonTieColumns {
  private final ColumnRegistry registry;
  private final ColumnLineage lineage;
  private final List<SharedPlan> sharedPlans;

  /** The writes that read their own table, by the identity of each ordering that they depend on. */
  private final SetMultimap<LogicalNode, SharedPlan> removalsByOrdering;

  /** The orderings by equal columns, where a removal depends on one and no row key breaks ties. */
  private final List<List<LogicalNode>> groups;

  private CommonTieColumns(List<QueryOutput> outputs, ColumnRegistry registry) {
    List<LogicalNode> roots = Lists.map(outputs, QueryOutput::plan);
    List<LogicalNode> nodes = Plans.listAllNodes(roots);
    this.registry = registry;
    lineage =
        new ColumnLineage(nodes.reversed(), Lists.flatMap(outputs, QueryOutput::columns), registry);
    sharedPlans = Plans.listSharedPlans(roots);
    removalsByOrdering = Multimaps.newSetMultimap(new IdentityHashMap<>(), HashSet::new);
    for (SharedPlan write : Lists.filter(sharedPlans, CommonTieColumns::readsOwnTable)) {
      findOrderings(Plans.listAllNodes(List.of(write.getPlan())))
          .forEach(ordering -> removalsByOrdering.put(ordering, write));
    }
    Set<LogicalNode> keyed = Sets.newIdentityHashSet();
    keyed.addAll(findOrderings(RepeatedOrderings.findNodes(roots, registry)));
    groups =
        Lists.filter(
            groupBySortKeys(findOrderings(nodes)),
            group ->
                group.size() > 1
                    && !keyed.containsAll(group)
                    && group.stream().anyMatch(removalsByOrdering::containsKey));
  }

  /** Rewrites {@code outputs}, and changes their shared plans. */
  static List<QueryOutput> addSortKeys(List<QueryOutput> outputs, ColumnRegistry registry) {
    List<LogicalNode> roots = Lists.map(outputs, QueryOutput::plan);
    if (findOrderings(Plans.listAllNodes(roots)).size() < 2
        || Plans.listSharedPlans(roots).stream().noneMatch(CommonTieColumns::readsOwnTable)) {
      return outputs;
    }
    CommonTieColumns analysis = new CommonTieColumns(outputs, registry);
    if (analysis.groups.isEmpty()) {
      return outputs;
    }
    Set<Integer> values =
        Set.copyOf(
            Lists.flatMap(
                Lists.flatMap(analysis.groups, group -> group), analysis.lineage::findReadValues));
    List<QueryOutput> carried =
        analysis.rewriteOutputs(outputs, plan -> analysis.carryValues(plan, values));
    return new CommonTieColumns(carried, registry).breakTies(carried);
  }

  private List<QueryOutput> rewriteOutputs(
      List<QueryOutput> outputs, UnaryOperator<LogicalNode> rule) {
    sharedPlans.reversed().forEach(shared -> shared.setPlan(rule.apply(shared.getPlan())));
    return Lists.map(outputs, output -> output.withPlan(rule.apply(output.plan())));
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

  /** Omits partition keys, for which another statement can have a filter or a correlation. */
  private List<List<LogicalNode>> groupBySortKeys(List<LogicalNode> orderings) {
    Map<List<Set<Object>>, List<LogicalNode>> groups = new LinkedHashMap<>();
    for (LogicalNode ordering : orderings) {
      List<Set<Object>> keys =
          Lists.map(TieBreaker.getSortColumns(ordering), this::describeSources);
      List<Set<Object>> groupKeys =
          groups.keySet().stream()
              .filter(other -> OrderingGroup.matchesEachOther(keys, other))
              .findFirst()
              .orElse(keys);
      groups.computeIfAbsent(groupKeys, _ -> new ArrayList<>()).add(ordering);
    }
    return List.copyOf(groups.values());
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

  /** Carries the columns with {@code values} up to all operators; pruning removes unused ones. */
  private LogicalNode carryValues(LogicalNode plan, Set<Integer> values) {
    LogicalNode node = plan.mapInputs(input -> carryValues(input, values));
    return switch (node) {
      case Project project -> {
        List<ColumnReference> omitted =
            findColumns(project.input(), values, project.getExpressions());
        yield new Project(
            project.input(),
            Lists.concat(project.assignments(), Assignment.createIdentities(omitted)));
      }
      case SharedRead read when read.source().getWrite() == null -> {
        List<ColumnReference> omitted =
            findColumns(read.source().getPlan(), values, read.sourceColumns());
        List<ColumnReference> copies = Lists.map(omitted, registry::createAlias);
        Lists.zipToMap(copies, omitted).forEach(lineage::addAssignment);
        yield new SharedRead(
            read.source(),
            Lists.concat(read.sourceColumns(), omitted),
            Lists.concat(read.columns(), copies));
      }
      default -> node;
    };
  }

  private List<ColumnReference> findColumns(
      LogicalNode plan, Set<Integer> values, List<? extends Expression> excluded) {
    return Lists.filter(
        Sets.difference(new LinkedHashSet<>(plan.getColumns()), Set.copyOf(excluded)),
        column -> !Collections.disjoint(values, lineage.getValueNumbers(column)));
  }

  private List<QueryOutput> breakTies(List<QueryOutput> outputs) {
    Set<Integer> updatedValues =
        sharedPlans.stream()
            .map(SharedPlan::getWrite)
            .filter(Objects::nonNull)
            .filter(SharedPlan.Write::keepsRows)
            .flatMap(
                write -> Lists.flatMap(write.updatedColumns(), lineage::getValueNumbers).stream())
            .collect(Collectors.toSet());
    JoinPaths paths = new JoinPaths();
    PlanShapes shapes = new PlanShapes();
    IdentityHashMap<LogicalNode, UnaryOperator<LogicalNode>> rules = new IdentityHashMap<>();
    for (List<LogicalNode> orderings : groups) {
      List<TiedRows> members =
          Lists.map(orderings, ordering -> new TiedRows(ordering, lineage, paths, shapes));
      List<TiedRows> removals =
          Lists.filter(members, rows -> removalsByOrdering.containsKey(rows.getOrdering()));
      OrderingGroup group = new OrderingGroup(members, removals, updatedValues, lineage);
      for (TiedRows rows : members) {
        Predicate<LogicalNode> mustAgree = other -> mustAgree(rows.getOrdering(), other);
        rules.put(rows.getOrdering(), node -> group.breakTies(rows, node, mustAgree, registry));
      }
    }
    return rewriteOutputs(outputs, plan -> applyRules(plan, rules));
  }

  /** Returns whether {@code ordering} selects rows to change, and {@code other} can save them. */
  private boolean mustAgree(LogicalNode ordering, LogicalNode other) {
    return Sets.difference(removalsByOrdering.get(ordering), removalsByOrdering.get(other)).stream()
        .anyMatch(
            shared -> {
              SharedPlan.Write write = Objects.requireNonNull(shared.getWrite());
              return (write.removesRows() || !write.updatedColumns().isEmpty())
                  && !Plans.listSharedPlans(List.of(other)).contains(shared);
            });
  }

  private static LogicalNode applyRules(
      LogicalNode plan, IdentityHashMap<LogicalNode, UnaryOperator<LogicalNode>> rules) {
    return rules
        .getOrDefault(plan, UnaryOperator.identity())
        .apply(plan.mapInputs(input -> applyRules(input, rules)));
  }
}
