package io.lineal.simulator.model;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.routing.PrefetchedSegments;
import io.lineal.shuffle.routing.SegmentList;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.simulator.check.BatchOutput;
import java.util.Objects;

/**
 * An owner's prefetch of one stage attempt. It takes a random part of the segments at each step.
 */
final class SimulatedPrefetch {
  final PrefetchedSegments<BatchOutput> segments = new PrefetchedSegments<>();

  private final World world;
  private final SimulatedWorker worker;
  private final CoordinatorMessage.PrefetchPartitions command;

  SimulatedPrefetch(
      World world, SimulatedWorker worker, CoordinatorMessage.PrefetchPartitions command) {
    this.world = world;
    this.worker = worker;
    this.command = command;
    scheduleStep();
  }

  boolean covers(TaskRange partitions) {
    return command.partitions().contains(partitions);
  }

  private void scheduleStep() {
    worker.process.scheduleAction(world.random.nextLong(5, 100), this::fetchSegments);
  }

  private void fetchSegments() {
    if (!equals(worker.prefetches.get(command.stage()))) {
      return;
    }
    SegmentList list = Objects.requireNonNull(worker.segmentLists.get(command.stage()));
    for (SegmentLocation entry : list.listAcceptedSegments()) {
      SimulatedWorker source =
          entry.worker() == null ? null : world.findWorker(entry.worker().workerId());
      BatchOutput output =
          source != null && worker.canReach(source) ? source.findSegment(entry.id()) : null;
      if (output != null && world.random.nextInt(4) > 0) {
        segments.addSegment(entry.id(), output);
      }
    }
    if (list.isSealed()
        && segments.divideSegments(list.listAcceptedSegments()).remaining().isEmpty()) {
      worker.sendMessage(new WorkerMessage.PartitionsPrefetched(command.stage()));
    } else {
      scheduleStep();
    }
  }
}
