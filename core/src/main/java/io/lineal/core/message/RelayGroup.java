package io.lineal.core.message;

import io.lineal.core.task.TaskRange;
import java.util.List;

/**
 * Owners of adjacent partitions that prefetch in two levels. Each fetches the partitions of the
 * whole group from a share of the sources, and then its own from the other members.
 *
 * @param estimatedBytes the size of {@code partitions} in all segments together
 */
public record RelayGroup(List<WorkerAddress> members, TaskRange partitions, long estimatedBytes) {
  /** Returns the member that fetches from {@code source}. */
  public WorkerAddress getRelay(WorkerAddress source) {
    return members.get(Math.floorMod(source.workerId().hashCode(), members.size()));
  }
}
