package io.lineal.coordinator.leader;

import io.lineal.coordinator.log.FullStoreRecovery;
import io.lineal.coordinator.log.JobAdmission;
import io.lineal.coordinator.log.JobUpgrade;
import io.lineal.coordinator.log.LogCodec;
import io.lineal.coordinator.log.MovedState;
import io.lineal.coordinator.planning.JobPlanner;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.storage.log.FencedLog;
import io.lineal.storage.log.LogPayload;
import io.lineal.storage.log.ReservedRecord;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A scheduler that follows the log. After an exception or a takeover the instance is discarded. */
public final class Standby {
  private final LeaderContext context;
  private final FencedLog log;
  private final JobUpgrade upgrade;
  private final MovedState movedState;
  private Scheduler scheduler;

  public Standby(LeaderContext context) {
    this(context, null);
  }

  /** {@code planner} plans the pending jobs of an earlier release again, at a takeover. */
  public Standby(LeaderContext context, @Nullable JobPlanner planner) {
    this.upgrade = new JobUpgrade(context, planner);
    this.context = context;
    this.movedState = new MovedState(context.layout().rootUri());
    // The writer id tells our own retried write from another's, so no two instances share one.
    this.log =
        new FencedLog(
            context.store(), context.layout().getLogDirectory(), UUID.randomUUID().toString());
    this.scheduler = new Scheduler(context.schedulerConfig(), JobAdmission::measureJob);
  }

  public void replayLog() {
    FencedLog.Update update = log.readUpdate();
    LogPayload snapshot = update.snapshot();
    if (snapshot != null) {
      scheduler = new Scheduler(context.schedulerConfig(), JobAdmission::measureJob);
      upgrade.clearJobs();
      replayPayload(snapshot);
    }
    update.entries().forEach(this::replayPayload);
  }

  /** Returns the id of the latest leader's coordinator; empty before the first. */
  public String getLeaderId() {
    return new String(log.getLeaderInfo(), StandardCharsets.UTF_8);
  }

  public long getEpoch() {
    return log.getEpoch();
  }

  /** Fences the previous leader. Returns null if the log has grown since {@link #replayLog}. */
  public @Nullable Leader takeOver() {
    List<LogRecord> newPlans = upgrade.planJobs();
    if (!log.takeOver(context.coordinatorId().getBytes(StandardCharsets.UTF_8))) {
      return null;
    }
    ReservedRecord stopRecord = createReservedRecord(ReservedRecord.Kind.STOP_JOBS);
    ReservedRecord revocationRecord = createReservedRecord(ReservedRecord.Kind.REVOKE_CHECKPOINTS);
    for (LogRecord record : newPlans) {
      log.appendEntry(LogCodec.encodeRecords(List.of(record)));
      scheduler.replayRecord(record);
    }
    List<JobSubmission> jobs = scheduler.getRunningSubmissions();
    List<LogRecord> requests =
        new ArrayList<>(
            !jobs.isEmpty() && stopRecord.isInherited()
                ? FullStoreRecovery.createStopRequests(jobs)
                : context
                    .rejectedEntries()
                    .createStopRequests(jobs.stream().map(JobSubmission::jobId).toList()));
    List<LogRecord> revocations = scheduler.createRevocations();
    if (!revocations.isEmpty() && revocationRecord.isInherited()) {
      requests.addAll(0, revocations);
    }
    if (!requests.isEmpty()) {
      log.appendEntry(LogCodec.encodeRecords(requests));
      requests.forEach(scheduler::replayRecord);
    }
    return new Leader(context, log, stopRecord, revocationRecord, scheduler);
  }

  private ReservedRecord createReservedRecord(ReservedRecord.Kind kind) {
    return new ReservedRecord(context.store(), context.layout().getLogDirectory(), log, kind);
  }

  /** Replays and takes over, also from a leader that still appends. */
  public Leader forceTakeover() {
    Leader leader;
    do {
      replayLog();
      leader = takeOver();
    } while (leader == null);
    return leader;
  }

  private void replayPayload(LogPayload payload) {
    LogCodec.decodeRecords(
        payload,
        record -> {
          upgrade.observeRecord(record);
          scheduler.replayRecord(movedState.relocateRecord(record));
        },
        upgrade::addJob);
  }
}
