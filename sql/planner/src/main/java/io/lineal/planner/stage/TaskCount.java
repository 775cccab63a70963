package io.lineal.planner.stage;

import io.lineal.core.plan.Settings;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.core.settings.ShuffleSettings;

/**
 * The task count of one or more stages, decided once the whole graph is known. Stages that read the
 * same shuffle must have equal counts, so their instances are merged.
 */
final class TaskCount {
  private TaskCount representative = this;
  private int pinnedCount;
  private int keptCount;
  private int estimatedCount = 1;
  private int worstCaseCount = 1;
  private boolean readsShuffle;
  private boolean broadcast;
  private boolean expectsSingleTask;

  /**
   * Creates the count of a stage that reads a shuffle; a {@code pinnedCount} of 0 leaves it open.
   */
  static TaskCount createForShuffle(int pinnedCount) {
    TaskCount count = new TaskCount();
    count.pinnedCount = pinnedCount;
    count.readsShuffle = true;
    return count;
  }

  static TaskCount createForScan(int pinnedCount) {
    TaskCount count = new TaskCount();
    count.pinnedCount = pinnedCount;

    return count;
  }

  private TaskCount findRepresentative() {
    while (representative.representative != representative) {
      representative = representative.representative;
    }
    return representative;
  }

  int getPinnedCount() {
    return findRepresentative().pinnedCount;
  }

  int getEstimatedCount() {
    return findRepresentative().estimatedCount;
  }

  void raiseEstimate(int count) {
    findRepresentative().estimatedCount = Math.max(getEstimatedCount(), count);
  }

  /** Replaces the automatic count by that of a started stage, once the whole graph is known. */
  void keepCount(int count) {
    if (findRepresentative().keptCount == 0) {
      findRepresentative().keptCount = count;
    }
  }

  int getWorstCaseCount() {
    return findRepresentative().worstCaseCount;
  }

  /** Raises the count that the stage needs if its rows reach their upper bound. */
  void raiseWorstCase(int count) {
    findRepresentative().worstCaseCount = Math.max(getWorstCaseCount(), count);
  }

  /** Makes all tasks but one spare, whatever the estimate. */
  void expectSingleTask() {
    findRepresentative().expectsSingleTask = true;
  }

  boolean isBroadcast() {
    return findRepresentative().broadcast;
  }

  /** Lowers the estimate of a stage that reads a shuffle. */
  void limitShuffleEstimate(int maxCount) {
    TaskCount count = findRepresentative();
    if (count.readsShuffle) {
      count.estimatedCount = Math.min(count.estimatedCount, maxCount);
    }
  }

  /** Fixes a count that would be 1 anyway, which lets the stage do the work of a single task. */
  void pinIfSingle(Settings settings) {
    if (resolveCount(settings, Math.max(getEstimatedCount(), getWorstCaseCount())) == 1) {
      findRepresentative().pinnedCount = 1;
    }
  }

  /** Exempts a scan from {@code scan.tasks}: every worker reads every segment of a broadcast. */
  void markBroadcast() {
    findRepresentative().broadcast = true;
  }

  boolean canMerge(TaskCount other) {
    return getPinnedCount() == other.getPinnedCount()
        || Math.min(getPinnedCount(), other.getPinnedCount()) == 0;
  }

  void merge(TaskCount other) {
    TaskCount first = findRepresentative();
    TaskCount second = other.findRepresentative();
    first.pinnedCount = Math.max(first.pinnedCount, second.pinnedCount);
    first.estimatedCount = Math.max(first.estimatedCount, second.estimatedCount);
    first.worstCaseCount = Math.max(first.worstCaseCount, second.worstCaseCount);
    first.expectsSingleTask &= second.expectsSingleTask;
    first.readsShuffle |= second.readsShuffle;

    second.representative = first;
  }

  /** A shuffle is planned for the worst case, because the scheduler measures its partitions. */
  int resolveCount(Settings settings) {
    return resolveCount(
        settings,
        Math.max(getEstimatedCount(), findRepresentative().readsShuffle ? getWorstCaseCount() : 1));
  }

  int countSpareTasks(Settings settings) {
    return resolveCount(settings)
        - resolveCount(settings, findRepresentative().expectsSingleTask ? 1 : getEstimatedCount());
  }

  private int resolveCount(Settings settings, int automaticCount) {
    TaskCount count = findRepresentative();
    int configured =
        count.readsShuffle
            ? settings.getValue(ShuffleSettings.SHUFFLE_PARTITIONS)
            : count.broadcast ? 0 : settings.getValue(PlannerSettings.SCAN_TASKS);
    int unconfigured = count.keptCount > 0 ? count.keptCount : automaticCount;
    return count.pinnedCount > 0 ? count.pinnedCount : configured > 0 ? configured : unconfigured;
  }
}
