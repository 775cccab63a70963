package io.lineal.scheduler.jobs;

import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.HashMap;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * The time for which the batches of one stage attempt wait for their shuffle input. On a large
 * cluster it follows from the number of sources, or from a repair, and not from a batch's size. A
 * small batch that waits as long as the others therefore shows nothing about its worker. See
 * journal/mass-loss.md.
 */
final class InputWaits {
  private final Map<Execution, Long> waitMillis = new WeakHashMap<>();
  private final Map<RegisteredWorker, Long> longestMillis = new HashMap<>();
  private long sumOfLongestMillis;

  /** Records that a running execution has made no step at {@code ageMillis}. */
  void recordWait(Execution execution, long ageMillis) {
    waitMillis.put(execution, ageMillis);
  }

  void recordAcceptance(Execution execution) {
    long previousMillis = longestMillis.getOrDefault(execution.getWorker(), 0L);
    long millis = Math.max(previousMillis, waitMillis.getOrDefault(execution, 0L));
    longestMillis.put(execution.getWorker(), millis);
    sumOfLongestMillis += millis - previousMillis;
  }

  /** Returns the part of an execution's wait that the mean worker has had too. */
  long getCommonMillis(Execution execution) {
    return Math.min(waitMillis.getOrDefault(execution, 0L), getTypicalMillis());
  }

  long getTypicalMillis() {
    return sumOfLongestMillis / Math.max(1, longestMillis.size());
  }
}
