package io.lineal.worker;

import io.lineal.core.file.SplitManifest;
import io.lineal.core.plan.JobPlan;
import io.lineal.core.plan.PlanScans;
import io.lineal.core.plan.StagePlan;
import io.lineal.core.table.TableScan;
import io.lineal.core.task.TaskInput;
import io.lineal.core.task.TaskRange;
import io.lineal.format.FileScans;
import io.lineal.format.scan.ScanMemory;
import io.lineal.format.splits.SplitCursor;
import io.lineal.format.splits.SplitReader;
import io.lineal.shuffle.api.Exchange;
import io.lineal.storage.RangeReader;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.cache.InputCache;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Where the scans of one job get their bytes. A remote table that a lookup reads again passes
 * through a cache on the worker's disk.
 */
final class TableReaders implements AutoCloseable {
  private static final Duration EVICTION_INTERVAL = Duration.ofMillis(100);

  /** Several times what a disk can write between two evictions. */
  private static final long MIN_FREE_BYTES = 2L << 30;

  /** The leader treats a disk as nearly full when less than an eighth of its segments is free. */
  private static final int SEGMENT_RESERVE_DIVISOR = 4;

  /** The page cache holds about this fraction of the heap's size, whatever the disk's speed. */
  private static final int PAGE_CACHE_HEAP_DIVISOR = 4;

  /** Tells the scans of one location apart, unless they read the same columns. */
  private record ScannedColumns(
      String location, List<Integer> columns, @Nullable List<Integer> earlierColumns) {
    ScannedColumns(TableScan scan) {
      this(scan.location(), scan.columns(), scan.pairedColumns());
    }
  }

  private final Store store;
  private final SplitReader splitReader;
  private final InputCache cache;
  private final RangeReader keepingReader;
  private final RangeReader lookupReader;
  private final LookupPrefetcher prefetcher;
  private final Set<String> cachedLocations = ConcurrentHashMap.newKeySet();

  /** By cached location, the stages that look it up. */
  private final Map<String, Set<Integer>> lookupStageIds = new HashMap<>();

  private final Set<Integer> finishedStageIds = new HashSet<>();

  /** A location is no prefix of its files if it is a glob, or its table has a data directory. */
  private final Map<String, Set<String>> urisByLocation = new ConcurrentHashMap<>();

  /**
   * The scans whose ranges are kept, because a lookup in a later stage reads one of their columns.
   */
  private final Set<ScannedColumns> rereadScans = ConcurrentHashMap.newKeySet();

  private final CountDownLatch closeSignal = new CountDownLatch(1);

  TableReaders(JobPlan plan, String splitDirectoryUri, WorkerResources resources) {
    store = resources.store();
    splitReader = new SplitReader(store, splitDirectoryUri);
    cache = new InputCache(store, new DataDisk(resources.exchange()), System::nanoTime);
    prefetcher =
        new LookupPrefetcher(
            plan,
            cache,
            this::openSplits,
            resources.cpuClock()::hasRunningBatch,
            resources.exchange()::sumSegmentBytes,
            Runtime.getRuntime().maxMemory()
                / PAGE_CACHE_HEAP_DIVISOR
                // The first batch of each slot has half of the slot's share.
                / (2L * resources.memory().getSlotCount()),
            task -> Thread.ofPlatform().name("lookup-prefetch").daemon().start(task));
    keepingReader = cache::readAndKeepRange;
    lookupReader = cache::readRange;
    updatePlan(plan);
  }

  void updatePlan(JobPlan plan) {
    prefetcher.updatePlan(plan);
    boolean hadCache = !cachedLocations.isEmpty();
    lookupStageIds.clear();
    List<TableScan> earlierScans = new ArrayList<>();
    for (StagePlan stage : plan.stages()) {
      List<TableScan> scans = PlanScans.listScans(stage);
      scans.stream()
          .filter(scan -> scan.isLookup() && Uris.isRemote(scan.location()))
          .forEach(lookup -> addLookup(stage.id(), lookup, earlierScans));
      scans.stream().filter(TableScan::hasRowIds).forEach(earlierScans::add);
    }
    if (!hadCache && !cachedLocations.isEmpty()) {
      Thread.ofPlatform().name("input-cache").daemon().start(this::evictUntilClosed);
    }
  }

  TaskInput openScan(TableScan scan, int taskCount, TaskRange tasks, ScanMemory memory) {
    return scan.splits() instanceof SplitManifest manifest
        ? FileScans.open(
            getReader(scan), scan, splitReader.openCursor(manifest), taskCount, tasks, memory)
        : FileScans.open(getReader(scan), scan, taskCount, tasks, memory);
  }

  void recordBatch(StagePlan stage) {
    prefetcher.recordBatch(stage);
  }

  void recordFinishedScan(StagePlan stage, TableScan scan, TaskRange tasks) {
    if (isFirstScan(scan) && cachedLocations.contains(scan.location())) {
      prefetcher.recordScan(stage, scan, tasks);
    }
  }

  /** Frees the ranges of the tables whose last lookup has ended. A repair reads the store. */
  void recordFinishedStage(int stageId) {
    finishedStageIds.add(stageId);
    lookupStageIds.forEach(
        (location, stageIds) -> {
          Set<String> uris = urisByLocation.get(location);
          if (uris != null
              && stageIds.contains(stageId)
              && finishedStageIds.containsAll(stageIds)) {
            Thread.ofPlatform()
                .name("input-cache")
                .daemon()
                .start(() -> cache.discardObjects(uris));
          }
        });
  }

  private SplitCursor openSplits(TableScan scan) {
    return scan.splits() instanceof SplitManifest manifest
        ? splitReader.openCursor(manifest)
        : SplitCursor.openList(scan.getFileList());
  }

  private RangeReader getReader(TableScan scan) {
    if (!cachedLocations.contains(scan.location())) {
      return store;
    }
    RangeReader reader =
        rereadScans.contains(new ScannedColumns(scan)) ? keepingReader : lookupReader;
    Set<String> uris =
        urisByLocation.computeIfAbsent(scan.location(), _ -> ConcurrentHashMap.newKeySet());
    return (uri, expectedVersion, offset, target) -> {
      uris.add(uri);
      reader.readRange(uri, expectedVersion, offset, target);
    };
  }

  private static boolean isFirstScan(TableScan scan) {
    return scan.hasRowIds() && !scan.isLookup();
  }

  /** Deletes the cache's files in the background. */
  @Override
  public void close() {
    prefetcher.close();
    closeSignal.countDown();
  }

  private void addLookup(int stageId, TableScan lookup, List<TableScan> earlierScans) {
    cachedLocations.add(lookup.location());
    lookupStageIds.computeIfAbsent(lookup.location(), _ -> new HashSet<>()).add(stageId);
    earlierScans.stream()
        .filter(scan -> !lookup.isRare() && scan.location().equals(lookup.location()))
        .filter(scan -> !Collections.disjoint(scan.columns(), lookup.columns()))
        .forEach(scan -> rereadScans.add(new ScannedColumns(scan)));
  }

  private void evictUntilClosed() {
    try (cache) {
      while (!closeSignal.await(EVICTION_INTERVAL.toMillis(), TimeUnit.MILLISECONDS)) {
        cache.evictExcess();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private record DataDisk(Exchange exchange) implements InputCache.Disk {
    @Override
    public Path allocatePath() throws IOException {
      return exchange.allocatePath(".input");
    }

    @Override
    public long getSpareBytes() {
      return exchange.getDirectory().toFile().getUsableSpace()
          - MIN_FREE_BYTES
          - exchange.sumSegmentBytes() / SEGMENT_RESERVE_DIVISOR;
    }
  }
}
