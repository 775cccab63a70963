package io.lineal.planner.logical;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.Project;
import io.lineal.planner.logical.LogicalNode.Scan;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A scan with row ids and the deterministic filters and projections above it, in a form that a
 * second scan can repeat.
 *
 * @param conjuncts over the columns of {@code scan}, in the order of their evaluation
 * @param values each output column as an expression over the columns of {@code scan}
 */
public record TableRows(
    Scan scan, List<Expression> conjuncts, Map<ColumnReference, Expression> values) {
  /** Returns null unless {@code plan} has this form, with the scan that defines {@code rowId}. */
  public static @Nullable TableRows matchPlan(LogicalNode plan, ColumnReference rowId) {
    if (plan instanceof Scan scan && scan.columns().contains(rowId)) {
      return new TableRows(scan, List.of(), Lists.zipToMap(scan.columns(), scan.columns()));
    }
    TableRows input =
        (plan instanceof Filter || plan instanceof Project) && !Plans.hasVolatileCall(plan)
            ? matchPlan(plan.getInputs().getFirst(), rowId)
            : null;
    if (input == null) {
      return null;
    }
    // Substituting large values into each other would grow exponentially.
    if (input.values.values().stream().anyMatch(Expressions::isLarge)) {
      return null;
    }
    List<Expression> expressions = Lists.map(plan.getExpressions(), input::expandColumns);
    return plan instanceof Filter
        ? new TableRows(input.scan, Lists.concat(input.conjuncts, expressions), input.values)
        : new TableRows(
            input.scan, input.conjuncts, Lists.zipToMap(plan.getColumns(), expressions));
  }

  public ColumnReference getRowId() {
    return scan.columns().getLast();
  }

  /** Converts an expression over the output columns to one over the scanned columns. */
  public Expression expandColumns(Expression expression) {
    return Expressions.substituteColumns(expression, values);
  }

  /** Returns a scan of only the columns that {@code expressions} read. */
  public Scan pruneScan(List<Expression> expressions) {
    List<Integer> indexes =
        Lists.findIndexes(scan.columns(), Expressions.getColumns(expressions)::contains);
    return new Scan(
        scan.name(),
        scan.table(),
        Lists.select(scan.fields(), indexes),
        Lists.select(scan.columns(), indexes));
  }

  /** Returns {@code second}, another scan of the table, with all fields of {@code expressions}. */
  public Scan extendScan(Scan second, List<Expression> expressions, ColumnRegistry registry) {
    Map<Integer, ColumnReference> columns = Lists.zipToMap(second.fields(), second.columns());
    Scan needed = pruneScan(expressions);
    Lists.zipToMap(needed.fields(), needed.columns())
        .forEach(
            (field, column) -> columns.computeIfAbsent(field, _ -> registry.createAlias(column)));
    return new Scan(
        second.name(),
        second.table(),
        List.copyOf(columns.keySet()),
        List.copyOf(columns.values()));
  }

  /** Converts an expression over the scanned columns to one over the columns of {@code second}. */
  public Expression bindToScan(Expression expression, Scan second) {
    Scan needed = pruneScan(List.of(expression));
    return Expressions.substituteColumns(
        expression,
        Lists.zipToMap(
            needed.columns(),
            Lists.select(second.columns(), Lists.map(needed.fields(), second.fields()::indexOf))));
  }

  public LogicalNode createPlan() {
    return Plans.renameColumns(
        Plans.addFilter(scan, conjuncts),
        List.copyOf(values.values()),
        List.copyOf(values.keySet()));
  }
}
