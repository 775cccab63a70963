package io.lineal.scheduler.leader;

import io.lineal.client.JobStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.scheduler.dispatch.CrashIsolation;
import io.lineal.scheduler.dispatch.Dispatcher;
import io.lineal.scheduler.dispatch.SlotWaits;
import io.lineal.scheduler.dispatch.Speculator;
import io.lineal.scheduler.dispatch.UserCodeTrials;
import io.lineal.scheduler.effects.IdAllocator;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.lineage.Cleanup;
import io.lineal.scheduler.lineage.Commits;
import io.lineal.scheduler.lineage.JobLifecycle;
import io.lineal.scheduler.lineage.JobReconciler;
import io.lineal.scheduler.lineage.JobRetention;
import io.lineal.scheduler.lineage.Revisions;
import io.lineal.scheduler.lineage.Rollbacks;
import io.lineal.scheduler.policy.CopySpeeds;
import io.lineal.scheduler.replicas.CheckpointDeletions;
import io.lineal.scheduler.replicas.CheckpointScopes;
import io.lineal.scheduler.replicas.NetworkPartitions;
import io.lineal.scheduler.replicas.PeerCopies;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.replicas.ReplicaReconciler;
import io.lineal.scheduler.replicas.ReplicaReports;
import io.lineal.scheduler.replicas.SlowSources;
import io.lineal.scheduler.state.JobTable;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.FailureDetector;
import io.lineal.scheduler.workers.RegisteredWorker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.List;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** Routes each event to the part that handles it, and then derives and issues the next steps. */
public final class EventRouter {

  /** A worker is short of disk when its free space is below this fraction of its segments. */
  private static final int DISK_RESERVE_DIVISOR = 8;

  private final Outbox outbox;
  private final Timers timers;
  private final WorkerPool workers;
  private final FailureDetector detector;
  private final RunningJobs jobs;
  private final ReplicaMap replicas;
  private final PeerCopies peerCopies;
  private final CheckpointScopes scopes;
  private final ReplicaReports reports;
  private final ReplicaReconciler replicaReconciler;
  private final CheckpointDeletions deletions;
  private final Cleanup cleanup;
  private final JobRetention retention;
  private final JobLifecycle lifecycle;
  private final Commits commits;
  private final Revisions revisions;
  private final JobReconciler jobReconciler;
  private final CrashIsolation isolation;
  private final SlotWaits slotWaits;
  private final Dispatcher dispatcher;
  private final Speculator speculator;
  private final Membership membership;
  private final Backoffs backoffs;
  private final SlowSources slowSources;
  private final NetworkPartitions partitions;
  private final Drains drains;
  private final Registrations registrations;
  private final BatchAcceptance acceptance;
  private final BatchFailures failures;
  private final long heartbeatIntervalMillis;
  private long reviewTimeMillis;

  /** Resumes the jobs and cleanups of {@code jobTable}, which the leader changes from here on. */
  public EventRouter(
      SchedulerConfig config,
      ToLongFunction<JobSubmission> planSizer,
      ToLongFunction<String> coordinatorCpu,
      JobTable jobTable,
      Set<String> heldJobIds,
      long epoch,
      long nowMillis) {
    outbox = new Outbox(jobTable, config.isEnabled(Protection.WRITE_AHEAD));
    timers = new Timers(nowMillis);
    heartbeatIntervalMillis = config.heartbeatIntervalMillis();
    IdAllocator ids = new IdAllocator(epoch);
    workers = new WorkerPool(timers::getNowMillis);
    detector = new FailureDetector(config, timers::getNowMillis);
    CopySpeeds copySpeeds = new CopySpeeds(nowMillis);
    jobs = new RunningJobs(config, planSizer, coordinatorCpu, outbox, timers, workers);
    replicas = new ReplicaMap(timers, workers, jobs);
    peerCopies = new PeerCopies(timers, workers, jobs, replicas);
    scopes = new CheckpointScopes(config, timers, workers, jobs, replicas, copySpeeds);
    reports = new ReplicaReports(config, outbox, timers, jobs, replicas, scopes, copySpeeds);
    deletions = new CheckpointDeletions(config, outbox, timers, jobs, replicas, reports);
    replicaReconciler =
        new ReplicaReconciler(
            config,
            timers,
            workers,
            detector,
            jobs,
            replicas,
            copySpeeds,
            peerCopies,
            scopes,
            deletions);
    slowSources =
        new SlowSources(
            config, timers, workers, detector, jobs, replicas, scopes, copySpeeds, peerCopies);
    partitions =
        new NetworkPartitions(
            config, outbox, timers, workers, detector, jobs, replicas, slowSources);
    cleanup = new Cleanup(config, jobTable, outbox, timers, ids);
    retention = new JobRetention(jobTable, outbox, timers, cleanup);
    lifecycle =
        new JobLifecycle(
            config, jobTable, outbox, timers, ids, workers, jobs, replicas, scopes, cleanup,
            retention);
    Rollbacks rollbacks = new Rollbacks(config, timers, replicas, scopes, lifecycle);
    commits = new Commits(config, timers, ids, jobs, replicas, lifecycle);
    revisions = new Revisions(timers, workers, jobs, replicas, rollbacks);
    jobReconciler =
        new JobReconciler(
            config, timers, workers, jobs, replicas, lifecycle, rollbacks, revisions, commits);
    UserCodeTrials trials = new UserCodeTrials(timers, workers, jobs, replicas, peerCopies);
    isolation = new CrashIsolation(timers, workers, jobs, replicas, trials);
    slotWaits = new SlotWaits(timers, workers, detector, jobs, isolation);
    dispatcher =
        new Dispatcher(config, ids, timers, workers, detector, jobs, replicas, isolation, trials);
    speculator = new Speculator(timers, workers, detector, jobs, replicas, copySpeeds, dispatcher);
    membership =
        new Membership(
            outbox,
            workers,
            detector,
            jobs,
            replicas,
            replicaReconciler,
            scopes,
            slowSources,
            lifecycle);
    backoffs = new Backoffs(config, timers, workers);
    drains = new Drains(outbox, timers, workers, jobs, replicas);
    registrations =
        new Registrations(
            config,
            outbox,
            ids,
            jobTable,
            workers,
            jobs,
            replicas,
            dispatcher,
            membership,
            drains,
            cleanup);
    acceptance =
        new BatchAcceptance(
            config,
            outbox,
            timers,
            workers,
            detector,
            jobs,
            replicas,
            reports,
            copySpeeds,
            lifecycle,
            rollbacks,
            trials,
            backoffs);
    failures =
        new BatchFailures(
            timers,
            workers,
            jobs,
            replicas,
            reports,
            slowSources,
            lifecycle,
            rollbacks,
            membership,
            backoffs);
    reviewTimeMillis = nowMillis;
    retention.resumeRetention();
    cleanup.resumeCleanup();
    jobTable
        .getRunningJobs()
        .forEach(job -> lifecycle.resumeJob(job, heldJobIds.contains(job.getId())));
    if (jobs.getJobs().stream()
        .flatMap(job -> job.getRuns().stream())
        .anyMatch(run -> run.attempt.getAcceptedTaskCount() > 0)) {
      workers.markInherited();
    }
    reconcileState();
  }

  public void handleEvent(Event event, long nowMillis) {
    long gapMillis = nowMillis - timers.getNowMillis();
    timers.advanceTime(nowMillis);
    detector.observeEventGap(gapMillis);
    switch (event) {
      case Event.MessageReceived received ->
          handleMessage(received.connectionId(), received.message());
      case Event.LogDurable durable -> outbox.markDurable(durable.recordCount());
      case Event.LogRefused refused -> checkForFullStore(refused.message());
      case Event.Tick _ -> handleTick();
      case Event.SubmitJob submit -> lifecycle.submitJob(submit);
      case Event.CancelJob cancel -> lifecycle.cancelJob(cancel);
      case Event.ConnectionClosed closed -> {
        RegisteredWorker worker = workers.findConnectedWorker(closed.connectionId());
        if (worker != null) {
          membership.handleClosedConnection(worker);
        }
      }
      case Event.CatalogUpdateFinished finished -> commits.handleCatalogUpdate(finished);
      case Event.CatalogUpdateAdvanced advanced -> commits.handleCatalogProgress(advanced);
      case Event.RevisionPlanned planned -> revisions.handleRevision(planned);
      case Event.RevisionFailed failed -> revisions.handleFailure(failed);
      case Event.JobSuspended suspended -> lifecycle.suspendJob(suspended);
      case Event.JobReleased released -> lifecycle.releaseJob(released);
      case Event.VolumesChecked checked -> commits.handleVolumesChecked(checked);
      case Event.PrepareFailed failed -> commits.handlePrepareFailure(failed);
      case Event.TransactionCommitted committed -> commits.handleCommit(committed);
      case Event.TransactionAborted aborted -> commits.handleAbort(aborted);
      case Event.TransactionUnfinished unfinished -> commits.handleUnfinished(unfinished);
      case Event.TransactionInterrupted interrupted -> {
        checkForFullStore(interrupted.message());
        commits.handleInterruption(interrupted);
      }
      case Event.CleanupFinished finished -> cleanup.handleFinishedPass(finished);
      case Event.ArchiveJob archive -> retention.handleArchiveRequest(archive);
      case Event.HistoryWriteFinished finished -> retention.handleFinishedWrite(finished);
    }
    reconcileState();
    dispatcher.dispatchBatches(event instanceof Event.Tick);
  }

  /**
   * The needs of jobs decide which replicas should exist, and a change of replicas may alter the
   * needs.
   */
  private void reconcileState() {
    do {
      jobReconciler.reconcileChangedJobs();
      replicaReconciler.reconcileReplicas();
    } while (jobs.hasChangedJobs());
  }

  private void handleTick() {
    replicaReconciler.reviewRepairs();
    timers.runDueActions();
    lifecycle.checkStateSize();
    boolean hasNewSuspects = membership.checkTimeouts();
    drains.finishDrains();
    replicaReconciler.restoreSegments();
    reconcileState();
    isolation.updateReservations();
    replicas.publishDueChanges();
    long intervalMillis = timers.getNowMillis() - reviewTimeMillis;
    // The other checks depend on what heartbeats report, or on their absence. They run together,
    // because a duplicate that starts between two reviews would hide its job's wait for a slot.
    if (intervalMillis >= heartbeatIntervalMillis || hasNewSuspects) {
      reviewTimeMillis = timers.getNowMillis();
      backoffs.removeDisconnectedWorkers();
      workers.decaySlowdowns(intervalMillis);
      partitions.reviewPartitions();
      slowSources.reviewSources();
      replicaReconciler.freeObsoleteStages();
      reconcileState();
      dispatcher.reviewShares();
      Set<JobRuntime> waitingJobs = slotWaits.reviewJobs(intervalMillis);
      jobs.getJobs().forEach(speculator::reviewBatches);
      peerCopies.takeStalledCopies().forEach(reports::recordPeerCopyFailure);
      replicaReconciler.reviewCopies();
      scopes.reviewJobs();
      retention.forgetExpiredJobs();
      for (JobRuntime job : List.copyOf(jobs.getJobs())) {
        job.exclusions.removeExpiredEntries();
        job.cpu.logUnacceptedTime();
        if (!lifecycle.tryStopOverdueJob(job)) {
          lifecycle.checkProgress(job, waitingJobs.contains(job));
        }
      }
    }
  }

  private void handleMessage(long connectionId, WorkerMessage message) {
    RegisteredWorker worker = workers.findConnectedWorker(connectionId);
    if (worker == null) {
      if (message instanceof WorkerMessage.Register registration) {
        registrations.registerWorker(connectionId, registration);
        isolation.updateReservations();
      }
      return;
    }
    membership.observeMessage(worker);
    switch (message) {
      case WorkerMessage.Register _ -> {}
      case WorkerMessage.Heartbeat heartbeat -> {
        workers.correctQueue(worker, heartbeat.batches(), detector.getRule().reactionMillis());
        heartbeat.batches().forEach(progress -> handleProgress(worker, progress));
        worker.recordResources(heartbeat);
        if (heartbeat.freeDiskBytes() < heartbeat.segmentBytes() / DISK_RESERVE_DIVISOR) {
          replicas.markDiskFull(worker);
        }
      }
      case WorkerMessage.BatchSucceeded success -> {
        Execution execution = findRunningExecution(worker, success.batch());
        if (execution != null) {
          jobs.recordReport(success.batch(), success.metrics());
          backoffs.recordSuccess(worker);
          if (!success.files().manifests().isEmpty()) {
            deletions.recordSuccessfulWrite();
          }
          acceptance.handleSuccess(execution, success);
        }
      }
      case WorkerMessage.BatchFailed failure -> {
        if (failure.code() == ErrorCode.STORE_UNAVAILABLE) {
          checkForFullStore(failure.message());
        }
        Execution execution = findRunningExecution(worker, failure.batch());
        if (execution != null) {
          jobs.recordReport(failure.batch(), failure.metrics());
          StageRuntime run = jobs.findCurrentRun(failure.batch().stage());
          if (run != null && !execution.isCancelled()) {
            run.job.failureSites.recordFailure(failure.code(), run.stage.getId(), failure.site());
          }
          failures.handleFailure(
              execution,
              failure.withMessage(deletions.explainFailure(failure.code(), failure.message())));
        }
      }
      case WorkerMessage.FetchFailed failure -> failures.handleFetchFailure(worker, failure);
      case WorkerMessage.SegmentVerified verification ->
          failures.handleVerification(worker, verification);
      case WorkerMessage.CheckpointSucceeded success -> {
        deletions.recordSuccessfulWrite();
        acceptance.handleCheckpoint(worker, success.segment());
      }
      case WorkerMessage.CheckpointFailed failure -> handleCheckpointFailure(worker, failure);
      case WorkerMessage.CopyFinished finished ->
          peerCopies
              .takeCopy(worker, finished.segment())
              .ifPresent(
                  finished.succeeded()
                      ? acceptance::handlePeerCopy
                      : reports::recordPeerCopyFailure);
      case WorkerMessage.CheckpointDamaged damage ->
          peerCopies.takeCopy(worker, damage.segment()).ifPresent(failures::handleDamagedRestore);
      case WorkerMessage.PartitionsPrefetched prefetched ->
          dispatcher.recordPrefetch(worker, prefetched.stage(), true);
      case WorkerMessage.PrefetchAbandoned abandoned ->
          dispatcher.recordPrefetch(worker, abandoned.stage(), false);
      case WorkerMessage.ConnectionsProbed answer -> partitions.handleProbeAnswer(worker, answer);
      case WorkerMessage.Draining _ -> drains.startDrain(worker);
    }
  }

  private void handleProgress(RegisteredWorker worker, BatchProgress progress) {
    Execution execution = worker.getExecutions().get(progress.executionId());
    StageRuntime run = execution == null ? null : jobs.findCurrentRun(execution.getBatch().stage());
    if (execution != null
        && run != null
        && !execution.isCancelled()
        && execution.findReport() == null) {
      run.job.cpu.recordProgress(worker, progress);
      run.recordProgress(execution, progress);
      if (progress.stepCount() == 0 && isAwaitingHolders(run)) {
        run.claims.postponeExecution(execution);
      } else {
        slowSources.recordWaits(run, execution);
      }
    }
  }

  /**
   * An adopted batch that still fetches would read every segment of an absent worker from the
   * store.
   */
  private boolean isAwaitingHolders(StageRuntime run) {
    return run.job.isAwaitingRegistrations()
        && run.job.blockedStages.contains(run)
        && replicas.mayStartReaders(run);
  }

  /** Returns null for a repeated report (F23). */
  private static @Nullable Execution findRunningExecution(RegisteredWorker worker, BatchId batch) {
    Execution execution = worker.getExecutions().get(batch.executionId());
    return execution != null && execution.findReport() == null ? execution : null;
  }

  private void handleCheckpointFailure(
      RegisteredWorker worker, WorkerMessage.CheckpointFailed reported) {
    WorkerMessage.CheckpointFailed failure =
        new WorkerMessage.CheckpointFailed(
            reported.segment(),
            reported.code(),
            deletions.explainFailure(reported.code(), reported.message()));
    Execution execution = worker.getExecutions().get(failure.segment().executionId());
    WorkerMessage.BatchSucceeded report = execution == null ? null : execution.findReport();
    if (execution == null || report == null) {
      reports.recordUploadFailure(worker, failure);
    } else if (FullStoreErrors.isFullStore(failure.message())) {
      acceptance.waitForSpace(execution);
    } else {
      failures.handleCheckpointFailure(execution, report.metrics(), failure);
    }
    checkForFullStore(reported.message());
  }

  private void checkForFullStore(String errorMessage) {
    if (FullStoreErrors.isFullStore(errorMessage)) {
      deletions.handleFullStore(errorMessage);
    }
  }

  public List<LogRecord> takeLogRecords() {
    return outbox.takeRecords();
  }

  public List<Command> takeCommands() {
    return outbox.takeCommands();
  }

  /** Returns the status of a job that has not ended durably, or null. */
  public @Nullable JobStatus findRunningStatus(String jobId, long nowMillis) {
    return lifecycle.findRunningStatus(jobId, nowMillis);
  }

  /** Returns whether the job's end is emitted and not yet durable. */
  public boolean isEnding(String jobId) {
    return lifecycle.isEnding(jobId);
  }

  public List<Command.DeleteCheckpoints> listRevokedDeletions() {
    return deletions.listRevokedDeletions();
  }

  public long getEndedJobBytes() {
    return retention.getRetainedBytes();
  }

  public WorkerPool getWorkers() {
    return workers;
  }
}
