package io.lineal.core.table;

import io.lineal.core.plan.Expression;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
 *     them; a null element matches every value of its column
 * @param declarations by column name; a column without an entry has none
 * @param base null if the table did not exist at submit, or if an earlier release made the plan
 * @param warehouse in which the name of a new table was resolved; otherwise null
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
    List<List<Expression.@Nullable Literal>> clearedPartitions,
    Map<String, ColumnDeclaration> declarations,
    @Nullable TableBase base,
    @Nullable String warehouse) {
  public enum WriteMode {
    CREATE,
    APPEND,
    /** Replaces all rows, and keeps the table's definition. */
    OVERWRITE,
    OVERWRITE_PARTITIONS,
    /** Replaces the rows and the definition. */
    REPLACE,
    /**
     * Adds files and removes others. The stage's rows have a column after those of the schema; a
     * row with a value in it is no data, but the key of a file to remove.
     */
    REWRITE;

    /** Returns whether the statement, and not an existing table, gives the definition. */
    public boolean definesTable() {
      return this == CREATE || this == REPLACE;
    }

    public boolean keepsRows() {
      return this == APPEND || this == OVERWRITE_PARTITIONS || this == REWRITE;
    }
  }

  /** A plan that release 0.2.0 stored has no {@code declarations}, and OVERWRITE for REPLACE. */
  public TableTarget {
    if (declarations == null && mode == WriteMode.OVERWRITE) {
      mode = WriteMode.REPLACE;
    }
    declarations = Objects.requireNonNullElse(declarations, Map.of());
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
        List.of(),
        Map.of(),
        null,
        null);
  }

  public TableTarget withBase(@Nullable TableBase newBase) {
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
        clearedPartitions,
        declarations,
        newBase,
        warehouse);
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
        clearedPartitions,
        declarations,
        base,
        warehouse);
  }

  public TableTarget withClearedPartitions(List<List<Expression.@Nullable Literal>> partitions) {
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
        partitions,
        declarations,
        base,
        warehouse);
  }

  public TableTarget withDeclarations(Map<String, ColumnDeclaration> newDeclarations) {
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
        clearedPartitions,
        newDeclarations,
        base,
        warehouse);
  }

  /** Returns the table's URL in its REST catalog, or else its directory. */
  public String getAddress() {
    return Objects.requireNonNullElse(catalogUrl, location);
  }

  public boolean existedAtSubmit() {
    return base != null || baseSnapshotId != null;
  }

  public ColumnDeclaration getDeclaration(String columnName) {
    return declarations.getOrDefault(columnName, ColumnDeclaration.EMPTY);
  }
}
