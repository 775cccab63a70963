package io.lineal.simulator;

import io.lineal.client.ClusterStatus;
import io.lineal.client.JobStatus;
import io.lineal.client.Pool;
import io.lineal.client.StageStatus;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.ErrorSite;
import io.lineal.core.file.DataFile;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.table.OutputFiles;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableCommit;
import io.lineal.core.task.TaskResults;
import io.lineal.scheduler.Scheduler;
import io.lineal.scheduler.api.Command;
import io.lineal.scheduler.api.Event;
import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.api.Protection;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.simulator.plan.StageGraphBuilder;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;

/** Drives a scheduler event by event, for tests of exact orderings. The log is durable at once. */
final class ManualCluster {
  static final String JOB_ID = "job";

  record Assignment(long workerId, CoordinatorMessage.RunBatch run) {
    BatchId getBatch() {
      return run.batch();
    }

    int getStageId() {
      return run.batch().stage().stageId();
    }
  }

  /** The assignments that the test has not answered, oldest first. */
  final List<Assignment> assignments = new ArrayList<>();

  /** The jobs that a worker lists as ended when it registers. */
  final List<String> endedJobIds = new ArrayList<>();

  final List<LogRecord> log = new ArrayList<>();
  final List<Command> commands = new ArrayList<>();

  private final SchedulerConfig config;
  private final Set<Long> responsiveWorkerIds = new LinkedHashSet<>();
  private final Map<Long, List<BatchId>> segments = new HashMap<>();
  private Scheduler scheduler;
  private long epoch = 1;
  private long nowMillis;
  private int answeredCommandCount;
  private long nextWorkerId = 1;
  private Function<Command.RunTransaction, Event> commitSearch =
      run ->
          new Event.TransactionAborted(run.job().jobId(), run.requestId(), ErrorCode.CANCELLED, "");
  private boolean isWarehouseMounted = true;
  private long durableRecordCount;
  private long freeDiskBytes = Long.MAX_VALUE;
  private long totalDiskBytes = 1L << 40;
  private long batchNanos = 1_000_000;
  private long batchCpuNanos;

  ManualCluster(int workerCount, Protection... disabledProtections) {
    this(workerCount, SchedulerConfig.DEFAULT.disableProtections(Set.of(disabledProtections)));
  }

  ManualCluster(int workerCount, SchedulerConfig config) {
    this.config = config;
    scheduler = new Scheduler(config);
    scheduler.becomeLeader(epoch, nowMillis);
    for (int index = 0; index < workerCount; index++) {
      addWorker();
    }
  }

  Scheduler getScheduler() {
    return scheduler;
  }

  /** Adds a worker with two slots. Its number, from 1, is also its connection id. */
  long addWorker() {
    long workerId = nextWorkerId++;
    segments.put(workerId, new ArrayList<>());
    registerWorker(workerId);
    return workerId;
  }

  void registerWorker(long workerId) {
    responsiveWorkerIds.add(workerId);
    List<BatchId> running =
        assignments.stream()
            .filter(assignment -> assignment.workerId() == workerId)
            .map(Assignment::getBatch)
            .toList();
    List<BatchId> held = List.copyOf(Objects.requireNonNull(segments.get(workerId)));
    sendMessage(
        workerId,
        new WorkerMessage.Register(
            new WorkerAddress("w" + workerId, "test", 0),
            0,
            2,
            4L << 30,
            0,
            false,
            held.isEmpty() && running.isEmpty() ? List.of() : List.of(JOB_ID),
            List.copyOf(endedJobIds),
            held,
            running));
  }

  /** Replaces the leader by one that has replayed the log. No worker is registered with it. */
  void replaceLeader() {
    scheduler = new Scheduler(config);
    log.forEach(scheduler::replayRecord);
    scheduler.becomeLeader(++epoch, nowMillis);
    durableRecordCount = 0;
    responsiveWorkerIds.clear();
    handleEvent(new Event.Tick());
  }

  /** Sets the answer to the stop of a transaction that the log has not started. */
  void setCommitSearch(Function<Command.RunTransaction, Event> search) {
    commitSearch = search;
  }

  void setWarehouseMounted(boolean isMounted) {
    isWarehouseMounted = isMounted;
  }

  void submitJob(StageGraphBuilder plan) {
    submitJob(JOB_ID, plan);
  }

  void submitJob(String jobId, StageGraphBuilder plan) {
    submitJob(jobId, plan, Pool.DEFAULT);
  }

  void submitJob(String jobId, StageGraphBuilder plan, Pool pool) {
    handleEvent(
        new Event.SubmitJob(
            0, plan.buildPlan().withPool(pool).createSubmission(jobId, null, nowMillis)));
  }

  void sendMessage(long workerId, WorkerMessage message) {
    handleEvent(new Event.MessageReceived(workerId, message));
  }

  void handleEvent(Event event) {
    scheduler.handleEvent(event, nowMillis);
    List<LogRecord> records = scheduler.takeLogRecords();
    log.addAll(records);
    List<Command> released = scheduler.takeCommands();
    for (Command command : released) {
      commands.add(command);
      if (command instanceof Command.SendMessage send
          && send.message() instanceof CoordinatorMessage.RunBatch run) {
        assignments.add(new Assignment(send.connectionIds().getFirst(), run));
      }
    }
    if (!records.isEmpty()) {
      durableRecordCount += records.size();
      handleEvent(new Event.LogDurable(durableRecordCount));
    }
    for (Command command : released) {
      if (command instanceof Command.CheckVolumes check) {
        String jobId = check.job().jobId();
        handleEvent(
            isWarehouseMounted
                ? new Event.VolumesChecked(jobId, check.requestId())
                : new Event.PrepareFailed(
                    jobId, check.requestId(), ErrorCode.STORE_UNAVAILABLE, "unmounted"));
      } else if (command instanceof Command.RunTransaction run && run.updates().isEmpty()) {
        handleEvent(commitSearch.apply(run));
      }
    }
  }

  /** Lets time pass, with ticks and with heartbeats of the responsive workers. */
  void advanceTime(long durationMillis) {
    for (long elapsedMillis = 0; elapsedMillis < durationMillis; elapsedMillis += 250) {
      nowMillis += 250;
      responsiveWorkerIds.forEach(
          workerId ->
              sendMessage(
                  workerId,
                  new WorkerMessage.Heartbeat(0, freeDiskBytes, totalDiskBytes, List.of())));
      handleEvent(new Event.Tick());
    }
  }

  void pauseLeader(long durationMillis) {
    nowMillis += durationMillis;
    handleEvent(new Event.Tick());
  }

  void pauseWorker(long workerId) {
    responsiveWorkerIds.remove(workerId);
  }

  void resumeWorker(long workerId) {
    responsiveWorkerIds.add(workerId);
  }

  void disconnectWorker(long workerId) {
    pauseWorker(workerId);
    assignments.removeIf(assignment -> assignment.workerId() == workerId);
    handleEvent(new Event.ConnectionClosed(workerId));
  }

  /** Disconnects a worker, and waits until the leader has declared it lost. */
  void killWorker(long workerId) {
    disconnectWorker(workerId);
    advanceTime(config.reconnectTimeoutMillis());
  }

  /** Sets the disk size that later heartbeats report. */
  void setTotalDiskBytes(long byteCount) {
    totalDiskBytes = byteCount;
  }

  /** Sets the free space that later heartbeats report. */
  void setFreeDiskBytes(long byteCount) {
    freeDiskBytes = byteCount;
  }

  /** Sets the duration that later successes report. */
  void setBatchNanos(long nanos) {
    batchNanos = nanos;
  }

  void setBatchCpuNanos(long nanos) {
    batchCpuNanos = nanos;
  }

  void reportSuccess(Assignment assignment) {
    int taskCount = assignment.getBatch().tasks().getTaskCount();
    reportSuccess(
        assignment, new TaskResults(new long[taskCount], new long[taskCount]), PartitionSizes.NONE);
  }

  void reportSuccess(Assignment assignment, TaskResults results, PartitionSizes sizes) {
    assignments.remove(assignment);
    BatchId batch = assignment.getBatch();
    OutputFiles files = OutputFiles.NONE;
    if (assignment.run().outputDirectory() == null) {
      Objects.requireNonNull(segments.get(assignment.workerId())).add(batch);
    } else {
      int rowCount = batch.tasks().getTaskCount();
      files =
          new OutputFiles(
              List.of(new DataFile(batch.toString(), 1, rowCount, 0, List.of(), List.of())),
              List.of(new OutputManifest(batch.toString(), 1, 1, 0, 0, 1, rowCount, 1, List.of())),
              List.of());
    }
    BatchMetrics metrics =
        new BatchMetrics(
            batchNanos, batchCpuNanos, 0, 0, 0, assignment.run().inputs().size(), 0, 0, 0);
    sendMessage(
        assignment.workerId(),
        new WorkerMessage.BatchSucceeded(batch, results, files, sizes, metrics));
  }

  void reportProgress(
      Assignment assignment, long cpuNanos, long stepCount, BatchProgress.SourceWait... waits) {
    BatchProgress progress =
        new BatchProgress(assignment.getBatch().executionId(), cpuNanos, stepCount, List.of(waits));
    sendMessage(
        assignment.workerId(),
        new WorkerMessage.Heartbeat(0, freeDiskBytes, totalDiskBytes, List.of(progress)));
  }

  void reportFailure(Assignment assignment, ErrorCode code) {
    reportFailure(assignment, code, 0);
  }

  void reportFailure(Assignment assignment, ErrorCode code, long outputBytes) {
    reportFailure(assignment, code, outputBytes, 0);
  }

  void reportFailure(Assignment assignment, ErrorCode code, long outputBytes, long diskBytes) {
    assignments.remove(assignment);
    sendMessage(
        assignment.workerId(),
        new WorkerMessage.BatchFailed(
            assignment.getBatch(),
            code,
            "test cause",
            new BatchMetrics(0, 0, 0, 0, 0, 0, outputBytes, 0, 0),
            ErrorSite.NONE,
            diskBytes));
  }

  void reportUnreachableSource(Assignment reader, long sourceId) {
    sendMessage(
        reader.workerId(),
        new WorkerMessage.FetchFailed(
            reader.getBatch(),
            reader.getBatch(),
            "w" + sourceId,
            WorkerMessage.FetchError.WORKER_UNREACHABLE));
    reportFailure(reader, ErrorCode.SEGMENT_UNAVAILABLE);
  }

  /** Completes the matching batches, and those that are assigned meanwhile, until none is left. */
  void completeBatches(Predicate<Assignment> filter) {
    for (Optional<Assignment> next = findAssignment(filter);
        next.isPresent();
        next = findAssignment(filter)) {
      reportSuccess(next.get());
    }
  }

  void completeStagesBelow(int stageId) {
    completeBatches(assignment -> assignment.getStageId() < stageId);
  }

  Optional<Assignment> findAssignment(Predicate<Assignment> filter) {
    return assignments.stream().filter(filter).findFirst();
  }

  Assignment getAssignmentOn(long workerId) {
    return findAssignment(assignment -> assignment.workerId() == workerId).orElseThrow();
  }

  /** Answers every checkpoint request that has been sent. */
  void completeCheckpoints() {
    for (Command.SendMessage send : getCommands(Command.SendMessage.class)) {
      if (send.message() instanceof CoordinatorMessage.CheckpointSegments request) {
        request
            .segments()
            .forEach(
                segment ->
                    sendMessage(
                        send.connectionIds().getFirst(),
                        new WorkerMessage.CheckpointSucceeded(segment)));
      }
    }
  }

  /** Answers every request for a copy from a peer, and those that the answers cause. */
  void completePeerCopies() {
    for (int index = 0; index < commands.size(); index++) {
      if (commands.get(index) instanceof Command.SendMessage send
          && send.message() instanceof CoordinatorMessage.CopySegment copy) {
        sendMessage(
            send.connectionIds().getFirst(), new WorkerMessage.CopyFinished(copy.segment(), true));
      }
    }
  }

  Command.RunTransaction getLastTransaction() {
    return getCommands(Command.RunTransaction.class).getLast();
  }

  void abortTransaction(ErrorCode code) {
    Command.RunTransaction run = getLastTransaction();
    handleEvent(new Event.TransactionAborted(run.job().jobId(), run.requestId(), code, "injected"));
  }

  void interruptTransaction() {
    Command.RunTransaction run = getLastTransaction();
    handleEvent(new Event.TransactionInterrupted(run.job().jobId(), run.requestId(), "503", false));
  }

  void completeCommit() {
    completeCommit(false);
  }

  void completeCommit(boolean isAdopted) {
    Command.RunTransaction run = getLastTransaction();
    List<TableCommit> commits =
        run.updates().stream()
            .map(
                update ->
                    new TableCommit(
                        update.target().name(), 72 + run.index(), 0, "", false, "", 1, isAdopted))
            .toList();
    handleEvent(new Event.TransactionCommitted(run.job().jobId(), run.requestId(), commits));
  }

  <T extends Command> List<T> getCommands(Class<T> type) {
    return commands.stream().filter(type::isInstance).map(type::cast).toList();
  }

  <T extends CoordinatorMessage> List<T> getMessages(Class<T> type) {
    return getCommands(Command.SendMessage.class).stream()
        .map(Command.SendMessage::message)
        .filter(type::isInstance)
        .map(type::cast)
        .toList();
  }

  <T extends LogRecord> List<T> getRecords(Class<T> type) {
    return log.stream().filter(type::isInstance).map(type::cast).toList();
  }

  JobStatus getStatus() {
    return Objects.requireNonNull(scheduler.findJobStatus(JOB_ID, nowMillis));
  }

  StageStatus getStage(int stageId) {
    return getStatus().stages().get(stageId - 1);
  }

  List<Integer> getAttemptCounts() {
    return getStatus().stages().stream().map(StageStatus::attemptCount).toList();
  }

  List<String> getWorkerStates() {
    return scheduler.getWorkerStatuses().stream().map(ClusterStatus.WorkerStatus::state).toList();
  }

  void answerCancellations() {
    while (answeredCommandCount < commands.size()) {
      if (commands.get(answeredCommandCount++) instanceof Command.SendMessage send) {
        for (Assignment batch : List.copyOf(assignments)) {
          if (send.message().equals(new CoordinatorMessage.CancelBatch(batch.getBatch()))
              || send.message()
                  .equals(new CoordinatorMessage.EndJob(batch.getBatch().stage().jobId()))) {
            reportFailure(batch, ErrorCode.CANCELLED);
          }
        }
      }
    }
  }

  /** A worker starts its batches in arrival order, and the immediate ones beside its slots. */
  List<Assignment> listStartedBatches(int slotCount) {
    Map<Long, Integer> slotCounts = new HashMap<>();
    return assignments.stream()
        .filter(
            batch ->
                batch.run().immediate()
                    || slotCounts.merge(batch.workerId(), 1, Integer::sum) <= slotCount)
        .toList();
  }
}
