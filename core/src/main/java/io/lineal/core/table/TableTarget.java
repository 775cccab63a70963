package io.lineal.core.table;

import io.lineal.core.plan.Expression;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A table that a job writes. The stage's rows have exactly the columns of {@code schema}.
 *
 * @param fieldIds Iceberg field ids by dotted column path
 * @param partitionColumns the indexes of the identity partition columns
 * @param baseSnapshotId the current snapshot at submit, or null if there was none
 * @param readByJob whether the job also reads the table, so that any change to it is a conflict
 * @param dataLocation the parent of each job's data file directory
 * @param catalogUrl the table in an Iceberg REST catalog, or null if {@code location} is the
 *     catalog
 * @param clearedPartitions partitions that OVERWRITE_PARTITIONS replaces even if it has no row for
 *     them
 */
public record TableTarget(
    String name,
    String location,
    WriteMode mode,
    List<Field> schema,
    Map<String, Integer> fieldIds,
    List<Integer> partitionColumns,
    @Nullable Long baseSnapshotId,
    boolean readByJob,
    String dataLocation,
    @Nullable String catalogUrl,
    List<List<Expression.Literal>> clearedPartitions) {
  public enum WriteMode {
    CREATE,
    APPEND,
    OVERWRITE,
    OVERWRITE_PARTITIONS
  }

  /** Describes a table that is entirely below {@code location}. */
  public TableTarget(
      String name,
      String location,
      WriteMode mode,
      List<Field> schema,
      Map<String, Integer> fieldIds,
      List<Integer> partitionColumns,
      @Nullable Long baseSnapshotId,
      boolean readByJob) {
    this(
        name,
        location,
        mode,
        schema,
        fieldIds,
        partitionColumns,
        baseSnapshotId,
        readByJob,
        location + "/data",
        null,
        List.of());
  }

  public TableTarget withMode(WriteMode newMode, boolean newReadByJob) {
    return new TableTarget(
        name,
        location,
        newMode,
        schema,
        fieldIds,
        partitionColumns,
        baseSnapshotId,
        newReadByJob,
        dataLocation,
        catalogUrl,
        clearedPartitions);
  }

  public TableTarget withClearedPartitions(List<List<Expression.Literal>> partitions) {
    return new TableTarget(
        name,
        location,
        mode,
        schema,
        fieldIds,
        partitionColumns,
        baseSnapshotId,
        readByJob,
        dataLocation,
        catalogUrl,
        partitions);
  }
}
