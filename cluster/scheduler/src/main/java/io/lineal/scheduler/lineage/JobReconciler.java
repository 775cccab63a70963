package io.lineal.scheduler.lineage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.StageInput;
import io.lineal.core.task.TaskRange;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.api.SplitPartition;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.RevisionPolicy;
import io.lineal.scheduler.policy.SkewPlanner;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.MalformedTotals;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;

/** Derives a job's next steps from its state, after each event that changed its structure. */
public final class JobReconciler {

  private static final Comparator<StageRuntime> URGENCY_ORDER =
      Comparator.<StageRuntime, Boolean>comparing(run -> !run.attempt.isSealed())

          // A repair precedes the repairs that read it.
          .thenComparingInt(run -> run.attempt.isSealed() ? run.stage.getId() : 0)
          .thenComparing(run -> !run.isSmall());

  private final SchedulerConfig config;
  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final JobLifecycle lifecycle;
  private final Rollbacks rollbacks;
  private final Revisions revisions;
  private final Commits commits;

  public JobReconciler(
      SchedulerConfig config,
      Timers timers,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      JobLifecycle lifecycle,
      Rollbacks rollbacks,
      Revisions revisions,
      Commits commits) {
    this.config = config;
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.lifecycle = lifecycle;
    this.rollbacks = rollbacks;
    this.revisions = revisions;
    this.commits = commits;
  }

  public void reconcileChangedJobs() {
    for (JobRuntime job = jobs.takeChangedJob(); job != null; job = jobs.takeChangedJob()) {
      try {
        if (jobs.isRunning(job)) {
          reconcileJob(job);
        }
      } catch (RuntimeException e) {
        // Every leader would derive the same failure, such as from a malformed plan, and stop.
        if (job.state.isPublishing()) {
          throw e;
        }
        lifecycle.failJob(
            job,
            ErrorCode.INTERNAL,
            "The job cannot be scheduled: "
                + e
                + " in "
                + Arrays.stream(e.getStackTrace()).limit(3).toList()
                + ". Report this defect.");
      }
    }
  }

  private void reconcileJob(JobRuntime job) {
    job.runnableStages.clear();
    job.blockedStages.clear();
    String excess = MalformedTotals.findExcess(job.state);
    // A commit in progress belongs to earlier statements, and its end changes the job again.
    if (excess != null && !job.state.isPublishing()) {
      lifecycle.stopJob(job, ErrorCode.CORRUPT_INPUT, excess);
      return;
    }
    for (StageRuntime run : job.getRuns()) {
      if (run.attempt.refutesSpeculation() && config.isEnabled(Protection.SPECULATION_CHECK)) {
        rollbacks.rollBackSpeculation(run);
        return;
      }
    }
    StageNeeds needs = new StageNeeds(job, replicas);
    if (!needs.rollbackRoots.isEmpty()) {
      rollbacks.rollBackLostStages(job, needs.rollbackRoots);
      return;
    }
    revisions.checkSizes(job);
    RevisionPolicy revisionPolicy = new RevisionPolicy(job.state);
    BitSet delayedIds = revisionPolicy.findDelayedStages();
    for (StageState stage : job.state.getStages()) {
      boolean active = needs.active.get(stage.getId());
      if (active
          && stage.findAttempt() == null
          && !job.isAwaitingRevision()
          && !delayedIds.get(stage.getId())
          && areInputsSealed(job, stage)) {

        startAttempt(job, stage);
      }
      StageRuntime run = job.findRun(stage.getId());
      if (run != null) {
        updateRun(run, needs.needed.get(stage.getId()), active);
      }
    }
    BitSet earlyIds = revisionPolicy.findEarlyStages();
    job.runnableStages.sort(
        URGENCY_ORDER
            .thenComparing(run -> !earlyIds.get(run.stage.getId()))
            .thenComparingDouble(
                run -> -job.state.getGraph().getCriticalPathBytes(run.stage.getId())));
    commits.advanceCommit(job);
    replicas.markNeedsChanged(job);
  }

  private static boolean areInputsSealed(JobRuntime job, StageState stage) {
    for (StageInput input : stage.getPlan().inputs()) {
      if (!job.state.getStage(input.stageId()).isSealed()) {
        return false;
      }
    }
    return true;
  }

  private void startAttempt(JobRuntime job, StageState stage) {
    List<StageAttempt> inputs =
        job.state.getGraph().getProducers(stage.getId()).stream()
            .mapToObj(producerId -> job.state.getStage(producerId).getAttempt().getId())
            .toList();
    List<SplitPartition> splits =
        SkewPlanner.planSplits(
            job.state, stage.getPlan(), workers.getPlanningSlotCount(), config.minSkewSplitBytes());
    job.emitDecision(
        new LogRecord.AttemptStarted(
            job.getId(),
            stage.getId(),
            stage.getAttemptNumber(),
            inputs,
            splits,
            timers.getNowMillis()));
    replicas.addStage(jobs.addRun(job, stage));
    if (!splits.isEmpty()) {
      int partCount = stage.getAttempt().getSkewSplits().size();
      job.addTimelineEvent(
          TimelineKind.SKEW_SPLIT,
          stage.getId(),
          "Split " + splits.size() + " oversized partitions into " + partCount + " tasks.");
    }
  }

  private void updateRun(StageRuntime run, boolean needed, boolean active) {
    JobRuntime job = run.job;
    if (!active) {

      run.claims.cancelClaims(new TaskRange(0, run.attempt.getTaskCount()));
      if (!run.executingWorkers.isEmpty()) {
        job.channel.multicastMessage(
            run.executingWorkers, new CoordinatorMessage.ReleaseStageAttempt(run.getId()));
        run.executingWorkers.clear();
      }
    }
    if (!needed) {
      replicas.getStage(run).getPublisher().removeSubscribers();
    }
    run.setNeeds(needed, active);
    boolean awaitingWorkers =
        job.isAwaitingAdoption()
            || (job.isAwaitingRegistrations() && replicas.getStage(run).hasUnreadableSegments());
    if (active
        && !awaitingWorkers
        && (run.stage.findTarget() == null || job.volumes.isConfirmed())) {
      boolean runnable = replicas.mayStartReaders(run) && !replicas.isWaitingForRestores(run);
      (runnable ? job.runnableStages : job.blockedStages).add(run);
    }
  }
}
