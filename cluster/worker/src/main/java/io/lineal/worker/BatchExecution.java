package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.ErrorSite;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.BatchMetrics;
import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.PartitionSizes;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.plan.PlanNode;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.BatchContext;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.MemoryBudget;
import io.lineal.core.task.PageSink;
import io.lineal.core.task.ShuffleSize;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.core.task.TaskResults;
import io.lineal.execution.runtime.SharedValue;
import io.lineal.execution.runtime.SpillFile;
import io.lineal.format.scan.ScanMemory;
import io.lineal.shuffle.api.ExchangeSink;
import io.lineal.shuffle.api.ExchangeSource;
import io.lineal.storage.StoreWaits;
import io.lineal.storage.file.Deletions;
import java.io.IOException;
import java.lang.System.Logger.Level;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One batch on this worker, from its arrival to its outcome. One thread at a time uses it; any may
 * cancel it.
 */
final class BatchExecution {
  private static final System.Logger LOG = System.getLogger(BatchExecution.class.getName());

  private final CoordinatorMessage.RunBatch command;
  private final WorkerStage stage;
  private final WorkerResources resources;
  private final BatchInputs inputs;
  private final BatchOutput output;
  private final MemoryBudget operatorBudget;

  /** The pages that operators have handled. A batch that waits for its input counts none. */
  private final AtomicLong stepCount = new AtomicLong();

  private final AtomicLong generatedRowCount = new AtomicLong();
  private final UserCodeWatchdog watchdog;
  private final Function<String, Path> codeDownloader;
  private final StoreWaits storeWaits;
  private final BatchLog log = new BatchLog();

  private volatile @Nullable Thread thread;
  private volatile boolean cancelled;
  private @Nullable Context context;
  private @Nullable Path spillDirectory;
  private long spilledBytes;
  private long deletedSpillBytes;
  private long peakFileBytes;
  private long startNanos;
  private long startCpuNanos;

  BatchExecution(CoordinatorMessage.RunBatch command, WorkerJob job, WorkerResources resources) {
    this.command = command;
    codeDownloader = job::downloadCode;
    watchdog = new UserCodeWatchdog(job::hasEnded);
    storeWaits = new StoreWaits(resources.store());
    this.resources = resources;
    operatorBudget = new MemoryBudget(resources.memory().getOperatorBytes(command.immediate()));
    // The last quarter is left to the operators.
    ScanMemory scanMemory =
        new ScanMemory(
            operatorBudget.getLimitBytes() / 4 * 3,
            () -> SpillFile.createForInput(Objects.requireNonNull(context)),
            resources.memory().getFetchBudget());
    inputs = new BatchInputs(command, job, scanMemory, this::checkNotCancelled, log);
    stage = job.acquireStage(command.batch().stage(), command.attemptStartMillis());
    output = new BatchOutput(command, job, stage, resources);
  }

  BatchId getId() {
    return command.batch();
  }

  boolean isImmediate() {
    return command.immediate();
  }

  /**
   * Returns null unless it is running. Any thread may call this.
   *
   * @param batches the worker's batches, one of which may read an input that this one shares
   */
  @Nullable BatchProgress findProgress(
      Duration heartbeatInterval, Collection<BatchExecution> batches) {
    Thread running = thread;
    if (running == null) {
      return null;
    }
    long cpuNanos = Math.max(0, resources.cpuClock().getThreadNanos(running) - startCpuNanos);
    Thread awaited = SharedValue.findAwaitedThread(running);
    BatchExecution reader =
        batches.stream()
            .filter(batch -> awaited != null && awaited.equals(batch.thread))
            .findAny()
            .orElse(this);
    List<BatchProgress.SourceWait> waits = reader.inputs.listWaits(heartbeatInterval);
    log.recordAwaitedPeers(waits);
    return new BatchProgress(
        getId().executionId(),
        cpuNanos,
        stepCount.get(),
        waits,
        storeWaits.findLongestWait(),
        resources.cpuClock().getProcessNanos(running),
        inputs.getRowCount() + generatedRowCount.get());
  }

  /** Returns whether it has its shuffle input and is blocked. Any thread may call this. */
  boolean isWaiting() {
    Thread running = thread;
    return running != null && stepCount.get() > 0 && running.getState() != Thread.State.RUNNABLE;
  }

  void cancelBatch() {
    cancelled = true;
    watchdog.recordCancellation();
  }

  boolean isCancelled() {
    return cancelled;
  }

  /** Starts the fetches of a queued batch. */
  void prefetchInputs() {
    try {
      inputs.prefetchInputs();
    } catch (RuntimeException e) {
      LOG.log(Level.DEBUG, "The batch will report this failure when it opens the input", e);
    }
  }

  /**
   * Runs the batch and releases all that it holds. Every failure becomes the outcome.
   *
   * @param slotRelease is run early if the batch has nothing left to do but wait for the store
   */
  void runBatch(Runnable slotRelease, Consumer<BatchOutcome> outcomeListener) {
    watchdog.startWatching(() -> outcomeListener.accept(createAbandonedOutcome()));
    log.recordStart();
    BatchOutcome outcome = computeOutcome(slotRelease);
    log.logOutcome(getId(), outcome.report(), storeWaits);
    if (watchdog.stopWatching()) {
      outcomeListener.accept(outcome);
    }
  }

  private BatchOutcome createAbandonedOutcome() {
    String message = "A user function has not returned since the batch was cancelled";
    LOG.log(Level.WARNING, message + "; its thread keeps running without a slot: " + getId());
    return new BatchOutcome(
        new WorkerMessage.BatchFailed(getId(), ErrorCode.CANCELLED, message, BatchMetrics.ZERO),
        null);
  }

  private BatchOutcome computeOutcome(Runnable slotRelease) {
    startNanos = System.nanoTime();
    startCpuNanos = resources.cpuClock().getThreadNanos();
    thread = Thread.currentThread();
    resources.cpuClock().startBatch();
    try (inputs) {
      checkNotCancelled();
      resources.directory().restoreLock();
      output.checkMounts();
      inputs.prefetchInputs();
      return Cancellation.runWithCheck(
          this::checkNotCancelled, () -> storeWaits.recordWaits(() -> writeOutput(slotRelease)));
    } catch (Throwable e) {
      return new BatchOutcome(createFailureReport(e), null);
    } finally {
      releaseResources();
    }
  }

  /** Never throws, because a batch without an outcome would keep its slot. */
  private void releaseResources() {
    try {
      resources.cpuClock().finishBatch();
      stage.releaseReference();
      if (spillDirectory != null) {
        Deletions.deleteTree(spillDirectory);
      }
    } catch (RuntimeException | Error e) {
      LOG.log(Level.ERROR, "Cannot release the resources of batch " + getId(), e);
    }
  }

  private BatchOutcome writeOutput(Runnable slotRelease) {
    BatchOutput.Result result = output.writeOutput(this::executeTasks, slotRelease);
    ExchangeSink.FinishedSegment segment = result.segment();
    return new BatchOutcome(
        new WorkerMessage.BatchSucceeded(
            getId(),
            result.tasks(),
            result.files(),
            segment == null ? PartitionSizes.NONE : segment.partitionSizes(),
            collectMetrics(result.byteCount())),
        segment);
  }

  private TaskResults executeTasks(PageSink sink) {
    context = new Context(sink);
    TaskResults results = stage.getExecutor().executeBatch(context);
    log.recordTasksEnd();
    inputs.close();
    checkNotCancelled();
    inputs.recordFinishedScans();
    return results.withMalformedCounts(inputs.listMalformedCounts());
  }

  private void checkNotCancelled() {
    if (cancelled) {
      throw new LinealException(ErrorCode.CANCELLED, "The batch was cancelled");
    }
  }

  private WorkerMessage createFailureReport(Throwable failure) {
    ErrorCode code =
        switch (failure) {
          case LinealException typed -> typed.getCode();
          case OutOfMemoryError _ -> ErrorCode.OUT_OF_MEMORY;
          default -> ErrorCode.INTERNAL;
        };
    if (code == ErrorCode.INTERNAL || code == ErrorCode.OUT_OF_MEMORY) {
      LOG.log(Level.ERROR, "Batch failed: " + getId(), failure);
    }
    String message =
        failure instanceof LinealException
            ? String.valueOf(failure.getMessage())
            : failure.toString();
    long outputBytes = output.getSegmentBytes();
    ErrorSite site = failure instanceof LinealException typed ? typed.getSite() : ErrorSite.NONE;
    updatePeakFileBytes();
    // Fetched input stays on disk until the batch ends.
    long diskBytes =
        peakFileBytes + inputs.sumShuffleCounter(ExchangeSource.Counters::spilledBytes);
    return new WorkerMessage.BatchFailed(
        getId(), code, message, collectMetrics(outputBytes), site, diskBytes);
  }

  private void updatePeakFileBytes() {
    peakFileBytes =
        Math.max(peakFileBytes, spilledBytes - deletedSpillBytes + output.getSegmentBytes());
  }

  private BatchMetrics collectMetrics(long outputBytes) {
    return new BatchMetrics(
        System.nanoTime() - startNanos,
        resources.cpuClock().getThreadNanos() - startCpuNanos,
        resources.cpuClock().getProcessNanos(Thread.currentThread()),
        inputs.getRowCount(),
        inputs.getScanBytes(),
        inputs.sumShuffleCounter(ExchangeSource.Counters::fetchedBytes),
        outputBytes,
        spilledBytes + inputs.sumShuffleCounter(ExchangeSource.Counters::spilledBytes),
        inputs.sumShuffleCounter(ExchangeSource.Counters::checkpointReadCount));
  }

  private final class Context implements BatchContext {
    private final PageSink sink;

    Context(PageSink sink) {
      this.sink = sink;
    }

    @Override
    public TaskRange getTasks() {
      return command.getPartitions();
    }

    @Override
    public int getBatchIndex() {
      return command.batch().tasks().start();
    }

    @Override
    public long getStageAttemptId() {
      return command.stageAttemptId();
    }

    @Override
    public int getAttemptNumber() {
      return getId().stage().attempt();
    }

    @Override
    public TaskInput openScan(TableScan scan) {
      return inputs.openScan(scan);
    }

    @Override
    public TaskInput openShuffle(PlanNode.ShuffleRead read) {
      return inputs.openShuffle(read);
    }

    @Override
    public @Nullable ShuffleSize awaitShuffleSize() {
      return inputs.awaitShuffleSize();
    }

    @Override
    public TaskInput openBroadcast(PlanNode.BroadcastRead read) {
      return inputs.openBroadcast(read);
    }

    @Override
    public PageSink getSink() {
      return sink;
    }

    @Override
    public MemoryBudget getMemoryBudget() {
      return operatorBudget;
    }

    @Override
    public Path downloadCode(String uri) {
      return codeDownloader.apply(uri);
    }

    @Override
    public Path getSpillDirectory() {
      try {
        if (spillDirectory == null) {
          spillDirectory = Files.createDirectory(resources.exchange().allocatePath(".spill"));
        }
        return spillDirectory;
      } catch (IOException e) {
        throw resources.exchange().createWriteFailure(e);
      }
    }

    @Override
    public void recordGeneratedRows(int rowCount) {
      generatedRowCount.lazySet(generatedRowCount.getPlain() + rowCount);
    }

    @Override
    public void recordSpilledBytes(long byteCount) {
      spilledBytes += byteCount;
    }

    @Override
    public void recordDeletedSpill(long byteCount) {
      updatePeakFileBytes();
      deletedSpillBytes += byteCount;
    }

    @Override
    public void checkCancelled() {
      checkNotCancelled();
      stepCount.lazySet(stepCount.getPlain() + 1);
    }
  }
}
