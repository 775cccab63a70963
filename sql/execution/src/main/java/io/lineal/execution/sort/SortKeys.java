package io.lineal.execution.sort;

import io.lineal.core.plan.SortKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Operations on lists of sort keys. */
public final class SortKeys {
  private SortKeys() {}

  /** Returns an order in which each partition is contiguous and ordered by {@code orderKeys}. */
  public static List<SortKey> prependPartitionColumns(
      List<Integer> partitionColumns, List<SortKey> orderKeys) {
    return Stream.concat(
            partitionColumns.stream().map(column -> new SortKey(column, false, true)),
            orderKeys.stream())
        .toList();
  }

  public static List<Integer> getColumns(List<SortKey> keys) {
    return keys.stream().map(SortKey::column).toList();
  }

  /** Returns the same order for pages that have only the key columns. */
  public static List<SortKey> renumberColumns(List<SortKey> keys) {
    return IntStream.range(0, keys.size())
        .mapToObj(i -> new SortKey(i, keys.get(i).descending(), keys.get(i).nullsFirst()))
        .toList();
  }
}
