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
  public PrefetchPart(TaskRange partitions, long estimatedBytes, PrefetchRoute route) {
    this(partitions, estimatedBytes, route, 1);
  }
}
