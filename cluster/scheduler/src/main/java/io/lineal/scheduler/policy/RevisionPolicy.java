package io.lineal.scheduler.policy;

import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.PlannerSettings;
import io.lineal.scheduler.state.AttemptState;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.PlanState;
import io.lineal.scheduler.state.StageState;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Decides when the size of a sealed stage is worth planning its job again. */
public final class RevisionPolicy {
  /** A failed check, and the measured bytes of its stage. */
  public record Trigger(SizeCheck check, double byteCount, boolean isOversized) {}

  public static final int MAX_REVISION_COUNT = 3;

  /** Bounds the plannings that change nothing. An oversized broadcast is checked regardless. */
  private static final int MAX_CHECK_COUNT = 6;

  private static final int MIN_ERROR_FACTOR = 4;

  /** A revision discards a running shuffle, and so must come before most of its work. */
  private static final double MAX_SHUFFLED_SHARE = 0.25;

  /** A worker has 14% of its heap for hash tables, and a table takes about twice its rows. */
  private static final int WORKER_MEMORY_DIVISOR = 16;

  /** Up to this multiple of the threshold, a table per worker costs less than a revision. */
  private static final int RESIDENT_THRESHOLD_MARGIN = 8;

  private final DurableJob job;
  private final PlanState plan;
  private final long threshold;
  private final boolean isForced;

  public RevisionPolicy(DurableJob job) {
    this.job = job;
    plan = job.getPlanState();
    threshold = job.getSetting(PlannerSettings.BROADCAST_THRESHOLD);
    isForced = job.getSetting(PlannerSettings.REVISIONS) == PlannerSettings.MeasurementMode.ALWAYS;
  }

  /**
   * Returns whether the stages after the last commit can be replaced. A stage that both a commit
   * and a later statement read must not run again, since it may then have other rows.
   */
  public boolean mayRevise() {
    int committedGroup = plan.findCommittedGroup();
    return plan.getRevisionCount() < MAX_REVISION_COUNT
        && !job.isPublishing()
        && job.findStopRequest() == null
        && job.getStages().stream()
            .filter(stage -> stage.getPlan().commitGroup() > committedGroup)
            .flatMap(stage -> stage.getPlan().inputs().stream())
            .allMatch(
                input -> job.getStage(input.stageId()).getPlan().commitGroup() > committedGroup);
  }

  /** {@code workerMemoryBytes} is the mean heap of a worker. */
  public @Nullable Trigger findTrigger(int workerCount, long workerMemoryBytes) {
    Trigger optional = null;
    for (SizeCheck check : plan.getPlan().sizeChecks()) {
      StageState stage = job.getStage(check.stageId());
      if (!stage.isSealed()
          || (check.role() == SizeCheck.Role.SHUFFLE && !isForced)
          || plan.getCheckedStageIds().contains(stage.getId())) {
        continue;
      }
      double byteCount =
          check.computeSize(
              stage.getAttempt().getRowCount(), stage.getAttempt().getMetrics().outputBytes());
      for (StagePlan consumer : listWaitingConsumers(check)) {
        if (isOversized(check, byteCount, consumer, workerCount, workerMemoryBytes)) {
          return mayRevise() ? new Trigger(check, byteCount, true) : null;
        }
        if (optional == null && (isForced || savesShuffle(check, byteCount))) {
          optional = new Trigger(check, byteCount, false);
        }
      }
    }
    // The last revision is reserved for an oversized broadcast.
    return optional != null
            && plan.getCheckedStageIds().size() < MAX_CHECK_COUNT
            && (isForced || plan.getRevisionCount() < MAX_REVISION_COUNT - 1)
            && mayRevise()
        ? optional
        : null;
  }

  /** Such a stage also keeps its group from committing while the revision is planned. */
  private List<StagePlan> listWaitingConsumers(SizeCheck check) {
    return job.getGraph().getConsumers(check.stageId()).stream()
        .mapToObj(job::getStage)
        .filter(consumer -> consumer.findAttempt() == null)
        .map(StageState::getPlan)
        .filter(consumer -> consumer.commitGroup() == check.commitGroup())
        .filter(
            consumer ->
                consumer.commitGroup() <= job.getCommitGroup()
                    && consumer.commitGroup() > plan.findCommittedGroup())
        .toList();
  }

  /**
   * Returns whether every task would read a broadcast whole, or its copies on all workers exceed
   * the bytes that a shuffle would move.
   */
  private boolean isOversized(
      SizeCheck check,
      double byteCount,
      StagePlan consumer,
      int workerCount,
      long workerMemoryBytes) {
    double cheapBytes =
        Math.max(
            (double) RESIDENT_THRESHOLD_MARGIN * threshold,
            (double) consumer.estimatedBytes() / workerCount);
    return check.role() == SizeCheck.Role.BROADCAST
        && consumer.inputs().contains(new StageInput(check.stageId(), true, false))
        && byteCount > Math.min(cheapBytes, (double) workerMemoryBytes / WORKER_MEMORY_DIVISOR)
        && !SizeCheck.isAlwaysKept(byteCount, threshold);
  }

  private boolean savesShuffle(SizeCheck check, double byteCount) {
    return check.role() == SizeCheck.Role.SHUFFLED_BUILD
        && byteCount <= threshold
        && MIN_ERROR_FACTOR * byteCount <= check.rowCount() * check.rowWidth()
        && getFinishedShare(job.getStage(check.otherStageId())) <= MAX_SHUFFLED_SHARE;
  }

  /** A shuffle costs about twice its input, so an optional revision may discard as much once. */
  public boolean isWorthwhile(Trigger trigger, List<StageState> discardedStages) {
    if (trigger.isOversized() || isForced) {
      return true;
    }
    StageState shuffle = job.getStage(trigger.check().otherStageId());
    return discardedStages.contains(shuffle)
        && discardedStages.stream()
                .mapToDouble(stage -> getFinishedShare(stage) * stage.getPlan().estimatedBytes())
                .sum()
            < shuffle.getPlan().estimatedBytes();
  }

  private static double getFinishedShare(StageState stage) {
    AttemptState attempt = stage.findAttempt();
    return attempt == null ? 0 : (double) attempt.getAcceptedTaskCount() / attempt.getTaskCount();
  }

  /** Returns the stages that run before others, because their size may save a larger shuffle. */
  public BitSet findEarlyStages() {
    BitSet stageIds = new BitSet();
    for (SizeCheck check : plan.getPlan().sizeChecks()) {
      if (check.role() == SizeCheck.Role.SHUFFLED_BUILD
          && !job.getStage(check.stageId()).isSealed()) {
        stageIds.set(check.stageId());
        stageIds.or(job.getGraph().getAncestors(check.stageId()));
      }
    }
    return stageIds;
  }

  /**
   * Returns the shuffles that do not start before a far cheaper input of their join is measured.
   * Their large batches would otherwise take the slots between that input's stages. Only the join
   * reads such a shuffle, so no input waits for it in turn.
   */
  public BitSet findDelayedStages() {
    BitSet stageIds = new BitSet();
    for (SizeCheck check : plan.getPlan().sizeChecks()) {
      if (check.role() == SizeCheck.Role.SHUFFLED_BUILD
          && !job.getStage(check.stageId()).isSealed()) {
        double remainingBytes =
            IntStream.concat(
                    IntStream.of(check.stageId()),
                    job.getGraph().getAncestors(check.stageId()).stream())
                .mapToObj(job::getStage)
                .filter(stage -> !stage.isSealed())
                .mapToDouble(stage -> stage.getPlan().estimatedBytes())
                .sum();
        if (remainingBytes
            <= MAX_SHUFFLED_SHARE * job.getStage(check.otherStageId()).getPlan().estimatedBytes()) {
          stageIds.set(check.otherStageId());
        }
      }
    }
    return stageIds;
  }
}
