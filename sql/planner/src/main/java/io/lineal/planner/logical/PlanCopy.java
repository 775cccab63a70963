package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.Call;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode.Aggregate;
import io.lineal.planner.logical.LogicalNode.BroadcastHint;
import io.lineal.planner.logical.LogicalNode.Expand;
import io.lineal.planner.logical.LogicalNode.Explode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Join;
import io.lineal.planner.logical.LogicalNode.Limit;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Range;
import io.lineal.planner.logical.LogicalNode.Repartition;
import io.lineal.planner.logical.LogicalNode.Scan;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.LogicalNode.Sort;
import io.lineal.planner.logical.LogicalNode.TopN;
import io.lineal.planner.logical.LogicalNode.Union;
import io.lineal.planner.logical.LogicalNode.Values;
import io.lineal.planner.logical.LogicalNode.Window;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;

/**
 * A plan with new ids for all columns that it defines, so that it can appear beside the original.
 */
public record PlanCopy(LogicalNode plan, Map<ColumnReference, ColumnReference> columnMapping) {
  public static PlanCopy create(LogicalNode original, ColumnRegistry registry) {
    Map<ColumnReference, ColumnReference> mapping = new HashMap<>();
    for (LogicalNode node : Plans.listNodes(original)) {
      node.getDefinedColumns()
          .forEach(column -> mapping.computeIfAbsent(column, registry::createAlias));
    }
    return new PlanCopy(replaceColumns(original, mapping), mapping);
  }

  public List<ColumnReference> mapColumns(List<ColumnReference> originals) {
    return Lists.map(originals, column -> columnMapping.getOrDefault(column, column));
  }

  /** Replaces each definition and use of the keys of {@code mapping} in the whole plan. */
  public static LogicalNode replaceColumns(
      LogicalNode plan, Map<ColumnReference, ColumnReference> mapping) {
    return Plans.rewriteBottomUp(plan, node -> replaceInNode(node, mapping));
  }

  /** Replaces each definition and use of the keys of {@code mapping} in one node. */
  public static LogicalNode replaceInNode(
      LogicalNode original, Map<ColumnReference, ColumnReference> mapping) {
    UnaryOperator<ColumnReference> column = value -> mapping.getOrDefault(value, value);
    UnaryOperator<List<ColumnReference>> columns = values -> Lists.map(values, column);
    UnaryOperator<Expression> expression = value -> Expressions.substituteColumns(value, mapping);
    UnaryOperator<List<Expression>> expressions = values -> Lists.map(values, expression);
    UnaryOperator<List<Ordering>> orderings =
        values -> Lists.map(values, key -> key.mapColumn(column));
    return switch (original) {
      case Limit _, BroadcastHint _ -> original;
      case Scan node ->
          new Scan(node.name(), node.table(), node.fields(), columns.apply(node.columns()));
      case LogicalNode.RowLookup _, LogicalNode.ActiveRows _ ->
          throw new IllegalStateException("A lookup is added after the last rewrite that copies");
      case Values node ->
          new Values(Lists.map(node.rows(), expressions), columns.apply(node.columns()));
      case Range node ->
          new Range(
              node.start(),
              node.step(),
              node.rowCount(),
              node.taskCount(),
              column.apply(node.column()));
      case SharedRead node ->
          new SharedRead(node.source(), node.sourceColumns(), columns.apply(node.columns()));
      case LogicalNode.SourceRead node ->
          new LogicalNode.SourceRead(
              node.source(), node.sourceColumns(), columns.apply(node.columns()));
      case Filter node -> new Filter(node.input(), expressions.apply(node.conjuncts()));
      case Project node ->
          Plans.renameColumns(
              node.input(),
              expressions.apply(node.getExpressions()),
              columns.apply(node.getColumns()));
      case Aggregate node ->
          new Aggregate(
              node.input(),
              columns.apply(node.keys()),
              Lists.map(node.aggregations(), call -> call.mapColumns(column)));
      case Join node ->
          new Join(
              node.kind(),
              node.left(),
              node.right(),
              expressions.apply(node.conditions()),
              node.mark() == null ? null : column.apply(node.mark()),
              node.membership() == null ? null : (Call) expression.apply(node.membership()));
      case Window node ->
          new Window(
              node.input(),
              columns.apply(node.partitionKeys()),
              orderings.apply(node.orderings()),
              Lists.map(node.functions(), call -> call.mapColumns(column)));
      case TopN node ->
          new TopN(
              node.input(),
              columns.apply(node.partitionKeys()),
              orderings.apply(node.orderings()),
              node.limit(),
              column.apply(node.rowNumber()));
      case Sort node ->
          new Sort(
              node.input(), orderings.apply(node.orderings()), node.global(), node.splitsTies());
      case Union node ->
          new Union(
              node.inputs(),
              Lists.map(node.inputColumns(), columns),
              columns.apply(node.columns()));
      case Expand node ->
          new Expand(
              node.input(),
              Lists.map(node.projections(), expressions),
              columns.apply(node.columns()));
      case Explode node ->
          new Explode(
              node.input(),
              column.apply(node.array()),
              node.outer(),
              column.apply(node.index()),
              column.apply(node.element()));
      case LogicalNode.PythonMap node ->
          new LogicalNode.PythonMap(
              node.input(),
              columns.apply(node.keys()),
              node.groupOrderings() == null ? null : orderings.apply(node.groupOrderings()),
              (Call) expression.apply(node.call()),
              columns.apply(node.columns()));
      case Repartition node ->
          new Repartition(
              node.input(), columns.apply(node.keys()), node.partitionCount(), node.position());
    };
  }
}
