package io.lineal.shuffle.transport.network;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Arranges the readers of broadcast segments in a tree, in the order in which they ask, so that no
 * worker sends the same data to more than a few peers. Thread-safe.
 */
final class RelayTree {
  static final int FAN_OUT = 4;

  private final Map<BatchId, List<WorkerAddress>> readers = new HashMap<>();

  /**
   * Returns the peer from which {@code reader} should copy {@code segment}, or null for the owner.
   */
  synchronized @Nullable WorkerAddress assignParent(BatchId segment, WorkerAddress reader) {
    List<WorkerAddress> earlierReaders = readers.computeIfAbsent(segment, _ -> new ArrayList<>());
    if (earlierReaders.contains(reader)) {
      return null;
    }
    int parentIndex = earlierReaders.size() / FAN_OUT - 1;
    earlierReaders.add(reader);
    return parentIndex < 0 ? null : earlierReaders.get(parentIndex);
  }

  synchronized void removeStages(Predicate<StageAttempt> filter) {
    readers.keySet().removeIf(segment -> filter.test(segment.stage()));
  }
}
