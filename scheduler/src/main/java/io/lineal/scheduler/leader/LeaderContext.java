package io.lineal.scheduler.leader;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.cluster.CopySpeeds;
import io.lineal.scheduler.cluster.LossRate;
import io.lineal.scheduler.cluster.WorkerPool;
import io.lineal.scheduler.state.JobTable;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The state that the parts of a leader share. */
final class LeaderContext {
  final SchedulerConfig config;
  final long epoch;
  final JobTable jobTable;
  final Outbox outbox;
  final Timers timers;
  final WorkerPool workers = new WorkerPool(this::getNowMillis);
  final LossRate lossRate = new LossRate();
  final CopySpeeds copySpeeds;
  final Map<String, JobRun> jobs = new LinkedHashMap<>();

  /** The jobs whose needs, and so whose next steps, must be derived again after this event. */
  final Set<JobRun> changedJobs = new LinkedHashSet<>();

  private long nextSequence = 1;

  LeaderContext(SchedulerConfig config, JobTable jobTable, long epoch, long nowMillis) {
    this.config = config;
    this.epoch = epoch;
    this.jobTable = jobTable;
    this.outbox = new Outbox(jobTable, config.isEnabled(Protection.WRITE_AHEAD));
    this.timers = new Timers(nowMillis);
    this.copySpeeds = new CopySpeeds(nowMillis);
  }

  long getNowMillis() {
    return timers.getNowMillis();
  }

  /** Returns a positive number that this leader has not used. */
  long allocateSequence() {
    return nextSequence++;
  }

  /** Returns the slots for which work is divided, at least 1. */
  int getSlotCount() {
    return Math.max(1, workers.getSlotCount());
  }

  /**
   * Returns null unless the attempt is the current one of a running job. Every report passes
   * through here, so one from any other attempt changes nothing (invariant 1).
   */
  @Nullable StageRun findCurrentRun(StageAttempt attempt) {
    JobRun job = jobs.get(attempt.jobId());
    StageRun run = job == null ? null : job.findRun(attempt.stageId());
    return run != null
            && (run.getId().attempt() == attempt.attempt()
                || !config.isEnabled(Protection.STALE_ATTEMPT_CHECK))
        ? run
        : null;
  }

  /**
   * Returns the attempt of a segment that a worker is recorded to hold, which is always current.
   */
  StageRun getHeldRun(BatchId segment) {
    return Objects.requireNonNull(findCurrentRun(segment.stage()));
  }
}
