package io.lineal.planner.analyzer.statement;

import io.lineal.core.table.Catalog;
import io.lineal.planner.logical.Lists;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Records what each statement reads, for conflicts. The job's plan cannot tell: it has no scan of a
 * table that the script has created, overwritten or pruned away.
 */
final class TableDependencies {
  /** {@code clearedKey} is the table of which the statement removes all rows, if any. */
  private record Access(int commitGroup, Set<String> readKeys, @Nullable String clearedKey) {}

  private final Catalog catalog;
  private final List<Access> accesses = new ArrayList<>();

  TableDependencies(Catalog catalog) {
    this.catalog = catalog;
  }

  void addStatement(int commitGroup, Set<String> readKeys, @Nullable String clearedKey) {
    accesses.add(new Access(commitGroup, readKeys, clearedKey));
  }

  /** Returns whether any statement reads the table, under any name. */
  boolean isEverRead(String tableName) {
    List<String> keys =
        Lists.append(catalog.findAliases(tableName), tableName.toLowerCase(Locale.ROOT));
    return accesses.stream().anyMatch(access -> !Collections.disjoint(access.readKeys(), keys));
  }

  /**
   * Returns whether the script depends on what {@code key}, the table or one of its branches, holds
   * before its commit in the group.
   */
  boolean isRead(String key, String tableName, int commitGroup) {
    List<String> keys = Lists.append(catalog.findAliases(tableName), key);
    for (Access access : accesses) {
      if (!Collections.disjoint(access.readKeys(), keys)) {
        return true;
      }
      if (key.equals(access.clearedKey()) && access.commitGroup() >= commitGroup) {
        // Later statements see only rows of this commit or a later one.
        return false;
      }
    }
    return false;
  }
}
