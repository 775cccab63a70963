package io.lineal.scheduler.dispatch;

import io.lineal.client.Pool;
import io.lineal.scheduler.dispatch.ShareGroup.Member;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.policy.PoolShares;
import io.lineal.scheduler.state.StageState;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Decides which job gets the next slot. Pools divide the slots, a pool's small and large jobs each
 * get half of its share, and equal jobs get equal parts. See journal/pools.md.
 */
final class SlotShares {
  /** A job is small if the largest running job has more than this many times its work. */
  private static final int SMALL_JOB_RATIO = 8;

  /** Converts the planner's estimate to slot time, at 100 MB/s. */
  private static final double NANOS_PER_ESTIMATED_BYTE = 10;

  /** Workers queue a quarter as many batches as they have slots. */
  private static final double MAX_QUEUED_LOAD = 1.25;

  private final Map<ShareGroup.Key, ShareGroup> groups = new LinkedHashMap<>();
  private final Map<JobRuntime, Member> members = new HashMap<>();
  private final Map<JobRuntime, Integer> slotCountsAtTurn = new HashMap<>();
  private double maxWorkNanos;

  /** The candidates of a group that the current round tries in vain while no slot is free. */
  private int maxSkippedCount;

  private long turnCount;
  private boolean outdated = true;
  private int sharedSlotCount;

  void addJob(JobRuntime job) {
    job.setTurnIndex(turnCount++);
    // The turns that it missed under earlier leaders are not logged.
    if (job.isResumed()) {
      job.markOverdue();
    }
    outdated = true;
  }

  void removeJob(JobRuntime job) {
    slotCountsAtTurn.remove(job);
    Member member = members.remove(job);
    if (member != null) {
      member.group().removeMember(member);
      outdated = true;
    }
  }

  /** Classifies the jobs again at the next full round, because their measured work has grown. */
  void markOutdated() {
    outdated = true;
  }

  /** Starts a round of assignments, in which each job with pending tasks is a candidate. */
  void startFullRound(Collection<JobRuntime> jobs, int slotCount, long nowMillis) {
    maxSkippedCount = Integer.MAX_VALUE;
    if (!outdated && slotCount == sharedSlotCount) {
      jobs.forEach(job -> updateJob(job, getGroup(job)));
      return;
    }
    maxWorkNanos = jobs.stream().mapToDouble(SlotShares::estimateWorkNanos).max().orElse(0);
    for (JobRuntime job : jobs) {
      updateJob(
          job, groups.computeIfAbsent(classifyJob(job), key -> new ShareGroup(key, nowMillis)));
    }
    groups.values().removeIf(group -> group.jobCount == 0);
    divideSlots(jobs, slotCount);
    jobs.forEach(this::updateRecentExecutionCount);
    outdated = false;
  }

  /**
   * Starts a round in which all but {@code changedJobs} keep their positions, and whose cost does
   * not grow with their number. Returns false if the slots must be divided again by a full round.
   */
  boolean tryStartPartialRound(
      Collection<JobRuntime> changedJobs, int slotCount, int maxSkippedCount) {
    this.maxSkippedCount = maxSkippedCount;
    for (JobRuntime job : changedJobs) {
      Member member = members.get(job);
      ShareGroup group = member == null ? groups.get(classifyJob(job)) : member.group();
      if (group == null) {
        return false;
      }
      updateJob(job, group);
      if (member == null) {
        updateRecentExecutionCount(job);
      }
    }
    return slotCount == sharedSlotCount;
  }

  /** Must precede the changes of an event, which the means do not include yet. */
  void advanceTime(long nowMillis) {
    groups.values().forEach(group -> group.advanceTime(nowMillis));
  }

  private void updateJob(JobRuntime job, ShareGroup group) {
    StageRuntime run = job.findPendingRun();
    // An isolated task waits for its reserved worker, not for the next free slot.
    boolean competing =
        run != null && !run.isSuspectedOfCrashes(Math.max(0, run.claims.pending.getFirstTask()));
    replaceMember(job, group, competing, run != null || !job.blockedStages.isEmpty());
  }

  private void replaceMember(
      JobRuntime job, ShareGroup group, boolean competing, boolean isCandidate) {
    Member member = new Member(job, group, job.getExecutionCount(), job.getTurnIndex(), competing);
    Member previous = members.put(job, member);
    if (previous != null) {
      previous.group().removeMember(previous);
    }
    group.addMember(member, isCandidate);
  }

  private void updateRecentExecutionCount(JobRuntime job) {
    ShareGroup group = getGroup(job);
    job.setRecentExecutionCount(group.meanExecutionCount / group.jobCount);
  }

  private ShareGroup.Key classifyJob(JobRuntime job) {
    return new ShareGroup.Key(
        getPool(job).name(), estimateWorkNanos(job) * SMALL_JOB_RATIO < maxWorkNanos);
  }

  /** A job that the planner has underestimated grows with the slot time that it uses. */
  private static double estimateWorkNanos(JobRuntime job) {
    double estimatedBytes = 0;
    double usedNanos = 0;
    for (StageState stage : job.state.getStages()) {
      estimatedBytes += (double) stage.getPlan().estimatedBytes();
      usedNanos += (double) stage.getMetrics().cpuNanos();
    }
    return Math.max(estimatedBytes * NANOS_PER_ESTIMATED_BYTE, usedNanos);
  }

  /** Of a pool's definitions, that of its latest job counts. */
  private void divideSlots(Collection<JobRuntime> jobs, int slotCount) {
    Map<String, Pool> pools = new LinkedHashMap<>();
    jobs.forEach(job -> pools.put(getPool(job).name(), getPool(job)));
    Map<String, Double> shares = PoolShares.computeShares(pools.values());
    for (ShareGroup group : groups.values()) {
      String poolName = group.key.poolName();
      int groupCount = groups.containsKey(new ShareGroup.Key(poolName, !group.key.small())) ? 2 : 1;
      group.slotCount = slotCount * Objects.requireNonNull(shares.get(poolName)) / groupCount;
    }
    sharedSlotCount = slotCount;
  }

  /**
   * Returns the candidate that is next in turn, or null at the end of the round. A free slot is
   * offered to every candidate.
   */
  @Nullable JobRuntime takeCandidate(boolean hasFreeSlot) {
    ShareGroup next = null;
    for (ShareGroup group : groups.values()) {
      if (!group.candidates.isEmpty()
          && (hasFreeSlot || group.skippedMembers.size() < maxSkippedCount)
          && (next == null || precedes(group, next))) {
        next = group;
      }
    }
    return next == null ? null : next.candidates.removeFirst().job();
  }

  /**
   * A partial round skips more than {@link #maxSkippedCount} jobs only if they cannot use a free
   * slot. The further ones become candidates again when they change, or at the next full round.
   */
  void finishRound() {
    for (ShareGroup group : groups.values()) {
      int count = Math.min(maxSkippedCount, group.skippedMembers.size());
      group.candidates.addAll(group.skippedMembers.subList(0, count));
      group.skippedMembers.clear();
    }
  }

  private boolean precedes(ShareGroup group, ShareGroup other) {
    int priority = getPriority(group);
    if (priority != getPriority(other)) {
      return priority < getPriority(other);
    }
    return (priority == 0 || group.getLoad() == other.getLoad())
        ? group.candidates.first().turnIndex() < other.candidates.first().turnIndex()
        : group.getLoad() < other.getLoad();
  }

  /** Lower values go first. Small jobs get only the surplus that no large one takes. */
  private int getPriority(ShareGroup group) {
    if (isOverdue(group.candidates.first().job())) {
      return 0;
    }
    return group.isBelowShare() ? 1 : group.key.small() ? 3 : 2;
  }

  /**
   * Bounds the wait of a job whose group's share is held by long batches. It must have missed two
   * turns of every job on every slot, so any number of jobs get one start per two waves by this
   * rule. Slots that joined during its wait do not prolong it, since they may replace dead ones.
   */
  boolean isOverdue(JobRuntime job) {
    int slotCount = Math.min(sharedSlotCount, slotCountsAtTurn.getOrDefault(job, sharedSlotCount));
    return job.getExecutionCount() == 0
        && turnCount - job.getTurnIndex() > 2L * members.size() * slotCount;
  }

  /**
   * A queued batch takes the next free slot, which may be owed to another group with pending tasks.
   */
  boolean mayQueue(JobRuntime job) {
    ShareGroup group = getGroup(job);
    return group.getLoad() < MAX_QUEUED_LOAD
        || groups.values().stream()
            .noneMatch(other -> other.competingJobCount > 0 && !other.equals(group));
  }

  /** Makes a job that has got a batch a candidate again. */
  void recordTurn(JobRuntime job) {
    job.setTurnIndex(turnCount++);
    slotCountsAtTurn.put(job, sharedSlotCount);
    replaceMember(job, getGroup(job), getMember(job).competing(), true);
  }

  void recordSkip(JobRuntime job) {
    getGroup(job).skippedMembers.add(getMember(job));
  }

  boolean hasCandidates() {
    return groups.values().stream().anyMatch(group -> !group.candidates.isEmpty());
  }

  boolean isSmall(JobRuntime job) {
    return getGroup(job).key.small();
  }

  /** Returns whether the job has fewer executions than it is entitled to, as has its group. */
  boolean isBelowShare(JobRuntime job) {
    ShareGroup group = getGroup(job);
    return job.getExecutionCount() < group.slotCount / group.jobCount
        && (groups.size() == 1 || group.isBelowShare() || isOverdue(job));
  }

  private ShareGroup getGroup(JobRuntime job) {
    return getMember(job).group();
  }

  private Member getMember(JobRuntime job) {
    return Objects.requireNonNull(members.get(job));
  }

  private static Pool getPool(JobRuntime job) {
    return job.state.getSubmission().metadata().pool();
  }
}
