package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.Assignment;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Fallibility;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.PlanCopy;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.QueryOutput;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A shared plan computes every reader's columns for every reader's rows. If such a column can fail
 * on rows that its own readers reject, the other readers get a copy of the plan. The copies share
 * the parts that must be evaluated once.
 */
final class SharedPlanSplitter {
  /**
   * @param replacements the reads of the copies, by the reads that they replace
   * @param commonParts the new shared plans that the original and all copies read
   */
  record Split(Map<SharedRead, SharedRead> replacements, List<SharedPlan> commonParts) {
    static final Split NONE = new Split(Map.of(), List.of());
  }

  private final ColumnRegistry registry;

  /** Kept until a split adds reads, because it takes a pass over the whole script. */
  private @Nullable Set<ColumnReference> cachedUsedColumns;

  SharedPlanSplitter(ColumnRegistry registry) {
    this.registry = registry;
  }

  /** Changes {@code shared} so that it reads the common parts of the result. */
  Split splitPlan(SharedPlan shared, List<QueryOutput> outputs) {
    Map<SharedRead, Expression> filters =
        SharedFilters.findFilters(shared, Lists.map(outputs, QueryOutput::plan));
    if (Set.copyOf(filters.values()).size() < 2) {
      return Split.NONE;
    }
    if (Plans.listNodes(shared.getPlan()).stream().anyMatch(SharedAggregateGuards::needsGuards)) {
      guardAggregate(shared, filters, findUsedColumns(outputs));
      cachedUsedColumns = null;
    }
    List<SharedPlan> commonParts = new ArrayList<>();
    LogicalNode copiedPart =
        shareUnrepeatableParts(shared.getPlan(), shared.getName(), commonParts);
    Set<ColumnReference> fallibleColumns = findFallibleColumns(copiedPart, commonParts);
    if (fallibleColumns.isEmpty()) {
      return Split.NONE;
    }
    if (cachedUsedColumns == null) {
      cachedUsedColumns = findUsedColumns(outputs);
    }
    Set<ColumnReference> usedColumns = cachedUsedColumns;
    Map<Set<ColumnReference>, List<SharedRead>> readsByColumns = new LinkedHashMap<>();
    Map<ColumnReference, Set<Expression>> filtersByColumn = new HashMap<>();
    filters.forEach(
        (read, filter) -> {
          List<ColumnReference> columns =
              Lists.filter(listSourceColumns(read, usedColumns), fallibleColumns::contains);
          readsByColumns.computeIfAbsent(Set.copyOf(columns), _ -> new ArrayList<>()).add(read);
          columns.forEach(
              column -> filtersByColumn.computeIfAbsent(column, _ -> new HashSet<>()).add(filter));
        });
    if (filtersByColumn.values().stream()
        .allMatch(own -> own.contains(Expressions.TRUE) || own.containsAll(filters.values()))) {
      return Split.NONE;
    }
    cachedUsedColumns = null;
    shared.setPlan(copiedPart);
    Map<SharedRead, SharedRead> replacements = new LinkedHashMap<>();
    for (List<SharedRead> reads : readsByColumns.values().stream().skip(1).toList()) {
      PlanCopy copy = PlanCopy.create(copiedPart, registry);
      SharedPlan source = new SharedPlan(shared.getName(), copy.plan());
      reads.forEach(
          read ->
              replacements.put(
                  read,
                  new SharedRead(source, copy.mapColumns(read.sourceColumns()), read.columns())));
    }
    return new Split(replacements, commonParts);
  }

  private static void guardAggregate(
      SharedPlan shared, Map<SharedRead, Expression> filters, Set<ColumnReference> usedColumns) {
    List<SharedAggregateGuards.Reader> readers = new ArrayList<>();
    filters.forEach(
        (read, filter) ->
            readers.add(
                new SharedAggregateGuards.Reader(
                    filter, List.copyOf(listSourceColumns(read, usedColumns)))));
    shared.setPlan(SharedAggregateGuards.addGuards(shared.getPlan(), readers));
  }

  private static List<ColumnReference> listSourceColumns(
      SharedRead read, Set<ColumnReference> usedColumns) {
    return Lists.select(
        read.sourceColumns(), Lists.findIndexes(read.columns(), usedColumns::contains));
  }

  /** Returns {@code plan} with a read of a new one of {@code parts} for each unrepeatable part. */
  private static LogicalNode shareUnrepeatableParts(
      LogicalNode plan, String name, List<SharedPlan> parts) {
    if (Plans.isRepeatable(plan)) {
      return plan.mapInputs(input -> shareUnrepeatableParts(input, name, parts));
    }
    if (!(plan instanceof Project project)) {
      return createRead(plan, name, parts);
    }
    List<Assignment> calls =
        Lists.filter(project.assignments(), item -> Expressions.isVolatile(item.expression()));
    return new Project(
        createRead(Plans.addColumns(project.input(), calls), name, parts),
        Lists.map(
            project.assignments(),
            item -> calls.contains(item) ? new Assignment(item.column(), item.column()) : item));
  }

  private static SharedRead createRead(LogicalNode plan, String name, List<SharedPlan> parts) {
    parts.add(new SharedPlan(name, plan));
    return new SharedRead(parts.getLast(), plan.getColumns(), plan.getColumns());
  }

  /** Returns the columns of all shared reads that remain after pruning. */
  private static Set<ColumnReference> findUsedColumns(List<QueryOutput> outputs) {
    List<SharedPlan> sharedPlans = Plans.listSharedPlans(Lists.map(outputs, QueryOutput::plan));
    Map<SharedPlan, LogicalNode> originals =
        Lists.zipToMap(sharedPlans, Lists.map(sharedPlans, SharedPlan::getPlan));
    List<LogicalNode> pruned = Lists.map(ColumnPruner.pruneOutputs(outputs), QueryOutput::plan);
    List<SharedRead> reads =
        Lists.flatMap(
            Lists.concat(pruned, Lists.map(Plans.listSharedPlans(pruned), SharedPlan::getPlan)),
            Plans::listSharedReads);
    originals.forEach(SharedPlan::setPlan);
    return Set.copyOf(Lists.flatMap(reads, SharedRead::columns));
  }

  /**
   * Returns the columns whose computation can fail, also in shared plans other than {@code
   * commonParts}.
   */
  static Set<ColumnReference> findFallibleColumns(LogicalNode plan, List<SharedPlan> commonParts) {
    Set<ColumnReference> columns = new HashSet<>();
    List<LogicalNode> readersFirst = new ArrayList<>(List.of(plan));
    List<LogicalNode> otherReads =
        List.copyOf(
            Lists.filter(
                Plans.listSharedReads(plan), read -> !commonParts.contains(read.source())));
    Plans.listSharedPlans(otherReads).forEach(shared -> readersFirst.add(shared.getPlan()));
    for (LogicalNode node : Lists.flatMap(readersFirst, Plans::listNodes).reversed()) {
      List<ColumnReference> defined = node.getDefinedColumns();
      List<List<? extends Expression>> sources = listSources(node);
      columns.addAll(
          Lists.select(
              defined,
              Lists.findIndexes(
                  sources,
                  values ->
                      values.stream()
                          .anyMatch(
                              value ->
                                  Fallibility.canFail(value)
                                      || Expressions.usesAny(value, columns)))));
    }
    return columns;
  }

  /** Returns, for each column that {@code node} defines, the values that it is computed from. */
  private static List<List<? extends Expression>> listSources(LogicalNode node) {
    return switch (node) {
      case Project project ->
          Lists.map(
              Lists.filter(project.assignments(), item -> !item.isIdentity()),
              item -> List.of(item.expression()));
      case Aggregate aggregate -> Lists.map(aggregate.aggregations(), Aggregation::getInputColumns);
      case SharedRead read -> Lists.map(read.sourceColumns(), List::of);
      case Union union ->
          Lists.map(
              Lists.findIndexes(union.columns(), _ -> true),
              i -> Lists.map(union.inputColumns(), sources -> sources.get(i)));
      default -> Collections.nCopies(node.getDefinedColumns().size(), node.getExpressions());
    };
  }
}
