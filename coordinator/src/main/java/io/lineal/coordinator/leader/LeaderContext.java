package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.storage.Store;

/** What the terms of one coordinator share. */
public record LeaderContext(
    String coordinatorId,
    Store store,
    StateLayout layout,
    SchedulerConfig schedulerConfig,
    CoordinatorMetrics metrics) {
  public LeaderContext withLayout(StateLayout otherLayout) {
    return new LeaderContext(coordinatorId, store, otherLayout, schedulerConfig, metrics);
  }

  public LeaderContext withStore(Store otherStore) {
    return new LeaderContext(coordinatorId, otherStore, layout, schedulerConfig, metrics);
  }
}
