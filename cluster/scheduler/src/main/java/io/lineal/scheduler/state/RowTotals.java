package io.lineal.scheduler.state;

import io.lineal.core.task.RowCounts;
import io.lineal.core.task.TaskResults;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * The sums of an attempt's {@link RowCounts}. Fingerprints compare a task only with itself, so they
 * miss rows that are lost between two stages in every run.
 */
public final class RowTotals {
  private record Input(int stageId, RowCounts.Kind kind) {}

  /**
   * The bounds differ if two reads of one stage disagree.
   *
   * @param batchCount the batches that have read the input to its end
   */
  private record Total(long minRowCount, long maxRowCount, int batchCount) {
    Total widen(Total other) {
      return new Total(
          Math.min(minRowCount, other.minRowCount), Math.max(maxRowCount, other.maxRowCount), 1);
    }

    Total add(Total other) {
      return new Total(
          minRowCount + other.minRowCount,
          maxRowCount + other.maxRowCount,
          batchCount + other.batchCount);
    }
  }

  private final Map<Input, Total> totals = new HashMap<>();
  private int batchCount;
  private long writtenRowCount;
  private boolean reducesRows;
  private boolean isRecomputed;
  private boolean hasUncountedBatch;

  /**
   * Adds the first accepted execution of some tasks.
   *
   * @param splitStageId for a further part of a skew split, the divided input; otherwise 0. Such a
   *     part reads its partition of the other inputs again
   */
  void addBatch(TaskResults results, int splitStageId) {
    batchCount++;
    hasUncountedBatch |= results.counts().equals(RowCounts.NONE);
    writtenRowCount += results.counts().writtenRowCount();
    recordReduction(results);
    Map<Input, Total> batchTotals = new HashMap<>();
    for (RowCounts.Read read : results.counts().reads()) {
      boolean isRepeated =
          read.kind() == RowCounts.Kind.PARTITIONS
              && splitStageId != 0
              && read.stageId() != splitStageId;
      long rowCount = isRepeated ? 0 : read.rowCount();
      batchTotals.merge(
          new Input(read.stageId(), read.kind()), new Total(rowCount, rowCount, 1), Total::widen);
    }
    batchTotals.forEach(
        (input, total) ->
            totals.merge(
                input, total, input.kind == RowCounts.Kind.BROADCAST ? Total::widen : Total::add));
  }

  void addRecomputedBatch(TaskResults results) {
    isRecomputed = true;
    recordReduction(results);
  }

  private void recordReduction(TaskResults results) {
    reducesRows |= results.counts().writtenRowCount() != Arrays.stream(results.rowCounts()).sum();
  }

  /**
   * Describes an input of which this sealed attempt has received other rows than were written, or
   * returns null. Fewer rows are valid if a batch has stopped reading early.
   *
   * @param producers returns the totals of a stage, or null unless it is sealed
   */
  public @Nullable String findMismatch(IntFunction<@Nullable RowTotals> producers) {
    for (Map.Entry<Input, Total> entry : totals.entrySet()) {
      Input input = entry.getKey();
      Total total = entry.getValue();
      RowTotals producer = producers.apply(input.stageId);
      // The row count of a partial aggregation depends on when it flushes, so a recomputed segment
      // can have another one, and the readers may have used either.
      if (producer == null
          || producer.hasUncountedBatch
          || (producer.reducesRows && producer.isRecomputed)) {
        continue;
      }
      boolean isComplete = input.kind == RowCounts.Kind.BROADCAST || total.batchCount == batchCount;
      long expected = producer.writtenRowCount;
      if (total.maxRowCount > expected || (isComplete && total.minRowCount < expected)) {
        return "%s %d rows, but stage %d has written %d"
            .formatted(
                input.kind == RowCounts.Kind.RESCAN ? "has scanned" : "has received",
                total.maxRowCount > expected ? total.maxRowCount : total.minRowCount,
                input.stageId,
                expected);
      }
    }
    return null;
  }
}
