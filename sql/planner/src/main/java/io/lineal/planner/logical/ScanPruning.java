package io.lineal.planner.logical;

import io.lineal.core.expression.Expression;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Turns the filters of a scan into the predicate by which its table omits files. */
public final class ScanPruning {
  private ScanPruning() {}

  /** {@code filters} refer to the fields of the table's schema. Returns null if none can prune. */
  public static @Nullable Expression createPredicate(List<Expression> filters, ZoneId zone) {
    List<Expression> pruning =
        Lists.filter(
            Lists.map(filters, Fallibility::unwrapPrefilter),
            filter -> !Expressions.isVolatile(filter));
    return pruning.isEmpty()
        ? null
        : new PruningRanges(zone).addRanges(Expressions.combineConjuncts(pruning));
  }
}
