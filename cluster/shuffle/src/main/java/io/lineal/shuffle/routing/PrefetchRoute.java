package io.lineal.shuffle.routing;

import io.lineal.core.message.WorkerAddress;
import org.jspecify.annotations.Nullable;

/** Says which peer a prefetch asks for the segments of each source. */
public interface PrefetchRoute {
  PrefetchRoute DIRECT = source -> source;

  /** A request costs about as much as this many bytes. */
  long MIN_EARLY_BYTES = 128 << 10;

  /** Returns null if this prefetch leaves the source out. */
  @Nullable WorkerAddress findPeer(WorkerAddress source);

  /** Returns the number of relays that the prefetch asks, or 0 if it asks the sources. */
  default int getRelayCount() {
    return 0;
  }

  /**
   * Returns the size from which a relay is asked in the background. Each request makes it ask its
   * sources, so that is half of its part, and only if that is worth a request. Once the unlisted
   * tasks are about one source per relay, the rest follows at once: few relays then remain to be
   * asked after the seal, while the next stage waits.
   *
   * @param estimatedBytes the size of the prefetch's partitions in all segments
   * @param listedShare the share of the producer's tasks that the leader has listed
   */
  default long getMinRequestBytes(long estimatedBytes, double listedShare) {
    int relayCount = getRelayCount();
    if (relayCount == 0 || (1 - listedShare) * relayCount <= 1) {
      return 0;
    }
    long halfBytes = estimatedBytes / relayCount / 2;
    return halfBytes >= MIN_EARLY_BYTES ? halfBytes : Long.MAX_VALUE;
  }
}
