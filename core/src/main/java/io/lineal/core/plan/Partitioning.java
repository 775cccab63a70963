package io.lineal.core.plan;

import io.lineal.core.expression.Expression;
import java.util.List;

/** How a stage assigns its output rows to partitions. */
public sealed interface Partitioning {
  int partitionCount();

  /** By the hash of the columns; with one partition and no column, a gather or a broadcast. */
  record Hash(List<Integer> columns, int partitionCount) implements Partitioning {}

  /**
   * Like {@link Hash}, except for rows that are NULL in {@code nullColumn}. Their partition has the
   * same relative position among the partitions as the producing task among the tasks.
   */
  record HashOrTask(List<Integer> columns, int nullColumn, int partitionCount)
      implements Partitioning {}

  /** Like {@link Hash}, but by {@code spreadColumns} where {@code flagColumn} is true. */
  record HashOrSpread(
      List<Integer> columns, int flagColumn, List<Integer> spreadColumns, int partitionCount)
      implements Partitioning {}

  /** The partition is the producing task's index modulo the partition count. */
  record ByTask(int partitionCount) implements Partitioning {}

  /** The partition is the scan task that the row id in {@code column} names. */
  record ByRowId(int column, int partitionCount) implements Partitioning {}

  /** Rows in turn, which depends on their arrival order. */
  record RoundRobin(int partitionCount) implements Partitioning {}

  /**
   * By key range. The bounds are quantiles of a broadcast sample of the key columns, so they follow
   * lineage like any other input. A further column of the sample has the number of rows that each
   * of its rows represents; the plans of release 0.4.0 lack it.
   */
  record KeyRange(List<SortKey> keys, PlanNode.BroadcastRead sample, int partitionCount)
      implements Partitioning {}

  /**
   * Like {@link Hash}, it gives rows that are equal in {@code columns} one partition. That is the
   * partition of {@code laterKeys} in a later hash shuffle, unless those keys are frequent.
   *
   * @param laterKeys some of {@code columns}, and integer literals
   * @param frequentKeys the values of the columns in {@code laterKeys} whose rows are partitioned
   *     by the hash of {@code columns} instead
   */
  record LaterHash(
      List<Integer> columns,
      List<Expression> laterKeys,
      PlanNode.BroadcastRead frequentKeys,
      int partitionCount)
      implements Partitioning {}
}
