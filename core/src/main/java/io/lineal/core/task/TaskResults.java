package io.lineal.core.task;

import java.util.List;
import java.util.Objects;

/**
 * The row count and the order-independent fingerprint of each task of a batch, in task order.
 *
 * @param duplicateSum what the batch contributes to a {@code PlanNode.DuplicateCheck}
 * @param malformedCounts one entry per scan whose table tolerates malformed rows
 * @param counts {@link RowCounts#NONE} in a log record of version 4
 * @param duplicateSamples some of the terms of {@code duplicateSum}
 */
public record TaskResults(
    long[] rowCounts,
    long[] fingerprints,
    HashSum duplicateSum,
    List<MalformedCounts> malformedCounts,
    RowCounts counts,
    List<DuplicateSample> duplicateSamples) {
  public TaskResults {
    malformedCounts = Objects.requireNonNullElse(malformedCounts, List.of());
    counts = Objects.requireNonNullElse(counts, RowCounts.NONE);
    duplicateSamples = Objects.requireNonNullElse(duplicateSamples, List.of());
  }

  public TaskResults(long[] rowCounts, long[] fingerprints, HashSum duplicateSum) {
    this(rowCounts, fingerprints, duplicateSum, List.of(), RowCounts.NONE, List.of());
  }

  public TaskResults(long[] rowCounts, long[] fingerprints) {
    this(rowCounts, fingerprints, HashSum.ZERO);
  }

  public TaskResults withMalformedCounts(List<MalformedCounts> newCounts) {
    return new TaskResults(
        rowCounts, fingerprints, duplicateSum, newCounts, counts, duplicateSamples);
  }

  public TaskResults withCounts(RowCounts newCounts) {
    return new TaskResults(
        rowCounts, fingerprints, duplicateSum, malformedCounts, newCounts, duplicateSamples);
  }

  public TaskResults withDuplicateSamples(List<DuplicateSample> samples) {
    return new TaskResults(rowCounts, fingerprints, duplicateSum, malformedCounts, counts, samples);
  }
}
