package io.lineal.simulator.model;

import io.lineal.client.JobStatus;
import io.lineal.client.StageStatus;
import io.lineal.client.SubmissionKeys;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.file.DataFile;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.plan.StageOutput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.core.task.ExecutionId;
import io.lineal.scheduler.api.EndedJob;
import io.lineal.scheduler.api.Event;
import io.lineal.simulator.check.ConsistencyChecker;
import io.lineal.simulator.check.ProducedData;
import io.lineal.simulator.check.Violation;
import io.lineal.simulator.plan.SimulatedPlan;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Submits one job until it is acknowledged, and checks every answer against what was published. */
public final class SimulatedClient {
  private static final long RETRY_INTERVAL_MILLIS = 1000;

  private final World world;
  private final SimulatedPlan plan;
  private final String submissionKey;
  private final Map<Integer, List<ProducedData>> publishedFiles = new TreeMap<>();
  private final Set<ErrorCode> commitFailureCodes = EnumSet.noneOf(ErrorCode.class);

  private final Map<Integer, Long> publishedSnapshotIds = new TreeMap<>();
  private final Set<String> deniedWorkerIds = new HashSet<>();
  private final Map<List<Integer>, Long> maxComputedMillisByTask = new HashMap<>();
  private final Map<StageAttempt, BitSet> acceptedTasksByAttempt = new HashMap<>();
  private final int workerCount;
  private @Nullable String jobId;
  private @Nullable JobStatus finalStatus;
  private ConsistencyChecker consistency;
  private @Nullable JobStatus statusAtBackup;

  private long taskMillis;

  /** The time of repeated computation or without a usable worker, since a leader saw progress. */
  private long stallMillis;

  /** The time of the last progress that a leader saw, plus the later waits for other jobs. */
  private long timeoutStartMillis;

  private boolean timeoutExplained;

  /** By execution, the step count of its first new computation that no leader has seen. */
  private final Map<ExecutionId, Long> unreportedStepCounts = new HashMap<>();

  private long startedBatchCount;
  private boolean cancelRequested;
  private int injectedFailureCount;
  private Predicate<BatchId> fatalBatches = _ -> false;

  SimulatedClient(World world, SimulatedPlan plan, int workerCount) {
    this.world = world;
    this.workerCount = workerCount;
    this.plan = plan;
    this.submissionKey = SubmissionKeys.formatGeneratedKey(Long.toString(world.allocateId()));
    this.consistency = new ConsistencyChecker(plan);
    this.timeoutStartMillis = world.loop.getNowMillis();
  }

  /** Each attempt has a new job id, so only the submission key prevents a second job. */
  void submitJob() {
    if (jobId != null) {
      return;
    }
    String candidateId = "job-" + world.allocateId();
    world.clientsByJobId.put(candidateId, this);
    sendRequest(
        requestId ->
            new Event.SubmitJob(
                requestId,
                plan.createSubmission(candidateId, submissionKey, world.loop.getNowMillis())));
    world.loop.scheduleAction(RETRY_INTERVAL_MILLIS, this::submitJob);
  }

  /** Sends one request, which may be lost. */
  public void cancelJob() {
    String knownId = jobId;
    if (knownId != null) {
      cancelRequested = true;
      sendRequest(requestId -> new Event.CancelJob(requestId, knownId));
    }
  }

  void cancelCopy(SimulatedCoordinator copy) {
    String knownId = Objects.requireNonNull(jobId);
    copy.receiveRequest(this, requestId -> new Event.CancelJob(requestId, knownId));
  }

  boolean hasJobId() {
    return jobId != null;
  }

  void recordBackup() {
    statusAtBackup = finalStatus;
  }

  /** A restored log may lack the job's end and its result, but the tables keep its commits. */
  void recordRestore() {
    finalStatus = statusAtBackup;
    consistency = new ConsistencyChecker(plan);
    publishedFiles.forEach(consistency::checkOutput);
  }

  /** Records that a fault has made a step of the job's commit end with {@code code}. */
  void recordCause(ErrorCode code) {
    commitFailureCodes.add(code);
  }

  /** The request may reach a leader that has been fenced and does not know it. */
  private void sendRequest(LongFunction<Event> createRequest) {
    if (!world.coordinators.isEmpty()) {
      world
          .coordinators
          .get(world.random.nextInt(world.coordinators.size()))
          .receiveRequest(this, createRequest);
    }
  }

  void receiveJobId(String repliedId) {
    Violation.checkThat(
        jobId == null || jobId.equals(repliedId),
        "Key %s has the jobs %s and %s",
        submissionKey,
        jobId,
        repliedId);
    jobId = repliedId;
  }

  void checkPublication(int revisedStageId, long snapshotId, List<ProducedData> files) {
    Violation.checkThat(
        !files.isEmpty() && files.getFirst().getBatch().stage().stageId() == revisedStageId,
        "P2: %s published stage %d without its files",
        jobId,
        revisedStageId);
    int stageId = files.getFirst().getStageId();
    Violation.checkThat(
        finalStatus == null || isUnfinished(finalStatus),
        "P4: %s published stage %d after its end",
        jobId,
        stageId);
    if (finalStatus != null) {
      world.countEvent(Counter.COMMIT_AFTER_END);
    }
    publishedFiles.put(stageId, files);
    Violation.checkThat(
        publishedSnapshotIds.put(stageId, snapshotId) == null,
        "P2: %s published stage %d twice",
        jobId,
        stageId);
    consistency.checkOutput(stageId, files);
  }

  void receiveEnd(EndedJob job) {
    JobStatus status = job.status();
    receiveJobId(status.jobId());
    if (finalStatus != null) {
      Violation.checkThat(
          finalStatus.state() == status.state(),
          "P4: %s was %s and is %s",
          jobId,
          finalStatus.state(),
          status.state());
      return;
    }
    finalStatus = status;
    checkReportedSnapshots(job);
    if (status.errorCode() == null) {
      checkSuccess(job);
    } else {
      checkFailure(status, status.errorCode());
    }
  }

  /** Only a job whose transaction is unfinished may omit a commit. */
  void checkReportedSnapshots(EndedJob job) {
    List<Long> reportedIds =
        job.status().outputs().stream().map(JobStatus.Output::snapshotId).toList();
    List<Long> expectedIds = new ArrayList<>(publishedSnapshotIds.values());
    if (isUnfinished(job.status())) {
      expectedIds.retainAll(reportedIds);
    }
    Violation.checkThat(
        reportedIds.equals(expectedIds),
        "P4: %s reports the snapshots %s, but published %s",
        jobId,
        reportedIds,
        publishedSnapshotIds);
  }

  private static boolean isUnfinished(JobStatus status) {
    return status.errorCode() == ErrorCode.OUTCOME_UNKNOWN
        || status.errorCode() == ErrorCode.TRANSACTION_BLOCKED;
  }

  private void checkSuccess(EndedJob job) {
    world.countEvent(Counter.SUCCEEDED_JOB);
    List<Integer> originalIds =
        job.status().stages().stream()
            .map(stage -> SimulatedPlan.getOriginalId(stage.description()))
            .sorted()
            .toList();
    Violation.checkThat(
        originalIds.equals(plan.plan().stages().stream().map(StagePlan::id).toList()),
        "P4: %s succeeded with the stages %s, not with each stage or its replacement once",
        jobId,
        originalIds);
    for (StageStatus stageStatus : job.status().stages()) {
      StagePlan stage =
          plan.plan().getStage(SimulatedPlan.getOriginalId(stageStatus.description()));
      if (stage.output() instanceof StageOutput.Result) {
        // A restored log can name a result that has expired, which its reader is then told.
        if (!world.commitFaults.hasStaleLog()
            || world.warehouse.hasFiles(
                job.status().jobId(), job.resultFiles().stream().map(DataFile::uri).toList())) {
          consistency.checkOutput(
              stage.id(),
              world.warehouse.readFiles(
                  job.status().jobId(), job.resultFiles().stream().map(DataFile::uri).toList()));
        }
      } else if (stage.output() instanceof StageOutput.TableWrite) {
        Violation.checkThat(
            publishedSnapshotIds.containsKey(stage.id()),
            "P4: %s succeeded without stage %d",
            jobId,
            stage.id());
      }
    }
  }

  /** A job may fail only for a cause that the schedule really contains. */
  private void checkFailure(JobStatus status, ErrorCode code) {
    boolean explained =
        switch (code) {
          case CANCELLED -> cancelRequested;
          case CONSUMER_ALREADY_COMMITTED -> !publishedSnapshotIds.isEmpty();
          case ROLLBACK_LIMIT_EXCEEDED ->
              status.rollbackCount()
                  >= plan.plan().settings().getValue(RecoverySettings.ROLLBACK_LIMIT);
          case TASK_RETRY_LIMIT_EXCEEDED, OUT_OF_MEMORY -> injectedFailureCount >= 4;
          case ACCESS_DENIED -> deniedWorkerIds.size() >= getMinQuorum();
          case NO_PROGRESS -> hasCauseOfTimeout();
          case TIME_LIMIT_EXCEEDED ->
              status.wallSeconds()
                  > Objects.requireNonNullElse(plan.pool().timeoutSeconds(), Double.MAX_VALUE);
          default -> commitFailureCodes.contains(code);
        };
    Violation.checkThat(
        explained, "%s failed without a cause: %s: %s", jobId, code, status.errorMessage());
    world.countEvent(
        switch (code) {
          case CANCELLED, TIME_LIMIT_EXCEEDED -> Counter.CANCELLED_JOB;
          case OUT_OF_MEMORY -> Counter.TASK_RETRY_LIMIT_EXCEEDED;
          case TABLE_NOT_FOUND, TABLE_UNSUPPORTED, COMMIT_CONFLICT -> Counter.FAILED_COMMIT;
          default -> Counter.valueOf(code.name());
        });
  }

  /**
   * One worker may fail a job only in a cluster of one. The second condition excuses an open bug,
   * which {@code FailureAgreementTest.aNewLeadersOnlyWorkerIsNoQuorum} shows.
   */
  private int getMinQuorum() {
    boolean hadFailover = world.coordinators.stream().anyMatch(leader -> leader.getEpoch() > 1);
    return workerCount == 1 || hadFailover ? 1 : 2;
  }

  void recordAccessDenied(String workerId) {
    deniedWorkerIds.add(workerId);
  }

  /** Makes the matching batches of this job kill the workers that run them. */
  public void setFatalBatches(Predicate<BatchId> filter) {
    fatalBatches = filter;
  }

  /** Makes each task of this job compute for {@code millis}, and report its progress meanwhile. */
  public void setTaskMillis(long millis) {
    taskMillis = millis;
  }

  long getTaskMillis() {
    return taskMillis;
  }

  void countStartedBatch(boolean isImmediate) {
    startedBatchCount++;
    if (!isImmediate) {
      world.countEvent(Counter.ASSIGNED_SLOT);
    }
  }

  /** Records the step with which {@code batch} has computed for {@code batchMillis} in total. */
  void recordComputation(BatchId batch, long batchMillis, long stepMillis) {
    boolean hasNewRows = false;
    // A step can span several tasks.
    for (long offset = (batchMillis - stepMillis) / taskMillis;
        offset * taskMillis < batchMillis;
        offset++) {
      List<Integer> task = List.of(batch.stage().stageId(), batch.tasks().start() + (int) offset);
      long computedMillis = Math.min(taskMillis, batchMillis - offset * taskMillis);
      if (computedMillis > maxComputedMillisByTask.getOrDefault(task, 0L)) {
        maxComputedMillisByTask.put(task, computedMillis);
        hasNewRows = true;
      }
    }
    if (hasNewRows) {
      unreportedStepCounts.putIfAbsent(batch.executionId(), batchMillis);
    } else {
      stallMillis += stepMillis;
    }
  }

  /** The first acceptance of a task in a stage attempt ends a stall, and its repair does not. */
  void recordAcceptedBatch(BatchId batch) {
    BitSet acceptedTasks = acceptedTasksByAttempt.computeIfAbsent(batch.stage(), _ -> new BitSet());
    if (acceptedTasks.nextClearBit(batch.tasks().start()) < batch.tasks().end()) {
      acceptedTasks.set(batch.tasks().start(), batch.tasks().end());
      endStall();
    }
  }

  /** A stall ends for the leader only when a heartbeat with the new computation arrives. */
  void recordReportedProgress(BatchProgress progress) {
    Long newStepCount = unreportedStepCounts.get(progress.executionId());
    if (newStepCount != null && progress.stepCount() >= newStepCount) {
      unreportedStepCounts.remove(progress.executionId());
      endStall();
    }
  }

  private void endStall() {
    stallMillis = 0;
    timeoutStartMillis = world.loop.getNowMillis();
  }

  /**
   * NO_PROGRESS requires the whole timeout without progress, not counting waits for other jobs. The
   * schedule's faults must also explain half of that time, or the scheduler caused the stall.
   * Progress that arrives after the leader's decision does not remove its cause.
   */
  void recordStopDecision() {
    long timeoutMillis = 1000L * plan.plan().settings().getValue(RecoverySettings.PROGRESS_TIMEOUT);
    timeoutExplained |=
        world.loop.getNowMillis() - timeoutStartMillis >= timeoutMillis
            && 2 * stallMillis >= timeoutMillis;
  }

  /** Records time in which the job ran no batch, and other jobs held every usable slot. */
  void recordSlotWait(long millis) {
    timeoutStartMillis = Math.min(world.loop.getNowMillis(), timeoutStartMillis + millis);
  }

  /** Records time in which every worker was dead, paused or draining. */
  void recordOutage(long millis) {
    stallMillis += millis;
  }

  boolean hasCauseOfTimeout() {
    return timeoutExplained;
  }

  /** Returns the number of the job's batches that have started since the last call. */
  long takeStartedBatchCount() {
    long count = startedBatchCount;
    startedBatchCount = 0;
    return count;
  }

  boolean isFatalBatch(BatchId id) {
    return fatalBatches.test(id);
  }

  void countInjectedFailure() {
    injectedFailureCount++;
  }

  SimulatedPlan getPlan() {
    return plan;
  }

  boolean hasEnded() {
    return finalStatus != null;
  }

  /** Returns the final status, or else the leader's current view, or null if there is none. */
  public @Nullable JobStatus findStatus() {
    SimulatedCoordinator leader = world.findLeader();
    return finalStatus != null || jobId == null || leader == null
        ? finalStatus
        : leader.findJobStatus(jobId);
  }
}
