package io.lineal.planner.session;

import io.lineal.core.table.ColumnDescription;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The relations whose rows a session keeps in hidden tables. A key is that of a DataFrame step, of
 * a temporary view or of a table.
 *
 * @param scope is part of a table's key, because the session can change its warehouse
 * @param targetKey if set, the job does not run its script, but only stores this relation of it
 */
public record CacheState(String scope, Map<String, Entry> entries, @Nullable String targetKey) {
  public static final CacheState EMPTY = new CacheState("", Map.of(), null);

  /**
   * @param layout null until the table at {@code location} has the rows
   * @param isOptional whether other actions may compute the relation, unlike that of a checkpoint
   */
  public record Entry(String location, @Nullable Layout layout, boolean isOptional) {}

  /** The first {@code namedCount} columns are those of the relation; the others are keys. */
  public record Layout(
      List<ColumnDescription> columns,
      int namedCount,
      List<SortKey> order,
      boolean isOrderGlobal,
      @Nullable Partitioning partitioning,
      @Nullable RowKeyLayout rowKeys) {}

  /**
   * Describes a column after {@link Layout#columns}, which has the rows' keys for seeded draws.
   *
   * @param sequences the draws that the rows have passed, such as {@code rand(7)}
   * @param uniqueColumnIndexes no two rows are equal in all of these; null if unknown
   */
  public record RowKeyLayout(
      List<KeyOrigin> origins,
      Set<String> sequences,
      @Nullable List<Integer> uniqueColumnIndexes) {}

  /** Hashes that describe how row keys were computed. */
  public record KeyOrigin(long formula, Set<Long> sources, long salt) {}

  /** That of a preceding {@code repartition}. The planner chooses a {@code partitionCount} of 0. */
  public record Partitioning(List<Integer> columnIndexes, int partitionCount) {}

  public record SortKey(int columnIndex, boolean descending, boolean nullsFirst) {}

  public CacheState withTarget(String key) {
    return new CacheState(scope, entries, key);
  }
}
