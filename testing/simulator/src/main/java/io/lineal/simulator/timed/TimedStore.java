package io.lineal.simulator.timed;

import io.lineal.simulator.engine.VirtualEventLoop;

/**
 * An object store with a bandwidth and with S3's request rates for each checkpoint prefix. Keys are
 * assumed to be spread evenly, and each prefix to be a partition of its own.
 */
final class TimedStore {
  private static final long REQUEST_MILLIS = 30;
  private static final double PUTS_PER_PREFIX_SECOND = 3500;
  private static final double GETS_PER_PREFIX_SECOND = 5500;

  // The requests of the shuffle's checkpoints.
  private static final double PUT_BYTES = 32 << 20;
  private static final double GET_BYTES = 8 << 20;
  static final int REQUESTS_PER_SLICE = 2;
  private static final int PARALLEL_REQUEST_COUNT = 16;

  final Bandwidth bytes;

  private final Bandwidth gets;
  private final Bandwidth puts;
  private double sliceRequestCount;

  TimedStore(VirtualEventLoop loop, Hardware hardware, int prefixCount) {
    this.bytes = new Bandwidth(loop, hardware.storeBytesPerSecond());
    this.gets =
        new Bandwidth(
            loop,
            Math.min(hardware.storeRequestsPerSecond(), prefixCount * GETS_PER_PREFIX_SECOND));
    this.puts = new Bandwidth(loop, prefixCount * PUTS_PER_PREFIX_SECOND);
  }

  /** Returns the requests of batches that read checkpoints directly. */
  double getSliceRequestCount() {
    return sliceRequestCount;
  }

  /** Adds the write of a checkpoint, one request after the other. */
  void addUpload(ResourceOperation operation, double byteCount) {
    double requestCount = Math.ceil(byteCount / PUT_BYTES);
    operation
        .addRequest(bytes, byteCount)
        .addRequest(puts, requestCount)
        .addLatency((long) (requestCount * REQUEST_MILLIS));
  }

  /** Adds the read of a whole checkpoint, after one request for its size. */
  void addRestore(ResourceOperation operation, double byteCount) {
    double requestCount = 1 + Math.ceil(byteCount / GET_BYTES);
    operation
        .addRequest(bytes, byteCount)
        .addRequest(gets, requestCount)
        .addLatency((long) (requestCount * REQUEST_MILLIS));
  }

  /** Adds a batch's read of its slice of each of {@code segmentCount} checkpoints. */
  void addSliceReads(ResourceOperation operation, double byteCount, double segmentCount) {
    double requestCount = REQUESTS_PER_SLICE * segmentCount;
    sliceRequestCount += requestCount;
    operation
        .addRequest(bytes, byteCount)
        .addRequest(gets, requestCount)
        .addLatency(REQUEST_MILLIS * (long) Math.ceil(requestCount / PARALLEL_REQUEST_COUNT));
  }
}
