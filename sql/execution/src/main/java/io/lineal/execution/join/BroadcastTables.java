package io.lineal.execution.join;

import io.lineal.core.plan.PlanNode;
import io.lineal.core.task.MemoryBudget;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import io.lineal.execution.runtime.SharedValue;
import java.util.IdentityHashMap;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The hash tables of one stage attempt's broadcast joins on one worker. A small table is built even
 * if other tables exhaust the budget, because a join per task would cost far more. It then lasts
 * only while a batch of its stage runs, so the excess does not grow with the open stages.
 * Thread-safe.
 */
public final class BroadcastTables implements AutoCloseable {
  /** A small table has up to this fraction of the budget. */
  private static final int GUARANTEED_BUDGET_DIVISOR = 16;

  /** Small tables exceed the budget by up to this fraction of it. */
  private static final int EXCESS_BUDGET_DIVISOR = 2;

  /** The table of one or more joins. The fields are guarded by the enclosing object. */
  private static final class Entry {
    SharedValue<Optional<JoinTable>> table = new SharedValue<>();
    @Nullable MemoryReservation reservation;

    /** Whether the table may exceed the budget, or was refused while even small ones were. */
    boolean isEvictable;

    void evictTable() {
      if (reservation != null) {
        reservation.release();
      }
      reservation = null;
      table = new SharedValue<>();
      isEvictable = false;
    }
  }

  private final MemoryBudget budget;
  private final IdentityHashMap<PlanNode.Join, Entry> entries = new IdentityHashMap<>();
  private int runningBatchCount;
  private boolean isClosed;

  public BroadcastTables(MemoryBudget budget) {
    this.budget = budget;
  }

  /** Keeps all tables until the matching {@link #endBatch}. */
  public synchronized void beginBatch() {
    runningBatchCount++;
  }

  public synchronized void endBatch() {
    if (--runningBatchCount > 0) {
      return;
    }
    for (Entry entry : entries.values()) {
      if (entry.isEvictable
          && (entry.reservation == null || budget.getReservedBytes() > budget.getLimitBytes())) {
        entry.evictTable();
      }
    }
  }

  /** Builds the table unless it is in memory. Returns null if it exceeds the budget. */
  @Nullable JoinTable getTable(PlanNode.Join node, Supplier<PageSource> openBuild) {
    Entry entry;
    SharedValue<Optional<JoinTable>> table;
    synchronized (this) {
      entry = getEntry(node);
      table = entry.table;
    }
    return table.getValue(() -> buildTable(entry, node, openBuild.get())).orElse(null);
  }

  /** Makes {@code equivalent}, which builds the same table, use that of {@code node}. */
  public synchronized void shareTable(PlanNode.Join node, PlanNode.Join equivalent) {
    entries.put(equivalent, getEntry(node));
  }

  @Override
  public synchronized void close() {
    isClosed = true;
    entries.values().forEach(Entry::evictTable);
  }

  private Entry getEntry(PlanNode.Join node) {
    return entries.computeIfAbsent(node, _ -> new Entry());
  }

  private Optional<JoinTable> buildTable(Entry entry, PlanNode.Join node, PageSource build) {
    long limitBytes = budget.getLimitBytes();
    long smallBytes = limitBytes / GUARANTEED_BUDGET_DIVISOR;
    boolean mayExceedBudget =
        budget.getReservedBytes() - limitBytes <= limitBytes / EXCESS_BUDGET_DIVISOR;
    MemoryReservation reservation =
        new MemoryReservation(budget, () -> mayExceedBudget ? smallBytes : 0);
    boolean isKept = false;
    try {
      JoinTable table = new JoinTable(new JoinLayout(node));
      if (!table.loadRows(new PeekingSource(build), reservation)) {
        recordOutcome(entry, null, !mayExceedBudget);
        return Optional.empty();
      }
      table.indexRows();
      // A table of one page is loaded whatever its size.
      boolean isEvictable =
          reservation.getReservedBytes() <= smallBytes || budget.getReservedBytes() > limitBytes;
      isKept = recordOutcome(entry, reservation, isEvictable);
      return Optional.of(table);
    } finally {
      if (!isKept) {
        reservation.release();
      }
    }
  }

  /** Returns false if the tables are closed, so that the caller must release the reservation. */
  private synchronized boolean recordOutcome(
      Entry entry, @Nullable MemoryReservation reservation, boolean isEvictable) {
    if (!isClosed) {
      entry.reservation = reservation;
      entry.isEvictable = isEvictable;
    }
    return !isClosed;
  }
}
