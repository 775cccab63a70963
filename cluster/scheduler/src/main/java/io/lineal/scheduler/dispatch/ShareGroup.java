package io.lineal.scheduler.dispatch;

import io.lineal.scheduler.jobs.JobRuntime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;

/** The small or the large jobs of one pool, which divide its share of the slots equally. */
final class ShareGroup {
  record Key(String poolName, boolean small) {}

  /**
   * A job as of its last visit, since its position among the candidates must not change unnoticed.
   *
   * @param competing whether it had tasks for any free slot
   */
  record Member(
      JobRuntime job, ShareGroup group, int executionCount, long turnIndex, boolean competing) {}

  /** The time constant of {@link #meanExecutionCount}. */
  private static final double MEAN_MILLIS = 1000;

  final Key key;

  /**
   * The jobs with pending tasks: that with the fewest executions, then that which waited longest.
   */
  final NavigableSet<Member> candidates =
      new TreeSet<>(
          Comparator.comparingInt(Member::executionCount)
              .thenComparingLong(Member::turnIndex)
              .thenComparing(member -> member.job().getId()));

  /** The candidates that got no batch in the current round. */
  final List<Member> skippedMembers = new ArrayList<>();

  int jobCount;
  int competingJobCount;
  private int executionCount;

  /** Its share, in slots. */
  double slotCount;

  double meanExecutionCount;
  private long nowMillis;

  ShareGroup(Key key, long nowMillis) {
    this.key = key;
    this.nowMillis = nowMillis;
  }

  void addMember(Member member, boolean isCandidate) {
    changeCounts(member, 1);
    if (isCandidate) {
      candidates.add(member);
    }
  }

  void removeMember(Member member) {
    changeCounts(member, -1);
    candidates.remove(member);
  }

  private void changeCounts(Member member, int sign) {
    jobCount += sign;
    executionCount += sign * member.executionCount();
    competingJobCount += member.competing() ? sign : 0;
  }

  /** Adds the time since the last call to the mean. */
  void advanceTime(long timeMillis) {
    double decay = Math.exp((nowMillis - timeMillis) / MEAN_MILLIS);
    meanExecutionCount = decay * meanExecutionCount + (1 - decay) * executionCount;
    nowMillis = timeMillis;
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
