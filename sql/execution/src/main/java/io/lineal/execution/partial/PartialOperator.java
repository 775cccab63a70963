package io.lineal.execution.partial;

import io.lineal.core.column.Page;
import io.lineal.execution.runtime.BatchResources;
import io.lineal.execution.runtime.MemoryReservation;
import io.lineal.execution.runtime.Operator;
import io.lineal.execution.runtime.PageSource;
import io.lineal.execution.runtime.PeekingSource;
import org.jspecify.annotations.Nullable;

/**
 * Partial aggregation or TopN, which never spills.
 *
 * <p>A round fills the reducer until it outgrows the CPU cache or the budget. While the full
 * reducer still absorbs rows at about the rate that it had while filling, as it does if some keys
 * are frequent, it stays and the other rows pass through. Then it is flushed. After a round that
 * did not pay, rows bypass the reducer for a while.
 */
public final class PartialOperator implements Operator {
  private static final long TARGET_REDUCER_BYTES = 8 << 20;

  /** Arrays double, so a full reducer exceeds the target; growing states can exceed it further. */
  private static final long MAX_REDUCER_BYTES = 4 * TARGET_REDUCER_BYTES;

  private static final int SAMPLE_ROW_COUNT = 16_384;

  /** If under 1% of a sample repeats a key, there are over 800,000 keys: too many to reduce. */
  private static final double MAX_SAMPLE_GROUP_FRACTION = 0.99;

  /** Below this rate, looking up all rows costs more than shuffling the absorbed ones. */
  private static final double MIN_ABSORBED_FRACTION = 0.25;

  private final Operator input;
  private final Reducer reducer;
  private final BypassPolicy policy;
  private final MemoryReservation reservation;

  // The reducer keeps its arrays between rounds, so later rounds stop at the first one's groups.
  private long fullByteCount = TARGET_REDUCER_BYTES;
  private int fullGroupCount = Integer.MAX_VALUE;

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

  /** Bypasses one page, or runs one round. */
  private PageSource processPages(PeekingSource pages) {
    Page first = pages.takePage();
    return policy.tryBypass(first.rowCount())
        ? PageSource.of(reducer.convertPage(first))
        : new Round(pages).run(first);
  }

  private void clearReducer() {
    boolean keepBuffers = tryReserveReducer();
    if (!keepBuffers) {
      reservation.release();
      fullByteCount = TARGET_REDUCER_BYTES;
      fullGroupCount = Integer.MAX_VALUE;
    } else if (reducer.getRetainedBytes() > fullByteCount) {
      fullByteCount = reducer.getRetainedBytes();
      fullGroupCount = Math.max(Page.TARGET_ROW_COUNT, reducer.getGroupCount());
    }
    reducer.clear(keepBuffers);
  }

  private boolean tryReserveReducer() {
    long byteCount = reducer.getRetainedBytes();
    return byteCount <= MAX_REDUCER_BYTES && reservation.tryReserveGrowth(byteCount);
  }

  private final class Round {
    private final PeekingSource pages;
    private long inputRowCount;
    private long outputRowCount;
    private boolean isAbsorbing;
    private double minAbsorbedFraction;
    private int sampledRowCount;
    private int sampledRemainderCount;

    Round(PeekingSource pages) {
      this.pages = pages;
    }

    PageSource run(Page first) {
      boolean hasRoom = fillReducer(first);
      while (hasRoom && pages.hasNextPage()) {
        hasRoom = fillReducer(pages.takePage());
      }
      double absorbedFraction = 1 - (double) reducer.getGroupCount() / inputRowCount;
      minAbsorbedFraction = Math.max(MIN_ABSORBED_FRACTION, 0.8 * absorbedFraction);
      isAbsorbing = tryReserveReducer() && !areKeysUnique();
      PageSource whileAbsorbing = () -> isAbsorbing ? pages.nextPage() : null;
      return whileAbsorbing
          .transformPages(this::absorbPage)
          .appendSource(reducer::readRows)
          .transformPages(this::countOutput)
          .runAtEnd(this::finish);
    }

    /** Returns whether the reducer should take another page. */
    private boolean fillReducer(Page page) {
      reducer.addPage(page);
      inputRowCount += page.rowCount();
      return tryReserveReducer()
          && !areKeysUnique()
          && reducer.getGroupCount() < fullGroupCount
          && reducer.getRetainedBytes() <= fullByteCount;
    }

    private boolean areKeysUnique() {
      return inputRowCount >= SAMPLE_ROW_COUNT
          && reducer.getGroupCount() > MAX_SAMPLE_GROUP_FRACTION * inputRowCount;
    }

    private @Nullable Page absorbPage(Page page) {
      Page remainder = reducer.addToExistingGroups(page);
      inputRowCount += page.rowCount();
      sampledRowCount += page.rowCount();
      sampledRemainderCount += remainder == null ? 0 : remainder.rowCount();
      isAbsorbing = tryReserveReducer();
      if (sampledRowCount >= SAMPLE_ROW_COUNT) {
        isAbsorbing &= 1 - (double) sampledRemainderCount / sampledRowCount >= minAbsorbedFraction;
        sampledRowCount = 0;
        sampledRemainderCount = 0;
      }
      return remainder == null ? null : reducer.convertPage(remainder);
    }

    private Page countOutput(Page page) {
      outputRowCount += page.rowCount();
      return page;
    }

    private void finish() {
      policy.recordRound(inputRowCount, outputRowCount);
      clearReducer();
    }
  }
}
