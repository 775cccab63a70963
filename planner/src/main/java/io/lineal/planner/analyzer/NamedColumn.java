package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression.ColumnReference;
import org.jspecify.annotations.Nullable;

/**
 * A column as the script refers to it.
 *
 * @param qualifier the name or alias of its relation
 * @param qualifiedOnly whether USING has replaced it for unqualified references
 */
record NamedColumn(
    @Nullable String qualifier, String name, ColumnReference column, boolean qualifiedOnly) {
  NamedColumn(@Nullable String qualifier, String name, ColumnReference column) {
    this(qualifier, name, column, false);
  }

  boolean isVisibleWith(@Nullable String referenceQualifier) {
    return referenceQualifier == null
        ? !qualifiedOnly
        : referenceQualifier.equalsIgnoreCase(qualifier);
  }
}
