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
    Disk disk,
    Overheads overheads) {
  /**
   * The CPU time of a worker beside its tasks.
   *
   * @param secondsPerPeerRequest the cost of one fetch from one source, for both sides
   * @param warmUpSeconds what a replacement worker spends on loading and compiling the job's code
   */
  public record Overheads(double secondsPerPeerRequest, double warmUpSeconds) {
    static final Overheads ASSUMED = new Overheads(0.8e-3, 0);
  }

  /** The disk of one worker. The page cache saves it reads, but no bytes. */
  public record Disk(double bytesPerSecond, double readsPerSecond) {
    public static final Disk LOCAL_SSD = new Disk(2e9, 400_000);

    double getBusySeconds(double byteCount, double readCount) {
      return Math.max(byteCount / bytesPerSecond, readCount / readsPerSecond);
    }
  }

  Hardware withOverheads(Overheads newOverheads) {
    return new Hardware(
        workerCount,
        slotCount,
        linkBytesPerSecond,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        disk,
        newOverheads);
  }

  public Hardware(
      int workerCount,
      int slotCount,
      double linkBytesPerSecond,
      double storeBytesPerSecond,
      double storeRequestsPerSecond,
      Disk disk) {
    this(
        workerCount,
        slotCount,
        linkBytesPerSecond,
        storeBytesPerSecond,
        storeRequestsPerSecond,
        disk,
        Overheads.ASSUMED);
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
