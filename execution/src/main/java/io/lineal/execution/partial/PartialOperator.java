package io.lineal.execution.partial;

import io.lineal.core.column.Page;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;

/**
 * Partial aggregation or TopN. It never spills: it flushes a reducer that outgrows the CPU cache or
 * the budget, and passes rows through while reducing them does not pay.
 */
public final class PartialOperator implements Operator {
  private static final long MAX_REDUCER_BYTES = 16 << 20;

  /**
   * If under 1% of this many rows repeat a key, there are over 800,000 keys, more than a full
   * reducer holds. That ends an attempt long before the reducer is full.
   */
  private static final int SAMPLE_ROW_COUNT = 16_384;

  private static final double MAX_SAMPLE_GROUP_FRACTION = 0.99;

  private final Operator input;
  private final Reducer reducer;
  private final BypassPolicy policy;
  private final MemoryReservation reservation;
  private long inputRowCount;
  private long outputRowCount;

  public PartialOperator(
      BatchResources resources, Operator input, Reducer reducer, BypassPolicy policy) {
    this.input = input;
    this.reducer = reducer;
    this.policy = policy;
    reservation = resources.createReservation();
  }

  @Override
  public PageSource openTask(int taskIndex) {
    clearReducer();
    PeekingSource pages = new PeekingSource(input.openTask(taskIndex));
    return PageSource.concatenate(() -> pages.hasNextPage() ? processPages(pages) : null);
  }

  /** Bypasses one page, or fills the reducer once. */
  private PageSource processPages(PeekingSource pages) {
    Page first = pages.takePage();
    if (policy.tryBypass(first.rowCount())) {
      return PageSource.of(reducer.convertPage(first));
    }
    boolean hasRoom = addPage(first);
    while (hasRoom && pages.hasNextPage()) {
      hasRoom = addPage(pages.takePage());
    }
    return reducer.readRows().transformPages(this::countOutput).runAtEnd(this::finishFlush);
  }

  /** Returns whether the reducer should take another page. */
  private boolean addPage(Page page) {
    reducer.addPage(page);
    inputRowCount += page.rowCount();
    boolean areKeysUnique =
        inputRowCount >= SAMPLE_ROW_COUNT
            && reducer.getGroupCount() > MAX_SAMPLE_GROUP_FRACTION * inputRowCount;
    long byteCount = reducer.getRetainedBytes();
    return !areKeysUnique && byteCount <= MAX_REDUCER_BYTES && reservation.tryResize(byteCount);
  }

  private Page countOutput(Page page) {
    outputRowCount += page.rowCount();
    return page;
  }

  private void finishFlush() {
    policy.recordFlush(inputRowCount, outputRowCount);
    clearReducer();
  }

  private void clearReducer() {
    long byteCount = reducer.getRetainedBytes();
    boolean keepBuffers = byteCount <= MAX_REDUCER_BYTES && reservation.tryResize(byteCount);
    if (!keepBuffers) {
      reservation.release();
    }
    reducer.clear(keepBuffers);
    inputRowCount = 0;
    outputRowCount = 0;
  }
}
