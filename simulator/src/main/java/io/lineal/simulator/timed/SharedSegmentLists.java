package io.lineal.simulator.timed;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * The segment lists as the leader has published them. All workers share one copy, which keeps the
 * cost of a batch constant.
 */
final class SharedSegmentLists {
  /** A part of a stage's output; {@code share} is its fraction of the tasks. */
  record Part(double share, double segmentCount) {
    static final Part EMPTY = new Part(0, 0);

    Part add(Part other) {
      return new Part(share + other.share, segmentCount + other.segmentCount);
    }

    Part subtract(Part other) {
      return new Part(
          Math.max(0, share - other.share), Math.max(0, segmentCount - other.segmentCount));
    }

    Part multiply(double factor) {
      return new Part(share * factor, segmentCount * factor);
    }
  }

  /**
   * Where a reader finds the output of a stage attempt.
   *
   * @param healthy the part on all workers without a fault
   * @param impaired the part on each other worker, by its id
   */
  record Sources(
      int segmentCount, Part healthy, Part store, Map<String, Part> impaired, boolean hasLoss) {}

  private final Map<StageAttempt, SegmentList> lists = new HashMap<>();
  private final Map<StageAttempt, Sources> sources = new HashMap<>();
  private final Set<CoordinatorMessage> appliedLists =
      Collections.newSetFromMap(new IdentityHashMap<>());
  private final Set<String> impairedWorkerIds = new HashSet<>();

  void applyUpdate(CoordinatorMessage.UpdateSegments update) {
    if (!update.complete() || appliedLists.add(update)) {
      lists.computeIfAbsent(update.stage(), _ -> new SegmentList()).applyUpdate(update);
      sources.remove(update.stage());
    }
  }

  void markImpaired(String workerId) {
    impairedWorkerIds.add(workerId);
    sources.clear();
  }

  Sources getSources(StageAttempt attempt) {
    return sources.computeIfAbsent(attempt, this::computeSources);
  }

  private Sources computeSources(StageAttempt attempt) {
    SegmentList list = Objects.requireNonNull(lists.get(attempt));
    double taskCount = list.getAllTasks().getTaskCount();
    int segmentCount = 0;
    Part healthy = Part.EMPTY;
    Part store = Part.EMPTY;
    Map<String, Part> impaired = new LinkedHashMap<>();
    boolean hasLoss = false;
    for (SegmentLocation entry : list.listSegments(list.getAllTasks())) {
      segmentCount++;
      Part part = new Part(entry.id().tasks().getTaskCount() / taskCount, 1);
      if (entry.worker() == null) {
        store = store.add(part);
        hasLoss |= !entry.checkpointed();
      } else if (impairedWorkerIds.contains(entry.worker().workerId())) {
        impaired.merge(entry.worker().workerId(), part, Part::add);
      } else {
        healthy = healthy.add(part);
      }
    }
    return new Sources(segmentCount, healthy, store, impaired, hasLoss);
  }
}
