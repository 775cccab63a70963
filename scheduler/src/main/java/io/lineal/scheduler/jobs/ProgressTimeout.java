package io.lineal.scheduler.jobs;

import io.lineal.scheduler.api.LogRecord;
import io.lineal.scheduler.effects.Outbox;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.state.DurableJob;

/**
 * Measures a lower bound of a job's time without progress. Each leader counts from zero, and only
 * the intervals between two reviews at neither of which the job waited for another job.
 *
 * <p>Frequent failovers would restart that count forever, so the log has the number and duration of
 * the consecutive stalled terms. A term is stalled if it leaves no lasting progress: no batch or
 * commit succeeds in it, and no batch of an earlier term advances.
 */
public final class ProgressTimeout {
  /** After this many stalled terms, only lasting progress restarts the timeout. */
  private static final int MAX_STALLED_TERM_COUNT = 5;

  /** Every leader waits for at least the timeout divided by this. */
  private static final int MIN_TIMEOUT_DIVISOR = 10;

  private static final long MAX_LOG_INTERVAL_MILLIS = 10_000;

  /** A longer interval means that the leader was paused, and could not observe progress. */
  private static final long MAX_REVIEW_INTERVAL_MILLIS = 2000;

  private final Outbox outbox;
  private final Timers timers;
  private final DurableJob job;
  private LogRecord.StallMeasured earlierTerms;
  private boolean termStalled;
  private boolean waitedAtLastReview;
  private long intervalStartMillis;
  private long intervalLimitMillis = Long.MAX_VALUE;
  private long stallMillis;
  private long termMillis;

  ProgressTimeout(Outbox outbox, Timers timers, DurableJob job) {
    this.outbox = outbox;
    this.timers = timers;
    this.job = job;
    earlierTerms = job.getStall();
    intervalStartMillis = timers.getNowMillis();
  }

  /** Called for a job of an earlier leader, of which it is unknown whether it waits. */
  void startTerm() {
    termStalled = true;
    waitedAtLastReview = true;
  }

  /** Called for work that is new to this leader, although it may repeat an earlier term's. */
  void restartTimeout() {
    stallMillis = 0;
    intervalStartMillis = timers.getNowMillis();
  }

  /** Ends the sequence of stalled terms. */
  public void recordLastingProgress() {
    if (termStalled) {
      termStalled = false;
      earlierTerms = new LogRecord.StallMeasured(job.getId(), 0, 0);
      if (!job.getStall().equals(earlierTerms)) {
        outbox.emitRecord(earlierTerms);
      }
    }
  }

  /** Leaves the time after {@code timeMillis} to a later review, because it may prove a wait. */
  public void limitInterval(long timeMillis) {
    intervalLimitMillis = timeMillis;
  }

  /** Counts the interval that ends with this review. */
  public void recordReview(boolean waitsForOtherJob) {
    long endMillis = timers.getNowMillis();
    if (!waitsForOtherJob && !waitedAtLastReview) {
      endMillis = Math.clamp(intervalLimitMillis, intervalStartMillis, endMillis);
      long intervalMillis = Math.min(endMillis - intervalStartMillis, MAX_REVIEW_INTERVAL_MILLIS);
      stallMillis += intervalMillis;
      termMillis += intervalMillis;
    }
    waitedAtLastReview = waitsForOtherJob;
    intervalStartMillis = endMillis;
    intervalLimitMillis = Long.MAX_VALUE;
    long totalMillis = earlierTerms.stallMillis() + termMillis;
    if (termStalled
        && totalMillis - job.getStall().stallMillis()
            >= Math.min(getMinTimeoutMillis(), MAX_LOG_INTERVAL_MILLIS)) {
      outbox.emitRecord(
          new LogRecord.StallMeasured(job.getId(), totalMillis, earlierTerms.termCount() + 1));
    }
  }

  public boolean hasExpired() {
    return stallMillis >= getTimeoutMillis() || exceedsTermLimit();
  }

  private boolean exceedsTermLimit() {
    return earlierTerms.termCount() >= MAX_STALLED_TERM_COUNT
        && termMillis >= getMinTimeoutMillis()
        && earlierTerms.stallMillis() + termMillis >= getTimeoutMillis();
  }

  /** Returns the number of terms over which the timeout has expired. */
  public int getCountedTermCount() {
    return exceedsTermLimit() ? earlierTerms.termCount() + 1 : 1;
  }

  private long getTimeoutMillis() {
    return job.getProgressTimeoutSeconds() * 1000L;
  }

  private long getMinTimeoutMillis() {
    return getTimeoutMillis() / MIN_TIMEOUT_DIVISOR;
  }
}
