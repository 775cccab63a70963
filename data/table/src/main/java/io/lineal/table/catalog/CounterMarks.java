package io.lineal.table.catalog;

import java.util.Collection;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A set of names that a catalog stores with its tables, so that a restore of the catalog by any
 * tool restores the set too. Clusters keep their counters in it. A name is added once and removed
 * once, so a delayed request undoes no later one.
 */
public interface CounterMarks {
  /** Returns null while the directory or namespace of the marks does not exist. */
  @Nullable Set<String> listNames();

  /** Throws unless the catalog has stored {@code addedNames}. */
  void updateNames(Collection<String> addedNames, Collection<String> removedNames);

  /** Returns how many marks a cluster keeps. */
  int getRetainedCount();
}
