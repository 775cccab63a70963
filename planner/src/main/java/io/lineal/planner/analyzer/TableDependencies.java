package io.lineal.planner.analyzer;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Derives conflicts and the order of commits from the tables that each statement names. The plan
 * cannot tell: it has no scan of a table that the script has created, overwritten or pruned away.
 */
final class TableDependencies {
  /** What a statement does to the rows that its table has before it. */
  enum Removal {
    NONE,
    SOME,
    ALL
  }

  /** DELETE and UPDATE add no row to their table, whichever tables they read. */
  enum Kind {
    DELETE,
    UPDATE,
    OTHER
  }

  /** {@code writtenKey} is null for a query. */
  private record Access(
      int commitGroup,
      Set<String> readKeys,
      @Nullable String writtenKey,
      Removal removal,
      Kind kind) {
    /**
     * If this access has {@code ignoredKind}, returns it without reads and with {@code newRemoval}.
     */
    Access dropReads(Kind ignoredKind, Removal newRemoval) {
      return kind == ignoredKind
          ? new Access(commitGroup, Set.of(), writtenKey, newRemoval, kind)
          : this;
    }
  }

  private final Catalog catalog;
  private final List<Access> accesses = new ArrayList<>();

  TableDependencies(Catalog catalog) {
    this.catalog = catalog;
  }

  void addQuery(int commitGroup, Set<String> readKeys) {
    accesses.add(new Access(commitGroup, readKeys, null, Removal.NONE, Kind.OTHER));
  }

  void addWrite(
      int commitGroup, Set<String> readKeys, String writtenKey, Removal removal, Kind kind) {
    accesses.add(new Access(commitGroup, readKeys, writtenKey, removal, kind));
  }

  /** Returns whether the script depends on what the table holds before its commit in the group. */
  boolean isRead(String key, int commitGroup) {
    Set<String> keys = findKeys(key);
    for (Access access : accesses) {
      if (!Collections.disjoint(access.readKeys(), keys)) {
        return true;
      }
      if (key.equals(access.writtenKey())
          && access.removal() == Removal.ALL
          && access.commitGroup() >= commitGroup) {
        // Later statements see only rows of this commit or a later one.
        return false;
      }
    }
    return false;
  }

  /**
   * Returns the group's tables in the order of their last statements, except that a table that
   * receives rows precedes the one from which the script removes them.
   */
  List<String> orderCommits(int commitGroup) {
    List<Access> group = Lists.filter(accesses, access -> access.commitGroup() == commitGroup);
    List<String> firstWrites =
        group.stream().map(Access::writtenKey).filter(Objects::nonNull).distinct().toList();
    SequencedMap<String, Set<String>> moves = findMoves(group);
    // In a cycle, the dependencies that move no row yield: first those of DELETE, then of UPDATE.
    List<Access> withoutDeleteReads =
        Lists.map(group, access -> access.dropReads(Kind.DELETE, access.removal()));
    Map<String, Set<String>> valueMoves = findMoves(withoutDeleteReads);
    Map<String, Set<String>> rowMoves =
        findMoves(
            Lists.map(withoutDeleteReads, access -> access.dropReads(Kind.UPDATE, Removal.NONE)));
    List<String> remaining = new ArrayList<>(moves.keySet());
    List<String> order = new ArrayList<>();
    while (!remaining.isEmpty()) {
      List<String> byFirstWrite = Lists.filter(firstWrites, remaining::contains);
      String next =
          findUnblockedKey(remaining, moves)
              .or(() -> findUnblockedKey(remaining, valueMoves))
              .or(() -> findUnblockedKey(byFirstWrite, rowMoves))
              .orElseThrow(() -> createCycleError(remaining));
      remaining.remove(next);
      order.add(next);
    }
    return order;
  }

  /** Returns the first of {@code keys} whose removed rows none of the others may hold. */
  private static Optional<String> findUnblockedKey(
      List<String> keys, Map<String, Set<String>> movedKeysByTable) {
    Set<String> blockedKeys =
        Set.copyOf(Lists.flatMap(keys, key -> movedKeysByTable.getOrDefault(key, Set.of())));
    return keys.stream().filter(key -> !blockedKeys.contains(key)).findFirst();
  }

  /** Returns, for each written table, the other tables whose removed rows it may hold. */
  private SequencedMap<String, Set<String>> findMoves(List<Access> group) {
    // The tables from whose stored rows the content of a table derives.
    Map<String, Set<String>> sourcesByName = new HashMap<>();
    for (Access access : group) {
      String key = access.writtenKey();
      if (key != null && !sourcesByName.containsKey(key)) {
        findKeys(key).forEach(alias -> sourcesByName.put(alias, Set.of(key)));
      }
    }
    SequencedMap<String, Set<String>> movedKeysByTable = new LinkedHashMap<>();
    for (Access access : group) {
      String key = access.writtenKey();
      if (key == null) {
        continue;
      }
      Set<String> movedKeys = movedKeysByTable.computeIfAbsent(key, _ -> new HashSet<>());
      movedKeysByTable.putLast(key, movedKeys);
      if (access.removal() != Removal.NONE) {
        Set<String> removedKeys = new HashSet<>(Lists.append(movedKeys, key));
        movedKeysByTable.forEach(
            (other, keys) ->
                keys.addAll(
                    Lists.filter(
                        sourcesByName.getOrDefault(other, Set.of()),
                        source -> removedKeys.contains(source) && !source.equals(other))));
      }
      Set<String> sources =
          Lists.concat(access.readKeys(), access.removal() == Removal.ALL ? Set.of() : Set.of(key))
              .stream()
              .flatMap(name -> sourcesByName.getOrDefault(name, Set.of()).stream())
              .collect(Collectors.toSet());
      sourcesByName.put(key, sources);
      movedKeys.retainAll(sources);
    }
    return movedKeysByTable;
  }

  private Set<String> findKeys(String key) {
    return new HashSet<>(Lists.append(catalog.findAliases(key), key));
  }

  private static LinealException createCycleError(List<String> keys) {
    return new LinealException(
        ErrorCode.SQL_UNSUPPORTED,
        "The script moves rows in a cycle among the tables %s, so a failure between their commits could lose rows in any order; split it into several jobs"
            .formatted(keys));
  }
}
