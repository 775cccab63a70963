package io.lineal.planner.analyzer.query;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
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
 * @param keyMatcher null where the text of a GROUP BY key has no special meaning
 */
public record Clause(
    String name,
    @Nullable Grouping aggregations,
    @Nullable List<SqlNode> windows,
    Aliases aliases,
    @Nullable GroupKeyMatcher keyMatcher) {
  /** Resolves a name against the select list. */
  interface Aliases {
    /** Returns the meaning of {@code name}, given the input column that has this name, if any. */
    @Nullable Expression resolveName(
        String name, Supplier<Optional<ColumnReference>> inputColumn, SqlNode node);
  }

  public static final Aliases INPUT_ONLY = (_, inputColumn, _) -> inputColumn.get().orElse(null);

  public Clause(
      String name,
      @Nullable Grouping aggregations,
      @Nullable List<SqlNode> windows,
      Aliases aliases) {
    this(name, aggregations, windows, aliases, null);
  }

  Clause withAliases(Aliases newAliases) {
    return new Clause(name, aggregations, windows, newAliases, keyMatcher);
  }

  Clause withKeyMatcher(@Nullable GroupKeyMatcher matcher) {
    return new Clause(name, aggregations, windows, aliases, matcher);
  }

  public static Clause createPlain(String name) {
    return new Clause(name, null, null, INPUT_ONLY);
  }
}
