package io.lineal.shuffle.transport.fetch;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.RelayGrid;
import io.lineal.core.task.TaskRange;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.routing.PrefetchPart;
import io.lineal.shuffle.routing.RelayRoutes;
import io.lineal.shuffle.transport.network.ShuffleServer;
import io.lineal.shuffle.transport.network.SliceRelay;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The prefetches of one stage attempt on a worker: of the partitions that it owns, and of those
 * that it relays. It chooses the route of each read. Thread-safe.
 */
public final class StagePrefetches {
  private final ShuffleServer server;
  private final PrefetchEnvironment environment;
  private final BatchPrefetches batchPrefetches;
  private @Nullable PartitionPrefetch ownedPrefetch;
  private @Nullable RelayRoutes routes;
  private @Nullable PartitionPrefetch relayedPrefetch;
  private @Nullable SliceRelay relay;

  public StagePrefetches(PrefetchEnvironment environment, ShuffleServer server) {
    this.environment = environment;
    this.server = server;
    batchPrefetches = new BatchPrefetches(environment);
  }

  /** {@code columns} are all that any consumer reads, in rising order. */
  public synchronized void startPrefetching(
      CoordinatorMessage.PrefetchPartitions command,
      List<Integer> columns,
      Consumer<PartitionPrefetch.Outcome> listener) {
    stopOwnedPrefetch();
    if (command.partitions().getTaskCount() > 0) {
      ownedPrefetch =
          new PartitionPrefetch(environment, RelayRoutes.createOwnedPart(routes, command), columns);
      ownedPrefetch.followSegmentList(command.shared(), listener);
    }
  }

  /** {@code columns} are all that any consumer reads, in rising order. */
  public synchronized void startRelaying(
      CoordinatorMessage.RelayPartitions command, List<Integer> columns) {
    stopRelaying();
    RelayGrid grid = command.grid();
    routes = grid == null ? null : new RelayRoutes(grid, environment.reads().self());
    PrefetchPart part = routes == null ? null : routes.findRelayedPart();
    if (part != null) {
      relayedPrefetch = new PartitionPrefetch(environment, part, columns);
      relayedPrefetch.followSegmentList(true, _ -> {});
      relay = new PrefetchRelay(environment, relayedPrefetch);
      server.addRelay(command.stage(), relay);
    }
  }

  public synchronized void stopPrefetching() {
    stopOwnedPrefetch();
    stopRelaying();
  }

  /** Deletes the prefetches that have a file. */
  public synchronized void freeDiskSpace() {
    Stream.of(ownedPrefetch, relayedPrefetch)
        .filter(Objects::nonNull)
        .filter(PartitionPrefetch::usesDisk)
        .forEach(PartitionPrefetch::close);
  }

  /** Reads from the worker's own prefetch, or else through relays, or else from the sources. */
  public synchronized ShuffleInput openInput(ReadRequest request, Runnable cancellationCheck) {
    Selection selection = request.createSelection();
    List<ShuffleInput.Part> parts = new ArrayList<>();
    if (ownedPrefetch != null && ownedPrefetch.covers(selection)) {
      ownedPrefetch.stopIfBehind();
      parts.add(new ShuffleInput.Part(selection.partitions(), ownedPrefetch, () -> {}));
    } else {
      for (PrefetchPart part : dividePartitions(selection.partitions())) {
        parts.add(batchPrefetches.openPart(part, selection.columns()));
      }
    }
    return parts.isEmpty()
        ? new ShuffleInput(environment.reads(), request, cancellationCheck)
        : new ShuffleInput(environment.reads(), request, parts, cancellationCheck);
  }

  private List<PrefetchPart> dividePartitions(TaskRange partitions) {
    return routes == null ? List.of() : routes.dividePartitions(partitions);
  }

  private void stopOwnedPrefetch() {
    if (ownedPrefetch != null) {
      ownedPrefetch.close();
      ownedPrefetch = null;
    }
  }

  private void stopRelaying() {
    if (relay != null) {
      server.removeRelay(relay);
      Objects.requireNonNull(relayedPrefetch).close();
    }
    relay = null;
    relayedPrefetch = null;
    routes = null;
  }
}
