package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.file.InputFile;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.core.settings.ShuffleSettings.LookupPrefetchMode;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.TaskRange;
import io.lineal.format.FileScans;
import io.lineal.format.scan.FileRange;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.cache.InputCache;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Fills the input cache with what a job's lookups will read from the rows that this worker has
 * scanned, so that the store takes only uploads in the last stage. A lookup reads whatever is
 * missing from the store. See journal/lookup-prefetch.md. Thread-safe.
 */
final class LookupPrefetcher implements AutoCloseable {
  private record Lookup(int scanStageId, StagePlan stage, TableScan scan) {}

  private record ScannedBatch(Lookup lookup, TaskRange tasks) {}

  /** What one lookup has yet to get of one file. Only the thread that has claimed it changes it. */
  private static final class FileQueue {
    final Lookup lookup;
    final InputFile file;
    final Deque<FileRange> ranges = new ArrayDeque<>();

    FileQueue(Lookup lookup, InputFile file) {
      this.lookup = lookup;
      this.file = file;
    }
  }

  private static final System.Logger LOG = System.getLogger(LookupPrefetcher.class.getName());
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A checkpoint or a scan shares its server with the rest of each running request. */
  private static final int REQUEST_BYTES = (4 << 20) - 64;

  /** Each requests another file, so a slow server does not stop the prefetch. */
  private static final int THREAD_COUNT = 3;

  /** A server without a queue answers a request within this time. */
  private static final long UNLOADED_NANOS = 100_000_000;

  private static final long MIN_SCAN_PAUSE_NANOS = 1_000_000_000;

  private JobPlan plan;
  private final LookupPrefetchMode mode;
  private final InputCache cache;
  private final Function<TableScan, SplitCursor> splitOpener;
  private final BooleanSupplier isWorkerBusy;
  private final LongSupplier segmentBytes;
  private final long largeBatchBytes;
  private final Executor executor;

  // Both are in the order of the scan, because a lookup gives its last tasks to other workers.
  private final Deque<ScannedBatch> batches = new ArrayDeque<>();
  private final Deque<FileQueue> files = new ArrayDeque<>();

  private final Set<String> claimedUris = new HashSet<>();
  private final Set<Integer> startedStageIds = new HashSet<>();
  private final Set<Integer> finishedStageIds = new HashSet<>();
  private int threadCount;
  private boolean isPlanning;

  /** A scan that may fill the cache goes first, because each of its bytes saves a second read. */
  private boolean hasLargeScan;

  /** The latest batch's stage is nondeterministic, so it ends only with its checkpoints. */
  private boolean awaitsCheckpoints;

  private volatile boolean isClosed;

  /**
   * @param segmentBytes the prefetch leaves the disk room for as many bytes again
   * @param largeBatchBytes a batch's share of its table from which the prefetch follows the scan
   */
  LookupPrefetcher(
      JobPlan plan,
      InputCache cache,
      Function<TableScan, SplitCursor> splitOpener,
      BooleanSupplier isWorkerBusy,
      LongSupplier segmentBytes,
      long largeBatchBytes,
      Executor executor) {
    this.plan = plan;
    mode = plan.settings().getValue(ShuffleSettings.LOOKUP_PREFETCH);
    this.cache = cache;
    this.splitOpener = splitOpener;
    this.isWorkerBusy = isWorkerBusy;
    this.segmentBytes = segmentBytes;
    this.largeBatchBytes = largeBatchBytes;
    this.executor = executor;
  }

  /** Forgets the lookups that a revision has replaced. */
  synchronized void updatePlan(JobPlan newPlan) {
    plan = newPlan;
    Set<Integer> stageIds = plan.stages().stream().map(StagePlan::id).collect(Collectors.toSet());
    batches.removeIf(batch -> !stageIds.contains(batch.lookup().stage().id()));
    files.removeIf(queue -> !stageIds.contains(queue.lookup.stage().id()));
  }

  /** Called once {@code tasks} of {@code stage} have given row ids to the rows of {@code first}. */
  synchronized void recordScan(StagePlan stage, TableScan first, TaskRange tasks) {
    if (mode == LookupPrefetchMode.NEVER) {
      return;
    }
    hasLargeScan |=
        first.splits().byteCount() / stage.taskCount() * tasks.getTaskCount() > largeBatchBytes;
    for (StagePlan later : plan.stages()) {
      if (later.id() > stage.id()
          && later.taskCount() == stage.taskCount()
          && !startedStageIds.contains(later.id())) {
        PlanScans.listScans(later).stream()
            .filter(
                scan ->
                    scan.isLookup() && !scan.isRare() && scan.location().equals(first.location()))
            .forEach(
                scan -> batches.add(new ScannedBatch(new Lookup(stage.id(), later, scan), tasks)));
      }
    }
    for (; threadCount < THREAD_COUNT && !batches.isEmpty(); threadCount++) {
      executor.execute(this::runSteps);
    }
  }

  /** A batch of {@code stage} shows that its ancestors have finished on all workers. */
  synchronized void recordBatch(StagePlan stage) {
    awaitsCheckpoints = stage.determinism() != Determinism.DETERMINISTIC;
    if (startedStageIds.add(stage.id())) {
      addAncestors(stage);
      batches.removeIf(batch -> hasStarted(batch.lookup()));
      files.removeIf(queue -> hasStarted(queue.lookup));
    }
  }

  @Override
  public void close() {
    isClosed = true;
  }

  private void addAncestors(StagePlan stage) {
    for (StageInput input : stage.inputs()) {
      if (finishedStageIds.add(input.stageId())) {
        addAncestors(plan.getStage(input.stageId()));
      }
    }
  }

  private void runSteps() {
    while (!tryEndThread()) {
      Runnable step = takeStep(isWorkerBusy.getAsBoolean());
      if (step == null) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        continue;
      }
      try {
        // The lookup's start cancels no running request, because the lookup needs its bytes.
        var _ =
            Cancellation.runWithCheck(
                this::checkNotClosed,
                () -> {
                  step.run();
                  return true;
                });
      } catch (RuntimeException e) {
        LOG.log(Level.DEBUG, "A prefetch has failed, so the lookup will read from the store", e);
      }
    }
  }

  private synchronized boolean tryEndThread() {
    boolean isFinished =
        isClosed || (batches.isEmpty() && files.isEmpty() && !isPlanning && claimedUris.isEmpty());
    threadCount -= isFinished ? 1 : 0;
    return isFinished;
  }

  /** Returns the planning of a batch or one request, or null if none may start now. */
  private @Nullable Runnable takeStep(boolean isBusy) {
    // A full disk gets room again when the first shuffle is released.
    return (isBusy && mode == LookupPrefetchMode.IDLE)
            || !hasStep()
            || !cache.hasRoom(REQUEST_BYTES + segmentBytes.getAsLong())
        ? null
        : claimStep();
  }

  private synchronized boolean hasStep() {
    return mayPlanBatch() || files.stream().anyMatch(this::mayRequest);
  }

  private synchronized @Nullable Runnable claimStep() {
    if (mayPlanBatch()) {
      isPlanning = true;
      ScannedBatch batch = batches.removeFirst();
      return () -> planRequests(batch);
    }
    FileQueue queue = files.stream().filter(this::mayRequest).findFirst().orElse(null);
    if (queue == null) {
      return null;
    }
    claimedUris.add(queue.file.uri());
    return () -> fillRange(queue);
  }

  private boolean mayPlanBatch() {
    return !isPlanning && !batches.isEmpty() && mayPrefetch(batches.getFirst().lookup());
  }

  private boolean mayRequest(FileQueue queue) {
    return mayPrefetch(queue.lookup)
        && !claimedUris.contains(queue.file.uri())
        && cache.hasBackoffExpired(
            queue.file.uri(), nanos -> computePauseNanos(queue.lookup, nanos));
  }

  /**
   * The loaded servers limit the scan, so they get almost no request before it has ended.
   * Afterwards they stay busy, but with short queues.
   */
  private long computePauseNanos(Lookup lookup, long requestNanos) {
    if (!isScanning(lookup)) {
      return 2 * (requestNanos - 2 * UNLOADED_NANOS);
    }
    return requestNanos <= UNLOADED_NANOS ? 0 : MIN_SCAN_PAUSE_NANOS + 4 * requestNanos;
  }

  private boolean mayPrefetch(Lookup lookup) {
    return isScanning(lookup) ? !hasLargeScan : !awaitsCheckpoints;
  }

  private boolean isScanning(Lookup lookup) {
    return !finishedStageIds.contains(lookup.scanStageId());
  }

  private void planRequests(ScannedBatch batch) {
    Lookup lookup = batch.lookup();
    Map<String, FileQueue> queues = new LinkedHashMap<>();
    try {
      FileScans.visitRanges(
          cache::readAndKeepRange,
          lookup.scan(),
          splitOpener.apply(lookup.scan()),
          lookup.stage().taskCount(),
          batch.tasks(),
          (file, range) ->
              queues
                  .computeIfAbsent(file.uri(), _ -> new FileQueue(lookup, file))
                  .ranges
                  .add(range));
    } finally {
      synchronized (this) {
        isPlanning = false;
        if (!hasStarted(lookup)) {
          files.addAll(queues.values());
        }
      }
    }
  }

  /** A failure drops the rest of the queue. */
  private void fillRange(FileQueue queue) {
    InputFile file = queue.file;
    boolean hasRemainder = false;
    try {
      FileRange range = queue.ranges.removeFirst();
      long offset =
          cache.fillRange(file.uri(), file.version(), range.start(), range.end(), REQUEST_BYTES);
      if (offset < range.end()) {
        queue.ranges.addFirst(new FileRange(offset, range.end()));
      }
      hasRemainder = !queue.ranges.isEmpty();
    } finally {
      synchronized (this) {
        claimedUris.remove(file.uri());
        if (!hasRemainder) {
          files.remove(queue);
        }
      }
    }
  }

  private boolean hasStarted(Lookup lookup) {
    return startedStageIds.contains(lookup.stage().id());
  }

  private void checkNotClosed() {
    if (isClosed) {
      throw new LinealException(ErrorCode.CANCELLED, "The job has ended");
    }
  }
}
