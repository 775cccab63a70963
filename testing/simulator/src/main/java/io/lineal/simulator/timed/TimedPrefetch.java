package io.lineal.simulator.timed;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.settings.ShuffleSettings;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.routing.PrefetchPart;
import io.lineal.simulator.timed.SharedSegmentLists.Part;
import io.lineal.simulator.timed.SharedSegmentLists.Sources;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * An owner's prefetch of its partitions of one stage attempt, with a few fetches at a time, each
 * for some increments of the list. A batch waits for it instead of fetching the rest itself.
 */
final class TimedPrefetch {
  /** The share of the prefetch budget that full chunks may take. */
  private static final double RETAINED_SHARE = 0.75;

  private static final int MAX_FETCH_COUNT = 4;
  private static final double CHUNK_BYTES = 256 << 10;

  private final TimedCluster cluster;
  private final Machine machine;
  private final TimedRoutes routes;
  private final CoordinatorMessage.PrefetchPartitions command;
  private final boolean usesDisk;
  private final Runnable listener;
  private final List<TimedInput> fetches = new ArrayList<>();

  /** By increment, the part that only the store had, and that no worker has restored since. */
  private final Map<Integer, Part> skippedParts = new TreeMap<>();

  private int incrementCount;
  private boolean idle;

  /** The share of the segments that batches fetch by themselves, once the prefetch has stopped. */
  private double unfetchedShare;

  /** The listener runs whenever the attempt is sealed and the last running fetch has ended. */
  TimedPrefetch(
      TimedCluster cluster,
      Machine machine,
      TimedRoutes routes,
      CoordinatorMessage.PrefetchPartitions command,
      long memoryBytes,
      Runnable listener) {
    this.cluster = cluster;
    this.machine = machine;
    this.routes = routes;
    this.command = command;
    this.listener = listener;
    usesDisk =
        command.estimatedBytes()
            > RETAINED_SHARE * ShuffleSettings.PrefetchMode.MEMORY_SHARE * (double) memoryBytes;
  }

  boolean covers(TaskRange partitions) {
    return command.partitions().contains(partitions);
  }

  /** Returns whether a prefetch on disk has just fallen so far behind that it gives up. */
  boolean tryAbandon() {
    if (!usesDisk || command.shared() || unfetchedShare > 0) {
      return false;
    }
    stopIfBehind();
    return unfetchedShare > 0;
  }

  /** Precedes each batch. */
  void stopIfBehind() {
    int listedCount = cluster.segmentLists.getIncrementCount(command.stage());
    double missingShare = fetches.stream().mapToDouble(TimedInput::getUnreadShare).sum();
    if (unfetchedShare == 0 && incrementCount < listedCount) {
      Sources waiting =
          cluster.segmentLists.getSources(command.stage(), incrementCount, listedCount);
      missingShare += waiting.healthy().share() + waiting.store().share();
    }
    double listedShare = cluster.segmentLists.getListedShare(command.stage());
    if (unfetchedShare == 0
        && PrefetchPart.isTooFarBehind(command.estimatedBytes(), listedShare, missingShare)) {
      unfetchedShare = missingShare + 1 - listedShare;
      cancelTransfers();
      fetches.clear();
      idle = true;
    }
  }

  /** Returns whether the cache has every segment that is not only in the store. */
  boolean isIdle() {
    return idle;
  }

  boolean isComplete() {
    return idle && skippedParts.isEmpty() && unfetchedShare == 0;
  }

  /** Adds the write or the read of prefetched bytes, unless they are in memory. */
  void addDiskAccess(ResourceOperation operation, double byteCount) {
    if (usesDisk) {
      machine.addDiskAccess(operation, byteCount, byteCount / CHUNK_BYTES);
    }
  }

  /** Follows the leader's list, and returns false if an unread segment is lost. */
  boolean updateSources() {
    if (unfetchedShare > 0) {
      return true;
    }
    fetchRestoredSegments();
    boolean hasLoss = !fetchIncrements();
    return fetches.stream().filter(fetch -> !fetch.updateSources()).count() == 0 && !hasLoss;
  }

  /**
   * Divides the waiting increments among the free fetches. Returns false at one that has a loss.
   */
  private boolean fetchIncrements() {
    SharedSegmentLists lists = cluster.segmentLists;
    StageAttempt stage = command.stage();
    int listedCount = lists.getIncrementCount(stage);
    int freeCount =
        MAX_FETCH_COUNT
            - (int) fetches.stream().filter(TimedInput::isReadingHealthyWorkers).count();
    for (; freeCount > 0 && incrementCount < listedCount; freeCount--) {
      int start = incrementCount;
      int limit = start + Math.ceilDiv(listedCount - start, freeCount);
      while (incrementCount < limit && !lists.getSources(stage, incrementCount).hasLoss()) {
        Part store = lists.getSources(stage, incrementCount).store();
        if (store.segmentCount() > 0) {
          skippedParts.put(incrementCount, store);
        }
        incrementCount++;
      }
      int end = incrementCount;
      if (start == end) {
        return false;
      }
      // Only the last round of requests, one to each peer, delays the consumer.
      startFetch(
          () -> getWorkerSources(start, end),
          lists.isSealed(stage) && end == listedCount
              ? routes.planFetch(
                  stage, command.partitions(), lists.getSources(stage).segmentCount())
              : new TimedRoutes.Cost(0, routes.getHopCount(stage)));
    }
    return true;
  }

  private void fetchRestoredSegments() {
    for (int index : List.copyOf(skippedParts.keySet())) {
      Part skipped = Objects.requireNonNull(skippedParts.get(index));
      Part store = cluster.segmentLists.getSources(command.stage(), index).store();
      if (store.segmentCount() < skipped.segmentCount()) {
        skippedParts.compute(index, (_, _) -> store.segmentCount() > 0 ? store : null);
        Sources restored = new Sources(0, skipped.subtract(store), Part.EMPTY, Map.of(), false);
        startFetch(() -> restored, TimedRoutes.Cost.NO_REQUESTS);
      }
    }
  }

  private void startFetch(Supplier<Sources> sources, TimedRoutes.Cost cost) {
    double byteCount = cluster.workload.getPartitionBytes(command.stage(), command.partitions());
    idle = false;
    fetches.add(
        new TimedInput(
            cluster,
            machine,
            command.stage(),
            sources,
            byteCount,
            cost,
            () -> machine.process.runAction(this::reviewCompletion)));
    addDiskAccess(
        new ResourceOperation(cluster.loop, () -> {}), byteCount * sources.get().healthy().share());
  }

  /** A prefetch reads only from workers. */
  private Sources getWorkerSources(int startIncrement, int endIncrement) {
    Sources all = cluster.segmentLists.getSources(command.stage(), startIncrement, endIncrement);
    return new Sources(
        all.segmentCount(), all.healthy(), Part.EMPTY, all.impaired(), all.hasLoss());
  }

  /**
   * Returns what each batch reads itself: checkpoints until they are restored, or the rest of a
   * stopped prefetch.
   */
  Sources getSkippedSources() {
    if (unfetchedShare > 0) {
      return cluster.segmentLists.getSources(command.stage()).multiply(unfetchedShare);
    }
    Part store = skippedParts.values().stream().reduce(Part.EMPTY, Part::add);
    return new Sources(0, Part.EMPTY, store, Map.of(), false);
  }

  private void reviewCompletion() {
    fetches.removeIf(TimedInput::isComplete);
    if (unfetchedShare == 0) {
      var _ = fetchIncrements();
    }
    if (!idle
        && fetches.isEmpty()
        && incrementCount == cluster.segmentLists.getIncrementCount(command.stage())
        && cluster.segmentLists.isSealed(command.stage())) {
      idle = true;
      listener.run();
    }
  }

  void reportWaits(long intervalMillis, Consumer<BatchProgress.SourceWait> consumer) {
    fetches.forEach(fetch -> fetch.reportWaits(intervalMillis, consumer));
  }

  void cancelTransfers() {
    fetches.forEach(TimedInput::cancelTransfers);
  }
}
