package io.lineal.worker;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StageInput;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.InputFile;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.TaskRange;
import io.lineal.format.FileScans;
import io.lineal.format.scan.FileRange;
import io.lineal.format.splits.SplitCursor;
import io.lineal.storage.cache.InputCache;
import java.lang.System.Logger.Level;
import java.nio.ByteBuffer;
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
import org.jspecify.annotations.Nullable;

/**
 * Fills the input cache with what a job's lookups will read from the rows that this worker has
 * scanned. It runs between the end of the first scan's stage and the lookup's start, and only while
 * the worker has no batch, so that it competes with no scan and no task. A lookup reads whatever is
 * missing from the store. See journal/lookup-prefetch.md. Thread-safe.
 */
final class LookupPrefetcher implements AutoCloseable {
  private record Prefetch(
      int scanStageId, StagePlan lookupStage, TableScan lookup, TaskRange tasks) {}

  private static final System.Logger LOG = System.getLogger(LookupPrefetcher.class.getName());
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);

  /** A batch that starts during a request shares the link with at most this many bytes. */
  private static final int REQUEST_BYTES = 2 << 20;

  private final JobPlan plan;
  private final InputCache cache;
  private final Function<TableScan, SplitCursor> splitOpener;
  private final BooleanSupplier isWorkerBusy;
  private final long maxCacheBytes;
  private final Executor executor;
  private final List<Prefetch> prefetches = new ArrayList<>();
  private final Set<Integer> startedStageIds = ConcurrentHashMap.newKeySet();
  private final Set<Integer> finishedStageIds = new HashSet<>();
  private boolean isRunning;
  private volatile boolean isClosed;

  /** Nothing is added once the job has written {@code maxCacheBytes} to {@code cache}. */
  LookupPrefetcher(
      JobPlan plan,
      InputCache cache,
      Function<TableScan, SplitCursor> splitOpener,
      BooleanSupplier isWorkerBusy,
      long maxCacheBytes,
      Executor executor) {
    this.executor = executor;
    this.plan = plan;
    this.cache = cache;
    this.splitOpener = splitOpener;
    this.isWorkerBusy = isWorkerBusy;
    this.maxCacheBytes = maxCacheBytes;
  }

  /**
   * Called once {@code tasks} of {@code stage} have given row ids to the rows at {@code location}.
   */
  synchronized void recordScan(StagePlan stage, String location, TaskRange tasks) {
    for (StagePlan later : plan.stages()) {
      if (later.id() > stage.id() && later.taskCount() == stage.taskCount()) {
        PlanScans.listScans(later).stream()
            .filter(scan -> scan.isLookup() && scan.location().equals(location))
            .forEach(lookup -> prefetches.add(new Prefetch(stage.id(), later, lookup, tasks)));
      }
    }
  }

  /** A batch of {@code stage} shows that its ancestors have finished on all workers. */
  synchronized void recordBatch(StagePlan stage) {
    if (startedStageIds.add(stage.id())) {
      addAncestors(stage);
      if (!isRunning && !prefetches.isEmpty()) {
        isRunning = true;
        executor.execute(this::runPrefetches);
      }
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

  private synchronized @Nullable Prefetch takePrefetch() {
    prefetches.removeIf(this::isObsolete);
    for (int index = 0; index < prefetches.size(); index++) {
      if (finishedStageIds.contains(prefetches.get(index).scanStageId())) {
        return prefetches.remove(index);
      }
    }
    isRunning = false;
    return null;
  }

  private void runPrefetches() {
    ByteBuffer buffer = ByteBuffer.allocate(REQUEST_BYTES);
    for (Prefetch prefetch; (prefetch = takePrefetch()) != null; ) {
      try {
        runPrefetch(prefetch, buffer);
      } catch (RuntimeException e) {
        LOG.log(Level.DEBUG, "Stopped prefetching " + prefetch.lookup().location(), e);
      }
    }
  }

  private void runPrefetch(Prefetch prefetch, ByteBuffer buffer) {
    var _ =
        Cancellation.runWithCheck(
            () -> checkNeeded(prefetch),
            () -> {
              awaitIdleWorker(prefetch);
              FileScans.visitRanges(
                  cache::readAndKeepRange,
                  prefetch.lookup(),
                  splitOpener.apply(prefetch.lookup()),
                  prefetch.lookupStage().taskCount(),
                  prefetch.tasks(),
                  (file, range) -> fillRange(prefetch, file, range, buffer));
              return true;
            });
  }

  private void fillRange(Prefetch prefetch, InputFile file, FileRange range, ByteBuffer buffer) {
    for (long offset = range.start(); offset < range.end(); ) {
      awaitIdleWorker(prefetch);
      offset = cache.fillRange(file.uri(), file.version(), offset, range.end(), buffer);
    }
  }

  private void awaitIdleWorker(Prefetch prefetch) {
    while (!isObsolete(prefetch) && isWorkerBusy.getAsBoolean()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
    if (!cache.hasRoom(REQUEST_BYTES, maxCacheBytes)) {
      close();
    }
    checkNeeded(prefetch);
  }

  private void checkNeeded(Prefetch prefetch) {
    if (isObsolete(prefetch)) {
      throw new LinealException(
          ErrorCode.CANCELLED, "The lookup has started, the job has ended, or the cache is full");
    }
  }

  private boolean isObsolete(Prefetch prefetch) {
    return isClosed || startedStageIds.contains(prefetch.lookupStage().id());
  }
}
