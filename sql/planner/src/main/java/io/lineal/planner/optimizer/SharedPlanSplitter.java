package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.plan.PythonFunction;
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
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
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
   * @param isFinal false if the original and the copies may need further splits
   */
  record Split(
      Map<SharedRead, SharedRead> replacements, List<SharedPlan> commonParts, boolean isFinal) {
    static final Split NONE = new Split(Map.of(), List.of(), true);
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
    SharedPlan.Clauses clauses = shared.getWrite() == null ? null : shared.getWrite().clauses();
    // If a statement adds all its changed rows, its readers together reject none.
    if (Set.copyOf(filters.values()).size() < 2 || (clauses != null && clauses.addsEveryRow())) {
      return Split.NONE;
    }
    Split split = splitByCalls(shared, filters, outputs);
    return split.isFinal() ? splitByColumns(shared, filters, outputs) : split;
  }

  /**
   * Groups the readers by the user functions' calls that they need. A call that only one group
   * needs stays in the copied part, and is still evaluated once: pruning removes its other copies.
   */
  private Split splitByCalls(
      SharedPlan shared, Map<SharedRead, Expression> filters, List<QueryOutput> outputs) {
    if (findMovableCalls(shared.getPlan()).isEmpty()) {
      return Split.NONE;
    }
    Map<Set<ColumnReference>, List<SharedRead>> readsByCalls =
        groupReads(
            filters,
            outputs,
            columns -> findMovableCalls(ColumnPruner.prunePlan(shared.getPlan(), columns)));
    List<ColumnReference> neededCalls = Lists.flatMap(readsByCalls.keySet(), List::copyOf);
    Set<ColumnReference> copiedCalls = findMovableCalls(shared.getPlan());
    copiedCalls.removeIf(call -> Collections.frequency(neededCalls, call) > 1);
    List<SharedPlan> commonParts = new ArrayList<>();
    LogicalNode copiedPart =
        shareUnrepeatableParts(shared.getPlan(), shared.getName(), copiedCalls, commonParts);
    return computesRejectedRows(findMovableCalls(copiedPart), readsByCalls, filters)
        ? new Split(copyPlan(shared, copiedPart, readsByCalls.values()), commonParts, false)
        : Split.NONE;
  }

  private Split splitByColumns(
      SharedPlan shared, Map<SharedRead, Expression> filters, List<QueryOutput> outputs) {
    if (Plans.listNodes(shared.getPlan()).stream().anyMatch(SharedAggregateGuards::needsGuards)) {
      guardAggregate(shared, filters, findUsedColumns(outputs));
      cachedUsedColumns = null;
    }
    List<SharedPlan> commonParts = new ArrayList<>();
    LogicalNode copiedPart =
        shareUnrepeatableParts(shared.getPlan(), shared.getName(), Set.of(), commonParts);
    Set<ColumnReference> fallibleColumns = findFallibleColumns(copiedPart, commonParts);
    if (fallibleColumns.isEmpty()) {
      return Split.NONE;
    }
    Map<Set<ColumnReference>, List<SharedRead>> readsByColumns =
        groupReads(
            filters,
            outputs,
            columns -> Set.copyOf(Lists.filter(columns, fallibleColumns::contains)));
    return computesRejectedRows(fallibleColumns, readsByColumns, filters)
        ? new Split(copyPlan(shared, copiedPart, readsByColumns.values()), commonParts, true)
        : Split.NONE;
  }

  /** {@code keyFunction} gets the columns of the shared plan that one reader uses. */
  private Map<Set<ColumnReference>, List<SharedRead>> groupReads(
      Map<SharedRead, Expression> filters,
      List<QueryOutput> outputs,
      UnaryOperator<Set<ColumnReference>> keyFunction) {
    if (cachedUsedColumns == null) {
      cachedUsedColumns = findUsedColumns(outputs);
    }
    Map<Set<ColumnReference>, List<SharedRead>> groups = new LinkedHashMap<>();
    for (SharedRead read : filters.keySet()) {
      Set<ColumnReference> columns = Set.copyOf(listSourceColumns(read, cachedUsedColumns));
      groups.computeIfAbsent(keyFunction.apply(columns), _ -> new ArrayList<>()).add(read);
    }
    return groups;
  }

  /** Returns whether the readers of one of {@code columns} may all reject another reader's row. */
  private static boolean computesRejectedRows(
      Set<ColumnReference> columns,
      Map<Set<ColumnReference>, List<SharedRead>> readsByColumns,
      Map<SharedRead, Expression> filters) {
    Map<ColumnReference, Set<Expression>> filtersByColumn = new HashMap<>();
    readsByColumns.forEach(
        (group, reads) -> {
          for (ColumnReference column : Lists.filter(group, columns::contains)) {
            filtersByColumn
                .computeIfAbsent(column, _ -> new HashSet<>())
                .addAll(Lists.map(reads, filters::get));
          }
        });
    return !filtersByColumn.values().stream()
        .allMatch(own -> own.contains(Expressions.TRUE) || own.containsAll(filters.values()));
  }

  /** Gives {@code copiedPart} to the first group, and returns the others' reads of its copies. */
  private Map<SharedRead, SharedRead> copyPlan(
      SharedPlan shared, LogicalNode copiedPart, Collection<List<SharedRead>> groups) {
    cachedUsedColumns = null;
    shared.setPlan(copiedPart);
    Map<SharedRead, SharedRead> replacements = new LinkedHashMap<>();
    for (List<SharedRead> reads : groups.stream().skip(1).toList()) {
      PlanCopy copy = PlanCopy.create(copiedPart, registry);
      SharedPlan source = new SharedPlan(shared.getName(), copy.plan());
      reads.forEach(
          read ->
              replacements.put(
                  read,
                  new SharedRead(source, copy.mapColumns(read.sourceColumns()), read.columns())));
    }
    return replacements;
  }

  /** Returns the projected columns that call a user function, and nothing else that is volatile. */
  private static Set<ColumnReference> findMovableCalls(LogicalNode plan) {
    Set<ColumnReference> columns = new HashSet<>();
    for (LogicalNode node : Plans.listNodes(plan)) {
      if (node instanceof Project project) {
        for (Assignment item : project.assignments()) {
          if (Expressions.isVolatile(item.expression())
              && !PythonFunction.hasImmovableCall(item.expression())) {
            columns.add(item.column());
          }
        }
      }
    }
    return columns;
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

  /**
   * Returns {@code plan} with a read of a new one of {@code parts} for each unrepeatable part,
   * other than the projections of {@code copiedCalls}.
   */
  private static LogicalNode shareUnrepeatableParts(
      LogicalNode plan, String name, Set<ColumnReference> copiedCalls, List<SharedPlan> parts) {
    UnaryOperator<LogicalNode> shareInput =
        input -> shareUnrepeatableParts(input, name, copiedCalls, parts);
    if (!(plan instanceof Project project)) {
      return Plans.isRepeatable(plan) ? plan.mapInputs(shareInput) : createRead(plan, name, parts);
    }
    List<Assignment> calls =
        Lists.filter(
            project.assignments(),
            item ->
                Expressions.isVolatile(item.expression()) && !copiedCalls.contains(item.column()));
    if (calls.isEmpty()) {
      return plan.mapInputs(shareInput);
    }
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
