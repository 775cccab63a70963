package io.lineal.simulator.timed;

import io.lineal.core.message.BatchProgress;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.simulator.timed.SharedSegmentLists.Part;
import io.lineal.simulator.timed.SharedSegmentLists.Sources;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * An owner's prefetch of its partitions of one stage attempt, with one fetch for each increment of
 * the list. The cache is never full, and a batch waits for it instead of fetching the rest itself.
 */
final class TimedPrefetch {
  private final TimedCluster cluster;
  private final Machine machine;
  private final CoordinatorMessage.PrefetchPartitions command;
  private final Runnable listener;
  private final List<TimedInput> fetches = new ArrayList<>();
  private final BitSet skippedIncrements = new BitSet();
  private int incrementCount;
  private boolean complete;

  /** The listener runs once, when the partitions of every producer task are in the cache. */
  TimedPrefetch(
      TimedCluster cluster,
      Machine machine,
      CoordinatorMessage.PrefetchPartitions command,
      Runnable listener) {
    this.cluster = cluster;
    this.machine = machine;
    this.command = command;
    this.listener = listener;
  }

  boolean covers(TaskRange partitions) {
    return command.partitions().contains(partitions);
  }

  boolean isComplete() {
    return complete;
  }

  /** Follows the leader's list, and returns false if an unread segment is lost. */
  boolean updateSources() {
    SharedSegmentLists lists = cluster.segmentLists;
    while (incrementCount < lists.getIncrementCount(command.stage())
        && !lists.getSources(command.stage(), incrementCount).hasLoss()) {
      int index = incrementCount++;
      fetches.add(
          new TimedInput(
              cluster,
              machine,
              command.stage(),
              () -> getWorkerSources(index),
              cluster.workload.getPartitionBytes(command.stage(), command.partitions()),
              // Only the last round of requests, one to each source, delays the consumer.
              lists.isSealed(command.stage())
                      && incrementCount == lists.getIncrementCount(command.stage())
                  ? lists.getSources(command.stage()).segmentCount()
                  : 0,
              () -> machine.process.runAction(this::reviewCompletion)));
    }
    return fetches.stream().filter(fetch -> !fetch.updateSources()).count() == 0
        && incrementCount == lists.getIncrementCount(command.stage());
  }

  /** A prefetch reads only from workers. */
  private Sources getWorkerSources(int incrementIndex) {
    Sources all = cluster.segmentLists.getSources(command.stage(), incrementIndex);
    if (all.store().share() > 0) {
      skippedIncrements.set(incrementIndex);
    }
    return new Sources(
        all.segmentCount(), all.healthy(), Part.EMPTY, all.impaired(), all.hasLoss());
  }

  /** Returns the checkpoints that each batch reads itself, until they are restored. */
  Sources getSkippedSources() {
    Part store =
        skippedIncrements.stream()
            .mapToObj(index -> cluster.segmentLists.getSources(command.stage(), index).store())
            .reduce(Part.EMPTY, Part::add);
    return new Sources(0, Part.EMPTY, store, Map.of(), false);
  }

  private void reviewCompletion() {
    fetches.removeIf(TimedInput::isComplete);
    if (!complete
        && fetches.isEmpty()
        && incrementCount == cluster.segmentLists.getIncrementCount(command.stage())
        && cluster.segmentLists.isSealed(command.stage())) {
      complete = true;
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
