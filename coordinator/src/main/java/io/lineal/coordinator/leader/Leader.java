package io.lineal.coordinator.leader;

import io.lineal.client.ClusterStatus;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.storage.Uris;
import io.lineal.storage.log.FencedLog;
import io.lineal.storage.log.ReservedRecord;
import io.lineal.transaction.JobIdentity;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: the event thread, the log writer, and threads for commits and cleanup.
 * Any failure ends the term, and the next one starts from the log. Public methods are thread-safe,
 * and fail with NOT_LEADER once the term has ended.
 */
public final class Leader implements AutoCloseable {
  private interface Loop {
    void runLoop() throws InterruptedException;
  }

  /**
   * The tables of a job that a store has kept from its commit.
   *
   * @param isFirstWrite whether all are new and nothing was written, so that their warehouse may be
   *     empty without being unmounted
   */
  public record WriteFailure(List<String> tableUris, boolean isFirstWrite, long timeNanos) {}

  /** Longer than a store retries one request. */
  private static final Duration WRITE_FAILURE_RETENTION = Duration.ofMinutes(2);

  /** A call to a hung mount never fails, so the tables of a longer commit step are probed. */
  private static final Duration SLOW_STEP_DURATION = Duration.ofSeconds(10);

  static final Duration ISOLATION_TIMEOUT = Duration.ofSeconds(5);

  /** Less than the silence after which a standby replaces a paused leader. */
  private static final Duration MAX_CONFIRMATION_AGE = Duration.ofSeconds(1);

  private final long epoch;
  private final Scheduler scheduler;
  private final JobHistory history;
  private final EventLoop events;
  private final LogWriter logWriter;
  private final RejectedEntries rejectedEntries;
  private final WorkerConnections connections;
  private final CatalogTasks catalogTasks;
  private final LeaderContext context;
  private final SplitManifestStore splitManifests;
  private final VolumeTasks volumeTasks;
  private final TransactionTasks transactionTasks;
  private final CleanupTasks cleanupTasks;
  private final CpuMeter cpuMeter = new CpuMeter();
  private final JobAdmission admission = new JobAdmission(this::readLogUsage);
  private final PendingCalls calls = new PendingCalls();
  private final AtomicLong lastRequestId = new AtomicLong();
  private final Map<Long, CompletableFuture<Command.Reply>> replies = new ConcurrentHashMap<>();
  private final Map<String, CompletableFuture<Boolean>> jobEnds = new HashMap<>();
  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final ExecutorService loopExecutor = createExecutor("leader", 3);

  /**
   * Each catalog, bucket and local warehouse has its own threads, so one that hangs delays no
   * other. An intent holds its table's metadata, so it does not wait for the preparation of others
   * either.
   */
  private final Map<List<String>, ThreadPoolExecutor> commitExecutors = new HashMap<>();

  private final ExecutorService historyExecutor = createExecutor("history", 4);
  private final ExecutorService cleanupExecutor =
      createTransientExecutor("cleanup", PassLimiter.MAX_PASS_COUNT);
  private final ExecutorService repeatedCleanupExecutor =
      createTransientExecutor("repeated-cleanup", PassLimiter.MAX_PASS_COUNT);
  private final Set<String> cleaningJobIds = ConcurrentHashMap.newKeySet();
  private final PassLimiter passLimiter = new PassLimiter();
  private final PassLimiter firstPassLimiter = new PassLimiter();
  private final Map<Thread, WriteFailure> runningSteps = new ConcurrentHashMap<>();
  private final CompletableFuture<Throwable> endCause = new CompletableFuture<>();
  private final AtomicReference<@Nullable WriteFailure> lastWriteFailure = new AtomicReference<>();

  Leader(LeaderContext context, FencedLog log, ReservedRecord stopRecord, Scheduler scheduler) {
    this.epoch = log.getEpoch();
    this.scheduler = scheduler;
    this.rejectedEntries = context.rejectedEntries();
    this.history = new JobHistory(context.store(), context.layout());
    this.events = new EventLoop(scheduler, context.metrics());
    FullStoreRecovery recovery =
        new FullStoreRecovery(
            stopRecord,
            () -> runQuery((state, _) -> state.getRunningSubmissions()),
            this::cleanStoppedJob);
    this.logWriter = new LogWriter(log, recovery, context, events::postEvent);
    this.splitManifests =
        new SplitManifestStore(
            context.store(),
            context.layout(),
            () -> runQuery((state, _) -> streamRunningJobIds(state).collect(Collectors.toSet())),
            this::checkLeadership);
    this.connections = new WorkerConnections(events::postEvent);
    this.context = context;
    this.catalogTasks = new CatalogTasks(context.store());
    // Shared, so that stopping a job whose volume has timed out does not wait again.
    CommitTimeouts timeouts = new CommitTimeouts();
    this.volumeTasks = new VolumeTasks(context.store(), context.layout().rootUri(), timeouts);
    this.transactionTasks = new TransactionTasks(context, this::isOwnerAlive, timeouts);
    this.cleanupTasks = new CleanupTasks(context);
  }

  /** Starts the term, and announces it to the workers of {@code controlServer}. */
  public void startTerm(ControlServer controlServer) {
    startLoops();
    controlServer.startTerm(epoch, connections);
  }

  /** Starts a term that has no workers, and so can only end jobs. */
  public void startLoops() {
    startLoop(() -> events.runLoop(epoch, logWriter, this::executeCommand));
    startLoop(logWriter::runLoop);
    startLoop(splitManifests::runSweeps);
  }

  public long getEpoch() {
    return epoch;
  }

  public JobHistory getHistory() {
    return history;
  }

  public int getSlotCount() {
    return events.getSlotCount();
  }

  /**
   * Returns whether clients should look for another leader. One that cannot reach the store cannot
   * learn that it was fenced, so it steps aside before a standby replaces it for that reason.
   */
  public boolean isSuperseded() {
    return endCause.isDone()
        || logWriter.getTimeSinceStoreContact().compareTo(ISOLATION_TIMEOUT) > 0;
  }

  /**
   * Gives the log writer time to find a successor's fence, if it has not looked for one lately, as
   * after a pause. Returns at once while the store is responsive.
   */
  public void awaitRecentConfirmation() {
    long startNanos = System.nanoTime();
    long limitNanos = MAX_CONFIRMATION_AGE.toNanos();
    while (startNanos - logWriter.getConfirmationNanos() > limitNanos
        && System.nanoTime() - startNanos < limitNanos) {
      if (awaitEnd(Duration.ofMillis(10)) != null) {
        return;
      }
    }
  }

  public boolean isLogFailing() {
    return logWriter.isFailing();
  }

  public @Nullable WriteFailure findRecentWriteFailure() {
    WriteFailure failure = lastWriteFailure.get();
    return failure != null
            && System.nanoTime() - failure.timeNanos() < WRITE_FAILURE_RETENTION.toNanos()
        ? failure
        : runningSteps.values().stream()
            .filter(step -> System.nanoTime() - step.timeNanos() > SLOW_STEP_DURATION.toNanos())
            .findAny()
            .orElse(null);
  }

  /** Lets a standby that can write the warehouse take over. */
  public void recordMissingMount(String warehouseUri) {
    lastWriteFailure.set(new WriteFailure(List.of(warehouseUri), false, System.nanoTime()));
  }

  /** Returns why the term ended, or null if it lasts beyond {@code timeout}. */
  public @Nullable Throwable awaitEnd(Duration timeout) {
    return Futures.awaitCompletion(endCause, timeout) ? endCause.resultNow() : null;
  }

  /**
   * Returns once the job is durable, with its id or that of an earlier job with the same key.
   *
   * @param admissionListener runs when the job can no longer be refused, before it is logged
   */
  public String submitJob(
      JobSubmission plannedJob, long startCpuNanos, Runnable admissionListener) {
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
            cpuMeter.startJob(submission.jobId(), startCpuNanos);
            Command.Reply reply =
                sendRequest(requestId -> new Event.SubmitJob(requestId, submission));
            return Objects.requireNonNull(reply.jobId());
          });
    } finally {
      admission.releaseJob(submission.jobId());
    }
  }

  /** Returns once the request is durable. An unknown or ended job is ignored. */
  public void cancelJob(String jobId) {
    sendRequest(requestId -> new Event.CancelJob(requestId, jobId));
  }

  /** Returns whether the job ended within {@code timeout}, or is unknown. */
  public boolean awaitJobEnd(String jobId, Duration timeout) {
    CompletableFuture<Boolean> end =
        runQuery(
            (state, _) ->
                state.findAttachment(jobId) == null || state.findEndedJob(jobId) != null
                    ? CompletableFuture.completedFuture(true)
                    : jobEnds.computeIfAbsent(jobId, _ -> calls.createFuture()));
    return Futures.awaitCompletion(end, timeout);
  }

  /** Returns null if neither this leader nor history has the job. */
  public @Nullable JobRecord findJob(String jobId) {
    Optional<JobRecord> live = runQuery((state, nowMillis) -> readJob(state, jobId, nowMillis));
    if (live.isPresent() && live.get().isOutcomeUndecodable()) {
      return Objects.requireNonNullElse(history.findPersistedJob(jobId), live.get());
    }
    // The scheduler needs no store, so an outage cannot hide a recent outcome.
    return live.isPresent() ? live.get() : history.findJob(jobId);
  }

  public @Nullable JobRecord findJobByKey(String submissionKey) {
    Optional<String> jobId =
        runQuery((state, _) -> Optional.ofNullable(state.findJobIdByKey(submissionKey)));
    return jobId.isPresent() ? findJob(jobId.get()) : history.findJobByPersistedKey(submissionKey);
  }

  /** Returns whether this leader, or another cluster or run, may still be working on a job. */
  public boolean isOwnerAlive(JobIdentity job) {
    return job.stateUri().equals(context.layout().rootUri())
        ? runQuery((state, _) -> streamRunningJobIds(state).anyMatch(job.jobId()::equals))
        : OwnerLiveness.isAlive(context.store(), job.stateUri());
  }

  public List<JobStatus> listRunningJobs() {
    return runQuery(
        (state, nowMillis) ->
            streamRunningJobIds(state)
                .map(jobId -> Objects.requireNonNull(state.findJobStatus(jobId, nowMillis)))
                .toList());
  }

  public List<ClusterStatus.WorkerStatus> listWorkers() {
    return runQuery((state, _) -> state.getWorkerStatuses());
  }

  /** Throws NOT_LEADER if another coordinator has taken over, even if this one was paused. */
  public void checkLeadership() {
    CompletableFuture<Boolean> result = calls.createFuture();
    logWriter.checkLeadership(result);
    Futures.awaitResult(result);
  }

  /**
   * Cancels all jobs, ends the term, and deletes all their files that no commit names. Returns
   * false, and deletes nothing, if a commit is still unresolved after {@code timeout}.
   *
   * @param outcomeListener receives each job's final record
   */
  public boolean discardAllJobs(
      Duration timeout, boolean areEarlierLeadersDead, Consumer<JobRecord> outcomeListener) {
    List<String> jobIds = listRunningJobs().stream().map(JobStatus::jobId).toList();
    jobIds.forEach(this::cancelJob);
    if (!jobIds.stream().allMatch(jobId -> awaitJobEnd(jobId, timeout))) {
      return false;
    }
    List<EndedJob> jobs = runQuery((state, _) -> state.getEndedJobs());
    List<JobRecord> outcomes =
        jobs.stream().map(job -> findJob(job.status().jobId())).filter(Objects::nonNull).toList();
    // The preparation of a cancelled commit may still be writing, and no later pass would follow.
    close();
    jobs.forEach(job -> cleanupTasks.deleteJobFiles(job, true, areEarlierLeadersDead));
    splitManifests.deleteAllManifests();
    outcomes.forEach(outcomeListener);
    return true;
  }

  /** Ends the term, and waits until its threads have stopped using the store. */
  @Override
  public void close() {
    stopTerm();
    executors.forEach(ExecutorService::close);
  }

  /**
   * Ends the term, and abandons the threads that a hung store holds. They are as harmless as those
   * of a paused leader.
   */
  public void stopTerm() {
    endTerm(new IllegalStateException("The coordinator was closed"));
    Threads.awaitShutdown(executors);
  }

  private ThreadPoolExecutor createExecutor(String name, int threadCount) {
    ThreadPoolExecutor executor = Threads.createBoundedExecutor(name, threadCount);
    executors.add(executor);
    return executor;
  }

  /** Has threads only for its running tasks, as large or numerous executors must. */
  private ThreadPoolExecutor createTransientExecutor(String name, int threadCount) {
    ThreadPoolExecutor executor = createExecutor(name, threadCount);
    executor.setKeepAliveTime(1, TimeUnit.MILLISECONDS);
    return executor;
  }

  /** Called on the event thread. {@code tableUris} are URLs, directories or metadata files. */
  private void executeCommitTask(
      String name, JobSubmission job, Stream<String> tableUris, Supplier<Event> task) {
    // Finding the mount of a local table could hang, so its parent directory stands for it.
    Stream<String> servers =
        tableUris
            .map(
                uri -> uri.startsWith(Uris.FILE_PREFIX) ? Uris.FILE_PREFIX : Uris.getServerUri(uri))
            .distinct()
            .flatMap(
                server ->
                    server.equals(Uris.FILE_PREFIX)
                        ? listDirectoryUris(job.listTargets()).stream()
                            .map(uri -> uri.substring(0, uri.lastIndexOf('/') + 1))
                            .distinct()
                        : Stream.of(server));
    commitExecutors
        .values()
        .removeIf(
            idle -> idle.getPoolSize() == 0 && idle.getQueue().isEmpty() && executors.remove(idle));
    ExecutorService executor =
        commitExecutors.computeIfAbsent(
            Stream.concat(Stream.of(name), servers).toList(),
            _ -> createTransientExecutor(name, 16));
    // The end of the term may have missed a new executor.
    if (!endCause.isDone()) {
      executeTask(executor, () -> events.postEvent(task.get()));
    }
  }

  private void startLoop(Loop loop) {
    executeBlockingTask(loopExecutor, loop);
  }

  private void executeBlockingTask(ExecutorService executor, Loop loop) {
    executeTask(
        executor,
        () -> {
          try {
            loop.runLoop();
          } catch (InterruptedException e) {
            endTerm(e);
          }
        });
  }

  private void executeTask(ExecutorService executor, Runnable task) {
    try {
      executor.execute(
          () -> {
            try {
              task.run();
            } catch (RuntimeException | Error e) {
              endTerm(e);
            }
          });
    } catch (RejectedExecutionException e) {
      endTerm(e);
    }
  }

  private void endTerm(Throwable cause) {
    if (endCause.complete(cause)) {
      calls.failAll(
          new LinealException(
              ErrorCode.NOT_LEADER,
              "The term of epoch %d has ended: %s".formatted(epoch, cause),
              cause));
      executors.forEach(ExecutorService::shutdownNow);
    }
  }

  private void executeCommand(Command command) {
    switch (command) {
      case Command.SendMessage send -> connections.sendMessage(send);
      case Command.CloseConnection close -> connections.closeConnection(close.connectionId());
      case Command.Reply reply ->
          Objects.requireNonNull(replies.remove(reply.requestId())).complete(reply);
      case Command.CheckVolumes check ->
          executeCommitTask(
              "probe",
              check.job(),
              Stream.of(Uris.FILE_PREFIX),
              () -> runWriteStep(check.job(), true, () -> volumeTasks.checkVolumes(check)));
      case Command.RunTransaction run -> {
        Supplier<Event> task = transactionTasks.createTask(run);
        executeCommitTask(
            run.goal().name().toLowerCase(Locale.ROOT),
            run.job(),
            run.job().listTargets().stream().map(TableTarget::getAddress),
            () -> runWriteStep(run.job(), false, task));
      }
      case Command.PublishIntent publish ->
          executeCommitTask(
              "commit",
              publish.job(),
              Stream.of(publish.intent().key()),
              () -> transactionTasks.publishIntent(publish));
      case Command.UpdateCatalog update ->
          executeCommitTask(
              "catalog",
              update.job(),
              Stream.of(CatalogTasks.getUpdate(update).warehouse()),
              () -> catalogTasks.updateCatalog(update));
      case Command.CleanJob clean -> startPass(clean);
      case Command.AnnounceJobEnd announcement -> announceJobEnd(announcement.job());
      case Command.WriteHistory write ->
          executeTask(historyExecutor, () -> events.postEvent(writeHistory(write.job())));
    }
  }

  /** Runs a step that writes to the job's tables, and records whether it hangs or fails. */
  private Event runWriteStep(JobSubmission job, boolean isFirstStep, Supplier<Event> step) {
    List<TableTarget> targets = job.listTargets();
    List<String> tableUris = listDirectoryUris(targets);
    runningSteps.put(Thread.currentThread(), new WriteFailure(tableUris, false, System.nanoTime()));
    Event event;
    try {
      event = step.get();
    } finally {
      runningSteps.remove(Thread.currentThread());
    }
    if (event instanceof Event.TransactionInterrupted
        || (event instanceof Event.PrepareFailed failure
            && (failure.code() == ErrorCode.STORE_UNAVAILABLE
                || failure.code() == ErrorCode.ACCESS_DENIED))) {
      boolean isFirstWrite =
          isFirstStep && targets.stream().noneMatch(TableTarget::existedAtSubmit);
      lastWriteFailure.set(new WriteFailure(tableUris, isFirstWrite, System.nanoTime()));
    } else if (event instanceof Event.VolumesChecked
        || event instanceof Event.TransactionCommitted) {
      lastWriteFailure.updateAndGet(
          last ->
              last != null
                      && (last.isFirstWrite() || !isFirstStep)
                      && last.tableUris().equals(tableUris)
                  ? null
                  : last);
    }
    return event;
  }

  private static List<String> listDirectoryUris(List<TableTarget> targets) {
    return Stream.concat(
            targets.stream().map(TableTarget::location),
            targets.stream().filter(JobLayout::hasExternalData).map(TableTarget::dataLocation))
        .toList();
  }

  private void startPass(Command.CleanJob command) {
    Runnable pass = () -> events.postEvent(cleanupTasks.finishJob(command));
    if (command.urgent()) {
      executeBlockingTask(cleanupExecutor, () -> firstPassLimiter.runPass(pass));
    } else {
      executeBlockingTask(repeatedCleanupExecutor, () -> passLimiter.runPass(pass));
    }
  }

  /** Starts a pass that the scheduler has not asked for, unless the previous one still runs. */
  private void cleanStoppedJob(EndedJob job) {
    String jobId = job.status().jobId();
    if (cleaningJobIds.add(jobId)) {
      executeBlockingTask(
          cleanupExecutor,
          () -> {
            firstPassLimiter.runPass(
                () -> cleanupTasks.finishJob(new Command.CleanJob(job, true, true)));
            cleaningJobIds.remove(jobId);
          });
    }
  }

  private void announceJobEnd(EndedJob job) {
    String jobId = job.status().jobId();
    transactionTasks.removeJob(jobId);
    cpuMeter.endJob(job.status(), scheduler.getWorkerStatuses());
    history.addJob(createRecord(job));
    splitManifests.handleJobEnd(jobId);
    CompletableFuture<Boolean> end = jobEnds.remove(jobId);
    if (end != null) {
      end.complete(true);
    }
  }

  private Event writeHistory(EndedJob job) {
    String jobId = job.status().jobId();
    try {
      history.persistJob(createRecord(job));
      return new Event.HistoryWriteFinished(jobId, true);
    } catch (RuntimeException e) {
      JobLogger.logFailure(jobId, "history write", e);
      return new Event.HistoryWriteFinished(jobId, false);
    }
  }

  private JobRecord createRecord(EndedJob job) {
    return new JobRecord(
        cpuMeter.addCoordinatorTime(job.status()), job.attachment(), job.resultFiles());
  }

  private static Stream<String> streamRunningJobIds(Scheduler state) {
    return state.getJobIds().stream().filter(jobId -> state.findEndedJob(jobId) == null);
  }

  private Optional<JobRecord> readJob(Scheduler state, String jobId, long nowMillis) {
    JobStatus status = state.findJobStatus(jobId, nowMillis);
    if (status == null) {
      return Optional.empty();
    }
    EndedJob ended = state.findEndedJob(jobId);
    return Optional.of(
        ended != null
            ? createRecord(ended)
            : new JobRecord(
                status, Objects.requireNonNull(state.findAttachment(jobId)), List.of()));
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
    CompletableFuture<Command.Reply> reply = calls.createFuture();
    replies.put(requestId, reply);
    events.postEvent(eventFactory.apply(requestId));
    return Futures.awaitResult(reply);
  }

  private <T> T runQuery(EventLoop.Query<T> query) {
    CompletableFuture<T> result = calls.createFuture();
    events.postQuery(query, result);
    return Futures.awaitResult(result);
  }
}
