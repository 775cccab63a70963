package io.lineal.planner.statistics;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Says how a column is computed from the rows of a table, so that the {@link Pilot} can evaluate
 * it.
 *
 * @param value a repeatable expression over the fields of the table's schema
 */
public record SampledValue(Rows rows, Expression value) {
  /**
   * @param scanColumn the scan's first column, which tells two scans of a table apart
   * @param pruningFilters the conjuncts of the first filter, which select the files
   * @param filters all conjuncts that the rows have passed, over the fields of the table's schema
   */
  public record Rows(
      Catalog.Table table,
      ColumnReference scanColumn,
      List<Expression> pruningFilters,
      List<Expression> filters) {
    Rows addFilters(List<Expression> added) {
      return new Rows(
          table,
          scanColumn,
          filters.isEmpty() ? added : pruningFilters,
          Lists.concat(filters, added));
    }
  }

  /**
   * Returns null unless {@code expression} is repeatable, small, and reads columns of one scan
   * only.
   */
  static @Nullable SampledValue resolveValue(Expression expression, Estimate input) {
    Map<ColumnReference, Expression> values = new HashMap<>();
    Rows rows = null;
    for (ColumnReference column : Expressions.getColumns(expression)) {
      SampledValue source = input.getColumn(column).sampled();
      if (source == null
          || (rows != null && !rows.scanColumn().equals(source.rows().scanColumn()))) {
        return null;
      }
      rows = source.rows();
      values.put(column, source.value());
    }
    if (rows == null || Expressions.isVolatile(expression)) {
      return null;
    }
    Expression value = Expressions.substituteColumns(expression, values);
    return Expressions.isLarge(value) ? null : new SampledValue(rows, value);
  }
}
