package io.lineal.core.file;

import com.fasterxml.jackson.annotation.JsonIgnoreProperties;
import io.lineal.core.expression.Expression;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A Parquet file that a batch wrote.
 *
 * @param checksum the CRC32C of the whole file
 * @param partitionValues one value per partition column of the target
 */
// History has the result files of release 0.3.0 with this field.
@JsonIgnoreProperties("removed_file_key")
public record DataFile(
    String uri,
    long size,
    long rowCount,
    int checksum,
    List<Expression.Literal> partitionValues,
    List<ColumnMetrics> metrics) {
  public DataFile withoutMetrics() {
    return new DataFile(uri, size, rowCount, checksum, partitionValues, List.of());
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
