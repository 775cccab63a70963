package io.lineal.execution.output;

import io.lineal.core.column.Page;
import io.lineal.core.task.HashSum;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.execution.key.FingerprintHasher;
import io.lineal.execution.key.Hashes;
import org.jspecify.annotations.Nullable;

/**
 * The row count and fingerprint of each task of a batch. A fingerprint is the sum of a 64-bit hash
 * of every (partition, row) pair, so it ignores row order, page boundaries and encodings. A sum,
 * unlike XOR, also counts duplicates.
 */
public final class TaskFingerprints {
  private final FingerprintHasher hasher;
  private final int firstTask;
  private final long seed;
  private final long[] rowCounts;
  private final long[] fingerprints;

  /**
   * @param seed is part of every row's hash
   */
  public TaskFingerprints(FingerprintHasher hasher, TaskRange tasks, long seed) {
    this.hasher = hasher;
    firstTask = tasks.start();
    this.seed = Hashes.mix(seed);
    rowCounts = new long[tasks.getTaskCount()];
    fingerprints = new long[tasks.getTaskCount()];
  }

  /**
   * @param partitions null if the rows have none, or if their values and the seed determine it
   */
  public void addPage(int taskIndex, Page page, int @Nullable [] partitions) {
    long[] hashes = hashRows(page, partitions);
    long sum = 0;
    for (int i = 0; i < page.rowCount(); i++) {
      sum += Hashes.mix(hashes[i] ^ seed);
    }
    fingerprints[taskIndex - firstTask] += sum;
    rowCounts[taskIndex - firstTask] += page.rowCount();
  }

  /** Like {@link #addPage}, with a task index for each row. */
  public void addRows(long[] taskIndexes, Page page, int @Nullable [] partitions) {
    long[] hashes = hashRows(page, partitions);
    for (int i = 0; i < page.rowCount(); i++) {
      int task = (int) taskIndexes[i] - firstTask;
      fingerprints[task] += Hashes.mix(hashes[i] ^ seed);
      rowCounts[task]++;
    }
  }

  private long[] hashRows(Page page, int @Nullable [] partitions) {
    long[] hashes = hasher.hashRows(page);
    if (partitions != null) {
      for (int i = 0; i < page.rowCount(); i++) {
        hashes[i] = Hashes.combine(hashes[i], partitions[i]);
      }
    }
    return hashes;
  }

  public TaskResults getResults(HashSum duplicateSum) {
    return new TaskResults(rowCounts, fingerprints, duplicateSum);
  }
}
