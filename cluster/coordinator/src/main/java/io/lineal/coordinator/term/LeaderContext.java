package io.lineal.coordinator.term;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.metrics.CoordinatorMetrics;
import io.lineal.scheduler.api.SchedulerConfig;
import io.lineal.storage.Store;
import java.util.Set;

/**
 * What the terms of one coordinator share.
 *
 * @param recoveredTransactionUris the transactions of killed runs that this process has finished
 * @param isAbandonedRun whether the log is that of a killed run, whose user may have seen the table
 *     without the job's commit and submitted the job again
 */
public record LeaderContext(
    String coordinatorId,
    Store store,
    StateLayout layout,
    SchedulerConfig schedulerConfig,
    CoordinatorMetrics metrics,
    RejectedEntries rejectedEntries,
    Set<String> recoveredTransactionUris,
    boolean isStandalone,
    boolean isAbandonedRun,
    CoordinatorClock clock) {
  public LeaderContext createForAbandonedRun(StateLayout runLayout) {
    return new LeaderContext(
        coordinatorId,
        store,
        runLayout,
        schedulerConfig,
        metrics,
        rejectedEntries,
        recoveredTransactionUris,
        isStandalone,
        true,
        clock);
  }

  public LeaderContext withStore(Store otherStore) {
    return new LeaderContext(
        coordinatorId,
        otherStore,
        layout,
        schedulerConfig,
        metrics,
        rejectedEntries,
        recoveredTransactionUris,
        isStandalone,
        isAbandonedRun,
        clock);
  }
}
