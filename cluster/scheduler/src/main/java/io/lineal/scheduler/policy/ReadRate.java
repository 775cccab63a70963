package io.lineal.scheduler.policy;

/**
 * The recent rate at which a stage reads its shuffle input. When the disks or links of all workers
 * are saturated, the requests queue at whichever is slightly the slowest. Replacing that worker
 * would add to the load of the others. See journal/owner-prefetch.md.
 */
public final class ReadRate {
  private static final double TIME_CONSTANT_MILLIS = 3000;

  /** A producer that computes much writes slowly, which shows nothing about the hardware. */
  private static final double MIN_BYTES_PER_WORKER_MILLI = 40e3;

  private long byteCount = -1;
  private long timeMillis;
  private double bytesPerMilli;
  private boolean atFullSpeed;

  /**
   * @param readBytes the input of all accepted batches so far
   * @param writtenBytesPerMilli the rate at which all workers wrote that input
   */
  public void addSample(
      long readBytes, long nowMillis, double writtenBytesPerMilli, int workerCount) {
    if (byteCount < 0) {
      // The first batches take a while to finish.
      bytesPerMilli = writtenBytesPerMilli;
    } else {
      bytesPerMilli =
          bytesPerMilli * StrictMath.exp((double) (timeMillis - nowMillis) / TIME_CONSTANT_MILLIS)
              + (double) (readBytes - byteCount) / TIME_CONSTANT_MILLIS;
    }
    byteCount = readBytes;
    timeMillis = nowMillis;
    atFullSpeed =
        bytesPerMilli >= writtenBytesPerMilli / 2
            && bytesPerMilli >= MIN_BYTES_PER_WORKER_MILLI * workerCount;
  }

  /** Returns whether the stage reads so fast that none of its sources can be faulty. */
  public boolean isAtFullSpeed() {
    return atFullSpeed;
  }
}
