package io.lineal.scheduler.jobs;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.StageAttempt;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.StageState;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Owns the running jobs of a leader, and the set of those whose next steps are out of date. */
public final class RunningJobs {
  private final SchedulerConfig config;
  private final ToLongFunction<JobSubmission> planSizer;
  private final ToLongFunction<String> coordinatorCpu;
  private final Outbox outbox;
  private final Timers timers;
  private final WorkerPool workers;
  private final Map<String, JobRuntime> jobs = new LinkedHashMap<>();
  private final SequencedSet<JobRuntime> changedJobs = new LinkedHashSet<>();

  /** The jobs that have changed, ended or got a report since the dispatcher last visited them. */
  private final SequencedSet<JobRuntime> undispatchedJobs = new LinkedHashSet<>();

  public RunningJobs(
      SchedulerConfig config,
      ToLongFunction<JobSubmission> planSizer,
      ToLongFunction<String> coordinatorCpu,
      Outbox outbox,
      Timers timers,
      WorkerPool workers) {
    this.planSizer = planSizer;
    this.config = config;
    this.coordinatorCpu = coordinatorCpu;
    this.outbox = outbox;
    this.timers = timers;
    this.workers = workers;
  }

  public JobRuntime addJob(DurableJob state) {
    long planBytes = planSizer.applyAsLong(state.getSubmission());
    JobRuntime job =
        new JobRuntime(
            outbox,
            timers,
            workers,
            state,
            planBytes,
            () -> coordinatorCpu.applyAsLong(state.getId()),
            this::markChanged);
    jobs.put(job.getId(), job);
    job.markChanged();
    return job;
  }

  private void markChanged(JobRuntime job) {
    changedJobs.add(job);
    requestDispatch(job);
  }

  /** Has the dispatcher visit the job after the current event, and not only at the next tick. */
  public void requestDispatch(JobRuntime job) {
    undispatchedJobs.add(job);
  }

  public List<JobRuntime> takeUndispatchedJobs() {
    List<JobRuntime> taken = List.copyOf(undispatchedJobs);
    undispatchedJobs.clear();
    return taken;
  }

  /** Creates the leader's state of the current attempt of {@code stage}, which has started. */
  public StageRuntime addRun(JobRuntime job, StageState stage) {
    StageRuntime run = new StageRuntime(config, workers, job, stage);
    job.setRun(stage.getId(), run);
    return run;
  }

  public void removeJob(JobRuntime job) {
    if (jobs.remove(job.getId()) != null) {
      job.workers.forEach(worker -> worker.addPlanBytes(-job.planBytes));
      requestDispatch(job);
    }
  }

  public boolean isRunning(JobRuntime job) {
    return jobs.containsKey(job.getId());
  }

  public @Nullable JobRuntime findJob(String jobId) {
    return jobs.get(jobId);
  }

  /** Charges a finished execution to its job, whether or not it will be accepted. */
  public void recordReport(BatchId batch, BatchMetrics metrics) {
    JobRuntime job = jobs.get(batch.stage().jobId());
    if (job != null) {
      job.cpu.recordReport(batch.executionId(), metrics);
      requestDispatch(job);
    }
  }

  public Collection<JobRuntime> getJobs() {
    return jobs.values();
  }

  public int getCount() {
    return jobs.size();
  }

  /** Returns a job whose needs must be derived again, or null. */
  public @Nullable JobRuntime takeChangedJob() {
    return changedJobs.isEmpty() ? null : changedJobs.removeFirst();
  }

  public boolean hasChangedJobs() {
    return !changedJobs.isEmpty();
  }

  /**
   * Returns null unless the attempt is the current one of a running job. Every report passes
   * through here, so one from any other attempt changes nothing (invariant 1).
   */
  public @Nullable StageRuntime findCurrentRun(StageAttempt attempt) {
    JobRuntime job = jobs.get(attempt.jobId());
    StageRuntime run = job == null ? null : job.findRun(attempt.stageId());
    return run != null
            && (run.getId().attempt() == attempt.attempt()
                || !config.isEnabled(Protection.STALE_ATTEMPT_CHECK))
        ? run
        : null;
  }

  /**
   * Returns the attempt of a segment that a worker is recorded to hold, which is always current.
   */
  public StageRuntime getHeldRun(BatchId segment) {
    return Objects.requireNonNull(findCurrentRun(segment.stage()));
  }

  /**
   * Removes an execution that is not accepted. Its tasks are pending unless a duplicate is live.
   */
  public void discardExecution(Execution execution, BatchMetrics metrics) {
    StageAttempt attempt = execution.getBatch().stage();
    workers.removeExecution(execution);
    StageRuntime run = findCurrentRun(attempt);
    if (run != null) {
      run.claims.releaseClaim(execution);
    }
    JobRuntime job = jobs.get(attempt.jobId());
    if (job != null) {
      job.counters.addDiscardedMetrics(attempt.stageId(), metrics);
      job.markLateWritesPossible();
      requestDispatch(job);
    }
  }
}
