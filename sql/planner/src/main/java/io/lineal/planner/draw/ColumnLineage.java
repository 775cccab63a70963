package io.lineal.planner.draw;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ImmutableSortedSet;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.graph.Traverser;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.expression.Expression.Literal;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.Plans;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;

/**
 * Finds the columns that a script reads, and numbers their values across statements. Copies, scans
 * of one table column and equal expressions have the same value number. A column of a union has the
 * numbers of all its inputs, and a constant has none.
 */
final class ColumnLineage {
  private record TableColumn(String tableName, String columnName) {}

  private final ListMultimap<ColumnReference, ColumnReference> sources = ArrayListMultimap.create();
  private final Map<Object, Integer> numbersByDefinition = new HashMap<>();
  private final Map<ColumnReference, SortedSet<Integer>> numbersByColumn = new HashMap<>();
  private final ListMultimap<ColumnReference, ColumnReference> equatedColumns =
      ArrayListMultimap.create();
  private final Set<ColumnReference> conditionColumns = new HashSet<>();
  private final Set<ColumnReference> readColumns;
  private final ColumnRegistry registry;

  /** The output columns, and each column once for each operator that does more than project it. */
  private final Multiset<ColumnReference> roots;

  /** Each of {@code nodes} must follow the nodes that it reads. */
  ColumnLineage(
      List<LogicalNode> nodes, List<ColumnReference> outputColumns, ColumnRegistry registry) {
    this.registry = registry;
    roots = LinkedHashMultiset.create(outputColumns);
    for (LogicalNode node : nodes) {
      switch (node) {
        case Scan scan -> {
          for (ColumnReference column : scan.columns()) {
            numbersByColumn.put(
                column, numberDefinition(new TableColumn(scan.name(), registry.getName(column))));
          }
        }
        case Project project -> project.getDefinitions().forEach(this::addAssignment);
        case SharedRead read ->
            Lists.zipToMap(read.columns(), read.sourceColumns()).forEach(this::addAssignment);
        case Union union -> {
          union.inputColumns().forEach(this::addHiddenEquals);
          addAlternatives(union.columns(), union.inputColumns());
        }
        case Expand expand -> addAlternatives(expand.columns(), expand.projections());
        case Aggregate aggregate -> addHiddenEquals(aggregate.keys());
        case Filter _, Join _ -> addConditions(node);
        default -> {}
      }
      roots.addAll(findExaminedColumns(node));
    }
    readColumns = findTransitiveSources(roots);
  }

  void addAssignment(ColumnReference column, Expression value) {
    Set<ColumnReference> inputs = Expressions.getColumns(List.of(value));
    if (value instanceof ColumnReference || value instanceof Literal) {
      addCopy(column, inputs);
      return;
    }
    sources.putAll(column, inputs);
    Map<ColumnReference, Expression> numberedInputs = new HashMap<>();
    for (ColumnReference input : inputs) {
      SortedSet<Integer> numbers = getValueNumbers(input);
      if (!numbers.isEmpty()) {
        numberedInputs.put(input, new ColumnReference(-1 - numbers.getFirst(), input.type()));
      }
    }
    numbersByColumn.put(
        column, numberDefinition(Expressions.substituteColumns(value, numberedInputs)));
  }

  SortedSet<Integer> getValueNumbers(ColumnReference column) {
    return numbersByColumn.computeIfAbsent(column, this::numberDefinition);
  }

  /** Returns whether a filter or join reads {@code column} or one of its sources. */
  boolean isCompared(ColumnReference column) {
    return !Collections.disjoint(conditionColumns, findTransitiveSources(List.of(column)));
  }

  /** Returns the tables that have a column with one of {@code valueNumbers}. */
  List<String> findTableNames(Set<Integer> valueNumbers) {
    return numbersByDefinition.entrySet().stream()
        .filter(
            entry ->
                entry.getKey() instanceof TableColumn && valueNumbers.contains(entry.getValue()))
        .map(entry -> ((TableColumn) entry.getKey()).tableName())
        .toList();
  }

  /** Like {@link #findValues}, for those columns of {@code plan} that the script reads. */
  List<Integer> findReadValues(LogicalNode plan) {
    return findValues(Lists.filter(plan.getColumns(), readColumns::contains));
  }

  /** Returns the numbers of {@code columns} and their sources, in the default order of tie keys. */
  List<Integer> findValues(List<ColumnReference> columns) {
    return findTransitiveSources(columns).stream()
        .filter(column -> !registry.getName(column).equals(ColumnRegistry.ROW_KEY_NAME))
        .sorted(Comparator.comparing(column -> column.type().getLayout()))
        .flatMap(column -> getValueNumbers(column).stream())
        .distinct()
        .toList();
  }

  /** Returns the columns of {@code plan} that the script reads outside of it. */
  List<ColumnReference> findColumnsReadAbove(LogicalNode plan) {
    Multiset<ColumnReference> outerRoots = LinkedHashMultiset.create(roots);
    for (LogicalNode node : Plans.listNodes(plan)) {
      findExaminedColumns(node).forEach(outerRoots::remove);
    }
    return Lists.filter(plan.getColumns(), findTransitiveSources(outerRoots)::contains);
  }

  /** Returns {@code columns}, and then the columns from which projections compute them. */
  Set<ColumnReference> findTransitiveSources(Collection<ColumnReference> columns) {
    return Sets.newLinkedHashSet(
        Traverser.<ColumnReference>forGraph(sources::get).breadthFirst(columns));
  }

  private static Set<ColumnReference> findExaminedColumns(LogicalNode node) {
    return node instanceof Project || node instanceof SharedRead || node instanceof Union
        ? Set.of()
        : Expressions.getColumns(node.getExpressions());
  }

  private void addConditions(LogicalNode node) {
    conditionColumns.addAll(findTransitiveSources(findExaminedColumns(node)));
    for (Expression conjunct : Lists.flatMap(node.getExpressions(), Expressions::splitConjuncts)) {
      List<Expression> operands = Expressions.getArguments(conjunct);
      if ((Expressions.isCall(conjunct, "=") || Expressions.isCall(conjunct, "<=>"))
          && operands.getFirst() instanceof ColumnReference left
          && operands.getLast() instanceof ColumnReference right) {
        addEquality(node, left, right);
        addEquality(node, right, left);
      }
    }
  }

  /** A column that an outer join pads with NULL cannot stand for {@code other}. */
  private void addEquality(LogicalNode node, ColumnReference column, ColumnReference other) {
    if (!(node instanceof Join join)
        || join.kind() == JoinKind.INNER
        || (join.kind() != JoinKind.FULL && join.left().getColumns().contains(column))) {
      equatedColumns.put(column, other);
    }
  }

  /** Lets each of {@code keptColumns} stand for the equated columns that its operator hides. */
  private void addHiddenEquals(List<ColumnReference> keptColumns) {
    Set<Integer> keptValues = Set.copyOf(Lists.flatMap(keptColumns, this::getValueNumbers));
    for (ColumnReference column : keptColumns) {
      SortedSet<Integer> numbers = getValueNumbers(column);
      List<Integer> hiddenValues =
          findTransitiveSources(List.of(column)).stream()
              .filter(source -> getValueNumbers(source).equals(numbers))
              .flatMap(source -> equatedColumns.get(source).stream())
              .flatMap(other -> getValueNumbers(other).stream())
              .filter(number -> !keptValues.contains(number))
              .toList();
      numbersByColumn.put(column, ImmutableSortedSet.copyOf(Lists.concat(numbers, hiddenValues)));
    }
  }

  private void addAlternatives(
      List<ColumnReference> columns, List<? extends List<? extends Expression>> rows) {
    for (int i = 0; i < columns.size(); i++) {
      int index = i;
      List<Expression> values = Lists.map(rows, row -> row.get(index));
      addCopy(columns.get(i), Expressions.getColumns(values));
    }
  }

  private void addCopy(ColumnReference column, Collection<ColumnReference> inputs) {
    if (!inputs.contains(column)) {
      sources.putAll(column, inputs);
      numbersByColumn.put(
          column, ImmutableSortedSet.copyOf(Lists.flatMap(inputs, this::getValueNumbers)));
    }
  }

  private SortedSet<Integer> numberDefinition(Object definition) {
    return ImmutableSortedSet.of(
        numbersByDefinition.computeIfAbsent(definition, _ -> numbersByDefinition.size()));
  }
}
