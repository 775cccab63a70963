package io.lineal.planner.optimizer;

import io.lineal.core.plan.Expression;
import io.lineal.planner.logical.Expressions;
import io.lineal.planner.logical.Lists;
import io.lineal.planner.logical.LogicalNode;
import io.lineal.planner.logical.LogicalNode.Filter;
import io.lineal.planner.logical.LogicalNode.SharedRead;
import io.lineal.planner.logical.Plans;
import io.lineal.planner.logical.SharedPlan;
import java.util.ArrayList;
import java.util.List;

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
    List<LogicalNode> plans =
        Lists.concat(roots, Lists.map(Plans.listSharedPlans(roots), SharedPlan::getPlan));
    List<Expression> disjuncts = new ArrayList<>();
    int readCount = 0;
    for (LogicalNode node : Lists.flatMap(plans, Plans::listNodes)) {
      if (node instanceof SharedRead read && read.source().equals(shared)) {
        readCount++;
      } else if (node instanceof Filter filter
          && filter.input() instanceof SharedRead read
          && read.source().equals(shared)
          && !Plans.hasVolatileCall(filter)) {
        disjuncts.add(
            Expressions.substituteColumns(
                Expressions.combineConjuncts(filter.conjuncts()),
                Lists.zipToMap(read.columns(), read.sourceColumns())));
      }
    }
    List<Expression> distinct = Lists.removeDuplicates(disjuncts);
    return disjuncts.size() < readCount || distinct.size() > MAX_DISJUNCT_COUNT
        ? Expressions.TRUE
        : Expressions.combineDisjuncts(distinct);
  }
}
