package io.lineal.execution.join;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.MemoryBudget;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.SharedValue;
import java.util.ArrayList;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The hash tables of one stage attempt's broadcast joins on one worker. Thread-safe. */
public final class BroadcastTables implements AutoCloseable {
  /** A table up to this fraction of the budget is built even if other tables exhaust the budget. */
  private static final int GUARANTEED_BUDGET_DIVISOR = 16;

  private final MemoryBudget budget;
  private final IdentityHashMap<PlanNode.Join, SharedValue<Optional<JoinTable>>> tables =
      new IdentityHashMap<>();
  private final List<MemoryReservation> reservations = new ArrayList<>();
  private boolean isClosed;

  public BroadcastTables(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Builds the table on the first call. Returns null if it exceeds the budget. */
  @Nullable JoinTable getTable(PlanNode.Join node, Supplier<PageSource> openBuild) {
    return getEntry(node).getValue(() -> buildTable(node, openBuild.get())).orElse(null);
  }

  /** Makes {@code equivalent}, which builds the same table, use that of {@code node}. */
  public synchronized void shareTable(PlanNode.Join node, PlanNode.Join equivalent) {
    tables.put(equivalent, getEntry(node));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    reservations.forEach(MemoryReservation::release);
    tables.clear();
  }

  private synchronized SharedValue<Optional<JoinTable>> getEntry(PlanNode.Join node) {
    return tables.computeIfAbsent(node, _ -> new SharedValue<>());
  }

  private Optional<JoinTable> buildTable(PlanNode.Join node, PageSource build) {
    MemoryReservation reservation =
        new MemoryReservation(budget, () -> budget.getLimitBytes() / GUARANTEED_BUDGET_DIVISOR);
    boolean isKept = false;
    try {
      JoinTable table = new JoinTable(new JoinLayout(node));
      if (!table.loadRows(new PeekingSource(build), reservation)) {
        return Optional.empty();
      }
      table.indexRows();
      isKept = keepReservation(reservation);
      return Optional.of(table);
    } finally {
      if (!isKept) {
        reservation.release();
      }
    }
  }

  private synchronized boolean keepReservation(MemoryReservation reservation) {
    if (!isClosed) {
      reservations.add(reservation);
    }
    return !isClosed;
  }
}
