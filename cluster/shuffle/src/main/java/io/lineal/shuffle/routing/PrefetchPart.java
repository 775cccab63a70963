package io.lineal.shuffle.routing;

import io.lineal.core.task.TaskRange;

/**
 * Partitions that one prefetch fetches by one route.
 *
 * @param estimatedBytes their size in all segments together
 * @param sourceShare the share of the sources that the route does not leave out
 */
public record PrefetchPart(
    TaskRange partitions, long estimatedBytes, PrefetchRoute route, double sourceShare) {
  private static final long MAX_AWAITED_BYTES = 2L << 30;

  public PrefetchPart(TaskRange partitions, long estimatedBytes, PrefetchRoute route) {
    this(partitions, estimatedBytes, route, 1);
  }

  /**
   * Returns whether a prefetch should stop, because its links or disks have no capacity to spare,
   * so that batches would only idle until it has caught up. A producer's first wave can list half
   * of its tasks at once, so a backlog shows nothing before two thirds are listed.
   *
   * @param missingShare the share of the producer's tasks that is listed and not yet fetched
   */
  public static boolean isTooFarBehind(
      long estimatedBytes, double listedShare, double missingShare) {
    return listedShare > 2.0 / 3
        && missingShare > 1.0 / 3
        && missingShare * (double) estimatedBytes > MAX_AWAITED_BYTES;
  }
}
