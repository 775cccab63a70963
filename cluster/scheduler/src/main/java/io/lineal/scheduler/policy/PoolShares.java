package io.lineal.scheduler.policy;

import io.lineal.client.Pool;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Divides the slots among the pools that have jobs. */
public final class PoolShares {
  /** Minimum shares that add up to 100% must not stop the other pools' jobs. */
  private static final double MIN_SHARE = 0.01;

  private PoolShares() {}

  /**
   * Returns each pool's fraction of the slots, by name. A pool whose weight would give it less gets
   * its minimum share, and the others divide the remainder by weight.
   */
  public static Map<String, Double> computeShares(Collection<Pool> pools) {
    // Jobs that were submitted under different configurations can claim more than all slots.
    double minShareScale = 1 / Math.max(1, pools.stream().mapToDouble(Pool::minShare).sum());
    double remainingShare = 1;
    double remainingWeight = pools.stream().mapToDouble(Pool::weight).sum();
    List<Pool> sortedPools =
        pools.stream()
            .sorted(Comparator.comparingDouble(pool -> -pool.minShare() / pool.weight()))
            .toList();
    Map<String, Double> shares = new HashMap<>();
    for (Pool pool : sortedPools) {
      double share =
          Math.max(
              minShareScale * pool.minShare(), remainingShare * pool.weight() / remainingWeight);
      shares.put(pool.name(), Math.max(MIN_SHARE, share));
      remainingShare -= share;
      remainingWeight -= pool.weight();
    }
    return shares;
  }
}
