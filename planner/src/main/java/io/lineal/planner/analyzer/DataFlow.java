package io.lineal.planner.analyzer;

import com.google.common.collect.Sets;
import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.Aggregation;
import io.lineal.planner.logical.EquiCondition;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.JoinKind;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Finds out which changes of which tables can take rows or values away from an analyzed plan. */
final class DataFlow {
  enum Use {
    /** The result needs the table's rows, so a removal can reduce it. */
    ROWS,
    /** The result excludes the table's keys, so an addition can reduce it. */
    EXCLUDED_KEYS,
    /** A value from the table selects the result's rows, so any change can reduce it. */
    CONDITION,
    /** The table decides what a value counts or matches, so any change can alter that value. */
    VALUE_CONDITION,
    /** The result has the table's count or bounds, and the same rows after any change. */
    STATISTIC
  }

  /** A use of the table {@code key} after the statement {@code writeIndex}, or -1 as stored. */
  record Read(String key, int writeIndex, Use use) {}

  /** The reads that decide which rows a relation has, and further ones for each column's values. */
  record Reads(Set<Read> rows, List<Set<Read>> columns) {}

  /** The content of a table that the script writes. */
  record Content(List<ColumnReference> columns, Reads reads) {}

  private final Function<LogicalNode, @Nullable Content> contentLookup;
  private final IdentityHashMap<LogicalNode, Set<Read>> readsByPlan = new IdentityHashMap<>();
  private final Map<ColumnReference, Set<Read>> readsByColumn = new HashMap<>();

  /** The reads of IN, EXISTS and their negations, where one is a whole conjunct. */
  private final Map<Expression, Set<Read>> readsByConjunct = new HashMap<>();

  DataFlow(Function<LogicalNode, @Nullable Content> contentLookup) {
    this.contentLookup = contentLookup;
  }

  Reads findReads(Relation relation) {
    Set<Read> rows = visitPlan(relation.plan());
    return new Reads(
        rows, Lists.map(relation.getColumns(), column -> findValueReads(List.of(column))));
  }

  private Set<Read> visitPlan(LogicalNode plan) {
    Set<Read> rows = readsByPlan.get(plan);
    if (rows == null) {
      Content content = contentLookup.apply(plan);
      rows = content == null ? visitOperator(plan) : visitContent(content);
      readsByPlan.put(plan, rows);
    }
    return rows;
  }

  private Set<Read> visitContent(Content content) {
    for (int i = 0; i < content.columns().size(); i++) {
      addValueReads(List.of(content.columns().get(i)), content.reads().columns().get(i));
    }
    return content.reads().rows();
  }

  private Set<Read> visitOperator(LogicalNode plan) {
    Set<Read> rows = new HashSet<>();
    for (LogicalNode input : plan.getInputs()) {
      rows.addAll(visitPlan(input));
    }
    switch (plan) {
      case LogicalNode.Scan scan -> rows.add(new Read(scan.name(), -1, Use.ROWS));
      case LogicalNode.SharedRead read -> {
        rows.addAll(visitPlan(read.source().getPlan()));
        copyValueReads(read.sourceColumns(), read.columns());
      }
      case LogicalNode.Project project ->
          project
              .assignments()
              .forEach(item -> copyValueReads(List.of(item.expression()), List.of(item.column())));
      case LogicalNode.Union union ->
          union.inputColumns().forEach(columns -> copyValueReads(columns, union.columns()));
      case LogicalNode.Expand expand ->
          expand.projections().forEach(values -> copyValueReads(values, expand.columns()));
      case LogicalNode.Filter filter -> rows.addAll(findConditionReads(filter.conjuncts()));
      case LogicalNode.Explode explode -> rows.addAll(findConditionReads(List.of(explode.array())));
      case LogicalNode.Limit _, LogicalNode.TopN _ -> {
        rows.addAll(mapUses(rows, _ -> Use.CONDITION));
        rows.addAll(findConditionReads(plan.getColumns()));
      }
      case LogicalNode.Join join -> {
        return visitJoin(join);
      }
      case LogicalNode.Aggregate aggregate -> {
        return visitAggregate(aggregate, rows);
      }
      default -> {
        addValueReads(plan.getDefinedColumns(), rows);
        addValueReads(plan.getDefinedColumns(), findValueReads(plan.getExpressions()));
      }
    }
    return rows;
  }

  private Set<Read> visitJoin(LogicalNode.Join join) {
    Set<Read> rows = new HashSet<>(visitPlan(join.left()));
    Set<Read> matches = findConditionReads(join.getExpressions());
    matches.addAll(visitPlan(join.right()));
    boolean comparesKeys = EquiCondition.findAll(join).size() >= join.conditions().size();
    Set<Read> mismatches =
        mapUses(
            matches, use -> comparesKeys && use == Use.ROWS ? Use.EXCLUDED_KEYS : Use.CONDITION);
    Set<Read> optionalMatches = Sets.union(matches, mapUses(matches, _ -> Use.VALUE_CONDITION));
    switch (join.kind()) {
      case INNER, SEMI -> rows.addAll(matches);
      case ANTI -> rows.addAll(mismatches);
      case LEFT, SINGLE, FULL -> {
        addValueReads(join.right().getColumns(), optionalMatches);
        if (join.kind() == JoinKind.FULL) {
          rows.addAll(matches);
          addValueReads(join.left().getColumns(), rows);
        }
      }
      case MARK -> {
        ColumnReference mark = Objects.requireNonNull(join.mark());
        addValueReads(List.of(mark), optionalMatches);
        readsByConjunct.put(mark, matches);
        readsByConjunct.put(Expressions.createPredicate("not", mark), mismatches);
      }
    }
    return rows;
  }

  private Set<Read> visitAggregate(LogicalNode.Aggregate aggregate, Set<Read> rows) {
    List<String> names = Lists.map(aggregate.aggregations(), item -> item.signature().name());
    // A minimum without a maximum is the head of a queue, and so one of its rows.
    boolean isStatistic =
        aggregate.keys().isEmpty()
            && (names.contains("max") ? Set.of("count", "min", "max") : Set.of("count"))
                .containsAll(names);
    rows.addAll(findValueReads(aggregate.keys()));
    for (Aggregation aggregation : aggregate.aggregations()) {
      Set<Read> reads = findValueReads(aggregation.arguments());
      reads.addAll(rows);
      if (aggregation.filter() != null) {
        reads.addAll(findConditionReads(List.of(aggregation.filter())));
      }
      addValueReads(
          List.of(aggregation.column()),
          isStatistic
              ? mapUses(
                  reads,
                  use ->
                      use == Use.ROWS || use == Use.STATISTIC ? Use.STATISTIC : Use.VALUE_CONDITION)
              : reads);
    }
    return isStatistic ? Set.of() : rows;
  }

  private Set<Read> findConditionReads(List<? extends Expression> conjuncts) {
    Set<Read> reads = new HashSet<>();
    for (Expression conjunct : conjuncts) {
      Set<Read> subqueryReads = readsByConjunct.get(conjunct);
      reads.addAll(
          subqueryReads != null
              ? subqueryReads
              : mapUses(findValueReads(List.of(conjunct)), _ -> Use.CONDITION));
    }
    return reads;
  }

  private Set<Read> findValueReads(Collection<? extends Expression> values) {
    Set<Read> reads = new HashSet<>();
    Expressions.getColumns(values)
        .forEach(column -> reads.addAll(readsByColumn.getOrDefault(column, Set.of())));
    return reads;
  }

  private void copyValueReads(List<? extends Expression> values, List<ColumnReference> columns) {
    for (int i = 0; i < columns.size(); i++) {
      addValueReads(List.of(columns.get(i)), findValueReads(List.of(values.get(i))));
    }
  }

  private void addValueReads(List<ColumnReference> columns, Set<Read> reads) {
    if (!reads.isEmpty()) {
      columns.forEach(
          column -> readsByColumn.computeIfAbsent(column, _ -> new HashSet<>()).addAll(reads));
    }
  }

  static Set<Read> mapUses(Set<Read> reads, UnaryOperator<Use> mapping) {
    return reads.stream()
        .map(read -> new Read(read.key(), read.writeIndex(), mapping.apply(read.use())))
        .collect(Collectors.toSet());
  }
}
