package io.lineal.planner.stage;

import io.lineal.core.expression.Expression;
import io.lineal.core.expression.Expression.ColumnReference;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * How a stage's rows are spread over its tasks.
 *
 * @param hashKeys for each key of the hash partitioning, the columns that have its value; empty if
 *     the rows are not partitioned by hash
 * @param isPlainHash whether a hash shuffle of another input by equal keys has the same partitions
 */
record Distribution(List<Set<ColumnReference>> hashKeys, boolean isPlainHash) {
  static final Distribution ARBITRARY = new Distribution(List.of(), true);

  static Distribution createHash(List<ColumnReference> keys) {
    return new Distribution(Lists.map(keys, Set::of), true);
  }

  /** Returns a distribution that guarantees only that equal {@code keys} share a task. */
  static Distribution createGrouping(List<ColumnReference> keys) {
    return new Distribution(Lists.map(keys, Set::of), false);
  }

  /** Returns the index in {@code keys} of each hash key; empty unless all are among them. */
  List<Integer> matchKeys(List<ColumnReference> keys) {
    List<Integer> indexes = new ArrayList<>();
    for (Set<ColumnReference> equalColumns : hashKeys) {
      List<Integer> matches = Lists.findIndexes(keys, equalColumns::contains);
      if (matches.isEmpty()) {
        return List.of();
      }
      indexes.add(matches.getFirst());
    }
    return indexes;
  }

  /** Returns whether the rows are partitioned by exactly {@code keys}, in this order. */
  boolean isHashedBy(List<ColumnReference> keys) {
    return isPlainHash
        && keys.size() == hashKeys.size()
        && IntStream.range(0, keys.size()).allMatch(i -> hashKeys.get(i).contains(keys.get(i)));
  }

  /** Records that each of {@code columns} equals the expression at its index in {@code sources}. */
  Distribution addAliases(List<ColumnReference> columns, List<? extends Expression> sources) {
    return new Distribution(
        Lists.map(
            hashKeys,
            members ->
                Set.copyOf(
                    Lists.concat(
                        members,
                        Lists.select(columns, Lists.findIndexes(sources, members::contains))))),
        isPlainHash);
  }

  Distribution retainColumns(List<ColumnReference> columns) {
    return new Distribution(
        Lists.map(hashKeys, members -> Set.copyOf(Lists.filter(members, columns::contains))),
        isPlainHash);
  }
}
