package io.lineal.core.table;

import io.lineal.core.column.Page;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.expression.Expression;
import io.lineal.core.file.InputFile;
import io.lineal.core.file.SchemaGuesses;
import io.lineal.core.type.Field;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The planner's view of tables. One instance serves one job, and pins each table on first use. */
public interface Catalog {
  /** Estimates for the optimizer; they never decide which rows are read (F24). */
  record ColumnStatistics(
      long uncompressedBytes,
      @Nullable Long distinctCount,
      Expression.@Nullable Literal minimum,
      Expression.@Nullable Literal maximum) {}

  /** A table with its files pinned. */
  interface Table {
    List<Field> getSchema();

    long estimateRowCount();

    ColumnStatistics estimateStatistics(int column);

    /** Starts the requests that {@link #estimateStatistics} needs, beside those of other tables. */
    default void prefetchStatistics() {}

    /**
     * Returns what names the files of a scan for {@code input_file_name()}; null if unsupported.
     */
    default @Nullable Function<InputFile, String> findFileNamer() {
      return null;
    }

    /** Notes that the script refers to a column by name, which shows that a header names it. */
    default void confirmColumnName(int column) {}

    /**
     * Notes that the script omits or replaces {@code column} by name, as in {@code * EXCEPT}. A
     * scan of all other columns would then lose one that is outside a sample.
     */
    default void omitColumn(int column) {}

    /** Notes that the script would have another result if the table had a column {@code name}. */
    default void assumeAbsent(String name) {}

    /** Returns the column names of each schema that the table has had. */
    default List<List<String>> listPastColumnNames() {
      return List.of();
    }

    /** Returns the column names at {@code timeMillis}, or null if the table does not show them. */
    default @Nullable List<String> findColumnNames(long timeMillis) {
      return null;
    }

    default SchemaGuesses getGuesses() {
      return SchemaGuesses.NONE;
    }

    /** Returns whether a scan of all columns can have other rows than a scan of some. */
    default boolean dependsOnReadColumns() {
      return false;
    }

    /** Returns the table's directory, or the paths and globs of its files. */
    default List<String> listLocations() {
      return List.of(planScan(List.of(), null).location());
    }

    /** Omits the files that {@code pruningPredicate}, an expression over the schema, excludes. */
    TableScan planScan(List<Integer> columns, @Nullable Expression pruningPredicate);
  }

  /**
   * Returns the table at a version (null: the current one), or null if no table has the name.
   * Throws if a planned write would change the result, so a caller asks again after each write.
   */
  @Nullable Table findTable(String name, @Nullable TableVersion version);

  /**
   * Returns the names, in lower case, by which the job has read a table that it writes, or one of
   * its versions or metadata tables.
   */
  default Set<String> findAliases(String name) {
    return Set.of();
  }

  /** Returns a name by which {@link #findTable} reads {@code definition}, a PATH[?options]. */
  default String declareTable(String definition) {
    throw new LinealException(
        ErrorCode.SQL_UNSUPPORTED, "The job's catalog cannot read the location " + definition);
  }

  /**
   * Reads the first rows of {@code rangeCount} evenly spaced ranges of a Parquet scan, with the
   * deleted ones. Any columns of the same files give the same rows. A range that cannot be read has
   * none.
   */
  default List<Page> sampleRanges(TableScan scan, int rangeCount, int maxRowCount) {
    return List.of();
  }

  /** Returns null if the catalog has only tables, and no namespaces, views or DDL. */
  default @Nullable Metastore findMetastore() {
    return null;
  }

  /** Throws if an earlier name differs only in letter case and denotes another table. */
  default void checkSpelling(String name) {}

  /** Returns the columns that a write of the table has, but that queries do not see. */
  default Set<String> getExcludedColumns(String name) {
    return Set.of();
  }

  /** Returns what the job has read so far of a table that it writes; null if it is missing. */
  default @Nullable TableBase describeBase(String name) {
    return null;
  }

  /**
   * Describes a write, and changes nothing. Unless {@code mode} defines the table, the result has
   * an existing table's schema, to which the planner casts the query's columns by position.
   */
  TableTarget planWrite(
      String name, TableTarget.WriteMode mode, TableDeclaration declaration, boolean readByJob);

  /** Plans a write that declares at most the names of identity partition columns. */
  default TableTarget planWrite(
      String name,
      TableTarget.WriteMode mode,
      List<Field> querySchema,
      @Nullable List<String> partitionColumns,
      boolean readByJob) {
    List<PartitionField> fields =
        partitionColumns == null
            ? null
            : partitionColumns.stream().map(PartitionField::createIdentity).toList();
    return planWrite(
        name, mode, new TableDeclaration(querySchema, Map.of(), fields, Map.of()), readByJob);
  }
}
