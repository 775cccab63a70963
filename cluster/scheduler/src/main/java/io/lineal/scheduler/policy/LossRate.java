package io.lineal.scheduler.policy;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Forecasts a cluster's outages: losses of workers, and workers whose segments had to be bypassed.
 * Preemptions come in waves, so the forecast follows the recent period with the highest rate, and a
 * long quiet past does not dilute a new wave.
 */
public final class LossRate {
  /** The rate that promise P5 names: 5% of the workers per 10 minutes. */
  private static final double PRIOR_OUTAGES_PER_WORKER_SECOND = 0.05 / 600;

  /** The prior weighs as much as this much observed time, and a wave is remembered as long. */
  private static final double HORIZON_SECONDS = 3600;

  /**
   * What an interval must expect.
   *
   * @param lostShare the share of the workers that one outage takes
   */
  public record Forecast(double outageCount, double lostShare) {}

  private record Outage(long startMillis, int lossCount) {}

  private final long startMillis;
  private final long reactionMillis;

  /** The most recent outage is first. */
  private final Deque<Outage> outages = new ArrayDeque<>();

  private long totalOutageCount;

  /**
   * Losses within {@code reactionMillis} of the first are one outage, which stalls readers once.
   */
  public LossRate(long startMillis, long reactionMillis) {
    this.startMillis = startMillis;
    this.reactionMillis = reactionMillis;
  }

  public void addLoss(long timeMillis) {
    Outage latest = outages.peekFirst();
    if (latest != null && timeMillis - latest.startMillis() < reactionMillis) {
      outages.removeFirst();
      outages.addFirst(new Outage(latest.startMillis(), latest.lossCount() + 1));
    } else {
      outages.addFirst(new Outage(timeMillis, 1));
      totalOutageCount++;
    }
    while (timeMillis - outages.getLast().startMillis() > 1000 * HORIZON_SECONDS) {
      outages.removeLast();
    }
  }

  /** Returns the most workers that one outage of the last hour took. */
  public int getLargestLossCount(long nowMillis) {
    return outages.stream()
        .filter(outage -> nowMillis - outage.startMillis() <= 1000 * HORIZON_SECONDS)
        .mapToInt(Outage::lossCount)
        .max()
        .orElse(0);
  }

  public boolean isEmpty() {
    return outages.isEmpty();
  }

  /**
   * Forecasts the next {@code seconds}. Each observed period is extended by that interval, so one
   * outage predicts at most one more.
   *
   * @param silentWorkerCount the suspected workers, which count as a current outage
   */
  public Forecast forecastOutages(
      double seconds, long nowMillis, int workerCount, int silentWorkerCount) {
    double clusterSize = Math.max(1, workerCount);
    // A lone worker is usually the process of a standalone run, which no copy would outlive.
    double priorOutageCount = PRIOR_OUTAGES_PER_WORKER_SECOND * (clusterSize - 1) * HORIZON_SECONDS;
    double meanRate =
        (priorOutageCount + (double) totalOutageCount)
            / (HORIZON_SECONDS + (nowMillis - startMillis) / 1000.0);
    Forecast highest = new Forecast(meanRate * seconds, 1 / clusterSize);
    int outageCount = Math.min(1, silentWorkerCount);
    int lossCount = silentWorkerCount;
    if (outageCount > highest.outageCount()) {
      highest = new Forecast(outageCount, lossCount / clusterSize);
    }
    for (Outage outage : outages) {
      outageCount++;
      lossCount += outage.lossCount();
      double ageSeconds = (nowMillis - outage.startMillis()) / 1000.0;
      double expectedCount = outageCount * seconds / (ageSeconds + seconds);
      if (expectedCount > highest.outageCount()) {
        highest = new Forecast(expectedCount, Math.min(1, lossCount / clusterSize / outageCount));
      }
    }
    return highest;
  }
}
