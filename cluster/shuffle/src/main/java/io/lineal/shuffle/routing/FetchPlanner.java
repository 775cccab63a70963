package io.lineal.shuffle.routing;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the copy of each segment that one read uses, in the order local file, listed worker,
 * checkpoint, and never one that has failed for this read. It does no I/O and reads no clock.
 * Thread-safe.
 */
public final class FetchPlanner {
  /** One copy of a segment; {@code worker} is null for the checkpoint. */
  public record Replica(BatchId segment, @Nullable WorkerAddress worker) {
    public String describeLocation() {
      return worker == null ? "its checkpoint" : "worker " + worker;
    }
  }

  /** The segments to read from each worker, which may be this one, and from the store. */
  public record Plan(Map<WorkerAddress, List<BatchId>> idsByWorker, List<BatchId> checkpointIds) {}

  private final WorkerAddress self;
  private final Predicate<BatchId> isStoredLocally;
  private final Map<Replica, String> failureReasons = new ConcurrentHashMap<>();

  public FetchPlanner(WorkerAddress self, Predicate<BatchId> isStoredLocally) {
    this.self = self;
    this.isStoredLocally = isStoredLocally;
  }

  /**
   * @throws LinealException SEGMENT_UNAVAILABLE if a segment has no copy left to try
   */
  public Plan planFetches(List<SegmentLocation> locations) {
    Plan plan = new Plan(new LinkedHashMap<>(), new ArrayList<>());
    for (SegmentLocation location : locations) {
      WorkerAddress worker = chooseWorker(location);
      if (worker != null) {
        plan.idsByWorker().computeIfAbsent(worker, _ -> new ArrayList<>()).add(location.id());
      } else if (hasUsableCheckpoint(location)) {
        plan.checkpointIds().add(location.id());
      } else {
        throw createUnavailableFailure(location.id());
      }
    }
    return plan;
  }

  public void recordFailure(Replica replica, String reason) {
    failureReasons.put(replica, reason);
  }

  public boolean hasUsableLocalFile(BatchId id) {
    return isStoredLocally.test(id) && isUsable(id, self);
  }

  public boolean hasUsableCheckpoint(SegmentLocation location) {
    return location.checkpointed() && isUsable(location.id(), null);
  }

  private @Nullable WorkerAddress chooseWorker(SegmentLocation location) {
    if (hasUsableLocalFile(location.id())) {
      return self;
    }
    WorkerAddress worker = location.worker();
    return worker != null && isUsable(location.id(), worker) ? worker : null;
  }

  private boolean isUsable(BatchId id, @Nullable WorkerAddress worker) {
    return failureReasons.isEmpty() || !failureReasons.containsKey(new Replica(id, worker));
  }

  private LinealException createUnavailableFailure(BatchId id) {
    String reasons =
        failureReasons.entrySet().stream()
            .filter(entry -> entry.getKey().segment().equals(id))
            .map(entry -> entry.getKey().describeLocation() + ": " + entry.getValue())
            .collect(Collectors.joining("; "));
    return new LinealException(
        ErrorCode.SEGMENT_UNAVAILABLE,
        "No readable copy of stage %d attempt %d, tasks %d to %d, execution %s (%s)"
            .formatted(
                id.stage().stageId(),
                id.stage().attempt(),
                id.tasks().start(),
                id.tasks().end() - 1,
                id.executionId(),
                reasons.isEmpty() ? "listed as lost" : reasons));
  }
}
