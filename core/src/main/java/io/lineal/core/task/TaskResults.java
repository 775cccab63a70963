package io.lineal.core.task;

/**
 * The row count and the order-independent fingerprint of each task of a batch, in task order.
 *
 * @param duplicateSum what the batch contributes to a {@code PlanNode.DuplicateCheck}
 */
public record TaskResults(long[] rowCounts, long[] fingerprints, HashSum duplicateSum) {
  public TaskResults(long[] rowCounts, long[] fingerprints) {
    this(rowCounts, fingerprints, HashSum.ZERO);
  }
}
