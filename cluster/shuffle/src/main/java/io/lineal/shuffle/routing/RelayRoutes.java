package io.lineal.shuffle.routing;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.RelayGrid;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.task.TaskRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One worker's routes through a {@link RelayGrid}. It does no I/O. See journal/one-exchange.md. */
public final class RelayRoutes {
  private final class RowRoute implements PrefetchRoute {
    private final int row;

    RowRoute(int row) {
      this.row = row;
    }

    @Override
    public WorkerAddress findPeer(WorkerAddress source) {
      return grid.workers().get(row * grid.columnCount() + getColumn(source));
    }

    @Override
    public int getRelayCount() {
      return grid.columnCount();
    }
  }

  private final RelayGrid grid;
  private final WorkerAddress self;
  private final Map<WorkerAddress, Integer> indexes = new HashMap<>();

  public RelayRoutes(RelayGrid grid, WorkerAddress self) {
    this.grid = grid;
    this.self = self;
    grid.workers().forEach(worker -> indexes.put(worker, indexes.size()));
  }

  /** An owner's partitions pass through the relays if one row has them all. */
  public static PrefetchPart createOwnedPart(
      @Nullable RelayRoutes routes, CoordinatorMessage.PrefetchPartitions command) {
    List<PrefetchPart> parts =
        routes == null ? List.of() : routes.dividePartitions(command.partitions());
    return new PrefetchPart(
        command.partitions(),
        command.estimatedBytes(),
        parts.size() == 1 ? parts.getFirst().route() : PrefetchRoute.DIRECT);
  }

  /** Returns what this worker fetches as a relay, or null if it is none. */
  public @Nullable PrefetchPart findRelayedPart() {
    int row = indexes.getOrDefault(self, Integer.MAX_VALUE) / grid.columnCount();
    if (row >= grid.rows().size()) {
      return null;
    }
    int column = getColumn(self);
    return new PrefetchPart(
        grid.rows().get(row).partitions(),
        grid.rows().get(row).estimatedBytes(),
        source -> getColumn(source) == column ? source : null,
        1.0 / grid.columnCount());
  }

  /** Divides partitions among the rows, in rising order. Returns nothing if the rows lack some. */
  public List<PrefetchPart> dividePartitions(TaskRange partitions) {
    List<RelayGrid.Row> rows = grid.rows();
    // Every row of a broadcast has all partitions, and each serves other readers.
    int ownRow = getIndex(self) / grid.columnCount() % rows.size();
    if (rows.get(ownRow).partitions().contains(partitions)) {
      return List.of(createPart(ownRow, partitions));
    }
    return partitions.end() > rows.getLast().partitions().end()
        ? List.of()
        : IntStream.range(0, rows.size())
            .filter(row -> rows.get(row).partitions().overlaps(partitions))
            .mapToObj(row -> createPart(row, partitions))
            .toList();
  }

  private PrefetchPart createPart(int rowIndex, TaskRange partitions) {
    RelayGrid.Row row = grid.rows().get(rowIndex);
    TaskRange common =
        new TaskRange(
            Math.max(partitions.start(), row.partitions().start()),
            Math.min(partitions.end(), row.partitions().end()));
    double share = (double) common.getTaskCount() / row.partitions().getTaskCount();
    return new PrefetchPart(
        common, (long) (share * (double) row.estimatedBytes()), new RowRoute(rowIndex));
  }

  private int getColumn(WorkerAddress source) {
    return getIndex(source) % grid.columnCount();
  }

  /** All workers derive the same index for one that joined after the grid was planned. */
  private int getIndex(WorkerAddress worker) {
    return indexes.getOrDefault(worker, worker.workerId().hashCode() & Integer.MAX_VALUE);
  }
}
