package io.lineal.scheduler.lineage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.plan.MeasuredSize;
import io.lineal.core.plan.PlanRevision;
import io.lineal.core.plan.RevisionRequest;
import io.lineal.core.plan.SizeCheck;
import io.lineal.core.plan.StagePlan;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.jobs.TimelineKind;
import io.lineal.scheduler.policy.RevisionPolicy;
import io.lineal.scheduler.policy.RevisionPolicy.Trigger;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.PlanState;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Has the coordinator plan a job again, and logs the result. Until that record, nothing depends on
 * a request, so a new leader just derives it again. Every plan is correct for any sizes, so a job
 * keeps its plan if the planning fails.
 */
public final class Revisions {
  private record PendingRevision(
      long requestId, Trigger trigger, List<MeasuredSize> newSizes, RevisionRequest request) {}

  /** Without the revision, the job may take hours. */
  private static final long OVERSIZED_TIMEOUT_MILLIS = 120_000;

  private static final long OPTIONAL_TIMEOUT_MILLIS = 10_000;
  private static final long RETRY_DELAY_MILLIS = 1000;

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final Rollbacks rollbacks;
  private final Map<String, PendingRevision> pendingByJobId = new HashMap<>();
  private long lastRequestId;

  public Revisions(
      Timers timers,
      WorkerPool workers,
      RunningJobs jobs,
      ReplicaMap replicas,
      Rollbacks rollbacks) {
    this.timers = timers;
    this.workers = workers;
    this.jobs = jobs;
    this.replicas = replicas;
    this.rollbacks = rollbacks;
  }

  /** Requests a revision if a sealed stage is far from its estimate. */
  void checkSizes(JobRuntime job) {
    PlanState plan = job.state.getPlanState();
    if (job.isAwaitingRevision() || plan.getPlan().sizeChecks().isEmpty()) {
      return;
    }
    int workerCount = Math.max(1, workers.getConnectedWorkerCount());
    Trigger trigger =
        new RevisionPolicy(job.state)
            .findTrigger(
                workerCount, workers.getSlotMemoryBytes() * workers.getSlotCount() / workerCount);
    if (trigger == null) {
      return;
    }
    List<MeasuredSize> newSizes = measureStages(job.state);
    RevisionRequest request =
        new RevisionRequest(
            plan.getPlan().stages(),
            job.getRuns().stream().map(run -> run.stage.getId()).collect(Collectors.toSet()),
            job.state.getMaxStageId(),
            plan.findCommittedGroup(),
            Stream.concat(plan.getMeasuredSizes().stream(), newSizes.stream()).toList(),
            trigger.isOversized() ? trigger.check() : null,
            plan.getRevisionCount() == RevisionPolicy.MAX_REVISION_COUNT - 1);
    long requestId = ++lastRequestId;
    String jobId = job.getId();
    pendingByJobId.put(jobId, new PendingRevision(requestId, trigger, newSizes, request));
    job.setAwaitingRevision(true);
    sendRequest(jobId, requestId);
    long timeoutMillis = trigger.isOversized() ? OVERSIZED_TIMEOUT_MILLIS : OPTIONAL_TIMEOUT_MILLIS;
    timers.scheduleAction(
        timeoutMillis,
        () ->
            endRequest(
                jobId,
                requestId,
                (waiting, pending) ->
                    keepPlan(
                        waiting,
                        pending,
                        "no new plan was ready within " + timeoutMillis / 1000 + " s")));
  }

  private static List<MeasuredSize> measureStages(DurableJob job) {
    return job.getPlanState().getPlan().sizeChecks().stream()
        .filter(check -> job.getStage(check.stageId()).isSealed())
        .map(
            check ->
                new MeasuredSize(
                    check.stageId(),
                    check.signature(),
                    job.getStage(check.stageId()).getAttempt().getRowCount()))
        .distinct()
        .filter(size -> !job.getPlanState().getMeasuredSizes().contains(size))
        .toList();
  }

  private void sendRequest(String jobId, long requestId) {
    PendingRevision pending = pendingByJobId.get(jobId);
    JobRuntime job = jobs.findJob(jobId);
    if (job != null && pending != null && pending.requestId() == requestId) {
      job.channel.issueCommand(
          new Command.RevisePlan(job.state.getSubmission(), requestId, pending.request()));
    }
  }

  public void handleFailure(Event.RevisionFailed failure) {
    if (failure.code().getCategory() == ErrorCode.Category.TRANSIENT) {
      timers.scheduleAction(
          RETRY_DELAY_MILLIS, () -> sendRequest(failure.jobId(), failure.requestId()));
    } else {
      endRequest(
          failure.jobId(),
          failure.requestId(),
          (job, pending) -> keepPlan(job, pending, failure.message()));
    }
  }

  public void handleRevision(Event.RevisionPlanned planned) {
    endRequest(
        planned.jobId(),
        planned.requestId(),
        (job, pending) -> applyRevision(job, pending, planned));
  }

  /** Ignores the answer to a request that has ended. */
  private void endRequest(
      String jobId, long requestId, BiConsumer<JobRuntime, PendingRevision> action) {
    PendingRevision pending = pendingByJobId.get(jobId);
    if (pending == null || pending.requestId() != requestId) {
      return;
    }
    pendingByJobId.remove(jobId);
    JobRuntime job = jobs.findJob(jobId);
    if (job != null) {
      job.setAwaitingRevision(false);
      job.markChanged();
      // A restored log can have learned of a commit meanwhile. The check is then repeated.
      if (new RevisionPolicy(job.state).mayRevise()
          && job.state.getPlanState().findCommittedGroup() == pending.request().committedGroup()) {
        action.accept(job, pending);
      }
    }
  }

  private void applyRevision(
      JobRuntime job, PendingRevision pending, Event.RevisionPlanned planned) {
    PlanRevision revision = planned.revision();
    List<StageState> discarded =
        job.state.getStages().stream()
            .filter(stage -> !revision.keptStageIds().contains(stage.getId()))
            .toList();
    String defect = RevisionValidator.findDefect(pending.request(), revision);
    if (defect != null) {
      keepPlan(job, pending, "the new plan is invalid: " + defect + ". Report this defect");
    } else if (discarded.isEmpty()) {
      keepPlan(job, pending, "the new plan has the same stages");
    } else if (!new RevisionPolicy(job.state).isWorthwhile(pending.trigger(), discarded)) {
      keepPlan(job, pending, "the new plan would save less work than it discards");
    } else {
      replaceStages(job, pending, planned, discarded);
    }
  }

  private void replaceStages(
      JobRuntime job,
      PendingRevision pending,
      Event.RevisionPlanned planned,
      List<StageState> discarded) {
    List<StageRuntime> runs =
        discarded.stream()
            .map(stage -> job.findRun(stage.getId()))
            .filter(Objects::nonNull)
            .toList();
    int stageId = pending.trigger().check().stageId();
    job.addTimelineEvent(
        TimelineKind.PLAN_REVISED,
        stageId,
        String.format(
            Locale.ROOT,
            "%s, so stages %s replace stages %s. Discarded %d tasks and %.1f CPU seconds.",
            describeTrigger(pending.trigger()),
            planned.revision().newStages().stream().map(StagePlan::id).toList(),
            discarded.stream().map(StageState::getId).toList(),
            runs.stream().mapToLong(run -> run.attempt.getAcceptedTaskCount()).sum(),
            runs.stream().mapToLong(run -> run.attempt.getMetrics().cpuNanos()).sum() / 1e9));
    job.emitDecision(
        new LogRecord.PlanRevised(
            job.getId(), stageId, pending.newSizes(), planned.revision(), planned.attachment()));
    job.runnableStages.clear();
    job.blockedStages.clear();
    rollbacks.dropRuns(job, runs);
    job.adoptRevision();
    BitSet lostIds = new StageNeeds(job, replicas).rollbackRoots;
    if (!lostIds.isEmpty()) {
      rollbacks.restartForRevision(job, lostIds);
    }
  }

  private static void keepPlan(JobRuntime job, PendingRevision pending, String reason) {
    int stageId = pending.trigger().check().stageId();
    job.addTimelineEvent(
        TimelineKind.PLAN_KEPT,
        stageId,
        "%s, but the job keeps its plan, because %s."
            .formatted(describeTrigger(pending.trigger()), reason));
    job.emitDecision(
        new LogRecord.PlanRevised(job.getId(), stageId, pending.newSizes(), null, null));
  }

  private static String describeTrigger(Trigger trigger) {
    SizeCheck check = trigger.check();
    return "The %s of stage %d has %d bytes instead of the estimated %d"
        .formatted(
            check.role() == SizeCheck.Role.BROADCAST ? "broadcast" : "output",
            check.stageId(),
            (long) trigger.byteCount(),
            (long) (check.rowCount() * check.rowWidth()));
  }
}
