package io.lineal.scheduler.dispatch;

import io.lineal.scheduler.jobs.JobRun;
import java.util.Comparator;
import java.util.PriorityQueue;

/** The small or the large jobs of one pool, which divide its share of the slots equally. */
final class ShareGroup {
  record Key(String poolName, boolean small) {}

  /** The time constant of {@link #meanExecutionCount}. */
  private static final double MEAN_MILLIS = 1000;

  final Key key;

  /**
   * The jobs with pending tasks: that with the fewest executions, then that which waited longest.
   */
  final PriorityQueue<JobRun> candidates =
      new PriorityQueue<>(
          Comparator.comparingInt(JobRun::getExecutionCount)
              .thenComparingLong(JobRun::getTurnIndex));

  int jobCount;
  int executionCount;

  /** Whether it had tasks for any free slot at the start of the round. */
  boolean competing;

  /** Its share, in slots. */
  double slotCount;

  double meanExecutionCount;
  private long nowMillis;

  ShareGroup(Key key, long nowMillis) {
    this.key = key;
    this.nowMillis = nowMillis;
  }

  /** Adds the time since the last call to the mean, and resets the counts. */
  void advanceTime(long timeMillis) {
    double decay = Math.exp((nowMillis - timeMillis) / MEAN_MILLIS);
    meanExecutionCount = decay * meanExecutionCount + (1 - decay) * executionCount;
    nowMillis = timeMillis;
    jobCount = 0;
    competing = false;
    executionCount = 0;
  }

  /**
   * Returns the used part of its share. The fraction of a slot is granted by time: with a share of
   * 1.6 slots, a group has a second execution while its recent mean is below 1.6.
   */
  double getLoad() {
    boolean needsFraction = executionCount + 1 > slotCount;
    return (needsFraction ? Math.max(executionCount, meanExecutionCount) : executionCount)
        / slotCount;
  }

  boolean isBelowShare() {
    return getLoad() < 1;
  }
}
