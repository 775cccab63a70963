package io.lineal.planner.session;

import com.fasterxml.jackson.annotation.JsonInclude;
import io.lineal.core.table.ColumnDescription;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The relations whose rows a session keeps in hidden tables. A key is that of a DataFrame step, of
 * a temporary view or of a table.
 *
 * @param scope is part of a table's key, because the session can change its warehouse
 * @param targetKey if set, the job does not run its script, but only stores this relation of it
 * @param filledKeys the entries that the job's own action has stored
 */
public record CacheState(
    String scope,
    Map<String, Entry> entries,
    @Nullable String targetKey,
    @JsonInclude(JsonInclude.Include.NON_EMPTY) Set<String> filledKeys) {
  public static final CacheState EMPTY = new CacheState("", Map.of(), null, Set.of());

  public CacheState {
    filledKeys = Set.copyOf(Objects.requireNonNullElse(filledKeys, Set.of()));
  }

  /**
   * @param layout null until the table at {@code location} has the rows
   * @param isOptional whether other actions may compute the relation, unlike that of a checkpoint
   */
  public record Entry(String location, @Nullable Layout layout, boolean isOptional) {}

  /**
   * The first {@code namedCount} columns are those of the relation; the others are keys. In the
   * table they are followed by {@code sourceKeyFields}, which restore the order of the source
   * files, and by {@code rowKeys}.
   *
   * @param literalNames the names of columns and fields that are made from literals, which a
   *     redaction replaces; null up to release 0.4.0
   * @param sourceVersions digests of what a cache has read, if that determines its rows; otherwise
   *     null
   */
  public record Layout(
      List<ColumnDescription> columns,
      int namedCount,
      List<SortKey> order,
      boolean isOrderGlobal,
      @Nullable Partitioning partitioning,
      @Nullable List<Integer> sourceKeyFields,
      @Nullable RowKeyLayout rowKeys,
      @Nullable List<String> literalNames,
      @Nullable List<String> sourceVersions) {}

  /**
   * Describes the last {@code fieldCount} fields of a cache's table, which have the rows' keys for
   * seeded draws.
   *
   * @param commonKey for the seeds of all draws but {@code sequences}
   * @param sequences the draws that the rows have passed
   * @param uniqueColumnIndexes no two rows are equal in all of these; null if unknown
   */
  public record RowKeyLayout(
      int fieldCount,
      RowKey commonKey,
      List<SequenceKey> sequences,
      @Nullable List<Integer> uniqueColumnIndexes) {}

  /**
   * @param index among the fields of a {@link RowKeyLayout}
   * @param drawnColumnIndexes the columns that depend on a draw by this key
   * @param isSortedByDraw whether the order of the rows does
   */
  public record RowKey(
      int index,
      List<KeyOrigin> origins,
      List<Integer> drawnColumnIndexes,
      boolean isSortedByDraw) {}

  /**
   * {@code key} is null if, without the cache, a further call with this seed is refused or gets
   * another seed.
   */
  public record SequenceKey(String function, long seed, @Nullable RowKey key) {}

  /** Hashes that describe how row keys were computed. */
  public record KeyOrigin(long formula, Set<Long> sources, long salt) {}

  /** That of a preceding {@code repartition}. The planner chooses a {@code partitionCount} of 0. */
  public record Partitioning(List<Integer> columnIndexes, int partitionCount) {}

  public record SortKey(int columnIndex, boolean descending, boolean nullsFirst) {}

  public boolean hasDrawInput() {
    return entries.keySet().stream().anyMatch(key -> key.startsWith(CacheUsage.DRAW_INPUT_PREFIX));
  }

  public CacheState withTarget(String key) {
    return new CacheState(scope, entries, key, filledKeys);
  }

  public CacheState withFilledKeys(Set<String> keys) {
    return new CacheState(scope, entries, targetKey, keys);
  }
}
