package io.lineal.planner.analyzer;

import io.lineal.core.plan.Expression;
import io.lineal.core.plan.Expression.ColumnReference;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.apache.calcite.sql.SqlNode;
import org.jspecify.annotations.Nullable;

/**
 * What an expression may contain, by its position in the query.
 *
 * @param aggregations collects the aggregate calls; null where none is allowed
 * @param windows the named windows; null where no window function is allowed
 */
record Clause(
    String name,
    @Nullable Grouping aggregations,
    @Nullable List<SqlNode> windows,
    Aliases aliases) {
  /** Resolves a name against the select list. */
  interface Aliases {
    /** Returns the meaning of {@code name}, given the input column that has this name, if any. */
    @Nullable Expression resolveName(
        String name, Supplier<Optional<ColumnReference>> inputColumn, SqlNode node);
  }

  static final Aliases INPUT_ONLY = (_, inputColumn, _) -> inputColumn.get().orElse(null);

  static Clause createPlain(String name) {
    return new Clause(name, null, null, INPUT_ONLY);
  }
}
