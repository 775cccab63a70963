package io.lineal.table.catalog;

import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * One table of a {@link CatalogClient}, which may not exist: the authority on its current metadata.
 * The default methods suit a catalog that stores a pointer to that metadata and swaps it
 * atomically.
 */
public interface CatalogTable {
  /** One table's part of {@link #sendTogether}. */
  record Change(CatalogTable table, TableMetadata base, TableMetadata updated) {}

  /** A commit whose preliminary reads have been started. */
  interface StartedCommit {
    /** Like {@link CatalogTable#tryCommit}. {@code executor} runs what may follow the commit. */
    boolean tryCommit(TableMetadata updated, Predicate<TableMetadata> hasChange, Executor executor);
  }

  /**
   * Returns the table's directory, or its URL in the form of {@link
   * io.lineal.core.table.TableUris#getIdentifier}. Logs store it, so it must not change between
   * releases.
   */
  String getAddress();

  /** Returns the address, or null if that is the table's directory. */
  default @Nullable String findCatalogUrl() {
    return getAddress();
  }

  boolean hasCapability(CatalogCapability capability);

  /** Returns the current metadata, or null if the table does not exist. */
  @Nullable TableMetadata loadMetadata();

  default boolean exists() {
    return loadMetadata() != null;
  }

  /** Returns the table's directory, after checking that this catalog can commit to the table. */
  String resolveWriteLocation(@Nullable TableMetadata base);

  /**
   * Replaces {@code base}, which is null for a new table, by {@code updated}. Of all such calls
   * with one base, at most one applies. Returns false if the table lacks the change and the request
   * can no longer apply. After any exception but CommitRejectedException, the outcome is unknown.
   *
   * @param hasChange recognizes the change in {@code updated} and in later versions
   */
  boolean tryCommit(
      @Nullable TableMetadata base, TableMetadata updated, Predicate<TableMetadata> hasChange);

  /** Commits a change that is harmless to repeat, such as an expiry. It may apply despite false. */
  default boolean tryCommit(TableMetadata base, TableMetadata updated) {
    return tryCommit(base, updated, current -> SnapshotChanges.hasChanges(current, base, updated));
  }

  /** Starts the reads of a commit that follows soon. Returns null if that saves no time. */
  default @Nullable StartedCommit startCommit(@Nullable TableMetadata base) {
    return null;
  }

  /** Returns the object whose creation commits the version after {@code base}, if there is one. */
  default @Nullable String findCommitUri(@Nullable TableMetadata base) {
    return null;
  }

  /**
   * Throws STORE_UNSUPPORTED if a commit after {@code current} could overwrite a concurrent one.
   */
  default void verifyAtomicCommit(TableMetadata current) {}

  /** Completes the commit of the current version, whose writer may have failed before its end. */
  default void confirmVersion(TableMetadata current) {}

  /**
   * Implements {@link io.lineal.transaction.TableCatalog#sendTogether} for {@code changes}, the
   * first of which is of this table. Returns false if another is in a different catalog.
   */
  default boolean sendTogether(List<Change> changes) {
    return false;
  }

  /** Sends a commit that a release up to 0.3.0 has logged. Only the table shows its result. */
  default void sendIntent(CommitIntent intent) {
    throw new UnsupportedOperationException("No earlier release could commit to " + getAddress());
  }

  /**
   * Returns the steps by which the job {@code jobId} creates this table.
   *
   * @param current the table that has the name now, if the caller has loaded one
   */
  default TableCreation openCreation(
      Store store, TableTarget target, String jobId, @Nullable TableMetadata current) {
    return _ -> (table, hasChange) -> tryCommit(null, table, hasChange);
  }

  /** Returns the directories in which another job may be creating this missing table. */
  default List<String> listCreationLocations() {
    return List.of(resolveWriteLocation(null));
  }

  /** Returns the table with {@code uuid}, which once had this name, if the catalog can find it. */
  default @Nullable CatalogTable findRenamedTable(String uuid) {
    return null;
  }

  /** Returns whether the catalog shows that a job has dropped a table at this address. */
  default boolean hasRecordedDrop() {
    return false;
  }

  /** Returns whether the table lacks the hint that {@link #updateVersionHint} writes. */
  default boolean lacksVersionHint() {
    return false;
  }

  /** Updates the copy of the current version number that other engines read, if there is one. */
  default void updateVersionHint() {}

  /** Like {@link #updateVersionHint}, but only logs a failure. */
  default void tryUpdateVersionHint() {}

  /** Frees the space of the metadata files before {@code current}, unless the catalog does that. */
  default void expireVersions(TableMetadata current) {}

  /** Deletes what an interrupted commit of the job has left, and returns the number of objects. */
  default int cleanMetadata(String jobId) {
    return 0;
  }
}
