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

  /** {@code writtenKey} is null for a query. */
  private record Access(
      int commitGroup, Set<String> readKeys, @Nullable String writtenKey, Removal removal) {}

  private final Catalog catalog;
  private final List<Access> accesses = new ArrayList<>();

  TableDependencies(Catalog catalog) {
    this.catalog = catalog;
  }

  void addQuery(int commitGroup, Set<String> readKeys) {
    accesses.add(new Access(commitGroup, readKeys, null, Removal.NONE));
  }

  void addWrite(int commitGroup, Set<String> readKeys, String writtenKey, Removal removal) {
    accesses.add(new Access(commitGroup, readKeys, writtenKey, removal));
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
    SequencedMap<String, Set<String>> movedKeysByTable = findMoves(commitGroup);
    List<String> order = new ArrayList<>();
    while (!movedKeysByTable.isEmpty()) {
      Set<String> blockedKeys = new HashSet<>();
      movedKeysByTable.values().forEach(blockedKeys::addAll);
      String next =
          movedKeysByTable.keySet().stream()
              .filter(key -> !blockedKeys.contains(key))
              .findFirst()
              .orElseThrow(() -> createCycleError(movedKeysByTable.keySet()));
      movedKeysByTable.remove(next);
      order.add(next);
    }
    return order;
  }

  /** Returns, for each written table, the other tables whose removed rows it may hold. */
  private SequencedMap<String, Set<String>> findMoves(int commitGroup) {
    List<Access> group = Lists.filter(accesses, access -> access.commitGroup() == commitGroup);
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

  private static LinealException createCycleError(Set<String> keys) {
    return new LinealException(
        ErrorCode.SQL_UNSUPPORTED,
        "The script moves rows in a cycle among the tables %s, so a failure between their commits could lose rows in any order; split it into several jobs"
            .formatted(keys));
  }
}
