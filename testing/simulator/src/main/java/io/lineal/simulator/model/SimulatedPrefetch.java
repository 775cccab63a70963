package io.lineal.simulator.model;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.routing.PrefetchPart;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.RelayRoutes;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.simulator.check.ProducedData;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * An owner's or a relay's prefetch of one stage attempt. It takes a random part of the segments at
 * each step.
 */
final class SimulatedPrefetch {
  private static final double ABANDON_PROBABILITY = 0.02;

  final PrefetchedSegments<ProducedData> segments = new PrefetchedSegments<>();

  private final World world;
  private final SimulatedWorker worker;
  private final StageAttempt stage;
  private final PrefetchPart part;

  SimulatedPrefetch(World world, SimulatedWorker worker, StageAttempt stage, PrefetchPart part) {
    this.world = world;
    this.worker = worker;
    this.stage = stage;
    this.part = part;
    scheduleStep();
  }

  static SimulatedPrefetch createOwned(
      World world, SimulatedWorker worker, CoordinatorMessage.PrefetchPartitions command) {
    return new SimulatedPrefetch(
        world,
        worker,
        command.stage(),
        RelayRoutes.createOwnedPart(worker.relayRoutes.get(command.stage()), command));
  }

  boolean covers(TaskRange partitions) {
    return part.partitions().contains(partitions);
  }

  private void scheduleStep() {
    worker.process.scheduleAction(world.random.nextLong(5, 100), this::fetchSegments);
  }

  private void fetchSegments() {
    boolean isOwned = equals(worker.prefetches.get(stage));
    if (!isOwned && !equals(worker.relayCaches.get(stage))) {
      return;
    }
    SegmentList list = Objects.requireNonNull(worker.segmentLists.get(stage));
    for (SegmentLocation entry : list.listAcceptedSegments()) {
      ProducedData output = findOutput(list, entry);
      if (output != null && world.random.nextInt(4) > 0) {
        segments.addSegment(entry.id(), output);
      }
    }
    if (isOwned
        && list.isSealed()
        && segments.divideSegments(list.listAcceptedSegments()).remaining().isEmpty()) {
      worker.sendMessage(new WorkerMessage.PartitionsPrefetched(stage));
    } else if (isOwned && world.drawChance(ABANDON_PROBABILITY)) {
      worker.sendMessage(new WorkerMessage.PrefetchAbandoned(stage));
    } else {
      scheduleStep();
    }
  }

  private @Nullable ProducedData findOutput(SegmentList list, SegmentLocation entry) {
    WorkerAddress address = entry.worker() == null ? null : part.route().findPeer(entry.worker());
    SimulatedWorker peer =
        address == null || list.isBypassed(address) ? null : world.findWorker(address.workerId());
    if (peer == null || !worker.canReach(peer)) {
      return null;
    }
    SimulatedPrefetch relay = part.route().getRelayCount() > 0 ? peer.relayCaches.get(stage) : null;
    PrefetchedSegments.Entry<ProducedData> relayed =
        relay != null && relay.covers(part.partitions())
            ? relay.segments.findSegment(entry.id())
            : null;
    if (relayed == null) {
      return peer.findSegment(entry.id());
    }
    world.countEvent(Counter.RELAYED_READ);
    return relayed.slices();
  }
}
