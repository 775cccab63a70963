package io.lineal.shuffle.routing;

import io.lineal.core.message.WorkerAddress;
import org.jspecify.annotations.Nullable;

/** Says which peer a prefetch asks for the segments of each source. */
public interface PrefetchRoute {
  PrefetchRoute DIRECT = source -> source;

  /** Returns null if this prefetch leaves the source out. */
  @Nullable WorkerAddress findPeer(WorkerAddress source);

  /** Returns the number of relays that the prefetch asks, or 0 if it asks the sources. */
  default int getRelayCount() {
    return 0;
  }
}
