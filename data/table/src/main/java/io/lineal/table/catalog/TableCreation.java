package io.lineal.table.catalog;

import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;

/**
 * The creation of one table by one job. A request that gets no reply can apply at any later time,
 * even after another job has dropped the table, so a catalog may need steps that prevent this.
 */
public interface TableCreation {
  /** One attempt to create the table. */
  interface Attempt {
    /**
     * Lets the catalog refuse {@code table}. Returns it with the UUID that the catalog requires.
     */
    default TableMetadata stageTable(TableMetadata table) {
      return table;
    }

    /** Has the contract of {@link CatalogTable#tryCommit}. */
    boolean tryCommit(TableMetadata table, Predicate<TableMetadata> hasChange);
  }

  /** {@code hasOutcome} returns whether the job's transaction has ended. */
  Attempt startAttempt(BooleanSupplier hasOutcome);

  /** Throws if another job has reserved the name. The table must have been loaded as missing. */
  default void checkUnreserved() {}

  /** Keeps the delayed requests of earlier attempts from creating the table after a drop. */
  default void revokeAttempts() {}

  /** Keeps all requests in flight from creating the table, which was loaded as missing. */
  default void preventCreation() {}

  /**
   * Removes from the catalog what the attempts of an ended job have left.
   *
   * @param jobUris the objects in the job's directories
   * @return whether another attempt than the job's commit may have created a table, or still can
   */
  default boolean cleanAttempts(Set<String> jobUris) {
    return false;
  }
}
