package io.lineal.scheduler.replicas;

import io.lineal.client.TimelineEvent;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.api.CheckpointScope;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageReplication;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.policy.DefaultCopies;
import io.lineal.scheduler.policy.LossRate;
import io.lineal.scheduler.policy.ReplicationPolicy;
import io.lineal.scheduler.policy.StageEstimate;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.Segment;
import io.lineal.scheduler.workers.PeerPlacement;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;

/**
 * Decides which stages are copied: those that the settings require, those that {@link
 * DefaultCopies} and {@link ReplicationPolicy} choose, and whole classes of stages once a job has
 * had to repeat work, so that it ends whatever the estimates say.
 */
public final class CheckpointScopes {
  /** The smallest cluster in which one worker is at most the 5% that promise P5 names. */
  private static final int MIN_BOUNDED_WORKER_COUNT = 20;

  /** A shorter job is recomputed in about the time that the detection of a loss takes. */
  private static final double MIN_NARROW_COPY_JOB_SECONDS = 2;

  /**
   * A burst of this share takes one of the 133 copysets of 400 workers in an eighth of the cases.
   */
  private static final double MASS_LOSS_SHARE = 0.1;

  private static final String ROLLBACK_DESCRIPTION =
      "Copying the stage, because the loss of its output would be a rollback.";

  private final SchedulerConfig config;
  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final CopySpeeds copySpeeds;
  private final LossRate lossRate;

  public CheckpointScopes(
      SchedulerConfig config,
      Timers timers,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      CopySpeeds copySpeeds) {
    this.config = config;
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.copySpeeds = copySpeeds;
    this.lossRate = new LossRate(timers.getNowMillis(), config.reactionMillis());
  }

  public static boolean isCheckpointed(StageRuntime run) {
    return !run.replication.abandoned && (run.replication.copied || isMandatory(run));
  }

  /** Returns whether a batch waits for its first copy, so that its loss causes no rollback. */
  public static boolean isRequiredBeforeAcceptance(StageRuntime run) {
    return !run.stage.isDeterministic() && isCheckpointed(run);
  }

  private static boolean isMandatory(StageRuntime run) {
    CheckpointScope requiredScope =
        run.stage.isDeterministic()
            ? CheckpointScope.ALL_STAGES
            : CheckpointScope.NONDETERMINISTIC_STAGES;
    return run.stage.isShuffle()
        && switch (run.job.checkpointMode) {
          case NEVER -> false;
          case ALWAYS -> true;
          case AUTO ->
              run.isSharedAcrossCommits()
                  || run.job.state.getCheckpointScope().compareTo(requiredScope) >= 0;
        };
  }

  public void recordLoss() {
    lossRate.addLoss(timers.getNowMillis());
    reviewJobs();
  }

  /** Gives a new leader the losses that a job's timeline shows. Every job shows the same ones. */
  public void recallLosses(DurableJob job) {
    if (lossRate.isEmpty()) {
      for (TimelineEvent event : job.getTimeline()) {
        if (event.kind().equals(TimelineKind.WORKER_LOST.name())) {
          long timeMillis =
              job.getSubmission().submitTimeMillis() + (long) (1000 * event.seconds());
          lossRate.addLoss(Math.min(timeMillis, timers.getNowMillis()));
        }
      }
    }
  }

  public void reviewJobs() {
    jobs.getJobs().forEach(this::evaluatePolicy);
  }

  /** Applies the rule of {@code checkpoint=auto} to the stages that have output. */
  void evaluatePolicy(JobRuntime job) {
    if (job.checkpointMode != RecoverySettings.CheckpointMode.AUTO) {
      return;
    }
    if (job.isAwaitingRegistrations()) {
      // The workers and the holders are not known yet, but adopted batches already succeed.
      if (DefaultCopies.isLargeJob(job.state)) {
        listUnprotectedRuns(job).forEach(run -> startCopying(run, ROLLBACK_DESCRIPTION));
      }
      return;
    }
    if (CheckpointTargets.hasRecomputedWholeStage(job)) {
      enableCheckpointing(job, "a stage has recomputed more tasks than it has");
    }
    ReplicationPolicy policy = createPolicy(job);
    for (StageRuntime run : job.getRuns()) {
      if (run.stage.isShuffle() && run.isNeeded() && !run.replication.abandoned) {
        evaluateStage(policy, run);
      }
    }
  }

  /** Decides before a nondeterministic stage's first batch, whose loss would be a rollback. */
  void evaluateNewStages(JobRuntime job) {
    if (jobs.isRunning(job) && !listUnprotectedRuns(job).isEmpty()) {
      evaluatePolicy(job);
    }
  }

  private static List<StageRuntime> listUnprotectedRuns(JobRuntime job) {
    return job.getRuns().stream()
        .filter(
            run ->
                run.stage.isShuffle()
                    && run.isNeeded()
                    && !run.stage.isDeterministic()
                    && !run.replication.abandoned
                    && !isCheckpointed(run))
        .toList();
  }

  private ReplicationPolicy createPolicy(JobRuntime job) {
    long nowMillis = timers.getNowMillis();
    int workerCount = workers.getConnectedWorkerCount();
    int slotCount = workers.getPlanningSlotCount();
    int silentWorkerCount =
        (int)
            workers.getWorkers().stream()
                .filter(
                    worker ->
                        worker.hasCondition(RegisteredWorker.Condition.SILENT)
                            && !worker.hasCondition(RegisteredWorker.Condition.DISCONNECTED))
                .count();
    return new ReplicationPolicy(
        job.state.getGraph(),
        StageEstimate.estimateStages(job.state, slotCount, nowMillis),
        stageId -> job.state.getStage(stageId).isDeterministic(),
        stageId -> {
          StageRuntime run = job.findRun(stageId);
          return run != null && isCheckpointed(run);
        },
        seconds -> lossRate.forecastOutages(seconds, nowMillis, workerCount, silentWorkerCount),
        config.lossTimeoutMillis() / 1000.0,
        copySpeeds.getStoreBytesPerSecond(slotCount));
  }

  /** A decision to copy is final for the attempt, because a partial copy prevents no rollback. */
  private void evaluateStage(ReplicationPolicy policy, StageRuntime run) {
    boolean measured = run.attempt.getAcceptedTaskCount() > 0;
    if (measured && !run.replication.narrow) {
      updatePeerShare(policy, run);
    }
    if (isCheckpointed(run)) {
      return;
    }
    if (!run.stage.isDeterministic()) {
      protectFromRollback(policy, run);
    } else if (measured && fitsBudget(run)) {
      if (isNarrow(policy, run)) {
        run.replication.narrow = true;
        startCopying(run, "Copying the stage, because its output is small beside the job's input.");
      } else {
        compareCopy(policy, run);
      }
    }
  }

  private static boolean fitsBudget(StageRuntime run) {
    return DefaultCopies.fitsBudget(
        run.job.state,
        stageId -> {
          StageRuntime other = run.job.findRun(stageId);
          return other != null
              && (other.equals(run) || (isCheckpointed(other) && !other.replication.isObsolete()));
        });
  }

  /** Peers die together, so they take a nondeterministic stage only if the store cannot. */
  private void updatePeerShare(ReplicationPolicy policy, StageRuntime run) {
    int stageId = run.stage.getId();
    if (!run.stage.isDeterministic() && hasSeenMassLoss()) {
      run.replication.peerShare = 0;
    } else if (run.replication.peerShare > 0
        || (policy.isStoreLagging(stageId, (double) copySpeeds.getPendingBytes())
            && (run.stage.isDeterministic() || policy.overloadsStore(stageId)))) {
      run.replication.peerShare =
          policy.computePeerShare(stageId, (double) copySpeeds.getPendingBytes());
    }
    if (run.stage.isDeterministic()) {
      comparePeersWithStore(run);
    }
  }

  /** Returns whether a recent outage was so large that its like would take a whole copyset. */
  private boolean hasSeenMassLoss() {
    return lossRate.getLargestLossCount(timers.getNowMillis())
        >= Math.max(
            PeerPlacement.COPYSET_SIZE, MASS_LOSS_SHARE * workers.getConnectedWorkerCount());
  }

  private void protectFromRollback(ReplicationPolicy policy, StageRuntime run) {
    // Either the suspected holder returns and was no outage, or the rollback follows anyway.
    if (!replicas.getStage(run).hasUnreadableSegments()
        && (isProtectedByDefault(run.job)
            || workers.getConnectedWorkerCount() >= MIN_BOUNDED_WORKER_COUNT
            || policy.expectsRollback())) {
      startCopying(run, ROLLBACK_DESCRIPTION);
    }
  }

  private boolean isNarrow(ReplicationPolicy policy, StageRuntime run) {
    return isProtectedByDefault(run.job)
        && policy.getJobSeconds() >= MIN_NARROW_COPY_JOB_SECONDS
        && DefaultCopies.isNarrowStage(
            run.job.state,
            run.stage.getId(),
            stageId -> {
              StageRuntime other = run.job.findRun(stageId);
              return other != null && other.replication.narrow;
            });
  }

  /** A lone worker is usually the process of a standalone run, which no copy would outlive. */
  private boolean isProtectedByDefault(JobRuntime job) {
    return (workers.getConnectedWorkerCount() > 1 || workers.expectsReplacement())
        && DefaultCopies.isLargeJob(job.state);
  }

  private void startCopying(StageRuntime run, String description) {
    run.replication.copied = true;
    run.job.addTimelineEvent(TimelineKind.CHECKPOINT, run.stage.getId(), description);
    markSegmentsChanged(run);
  }

  /**
   * If the store limits a scan, its uploads are about as slow as its reads, and each uploaded byte
   * delays it. One copy to a peer then shows whether the workers' links have more capacity to
   * spare.
   */
  private void comparePeersWithStore(StageRuntime run) {
    BatchMetrics metrics = run.attempt.getMetrics();
    double byteCount = (double) metrics.scanBytes();
    double uploadMillis = copySpeeds.estimateUploadMillis(run.getId(), byteCount).orElse(0);
    boolean storeBound = 2 * uploadMillis > metrics.wallNanos() / 1e6;
    StageReplication replication = run.replication;
    if (storeBound && !replication.peersProbed) {
      replication.peersProbed = true;
      replication.peerCredit++;
    }
    replication.prefersPeers =
        storeBound
            && copySpeeds.estimatePeerCopyMillis(run.getId(), byteCount).stream()
                .anyMatch(millis -> 2 * millis < metrics.wallNanos() / 1e6);
  }

  private void compareCopy(ReplicationPolicy policy, StageRuntime run) {
    int stageId = run.stage.getId();
    double bytesPerSlot =
        policy.estimates().get(stageId - 1).outputBytes() / workers.getPlanningSlotCount();
    ReplicationPolicy.Comparison comparison =
        policy.compareCopy(
            stageId,
            CheckpointTargets.getPeerCopyCount(run),
            copySpeeds.estimateUploadMillis(run.getId(), bytesPerSlot).stream()
                .map(millis -> millis / 1000)
                .findFirst());
    if (comparison.isCopyCheaper()) {
      startCopying(run, describeDecision(comparison));
    } else if (comparison.isWorthMeasuring() && !run.replication.probed) {
      startProbe(run);
    }
  }

  /** Throughput alone does not show whether the store or the workers' links limit a stage. */
  private void startProbe(StageRuntime run) {
    Segment segment =
        Collections.max(
            run.attempt.getSegments(), Comparator.comparingLong(next -> next.sizes().sumBytes()));
    RegisteredWorker holder = replicas.getStage(run).findHolder(segment);
    if (holder != null && holder.isServing()) {
      run.replication.probed = true;
      replicas.requireUpload(run, segment, holder);
      copySpeeds.startUpload(segment.id(), segment.sizes().sumBytes(), timers.getNowMillis());
    }
  }

  private static String describeDecision(ReplicationPolicy.Comparison comparison) {
    String reason =
        Double.isInfinite(comparison.outageCount())
            ? "outages come faster than their repairs"
            : String.format(
                Locale.ROOT,
                "%.2f outages are expected and each would cost %.1f s",
                comparison.outageCount(),
                comparison.redoSeconds());
    return String.format(
        Locale.ROOT,
        "Copying the stage, which takes about %.1f s, because %s.",
        comparison.copySeconds(),
        reason);
  }

  /** Makes {@code checkpoint=auto} copy all of the job's existing and future segments. */
  public void enableCheckpointing(JobRuntime job, String reason) {
    widenScope(job, CheckpointScope.ALL_STAGES, reason);
  }

  /** Makes {@code checkpoint=auto} copy every segment whose loss would be another rollback. */
  public void recordRollback(JobRuntime job) {
    widenScope(job, CheckpointScope.NONDETERMINISTIC_STAGES, "a stage was rolled back");
  }

  private void widenScope(JobRuntime job, CheckpointScope scope, String reason) {
    if (job.checkpointMode != RecoverySettings.CheckpointMode.AUTO
        || scope.compareTo(job.state.getCheckpointScope()) <= 0) {
      return;
    }
    job.emitDecision(new LogRecord.CheckpointingEnabled(job.getId(), scope));
    String stages = scope == CheckpointScope.ALL_STAGES ? "all stages" : "nondeterministic stages";
    job.addTimelineEvent(
        TimelineKind.CHECKPOINT,
        null,
        "Enabled checkpoints of " + stages + " because " + reason + ".");
    job.getRuns().stream()
        .filter(CheckpointScopes::isCheckpointed)
        .forEach(this::markSegmentsChanged);
  }

  private void markSegmentsChanged(StageRuntime run) {
    run.attempt.getSegments().forEach(segment -> replicas.markChanged(segment.id()));
  }
}
