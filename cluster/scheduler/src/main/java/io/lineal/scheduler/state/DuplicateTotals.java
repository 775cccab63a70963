package io.lineal.scheduler.state;

import io.lineal.core.task.DuplicateSample;
import io.lineal.core.task.HashSum;
import io.lineal.core.task.TaskResults;
import java.util.HashMap;
import java.util.Map;

/**
 * What the batches of one attempt have reported for a {@code PlanNode.DuplicateCheck}. Samples can
 * show an unequal pair early; the sum shows every one, at the last batch.
 */
final class DuplicateTotals {
  /** The hashes of the sampled pairs whose other row has not been reported, by key. */
  private Map<Long, Long> unmatchedHashes = new HashMap<>();

  private HashSum sum = HashSum.ZERO;
  private boolean hasUnequalPair;

  /** Takes the first accepted execution of each task. */
  void addBatch(TaskResults results, boolean isLast) {
    for (DuplicateSample sample : results.duplicateSamples()) {
      Long otherHash = unmatchedHashes.remove(sample.pairKey());
      if (otherHash == null) {
        unmatchedHashes.put(sample.pairKey(), sample.hash());
      } else {
        hasUnequalPair |= otherHash != sample.hash();
      }
    }
    sum = sum.add(results.duplicateSum());
    if (isLast) {
      hasUnequalPair |= !sum.equals(HashSum.ZERO);
      unmatchedHashes = Map.of();
    }
  }

  boolean hasUnequalPair() {
    return hasUnequalPair;
  }
}
