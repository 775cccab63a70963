package io.lineal.shuffle.routing;

/**
 * The time that a slot spends on one shuffled byte, measured on this worker's recent segment writes
 * and fetches. Strings are compressed only if that saves more time than the codec takes; see
 * journal/shuffle-compression.md. Thread-safe.
 */
public final class TransferCost {
  /** The time of zstd level 1 to compress and decompress, per byte that it removes from text. */
  private static final double CODEC_NANOS_PER_SAVED_BYTE = 10;

  /** A measurement loses half its weight after this many later bytes. */
  private static final double HALF_LIFE_BYTES = 256 << 20;

  /** The time of a smaller transfer is mostly latency, which compression does not shorten. */
  private static final long MIN_SAMPLE_BYTES = 1 << 20;

  private final DecayingRatio writes = new DecayingRatio();
  private final DecayingRatio fetches = new DecayingRatio();
  private final boolean hasRemotePeers;

  /**
   * @param hasRemotePeers whether peers may be on other machines. Their links count as slow until
   *     the first fetch, because that error costs less than the opposite one.
   */
  public TransferCost(boolean hasRemotePeers) {
    this.hasRemotePeers = hasRemotePeers;
  }

  public synchronized void recordWrite(long byteCount, long nanos) {
    writes.addSample(byteCount, nanos);
  }

  public synchronized void recordFetch(long byteCount, long nanos) {
    fetches.addSample(byteCount, nanos);
  }

  public synchronized boolean isCompressionFaster() {
    return (hasRemotePeers && fetches.totalBytes == 0)
        || writes.getNanosPerByte() + fetches.getNanosPerByte() > CODEC_NANOS_PER_SAVED_BYTE;
  }

  private static final class DecayingRatio {
    private double totalBytes;
    private double totalNanos;

    void addSample(long byteCount, long nanos) {
      if (byteCount >= MIN_SAMPLE_BYTES) {
        double decay = Math.pow(0.5, byteCount / HALF_LIFE_BYTES);
        totalBytes = totalBytes * decay + byteCount;
        totalNanos = totalNanos * decay + nanos;
      }
    }

    double getNanosPerByte() {
      return totalNanos / Math.max(1, totalBytes);
    }
  }
}
