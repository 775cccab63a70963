package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.ColumnRegistry;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;

/**
 * The result of a DataFrame step.
 *
 * @param dropped the columns that projections have removed, the latest first. As in Spark, a filter
 *     or sort can still read them
 */
public record FrameRows(Relation relation, List<List<NamedColumn>> dropped) {
  public FrameRows(Relation relation) {
    this(relation, List.of());
  }

  public LogicalNode getPlan() {
    return relation.plan();
  }

  public List<NamedColumn> getColumns() {
    return relation.getVisibleColumns();
  }

  public FrameRows withPlan(LogicalNode plan) {
    return new FrameRows(relation.withPlan(plan), dropped);
  }

  /** Replaces the visible columns by {@code columns} of {@code plan}, which extends this plan. */
  public FrameRows project(LogicalNode plan, List<NamedColumn> columns) {
    Set<NamedColumn> kept = new HashSet<>(columns);
    List<NamedColumn> removed = Lists.filter(getColumns(), column -> !kept.contains(column));
    List<NamedColumn> qualified = Lists.filter(relation.namedColumns(), NamedColumn::qualifiedOnly);

    return new FrameRows(
        new Relation(plan, Lists.concat(columns, qualified)),
        removed.isEmpty() ? dropped : Lists.concat(List.of(removed), dropped));
  }

  /** A key that USING has hidden is no column of the step. */
  public FrameRows addPlanId(String stepId) {
    int columnCount = getColumns().size();
    List<NamedColumn> columns = new ArrayList<>();
    int index = 0;
    for (NamedColumn column : relation.namedColumns()) {
      columns.add(
          column.qualifiedOnly()
              ? column
              : column.withPlanIds(
                  column.planIds().add(new PlanIds.Output(stepId, index++, columnCount))));
    }
    return new FrameRows(new Relation(getPlan(), columns), dropped);
  }

  /** Creates an analyzer with a new plan builder. A dropped column is the last resort. */
  public ExpressionAnalyzer createAnalyzer(String clause, QueryContext context) {
    Scope outer = context.outer();
    for (List<NamedColumn> columns : dropped.reversed()) {
      outer = new Scope(columns, outer);
    }
    return new ExpressionAnalyzer(
        context,
        new Scope(relation.namedColumns(), outer),
        new PlanBuilder(getPlan(), context),
        Clause.createPlain(clause));
  }

  /** Returns all columns that a name can denote. */
  public Relation listReachableColumns() {
    List<ColumnReference> columns =
        Lists.removeDuplicates(
            Lists.map(
                Lists.concat(relation.namedColumns(), Lists.flatMap(dropped, level -> level)),
                NamedColumn::column));
    return new Relation(getPlan(), Lists.map(columns, column -> new NamedColumn(null, "", column)));
  }

  /** Returns the same names for a new read of {@code shared}, which holds these rows. */
  public FrameRows createRead(SharedRelation shared, ColumnRegistry registry) {
    Relation read = shared.createRead(registry);
    Map<ColumnReference, ColumnReference> aliases =
        Lists.zipToMap(shared.columns(), read.getColumns());
    Function<List<NamedColumn>, List<NamedColumn>> renaming =
        columns ->
            Lists.map(
                columns,
                named -> named.withColumn(Objects.requireNonNull(aliases.get(named.column()))));
    return new FrameRows(
        new Relation(read.plan(), renaming.apply(relation.namedColumns())),
        Lists.map(dropped, renaming));
  }
}
