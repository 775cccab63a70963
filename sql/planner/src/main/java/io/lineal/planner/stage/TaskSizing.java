package io.lineal.planner.stage;

/**
 * Derives task counts from estimated sizes. Small inputs get few tasks, and large ones fill the
 * slots.
 */
record TaskSizing(int slotCount) {
  private static final int MAX_TASK_COUNT = 60_000;

  /**
   * With fewer waves, one task's retry is a large part of its stage. See
   * journal/large-job-losses.md.
   */
  private static final int MIN_LIMIT_PER_SLOT = 8;

  /** The limit of the settings, and of a row id's task index. */
  private static final int MAX_CLUSTER_TASK_COUNT = 1_000_000;

  private static final int TASKS_PER_SLOT = 4;
  private static final int MAX_TRUSTED_GROWTH = 2;
  private static final double MIN_BYTES_PER_TASK = 1 << 20;
  private static final double MIN_PYTHON_BYTES_PER_TASK = 32 << 10;
  private static final double MAX_INPUT_BYTES_PER_TASK = 16 << 20;
  private static final double MIN_SAMPLED_PART_BYTES = 32 << 20;
  private static final double MAX_SAMPLED_BYTES_PER_TASK = 128 << 20;

  private static final double MAX_WORST_CASE_BYTES_PER_TASK = 64 << 20;

  /** On few slots, one wave of tasks would be large beside the workers' disks. */
  private static final int SMALL_CLUSTER_TASK_COUNT = 64;

  private static final int MAX_EXPANSION_TASK_COUNT = 16;
  private static final double MIN_EXPANSION_BYTES_PER_TASK = 256;

  /** A hash table of this size stays in the CPU cache. */
  private static final double STATE_BYTES_PER_TASK = 2 << 20;

  /** Returns the task count for rows that stream through the operators. */
  int countForInput(double byteCount) {
    return Math.max(
        countForParallelism(byteCount), limitCount(byteCount / MAX_INPUT_BYTES_PER_TASK));
  }

  /**
   * Returns the task count for a sample of the keys in files of {@code byteCount}. The round trips
   * to the store outweigh its work, and every later stage waits for it, so it runs in one wave.
   * Dividing a small file would only add requests.
   */
  int countForSample(double byteCount, int fileCount) {
    int usefulCount = Math.max(fileCount, limitCount(byteCount / MIN_SAMPLED_PART_BYTES));
    return Math.max(
        Math.min(countForOneWave(byteCount), usefulCount),
        limitCount(byteCount / MAX_SAMPLED_BYTES_PER_TASK));
  }

  /** Returns at most one task per slot. */
  int countForOneWave(double byteCount) {
    return Math.min(slotCount, countForParallelism(byteCount));
  }

  /** Returns the task count that keeps all slots busy, if there is enough work for them. */
  int countForParallelism(double byteCount) {
    return limitCount(
        Math.min((double) slotCount * TASKS_PER_SLOT, byteCount / MIN_BYTES_PER_TASK));
  }

  /** Returns the task count with which {@code maxByteCount}, an upper bound, stalls no stage. */
  int countForWorstCase(double maxByteCount) {
    return Math.min(
        Math.clamp(SMALL_CLUSTER_TASK_COUNT, slotCount, slotCount * TASKS_PER_SLOT),
        limitCount(maxByteCount / MAX_WORST_CASE_BYTES_PER_TASK));
  }

  /**
   * Returns the task count for rows that a join or generator may multiply. It is small, because no
   * measurement shows in time whether these tasks are needed, so each costs a batch.
   */
  int countForExpansion(double byteCount) {
    return Math.min(
        Math.min(slotCount, MAX_EXPANSION_TASK_COUNT),
        limitCount(byteCount / MIN_EXPANSION_BYTES_PER_TASK));
  }

  /** Python takes far longer per byte, but each further slot may have to start a process. */
  int countForPython(double byteCount) {
    return Math.min(slotCount, limitCount(byteCount / MIN_PYTHON_BYTES_PER_TASK));
  }

  /** Returns the task count for rows that an operator holds in a hash table or sorts. */
  int countForState(double byteCount) {
    return limitCount(byteCount / STATE_BYTES_PER_TASK);
  }

  /**
   * Returns the most tasks that a shuffle gets in a job whose scans emit {@code sourceBytes}. File
   * metadata gives that size, whereas the error of an estimate multiplies with each join.
   */
  int computeShuffleLimit(double sourceBytes) {
    return Math.max(
        limitCount((double) slotCount * TASKS_PER_SLOT * MAX_TRUSTED_GROWTH),
        countForState(sourceBytes * MAX_TRUSTED_GROWTH));
  }

  private int limitCount(double count) {
    int limit =
        Math.clamp((long) slotCount * MIN_LIMIT_PER_SLOT, MAX_TASK_COUNT, MAX_CLUSTER_TASK_COUNT);
    return (int) Math.clamp(Math.ceil(count), 1, limit);
  }
}
