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
   * Returns whether a prefetch that lacks this share when its first batch starts should stop. Its
   * links have no capacity to spare, so the batches would only idle until it has caught up.
   */
  public static boolean isTooFarBehind(long estimatedBytes, double missingShare) {
    return missingShare > 1.0 / 3 && missingShare * (double) estimatedBytes > MAX_AWAITED_BYTES;
  }
}
