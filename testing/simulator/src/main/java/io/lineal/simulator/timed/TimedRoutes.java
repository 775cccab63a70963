package io.lineal.simulator.timed;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.RelayGrid;
import io.lineal.core.message.StageAttempt;
import io.lineal.core.task.TaskRange;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * The requests and bytes of one worker's fetches. A worker's own reads stand for its work as a
 * relay: it moves their bytes twice, and asks its column's sources once. No relay fails.
 */
final class TimedRoutes {
  /**
   * @param hopCount how often each byte crosses the network
   * @param sharesBlocks whether the sources read whole blocks for several batches, and not each
   *     slice
   */
  record Cost(int requestCount, int hopCount, boolean sharesBlocks) {
    static final Cost NO_REQUESTS = new Cost(0, 1);

    Cost(int requestCount, int hopCount) {
      this(requestCount, hopCount, false);
    }

    Cost withSharedBlocks(boolean shared) {
      return new Cost(requestCount, hopCount, shared);
    }
  }

  private final TimedCluster cluster;
  private final Map<StageAttempt, RelayGrid> grids = new HashMap<>();
  private final Set<StageAttempt> relayedStages = new HashSet<>();

  TimedRoutes(TimedCluster cluster) {
    this.cluster = cluster;
  }

  void applyCommand(CoordinatorMessage.RelayPartitions command) {
    grids.compute(command.stage(), (_, _) -> command.grid());
  }

  void removeGrids() {
    grids.clear();
  }

  int getHopCount(StageAttempt stage) {
    return grids.containsKey(stage) ? 2 : 1;
  }

  /** Returns the cost of fetching some partitions from all of {@code segmentCount} segments. */
  Cost planFetch(StageAttempt stage, TaskRange partitions, int segmentCount) {
    int sourceCount = Math.min(segmentCount, cluster.hardware.workerCount());
    RelayGrid grid = grids.get(stage);
    if (grid == null || segmentCount == 0) {
      return new Cost(sourceCount, 1);
    }
    int rowCount =
        (int)
            grid.rows().stream()
                .map(RelayGrid.Row::partitions)
                .filter(partitions::overlaps)
                .distinct()
                .count();
    int firstHopCount =
        relayedStages.add(stage) ? Math.ceilDiv(sourceCount, grid.columnCount()) : 0;
    return new Cost(firstHopCount + rowCount * grid.columnCount(), 2);
  }
}
