package io.lineal.planner.analyzer;

import com.google.common.collect.Sets;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.SequencedSet;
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

  /** How many rows a statement can add to its table. */
  enum Addition {
    NONE,
    ONE_ROW,
    ANY
  }

  /** {@code writtenKey} is null for a query. */
  private record Access(
      int commitGroup,
      Set<String> readKeys,
      @Nullable String writtenKey,
      Removal removal,
      Addition addition) {}

  private final Catalog catalog;
  private final List<Access> accesses = new ArrayList<>();

  TableDependencies(Catalog catalog) {
    this.catalog = catalog;
  }

  void addQuery(int commitGroup, Set<String> readKeys) {
    accesses.add(new Access(commitGroup, readKeys, null, Removal.NONE, Addition.NONE));
  }

  void addWrite(
      int commitGroup,
      Set<String> readKeys,
      String writtenKey,
      Removal removal,
      Addition addition) {
    accesses.add(new Access(commitGroup, readKeys, writtenKey, removal, addition));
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
   * receives rows precedes the one from which the script removes them, and a loaded table precedes
   * its watermark.
   */
  List<String> orderCommits(int commitGroup) {
    List<Access> group = Lists.filter(accesses, access -> access.commitGroup() == commitGroup);
    SequencedMap<String, Set<String>> laterKeysByTable = findMoves(group);
    laterKeysByTable.forEach(
        (key, laterKeys) -> {
          for (String other : laterKeysByTable.keySet()) {
            Set<String> movedKeys = Objects.requireNonNull(laterKeysByTable.get(other));
            if (isWatermark(group, other, key, movedKeys.contains(key))) {
              laterKeys.add(other);
              movedKeys.remove(key);
            }
          }
        });
    SequencedSet<String> order = new LinkedHashSet<>();
    laterKeysByTable.keySet().forEach(key -> addInOrder(key, laterKeysByTable, List.of(), order));
    return List.copyOf(order);
  }

  /** Tables move only forward: one that waited would fall behind a log that records its load. */
  private static void addInOrder(
      String key,
      SequencedMap<String, Set<String>> laterKeysByTable,
      List<String> waitingKeys,
      SequencedSet<String> order) {
    if (waitingKeys.contains(key)) {
      throw createCycleError(waitingKeys.subList(waitingKeys.indexOf(key), waitingKeys.size()));
    }
    if (order.contains(key)) {
      return;
    }
    laterKeysByTable.forEach(
        (other, laterKeys) -> {
          if (laterKeys.contains(key)) {
            addInOrder(other, laterKeysByTable, Lists.append(waitingKeys, key), order);
          }
        });
    order.add(key);
  }

  /**
   * Returns whether {@code markKey} gets only single rows, one of them after a statement has read
   * it to load {@code loadedKey} from a third table. Published first, it would make a repeated job
   * skip that load. If it {@code holdsRows} of that table, only such loads may remove any.
   */
  private boolean isWatermark(
      List<Access> group, String markKey, String loadedKey, boolean holdsRows) {
    Set<String> markKeys = findKeys(markKey);
    Set<String> ownKeys = Sets.union(markKeys, findKeys(loadedKey));
    boolean isLoaded = false;
    boolean isAdvanced = false;
    for (Access access : group) {
      if (markKey.equals(access.writtenKey())) {
        if (access.addition() != Addition.ONE_ROW) {
          return false;
        }
        isAdvanced = isLoaded;
      } else if (loadedKey.equals(access.writtenKey())) {
        boolean isLoad =
            access.addition() != Addition.NONE
                && !Collections.disjoint(access.readKeys(), markKeys)
                && !ownKeys.containsAll(access.readKeys());
        if (holdsRows && access.removal() != Removal.NONE && (!isLoad || isAdvanced)) {
          return false;
        }
        isLoaded |= isLoad;
      }
    }
    return isAdvanced;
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
