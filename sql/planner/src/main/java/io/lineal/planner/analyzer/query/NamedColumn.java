package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.parser.Frame;
import org.jspecify.annotations.Nullable;

/**
 * A column as the script refers to it.
 *
 * @param qualifier the name or alias of its relation
 * @param qualifiedOnly whether USING has replaced it for unqualified references
 * @param planIds its further qualifiers in a DataFrame plan
 */
public record NamedColumn(
    @Nullable String qualifier,
    String name,
    ColumnReference column,
    boolean qualifiedOnly,
    PlanIds planIds) {
  public NamedColumn(@Nullable String qualifier, String name, ColumnReference column) {
    this(qualifier, name, column, false, PlanIds.NONE);
  }

  NamedColumn restrictToQualified() {
    return new NamedColumn(qualifier, name, column, true, planIds);
  }

  NamedColumn withQualifier(@Nullable String newQualifier) {
    return new NamedColumn(newQualifier, name, column, qualifiedOnly, planIds);
  }

  public NamedColumn withColumn(ColumnReference newColumn) {
    return new NamedColumn(qualifier, name, newColumn, qualifiedOnly, planIds);
  }

  /** Returns the column as a select list emits it when it has written {@code spelling}. */
  public NamedColumn spellAs(String spelling) {
    return new NamedColumn(qualifier, spelling, column, false, planIds);
  }

  public NamedColumn withPlanIds(PlanIds newPlanIds) {
    return new NamedColumn(qualifier, name, column, qualifiedOnly, newPlanIds);
  }

  boolean isVisibleWith(@Nullable String referenceQualifier) {
    return referenceQualifier == null
        ? !qualifiedOnly
        : referenceQualifier.equalsIgnoreCase(qualifier)
            || (Frame.isStepId(referenceQualifier) && planIds.contains(referenceQualifier));
  }
}
