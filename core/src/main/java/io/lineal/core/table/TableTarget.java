package io.lineal.core.table;

import io.lineal.core.Migration;
import io.lineal.core.expression.Expression;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A table that a job writes. The stage's rows have the columns of the schema, then the file key of
 * a REWRITE, and then the value of each partition field that is not a {@linkplain
 * PartitionField#isColumn column}.
 *
 * @param baseSnapshotId the latest snapshot of the branch at submit, or null if there was none
 * @param base null if the table did not exist at submit, or if an earlier release made the plan
 * @param readByJob whether the job also reads the table, so that any change to it is a conflict
 * @param clearedPartitions partitions that OVERWRITE_PARTITIONS replaces even if it has no row for
 *     them; a null element matches every value of its partition field
 * @param change what ALTER and DROP statements add to the commit; null if there are none
 */
@Migration(LegacyTargetDeserializer.class)
public record TableTarget(
    String name,
    WriteMode mode,
    TableUris uris,
    TableLayout layout,
    @Nullable Long baseSnapshotId,
    @Nullable TableBase base,
    boolean readByJob,
    List<List<Expression.@Nullable Literal>> clearedPartitions,
    @Nullable DefinitionChange change,
    BranchWrite branch) {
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
    REWRITE,
    /**
     * Replaces the files of the scan that has {@link TableScan#listTaskStarts task starts}, and
     * changes no row.
     */
    COMPACT,
    /** Changes only the definition. The stage has no rows, and the layout is not the table's. */
    ALTER;

    /** Returns whether the statement, and not an existing table, gives the definition. */
    public boolean definesTable() {
      return this == CREATE || this == REPLACE;
    }

    public boolean keepsRows() {
      return !definesTable() && this != OVERWRITE;
    }
  }

  /** The targets of releases up to 0.3.0 have no branch. */
  public TableTarget {
    branch = Objects.requireNonNullElse(branch, BranchWrite.MAIN);
  }

  /** Describes a write to the main branch. */
  public TableTarget(
      String name,
      WriteMode mode,
      TableUris uris,
      TableLayout layout,
      @Nullable Long baseSnapshotId,
      @Nullable TableBase base,
      boolean readByJob,
      List<List<Expression.@Nullable Literal>> clearedPartitions,
      @Nullable DefinitionChange change) {
    this(
        name,
        mode,
        uris,
        layout,
        baseSnapshotId,
        base,
        readByJob,
        clearedPartitions,
        change,
        BranchWrite.MAIN);
  }

  /** Describes a new table that is entirely below {@code location}. */
  public TableTarget(String name, WriteMode mode, String location, TableLayout layout) {
    this(
        name,
        mode,
        new TableUris(location, location + "/data", null, null),
        layout,
        null,
        null,
        false,
        List.of(),
        null);
  }

  public TableTarget withBase(@Nullable TableBase newBase) {
    return new TableTarget(
        name,
        mode,
        uris,
        layout,
        baseSnapshotId,
        newBase,
        readByJob,
        clearedPartitions,
        change,
        branch);
  }

  public TableTarget withMode(WriteMode newMode, boolean newReadByJob) {
    return new TableTarget(
        name,
        newMode,
        uris,
        layout,
        baseSnapshotId,
        base,
        newReadByJob,
        clearedPartitions,
        change,
        branch);
  }

  public TableTarget withClearedPartitions(List<List<Expression.@Nullable Literal>> partitions) {
    return new TableTarget(
        name, mode, uris, layout, baseSnapshotId, base, readByJob, partitions, change, branch);
  }

  public TableTarget withChange(DefinitionChange newChange) {
    return new TableTarget(
        name,
        mode,
        uris,
        layout,
        baseSnapshotId,
        base,
        readByJob,
        clearedPartitions,
        newChange,
        branch);
  }

  public TableTarget withLayout(TableLayout newLayout) {
    return new TableTarget(
        name,
        mode,
        uris,
        newLayout,
        baseSnapshotId,
        base,
        readByJob,
        clearedPartitions,
        change,
        branch);
  }

  public TableTarget withBranch(BranchWrite newBranch) {
    return new TableTarget(
        name,
        mode,
        uris,
        layout,
        baseSnapshotId,
        base,
        readByJob,
        clearedPartitions,
        change,
        newBranch);
  }

  public boolean hasOperations() {
    return change != null && change.hasOperations();
  }

  public String location() {
    return uris.location();
  }

  public String dataLocation() {
    return uris.dataLocation();
  }

  public @Nullable String catalogUrl() {
    return uris.catalogUrl();
  }

  public @Nullable String warehouse() {
    return uris.warehouse();
  }

  public List<Field> schema() {
    return layout.schema();
  }

  public Map<String, Integer> fieldIds() {
    return layout.fieldIds();
  }

  /** Returns the table's URL in its catalog service, or else its directory. */
  public String getAddress() {
    return Objects.requireNonNullElse(catalogUrl(), location());
  }

  public boolean existedAtSubmit() {
    return base != null || baseSnapshotId != null;
  }

  public ColumnDeclaration getDeclaration(String columnName) {
    return layout.declarations().getOrDefault(columnName, ColumnDeclaration.EMPTY);
  }
}
