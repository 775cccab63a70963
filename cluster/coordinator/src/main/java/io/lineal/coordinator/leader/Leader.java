package io.lineal.coordinator.leader;

import io.lineal.client.ClusterStatus;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.cleanup.CleanupExecutor;
import io.lineal.coordinator.cleanup.CleanupTasks;
import io.lineal.coordinator.commit.CommitExecutor;
import io.lineal.coordinator.commit.CommitTimeouts;
import io.lineal.coordinator.commit.TransactionTasks;
import io.lineal.coordinator.commit.ViewTransactions;
import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.log.CheckpointRevocation;
import io.lineal.coordinator.log.FullStoreRecovery;
import io.lineal.coordinator.log.JobAdmission;
import io.lineal.coordinator.log.LogWriter;
import io.lineal.coordinator.log.SplitListStore;
import io.lineal.coordinator.log.StoredSplits;
import io.lineal.coordinator.mismatch.Mismatches;
import io.lineal.coordinator.term.CpuMeter;
import io.lineal.coordinator.term.EventLoop;
import io.lineal.coordinator.term.JobLogger;
import io.lineal.coordinator.term.LeaderContext;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.coordinator.term.RejectedEntries;
import io.lineal.coordinator.term.TermActivity;
import io.lineal.coordinator.term.WriteFailure;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.log.FencedLog;
import io.lineal.storage.log.ReservedRecord;
import io.lineal.table.catalog.TableCredentials;
import io.lineal.table.iceberg.ManifestPrefetcher;
import io.lineal.table.planning.SharedInputs;
import io.lineal.transaction.JobIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: the event thread, the log writer, and threads for commits and cleanup.
 * Any failure ends the term, and the next one starts from the log. Public methods are thread-safe,
 * and fail with NOT_LEADER once the term has ended.
 */
public final class Leader implements AutoCloseable {

  /** Less than the silence after which a standby replaces a paused leader. */
  private static final Duration MAX_CONFIRMATION_AGE = Duration.ofSeconds(1);

  private final CoordinatorClock clock;
  private final long epoch;
  private final LeaderTerm term;
  private final CommitExecutor commitExecutor;
  private final CleanupExecutor cleanupExecutor;
  private final RevisionExecutor revisionExecutor;
  private final JobHistory history;
  private final PlanningGuard planningGuard;
  private final EventLoop events;
  private final JobQueries jobs;
  private final Mismatches mismatches;
  private final LogWriter logWriter;
  private final JobRedactor redactor;
  private final RejectedEntries rejectedEntries;
  private final WorkerConnections connections;
  private final LeaderContext context;
  private final SplitListStore splitManifests;

  private final CleanupTasks cleanupTasks;
  private final TermActivity activity;
  private final Map<String, Long> planningCpuNanos = new ConcurrentHashMap<>();

  /** Only the event thread uses it. */
  private final Map<String, CpuMeter> cpuMeters = new HashMap<>();

  private final JobAdmission admission = new JobAdmission(this::readLogUsage);
  private final AtomicLong lastRequestId = new AtomicLong();
  private final Map<Long, CompletableFuture<Command.Reply>> replies = new ConcurrentHashMap<>();
  private final ExecutorService loopExecutor;

  private final ExecutorService historyExecutor;

  public Leader(
      LeaderContext context,
      FencedLog log,
      ReservedRecord stopRecord,
      ReservedRecord revocationRecord,
      Scheduler scheduler) {
    this.clock = context.clock();
    activity = new TermActivity(clock);
    this.epoch = log.getEpoch();
    this.term = new LeaderTerm(epoch);
    this.loopExecutor = term.createExecutor("leader", 3);
    this.historyExecutor = term.createExecutor("history", 4);
    scheduler.setCoordinatorCpu(
        jobId ->
            cpuMeters
                .computeIfAbsent(jobId, _ -> new CpuMeter(planningCpuNanos.getOrDefault(jobId, 0L)))
                .getNanos());
    this.rejectedEntries = context.rejectedEntries();
    this.history = new JobHistory(context.store(), context.layout());
    this.planningGuard = new PlanningGuard(context.store(), context.layout(), clock);
    this.events = new EventLoop(scheduler, context.metrics(), activity, clock);
    this.jobs = new JobQueries(term, events, history);
    this.mismatches = new Mismatches(context, term, log, events::postEvent);
    scheduler.holdJobs(mismatches.holdJobs(scheduler.getRunningSubmissions()));
    this.cleanupTasks = new CleanupTasks(context);
    this.cleanupExecutor = new CleanupExecutor(term, events, cleanupTasks);
    FullStoreRecovery recovery =
        new FullStoreRecovery(
            stopRecord,
            () -> runQuery((state, _) -> state.getRunningSubmissions()),
            cleanupExecutor::cleanStoppedJob,
            clock);
    // The only worker of a standalone run is lost with its leader, so it takes no optional copies.
    CheckpointRevocation revocation =
        context.isStandalone()
            ? null
            : new CheckpointRevocation(
                revocationRecord,
                () -> runQuery((state, _) -> state.listRevokedDeletions()),
                cleanupExecutor::startDeletion,
                clock);
    this.logWriter = new LogWriter(log, recovery, revocation, context, activity, events::postEvent);
    this.splitManifests =
        new SplitListStore(
            context.store(),
            context.layout(),
            () ->
                runQuery(
                    (state, _) ->
                        JobQueries.streamRunningJobIds(state).collect(Collectors.toSet())),
            this::checkLeadership,
            clock);
    this.revisionExecutor =
        new RevisionExecutor(
            term, context.store(), planningGuard, splitManifests, events::postEvent);
    ExecutorService prefetchExecutor = term.createExecutor("manifest-prefetch", 16);
    ManifestPrefetcher manifestPrefetcher =
        new ManifestPrefetcher(
            context.store(),
            task -> term.executeTask(prefetchExecutor, task),
            Runtime.getRuntime().maxMemory() / 64);
    this.connections = new WorkerConnections(events::postEvent, manifestPrefetcher);
    this.context = context;
    // Shared, so that stopping a job whose volume has timed out does not wait again.
    CommitTimeouts timeouts = new CommitTimeouts(clock);
    TransactionTasks transactionTasks =
        new TransactionTasks(context, this::isOwnerAlive, timeouts, manifestPrefetcher);
    this.commitExecutor =
        new CommitExecutor(
            term,
            events,
            context,
            transactionTasks,
            new ViewTransactions(context, this::isOwnerAlive),
            timeouts,
            mismatches,
            this::checkLeadership);
    this.redactor =
        new JobRedactor(
            context.store(),
            history,
            logWriter,
            jobId -> sendRequest(requestId -> new Event.ArchiveJob(requestId, jobId)));
    redactor.resumeRedactions(scheduler);
  }

  /** Starts the term, and announces it to the workers of {@code controlServer}. */
  public void startTerm(ControlServer controlServer, ControlServer.StandbyHandler standbyHandler) {
    startLoops();
    controlServer.startTerm(epoch, connections, standbyHandler);
  }

  /** Starts a term that has no workers, and so can only end jobs. */
  public void startLoops() {
    startLoop(this::runEventLoop);
    startLoop(logWriter::runLoop);
    startLoop(splitManifests::runSweeps);
    mismatches.startComparisons(this::recordMissingMount);
  }

  public long getEpoch() {
    return epoch;
  }

  public JobHistory getHistory() {
    return history;
  }

  public PlanningGuard getPlanningGuard() {
    return planningGuard;
  }

  public Mismatches getMismatches() {
    return mismatches;
  }

  public JobQueries getJobs() {
    return jobs;
  }

  public int getSlotCount() {
    return events.getSlotCount();
  }

  /**
   * Returns whether clients should look for another leader. One that cannot reach the store cannot
   * learn that it was fenced, so it steps aside before a standby replaces it for that reason.
   */
  public boolean isSuperseded() {
    return term.hasEnded()
        || logWriter.getTimeSinceStoreContact().compareTo(TermActivity.ISOLATION_TIMEOUT) > 0;
  }

  /**
   * Gives the log writer time to find a successor's fence, if it has not looked for one lately, as
   * after a pause or in a quiet term.
   */
  public void awaitRecentConfirmation() {
    long startNanos = clock.readNanos();
    long limitNanos = MAX_CONFIRMATION_AGE.toNanos();
    while (startNanos - logWriter.getConfirmationNanos() > limitNanos
        && clock.readNanos() - startNanos < limitNanos) {
      logWriter.requestConfirmation();
      if (awaitEnd(Duration.ofMillis(2)) != null) {
        return;
      }
    }
  }

  public TermActivity getActivity() {
    return activity;
  }

  /** Returns whether the term has a sign of a failure for a standby to act on. */
  public boolean mayBeFailing() {
    return logWriter.isContactOverdue() || findRecentWriteFailure() != null;
  }

  public boolean isLogFailing() {
    return logWriter.isFailing();
  }

  public @Nullable WriteFailure findRecentWriteFailure() {
    return commitExecutor.findRecentWriteFailure();
  }

  public void recordMissingMount(String warehouseUri) {
    commitExecutor.recordMissingMount(warehouseUri);
  }

  /** Returns why the term ended, or null if it lasts beyond {@code timeout}. */
  public @Nullable Throwable awaitEnd(Duration timeout) {
    return term.awaitEnd(timeout);
  }

  /**
   * Returns once the job is durable, with its id or that of an earlier job with the same key.
   *
   * @param cpuMeter has the planning's time, and is closed once the job's own meter continues it
   * @param admissionListener runs when the job can no longer be refused, before it is logged
   */
  public String submitJob(
      JobSubmission plannedJob,
      SharedInputs inputs,
      CpuMeter cpuMeter,
      Runnable admissionListener) {
    activity.recordActivity();
    JobLogger.registerJob(plannedJob);
    StoredSplits splits = StoredSplits.extractManifests(plannedJob);
    JobSubmission submission = splits.job();
    rejectedEntries.checkSubmission(submission);
    admission.reserveJob(submission);
    try {
      return splitManifests.storeAndSubmit(
          splits,
          () -> {
            admissionListener.run();
            cleanupTasks.addSubmittedJob(submission.jobId());
            revisionExecutor.addJob(submission, inputs);
            cpuMeter.close();
            planningCpuNanos.put(submission.jobId(), cpuMeter.getNanos());
            Command.Reply reply =
                sendRequest(requestId -> new Event.SubmitJob(requestId, submission));

            return Objects.requireNonNull(reply.jobId());
          });
    } finally {
      planningCpuNanos.remove(submission.jobId());
      admission.releaseJob(submission.jobId());
    }
  }

  /** Returns once the request is durable. An unknown or ended job is ignored. */
  public void cancelJob(String jobId) {
    Optional<JobSubmission> job =
        runQuery(
            (state, _) ->
                state.getRunningSubmissions().stream()
                    .filter(submission -> submission.jobId().equals(jobId))
                    .findFirst());
    logCancellation(jobId);
    job.ifPresent(mismatches::recordCancellation);
  }

  private void logCancellation(String jobId) {
    sendRequest(requestId -> new Event.CancelJob(requestId, jobId));
  }

  /** Returns once neither history nor the log has the literals of an ended job. */
  public void redactJob(JobRecord job) {
    redactor.redactJob(job, term.createFuture());
  }

  /** Returns whether this leader, or another cluster or run, may still be working on a job. */
  public boolean isOwnerAlive(JobIdentity job) {
    return job.stateUri().equals(context.layout().rootUri())
        ? runQuery(
            (state, _) -> JobQueries.streamRunningJobIds(state).anyMatch(job.jobId()::equals))
        : OwnerLiveness.isOwnerAlive(context.store(), job, clock);
  }

  /** One query, so that no worker is both registered and lost. */
  public ClusterStatus describeCluster(List<ClusterStatus.CoordinatorStatus> coordinators) {
    return runQuery(
        (state, _) ->
            new ClusterStatus(
                getEpoch(), coordinators, state.getWorkerStatuses(), state.getLostWorkers()));
  }

  public List<ClusterStatus.WorkerStatus> listWorkers() {
    return runQuery((state, _) -> state.getWorkerStatuses());
  }

  /** Throws NOT_LEADER if another coordinator has taken over, even if this one was paused. */
  public void checkLeadership() {
    CompletableFuture<Boolean> result = term.createFuture();
    logWriter.checkLeadership(result);
    Futures.awaitResult(result);
  }

  /**
   * Cancels all jobs, ends the term, and deletes all their files that no commit names. Returns
   * false, and deletes nothing, if a commit is still unresolved after {@code timeout}. It also
   * returns false if an export is outstanding, so that the log stays for the next run.
   *
   * @param outcomeListener receives each job's final record
   */
  public boolean discardAllJobs(
      Duration timeout, boolean areEarlierLeadersDead, Consumer<JobRecord> outcomeListener) {
    List<String> jobIds = jobs.listRunningJobs().stream().map(JobStatus::jobId).toList();
    jobIds.forEach(this::logCancellation);
    if (!jobIds.stream().allMatch(jobId -> jobs.awaitJobEnd(jobId, timeout))) {
      return false;
    }
    List<EndedJob> endedJobs = runQuery((state, _) -> state.getEndedJobs());
    List<JobRecord> outcomes =
        endedJobs.stream()
            .map(job -> jobs.findJob(job.status().jobId()))
            .filter(Objects::nonNull)
            .toList();
    // The preparation of a cancelled commit may still be writing, and no later pass would follow.
    close();
    long outstandingCount =
        endedJobs.stream().filter(job -> !cleanupTasks.tryPublishExports(job)).count();
    endedJobs.forEach(job -> cleanupTasks.deleteJobFiles(job, true, areEarlierLeadersDead));
    splitManifests.deleteAllManifests();
    outcomes.stream()
        .filter(job -> job.status().metadata().redacted())
        .forEach(redactor::redactTransactions);
    outcomes.forEach(outcomeListener);
    return outstandingCount == 0;
  }

  /** Ends the term, and waits until its threads have stopped using the store. */
  @Override
  public void close() {
    stopTerm();
    term.joinThreads();
  }

  /**
   * Ends the term, and abandons the threads that a hung store holds. They are as harmless as those
   * of a paused leader.
   */
  public void stopTerm() {
    term.stopThreads();
  }

  private void startLoop(LeaderTerm.Loop loop) {
    term.executeBlockingTask(loopExecutor, loop);
  }

  /** An earlier leader may have planned the job, and so loaded its tables. */
  private static List<TableTarget> listTargets(Command command) {
    return switch (command) {
      case Command.RunTransaction run -> run.job().listTargets();
      case Command.UpdateCatalog update -> update.job().listTargets();
      case Command.CleanJob clean -> clean.job().targets();
      default -> List.of();
    };
  }

  private void executeCommand(Command command) {
    listTargets(command).forEach(TableCredentials::registerTarget);
    switch (command) {
      case Command.SendMessage send -> connections.sendMessage(send);
      case Command.CloseConnection close -> connections.closeConnection(close.connectionId());
      case Command.Reply reply ->
          Objects.requireNonNull(replies.remove(reply.requestId())).complete(reply);
      case Command.RevisePlan revise -> revisionExecutor.startRevision(revise);
      case Command.CheckVolumes check -> commitExecutor.checkVolumes(check);
      case Command.RunTransaction run -> commitExecutor.runTransaction(run);
      case Command.PublishIntent publish -> commitExecutor.publishIntent(publish);
      case Command.UpdateCatalog update ->
          commitExecutor.updateCatalog(update, cleanupTasks.isSubmittedJob(update.job().jobId()));
      case Command.CleanJob clean -> cleanupExecutor.startPass(clean);
      case Command.DeleteCheckpoints deletion -> cleanupExecutor.startDeletion(deletion);
      case Command.AnnounceJobEnd announcement -> announceJobEnd(announcement.job());
      case Command.WriteHistory write ->
          term.executeTask(historyExecutor, () -> events.postEvent(writeHistory(write.job())));
    }
  }

  private void announceJobEnd(EndedJob job) {
    String jobId = job.status().jobId();
    commitExecutor.removeJob(jobId);
    revisionExecutor.removeJob(jobId);
    Optional.ofNullable(cpuMeters.remove(jobId)).ifPresent(CpuMeter::close);
    splitManifests.handleJobEnd(jobId);
    mismatches.handleJobEnd(job);
    jobs.addEndedJob(job);
  }

  private Event writeHistory(EndedJob job) {
    String jobId = job.status().jobId();
    try {
      redactor.persistJob(JobQueries.createRecord(job));
      return new Event.HistoryWriteFinished(jobId, true);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "history write", e);
      return new Event.HistoryWriteFinished(jobId, false);
    }
  }

  private void runEventLoop() throws InterruptedException {
    try {
      events.runLoop(epoch, logWriter::appendRecords, this::executeCommand);
    } finally {
      cpuMeters.values().forEach(CpuMeter::close);
    }
  }

  private JobAdmission.LogUsage readLogUsage() {
    return runQuery(
        (state, _) ->
            new JobAdmission.LogUsage(
                state.getRunningSubmissions(),
                state.getEndedJobBytes(),
                state.findLeastWorkerHeapBytes()));
  }

  private Command.Reply sendRequest(LongFunction<Event> eventFactory) {
    long requestId = lastRequestId.incrementAndGet();
    CompletableFuture<Command.Reply> reply = term.createFuture();
    replies.put(requestId, reply);
    events.postEvent(eventFactory.apply(requestId));
    return Futures.awaitResult(reply);
  }

  private <T> T runQuery(EventLoop.Query<T> query) {
    return jobs.runQuery(query);
  }
}
