package io.lineal.transaction;

import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableUpdate;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One version of a table. A commit applies only while this version is the current one. */
public interface LoadedTable {
  boolean exists();

  @Nullable String findUuid();

  /** Returns whether the catalog can give the table another name, and its name to another table. */
  boolean isRenamable();

  List<Marker> listMarkers();

  default @Nullable Marker findMarker(String transactionId) {
    return listMarkers().stream()
        .filter(marker -> marker.transactionId().equals(transactionId))
        .findFirst()
        .orElse(null);
  }

  /** Returns the transaction's commit if this version shows it, after making that durable. */
  @Nullable TableCommit findCommit(String transactionId);

  /** Returns whether the table that got {@code commit} has been dropped or renamed since. */
  default boolean isRemovedAfter(TableCommit commit) {
    return false;
  }

  /** Returns whether a restore has removed {@code commit}, which the table once had. */
  boolean hasLostCommit(TableCommit commit);

  /**
   * Returns whether this version proves that it follows {@code commit}, of a job with several
   * commits. A snapshot that a restore has removed can otherwise look like an expired one.
   *
   * @param transactionId the job's last transaction on this table
   */
  default boolean provesCommit(String transactionId, TableCommit commit) {
    return !hasLostCommit(commit);
  }

  /** Throws COMMIT_CONFLICT unless {@code update} can follow this version. Writes nothing. */
  void checkConflicts(TransactionRecord record, TableUpdate update);

  /**
   * Throws COMMIT_CONFLICT if a commit of this version has closed a cycle through {@code record}
   * since {@link TableCatalog#checkWriteSkew}. Never waits for another transaction.
   */
  default void recheckWriteSkew(TransactionRecord record) {}

  /** Starts the reads of the next {@link #stageUpdate}. */
  default void prefetchFiles(TransactionRecord record, TableUpdate update) {}

  /**
   * Checks that the files of {@code update} exist, and derives the next version without publishing
   * it. That version has {@code otherMarkers} and the PUBLISHED marker of {@code record}.
   *
   * @param isForced whether to ignore that rows which the job has read have changed
   */
  StagedUpdate stageUpdate(
      TransactionRecord record, TableUpdate update, List<Marker> otherMarkers, boolean isForced);

  /**
   * Like {@link #stageUpdate}, after {@code previous} has lost a race. Reuses its work, so that a
   * large update has as good a chance as a small one.
   *
   * @param previous has checked its files after the transaction's decision
   */
  default StagedUpdate restageUpdate(
      TransactionRecord record,
      TableUpdate update,
      List<Marker> otherMarkers,
      boolean isForced,
      StagedUpdate previous) {
    return stageUpdate(record, update, otherMarkers, isForced);
  }

  /**
   * Returns the markers that {@link #stageUpdate} has left for unfinished creations of the table.
   */
  default List<Marker> listCreationMarkers() {
    return List.of();
  }

  default void deleteCreationMarker(TransactionRecord record) {}

  /**
   * Keeps the transaction's delayed requests from creating the table after a job has dropped it.
   */
  default void revokeCreations(TransactionRecord record) {}

  /** Keeps the transaction's requests in flight from creating the table, where that is possible. */
  default void preventCreation(TransactionRecord record) {
    revokeCreations(record);
  }

  /** Like {@link StagedUpdate#tryCommit}, for a version that differs only in its markers. */
  boolean tryCommitMarkers(List<Marker> markers);
}
