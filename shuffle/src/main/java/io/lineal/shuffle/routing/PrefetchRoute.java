package io.lineal.shuffle.routing;

import io.lineal.core.message.RelayGroup;
import io.lineal.core.message.WorkerAddress;
import org.jspecify.annotations.Nullable;

/** Says which peer a prefetch asks for the segments of each source. */
public sealed interface PrefetchRoute {
  /** Returns null if this prefetch leaves the source out. */
  @Nullable WorkerAddress findPeer(WorkerAddress source);

  record Direct() implements PrefetchRoute {
    @Override
    public WorkerAddress findPeer(WorkerAddress source) {
      return source;
    }
  }

  /** The first of two levels: a member's share of the sources. */
  record ForGroup(RelayGroup group, WorkerAddress self) implements PrefetchRoute {
    @Override
    public @Nullable WorkerAddress findPeer(WorkerAddress source) {
      return group.getRelay(source).equals(self) ? source : null;
    }
  }

  /** The second of two levels. */
  record FromGroup(RelayGroup group) implements PrefetchRoute {
    @Override
    public WorkerAddress findPeer(WorkerAddress source) {
      return group.getRelay(source);
    }
  }
}
