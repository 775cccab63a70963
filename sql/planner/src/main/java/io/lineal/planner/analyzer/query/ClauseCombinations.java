package io.lineal.planner.analyzer.query;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.expression.Expression;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.parser.SqlErrors;
import java.util.List;
import org.apache.calcite.sql.SqlSelect;

/**
 * Refuses the aggregations whose clauses Spark evaluates in an exceptional order. Following that
 * order would break the SQL standard, and not following it would change a result silently.
 */
record ClauseCombinations(
    SqlSelect select, SelectList selectList, Grouping grouping, PlanBuilder builder) {
  void checkClauses(Expression having, Expression qualify, List<Expression> sortKeys) {
    if (builder.usesWindow(having)) {
      throw SqlErrors.createInvalid(
          select, "A window function is not allowed in HAVING; use QUALIFY");
    }
    boolean hasWindow = selectList.getExpressions().stream().anyMatch(builder::usesWindow);
    List<Expression> lateExpressions = Lists.append(sortKeys, qualify);
    // Spark runs them before or after HAVING, depending on how many steps its analysis takes.
    if (select.getHaving() != null && hasWindow && GroupingSets.isUsedBy(select.getGroup())) {
      refuse("HAVING beside both a window function and ROLLUP, CUBE or GROUPING SETS");
    }
    // The window functions of the select list run before its generator, and the others after it.
    if (selectList.hasGenerator()
        && hasWindow
        && (builder.usesGenerator(having)
            || lateExpressions.stream().anyMatch(builder::usesWindow))) {
      refuse(
          "An aggregation with a generator and a window function, and a generated column in HAVING or another window function in QUALIFY or ORDER BY,");
    }
    if (selectList.hasGenerator()
        && builder.hasPart(having, part -> grouping.isDerivedKey(part) || isConstantKey(part))) {
      refuse(
          "In HAVING beside a generator, a key of grouping sets that is constant or that other keys can compute");
    }
    // Spark aggregates the NULL of an omitted key here, but the input values elsewhere.
    if (lateExpressions.stream()
        .anyMatch(value -> builder.hasPart(value, grouping::isAggregateOfKey))) {
      refuse(
          "In ORDER BY or QUALIFY, an aggregate of a key of grouping sets, unless its alias is used,");
    }
    // Spark computes it from the other keys here, but reads the key's own column elsewhere.

    if (lateExpressions.stream()
        .anyMatch(value -> builder.hasPart(value, grouping::isDerivedKey))) {
      refuse(
          "In ORDER BY or QUALIFY, a key of grouping sets that other keys can compute, unless its alias is used,");
    }
  }

  /** A constant key has a column of its own only if a grouping set can omit it. */
  private boolean isConstantKey(Expression value) {
    return value instanceof Expression.ColumnReference
        && grouping.isKey(value)
        && builder.findSourceColumns(value).isEmpty();
  }

  private void refuse(String combination) {
    throw SqlErrors.create(
        ErrorCode.SQL_UNSUPPORTED,
        SqlErrors.getPosition(select),
        combination + " is not supported; move the aggregation to a subquery");
  }
}
