package io.lineal.core.task;

import java.util.List;

/**
 * The rows that one batch has passed to its sink, and those that it has received from other stages.
 * Their sums over all batches must agree before a commit.
 *
 * @param reads omits an input that was not read to its end, as below a LIMIT
 */
public record RowCounts(long writtenRowCount, List<Read> reads) {
  public static final RowCounts NONE = new RowCounts(-1, List.of());

  /** How the rows of a {@link Read} relate to those that its stage wrote. */
  public enum Kind {
    /** They are the batch's partitions. */
    PARTITIONS,
    /** They are all rows. */
    BROADCAST,
    /** A second scan of the batch's part of a table has repeated them. */
    RESCAN
  }

  public record Read(int stageId, Kind kind, long rowCount) {}
}
