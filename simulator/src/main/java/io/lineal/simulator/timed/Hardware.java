package io.lineal.simulator.timed;

/**
 * A cluster and its store.
 *
 * @param linkBytesPerSecond of one worker, in each direction
 * @param storeRequestsPerSecond the checkpoint reads that the store serves over all prefixes
 */
public record Hardware(
    int workerCount,
    int slotCount,
    double linkBytesPerSecond,
    double storeBytesPerSecond,
    double storeRequestsPerSecond,
    Disk disk) {
  /** The disk of one worker. No read is served from the page cache. */
  public record Disk(double bytesPerSecond, double readsPerSecond) {
    public static final Disk LOCAL_SSD = new Disk(2e9, 400_000);

    double getBusySeconds(double byteCount, double readCount) {
      return Math.max(byteCount / bytesPerSecond, readCount / readsPerSecond);
    }
  }

  public Hardware(
      int workerCount,
      int slotCount,
      double linkBytesPerSecond,
      double storeBytesPerSecond,
      double storeRequestsPerSecond) {
    this(
        workerCount,
        slotCount,
        linkBytesPerSecond,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        Disk.LOCAL_SSD);
  }
}
