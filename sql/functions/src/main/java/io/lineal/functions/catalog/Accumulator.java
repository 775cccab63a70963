package io.lineal.functions.catalog;

import io.lineal.core.column.Column;
import io.lineal.core.column.Page;

/**
 * The states of one aggregate call for the groups 0 to groupCount - 1. In the add methods, row
 * {@code i} belongs to {@code groupIds[i]}, and {@code groupCount} never decreases until a clear.
 */
public interface Accumulator {
  void addInput(int groupCount, int[] groupIds, Page arguments);

  /** Merges rows that {@link #getStates} or {@link #convertToStates} returned. */
  void addStates(int groupCount, int[] groupIds, Page states);

  /** Returns one state row per argument row, for a partial aggregation that does not reduce. */
  Page convertToStates(Page arguments);

  Page getStates(int firstGroup, int count);

  /** Leaves the states unchanged. A group that has received no row gives the empty result. */
  Column getResults(int firstGroup, int count);

  /** Removes all groups. */
  void clear();

  long getRetainedBytes();
}
