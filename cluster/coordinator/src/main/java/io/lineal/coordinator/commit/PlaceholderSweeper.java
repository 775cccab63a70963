package io.lineal.coordinator.commit;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.term.LeaderTerm;
import io.lineal.core.table.CatalogChange;
import io.lineal.core.table.CatalogUpdate;
import io.lineal.storage.Store;
import io.lineal.table.catalog.CatalogRegistry;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.TimeUnit;

/**
 * Deletes the placeholders of a term's drops and renames in catalog services once they have
 * expired. Those that are left at the term's end are deleted by a later change in their namespace.
 */
final class PlaceholderSweeper {
  private final CoordinatorClock clock;
  private final LeaderTerm term;
  private final Store store;
  private final Duration retention;

  /** One thread suffices, because the sweeps become due in their order. */
  private final ExecutorService executor;

  PlaceholderSweeper(LeaderTerm term, Store store, Duration retention, CoordinatorClock clock) {
    this.clock = clock;
    this.term = term;
    this.store = store;
    this.retention = retention;
    executor = term.createTransientExecutor("placeholder-sweep", 1);
  }

  /** Must follow an attempt at {@code update}. */
  void scheduleSweep(CatalogUpdate update) {
    String warehouseUri = update.warehouse();
    List<CatalogChange> changes = update.changes();
    if (warehouseUri == null || changes.isEmpty()) {
      return;
    }
    long dueNanos = clock.readNanos() + retention.toNanos();
    term.executeBlockingTask(
        executor,
        () -> {
          TimeUnit.NANOSECONDS.sleep(dueNanos - clock.readNanos());
          Threads.runLoggingFailure(
              () ->
                  CatalogRegistry.openCatalog(store, warehouseUri)
                      .deleteExpiredPlaceholders(changes));
        });
  }
}
