package io.lineal.planner.draw;

import com.google.common.collect.Sets;
import io.lineal.core.expression.CallId;
import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.LogicalNode;
import java.util.Set;

/**
 * A plan whose rows each have a different key.
 *
 * @param keyColumn a BIGINT column of {@code plan} that is never NULL
 * @param key an expression over {@code keyColumn} alone. It is not the column itself if draws have
 *     selected the rows, since later draws must be independent of those
 * @param earlierCalls the seeded calls that the rows have passed
 * @param matchesSample whether a join has selected the rows by draws with their keys in its other
 *     input. A later call could be meant to equal those draws or to be independent of them
 */
record KeyedPlan(
    LogicalNode plan,
    ColumnReference keyColumn,
    Expression key,
    KeyOrigins origins,
    Set<CallId> earlierCalls,
    boolean matchesSample) {
  KeyedPlan withPlan(LogicalNode newPlan) {
    return new KeyedPlan(newPlan, keyColumn, key, origins, earlierCalls, matchesSample);
  }

  KeyedPlan withKey(Expression newKey, KeyOrigins newOrigins) {
    return new KeyedPlan(plan, keyColumn, newKey, newOrigins, earlierCalls, matchesSample);
  }

  KeyedPlan withOrigins(KeyOrigins newOrigins) {
    return withKey(key, newOrigins);
  }

  KeyedPlan withKeyColumn(LogicalNode newPlan, ColumnReference column) {
    return new KeyedPlan(newPlan, column, column, origins, earlierCalls, matchesSample);
  }

  KeyedPlan addEarlierCalls(Set<CallId> calls) {
    return new KeyedPlan(
        plan, keyColumn, key, origins, Set.copyOf(Sets.union(earlierCalls, calls)), matchesSample);
  }

  KeyedPlan markSampleMatchIf(boolean condition) {
    return new KeyedPlan(plan, keyColumn, key, origins, earlierCalls, matchesSample || condition);
  }
}
