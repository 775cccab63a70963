package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.Determinism;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.core.settings.ShuffleSettings.LookupPrefetchMode;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.TaskRange;
import io.lineal.format.FileScans;
import io.lineal.format.scan.FileRange;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.cache.InputCache;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Fills the input cache with what a job's lookups will read from the rows that this worker has
 * scanned, so that the store takes only uploads in the last stage. A lookup reads whatever is
 * missing from the store. See journal/lookup-prefetch.md. Thread-safe.
 */
final class LookupPrefetcher implements AutoCloseable {
  private record Prefetch(
      int scanStageId, StagePlan lookupStage, TableScan lookup, TaskRange tasks) {}

  private static final System.Logger LOG = System.getLogger(LookupPrefetcher.class.getName());
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);
  private static final Duration DISK_POLL_INTERVAL = Duration.ofMillis(200);

  /** A checkpoint or a scan shares its server with the rest of each running request. */
  private static final int REQUEST_BYTES = (4 << 20) - 64;

  /** Two batches are usually on different servers, so a slow one does not stop the prefetch. */
  private static final int MAX_REQUEST_COUNT = 2;

  private final JobPlan plan;
  private final InputCache cache;
  private final Function<TableScan, SplitCursor> splitOpener;
  private final BooleanSupplier isWorkerBusy;
  private final LongSupplier segmentBytes;
  private final long largeScanBytes;
  private final int slotCount;
  private final Executor executor;
  private final List<Prefetch> prefetches = new ArrayList<>();
  private final Set<Integer> startedStageIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> finishedStageIds = new HashSet<>();
  private final LookupPrefetchMode mode;
  private int threadCount;
  private int requestCount;

  /** A scan that may fill the cache goes first, because each of its bytes saves a second read. */
  private boolean hasLargeScan;

  /** The latest batch's stage is nondeterministic, so it ends only with its checkpoints. */
  private boolean awaitsCheckpoints;

  private volatile boolean isClosed;

  /**
   * @param segmentBytes the prefetch leaves the disk room for as many bytes again
   * @param largeScanBytes the worker's share of a table from which the prefetch follows the scan
   */
  LookupPrefetcher(
      JobPlan plan,
      InputCache cache,
      Function<TableScan, SplitCursor> splitOpener,
      BooleanSupplier isWorkerBusy,
      LongSupplier segmentBytes,
      long largeScanBytes,
      int slotCount,
      Executor executor) {
    this.executor = executor;
    this.slotCount = slotCount;
    this.plan = plan;
    mode = plan.settings().getValue(ShuffleSettings.LOOKUP_PREFETCH);
    this.cache = cache;
    this.splitOpener = splitOpener;
    this.isWorkerBusy = isWorkerBusy;
    this.segmentBytes = segmentBytes;
    this.largeScanBytes = largeScanBytes;
  }

  /** Called once {@code tasks} of {@code stage} have given row ids to the rows of {@code first}. */
  synchronized void recordScan(StagePlan stage, TableScan first, TaskRange tasks) {
    // The first batch of each slot has at most half of the slot's share.
    double batchBytes =
        (double) first.splits().byteCount() * tasks.getTaskCount() / stage.taskCount();
    hasLargeScan |= 2 * slotCount * batchBytes > largeScanBytes;
    for (StagePlan later : plan.stages()) {
      if (later.id() > stage.id() && later.taskCount() == stage.taskCount()) {
        PlanScans.listScans(later).stream()
            .filter(scan -> scan.isLookup() && scan.location().equals(first.location()))
            .forEach(lookup -> prefetches.add(new Prefetch(stage.id(), later, lookup, tasks)));
      }
    }
    if (mode != LookupPrefetchMode.NEVER && threadCount < MAX_REQUEST_COUNT && !isClosed) {
      threadCount++;
      executor.execute(this::runPrefetches);
    }
  }

  /** A batch of {@code stage} shows that its ancestors have finished on all workers. */
  synchronized void recordBatch(StagePlan stage) {
    awaitsCheckpoints = stage.determinism() != Determinism.DETERMINISTIC;
    if (startedStageIds.add(stage.id())) {
      addAncestors(stage);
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

  /** The earliest batches are the largest, and so the last that a lookup gives to other workers. */
  private synchronized @Nullable Prefetch takePrefetch() {
    prefetches.removeIf(this::isObsolete);
    if (prefetches.isEmpty()) {
      threadCount--;
      return null;
    }
    return prefetches.removeFirst();
  }

  private void runPrefetches() {
    for (Prefetch prefetch; (prefetch = takePrefetch()) != null; ) {
      try {
        runPrefetch(prefetch);
      } catch (RuntimeException e) {
        LOG.log(Level.DEBUG, "Stopped prefetching " + prefetch.lookup().location(), e);
      }
    }
  }

  /** The lookup's start cancels no running request, because the lookup needs its bytes. */
  private void runPrefetch(Prefetch prefetch) {
    var _ =
        Cancellation.runWithCheck(
            () -> checkNeeded(!isClosed),
            () -> {
              FileScans.visitRanges(
                  (uri, version, offset, target) ->
                      runRequest(
                          prefetch,
                          () -> {
                            cache.readAndKeepRange(uri, version, offset, target);
                            return 0;
                          }),
                  prefetch.lookup(),
                  splitOpener.apply(prefetch.lookup()),
                  prefetch.lookupStage().taskCount(),
                  prefetch.tasks(),
                  (file, range) -> fillRange(prefetch, file, range));
              return true;
            });
  }

  private void fillRange(Prefetch prefetch, InputFile file, FileRange range) {
    for (long offset = range.start(); offset < range.end(); ) {
      long start = offset;
      offset =
          runRequest(
              prefetch,
              () -> cache.fillRange(file.uri(), file.version(), start, range.end(), REQUEST_BYTES));
    }
  }

  /** A full disk gets room again when the first shuffle is released. */
  private long runRequest(Prefetch prefetch, LongSupplier request) {
    while (true) {
      if (!tryStartRequest(prefetch, isWorkerBusy.getAsBoolean())) {
        LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        continue;
      }
      try {
        if (cache.hasRoom(REQUEST_BYTES + segmentBytes.getAsLong())) {
          return request.getAsLong();
        }
      } finally {
        finishRequest();
      }
      LockSupport.parkNanos(DISK_POLL_INTERVAL.toNanos());
    }
  }

  private synchronized boolean tryStartRequest(Prefetch prefetch, boolean isBusy) {
    checkNeeded(!isObsolete(prefetch));
    boolean mayStart =
        (!isBusy || mode == LookupPrefetchMode.ALWAYS) && requestCount < getRequestLimit(prefetch);
    requestCount += mayStart ? 1 : 0;
    return mayStart;
  }

  private int getRequestLimit(Prefetch prefetch) {
    if (finishedStageIds.contains(prefetch.scanStageId())) {
      return awaitsCheckpoints ? 0 : MAX_REQUEST_COUNT;
    }
    // The worker's own scan requests show whether the servers of its files are overloaded.
    return hasLargeScan || cache.hasStoreRequest() ? 0 : 1;
  }

  private synchronized void finishRequest() {
    requestCount--;
  }

  private static void checkNeeded(boolean isNeeded) {
    if (!isNeeded) {
      throw new LinealException(
          ErrorCode.CANCELLED, "The lookup has started, or the job has ended");
    }
  }

  private boolean isObsolete(Prefetch prefetch) {
    return isClosed || startedStageIds.contains(prefetch.lookupStage().id());
  }
}
