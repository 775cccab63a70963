package io.lineal.core.table;

import io.lineal.core.plan.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file that a batch wrote.
 *
 * @param checksum the CRC32C of the whole file
 * @param partitionValues one value per partition column of the target
 * @param removedFileKey null except in the result of {@link #createRemoval}
 */
public record DataFile(
    String uri,
    long size,
    long rowCount,
    int checksum,
    List<Expression.Literal> partitionValues,
    List<ColumnMetrics> metrics,
    @Nullable Long removedFileKey) {

  public DataFile(
      String uri,
      long size,
      long rowCount,
      int checksum,
      List<Expression.Literal> partitionValues,
      List<ColumnMetrics> metrics) {
    this(uri, size, rowCount, checksum, partitionValues, metrics, null);
  }

  /** Returns the entry by which a batch removes the file with a {@link RowAddresses#FILE_KEY}. */
  public static DataFile createRemoval(long fileKey) {
    return new DataFile("", 0, 0, 0, List.of(), List.of(), fileKey);
  }

  public boolean isRemoval() {
    return removedFileKey != null;
  }

  /** Statistics of a top-level column; a bound is null if unknown. */
  public record ColumnMetrics(
      int column,
      long size,
      long nullCount,
      long nanCount,
      Expression.@Nullable Literal lowerBound,
      Expression.@Nullable Literal upperBound) {}
}
