package io.lineal.core.task;

import java.util.List;
import java.util.Objects;

/**
 * The row count and the order-independent fingerprint of each task of a batch, in task order.
 *
 * @param duplicateSum what the batch contributes to a {@code PlanNode.DuplicateCheck}
 * @param malformedCounts one entry per scan whose table tolerates malformed rows
 * @param counts {@link RowCounts#NONE} in a log record of version 4
 */
public record TaskResults(
    long[] rowCounts,
    long[] fingerprints,
    HashSum duplicateSum,
    List<MalformedCounts> malformedCounts,
    RowCounts counts) {
  public TaskResults {
    malformedCounts = Objects.requireNonNullElse(malformedCounts, List.of());
    counts = Objects.requireNonNullElse(counts, RowCounts.NONE);
  }

  public TaskResults(long[] rowCounts, long[] fingerprints, HashSum duplicateSum) {
    this(rowCounts, fingerprints, duplicateSum, List.of(), RowCounts.NONE);
  }

  public TaskResults(long[] rowCounts, long[] fingerprints) {
    this(rowCounts, fingerprints, HashSum.ZERO);
  }

  public TaskResults withMalformedCounts(List<MalformedCounts> newCounts) {
    return new TaskResults(rowCounts, fingerprints, duplicateSum, newCounts, counts);
  }

  public TaskResults withCounts(RowCounts newCounts) {
    return new TaskResults(rowCounts, fingerprints, duplicateSum, malformedCounts, newCounts);
  }
}
