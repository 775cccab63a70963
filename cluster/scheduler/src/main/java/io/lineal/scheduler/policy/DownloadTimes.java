package io.lineal.scheduler.policy;

/** Estimates the time of a restore, queue included, from those that the same loss has caused. */
public final class DownloadTimes {
  /** Applies until a restore has finished. */
  private static final double ASSUMED_BYTES_PER_MILLI = 10_000;

  private long longestMillis;
  private long largestBytes;

  public void addRestore(long byteCount, long durationMillis) {
    longestMillis = Math.max(longestMillis, durationMillis);
    largestBytes = Math.max(largestBytes, Math.max(1, byteCount));
  }

  /** Returns 0 until a restore has finished. */
  public long getLongestMillis() {
    return longestMillis;
  }

  public double estimateMillis(long byteCount) {
    return largestBytes == 0
        ? (double) byteCount / ASSUMED_BYTES_PER_MILLI
        : (double) longestMillis * Math.max(1, (double) byteCount / (double) largestBytes);
  }
}
