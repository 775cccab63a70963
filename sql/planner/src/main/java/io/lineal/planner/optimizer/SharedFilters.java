package io.lineal.planner.optimizer;

import io.lineal.core.expression.Expression;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Derives a filter for a shared plan from its readers, so that it stores no row that all reject.
 */
final class SharedFilters {
  private static final int MAX_DISJUNCT_COUNT = 16;

  private SharedFilters() {}

  /**
   * Returns the disjunction of the filters directly above the reads of {@code shared} in {@code
   * roots}.
   */
  static Expression deriveFilter(SharedPlan shared, List<LogicalNode> roots) {
    List<Expression> disjuncts = Lists.removeDuplicates(findFilters(shared, roots).values());
    // A long filter saves no time, but a column that can fail needs it.
    return disjuncts.contains(Expressions.TRUE)
            || (disjuncts.size() > MAX_DISJUNCT_COUNT
                && SharedPlanSplitter.findFallibleColumns(shared.getPlan(), List.of()).isEmpty())
        ? Expressions.TRUE
        : Expressions.combineDisjuncts(disjuncts);
  }

  /** Returns the filter directly above each read, over the columns of {@code shared}, or TRUE. */
  static Map<SharedRead, Expression> findFilters(SharedPlan shared, List<LogicalNode> roots) {
    List<LogicalNode> plans =
        Lists.concat(roots, Lists.map(Plans.listSharedPlans(roots), SharedPlan::getPlan));
    Map<SharedRead, Expression> filters = new LinkedHashMap<>();
    // Two equal reads can have different filters.
    Set<SharedRead> seenReads = new HashSet<>();
    for (LogicalNode node : Lists.flatMap(plans, Plans::listNodes)) {
      if (node instanceof SharedRead read && read.source().equals(shared)) {
        if (!seenReads.add(read) || !filters.containsKey(read)) {
          filters.put(read, Expressions.TRUE);
        }
      } else if (node instanceof Filter filter
          && filter.input() instanceof SharedRead read
          && read.source().equals(shared)
          && !Plans.hasVolatileCall(filter)) {
        filters.putIfAbsent(
            read,
            Expressions.substituteColumns(
                Expressions.combineConjuncts(filter.conjuncts()),
                Lists.zipToMap(read.columns(), read.sourceColumns())));
      }
    }
    return filters;
  }
}
