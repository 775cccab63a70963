package io.lineal.scheduler.leader;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.scheduler.cluster.Worker;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The copies of segments to a second worker that are in flight, for {@code checkpoint.target=peer}.
 */
final class PeerCopies {
  record Copy(BatchId segment, Worker source, Worker target) {}

  private final LeaderContext context;
  private final Map<BatchId, Copy> copies = new LinkedHashMap<>();

  PeerCopies(LeaderContext context) {
    this.context = context;
  }

  /** Returns whether a copy is now in flight; if not, the caller uses the store. */
  boolean tryStartCopy(StageRun run, BatchId segment, Worker source) {
    if (copies.containsKey(segment)) {
      return true;
    }
    Worker target = CheckpointPolicy.usesPeers(run) ? context.workers.findNeighbour(source) : null;
    if (target == null) {
      return false;
    }
    copies.put(segment, new Copy(segment, source, target));
    run.job.addWorker(target);
    run.job.channel.sendMessage(
        target, new CoordinatorMessage.CopySegment(source.getAddress(), segment));
    return true;
  }

  /** Ends the copy that a worker has answered for, unless the answer is repeated or too late. */
  Optional<Copy> takeCopy(Worker target, BatchId segment) {
    Copy copy = copies.get(segment);
    return copy != null && copy.target().equals(target)
        ? Optional.ofNullable(copies.remove(segment))
        : Optional.empty();
  }

  /** Ends the copies whose target is suspected, or whose attempt is no longer current. */
  List<Copy> takeStalledCopies() {
    List<Copy> stalled =
        copies.values().stream()
            .filter(
                copy ->
                    !copy.target().isServing()
                        || context.findCurrentRun(copy.segment().stage()) == null)
            .toList();
    stalled.forEach(copy -> copies.remove(copy.segment()));
    return stalled;
  }
}
