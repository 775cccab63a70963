package io.lineal.transaction;

import io.lineal.core.table.TableCommit;
import org.jspecify.annotations.Nullable;

/**
 * The state of one transaction in one table. It is a table property, so it changes atomically with
 * the rows, and survives the expiry of snapshots.
 *
 * @param uri the transaction's directory
 * @param tableUuid identifies a marker that was copied to another table with all properties
 * @param keyDigest see {@link JobIdentity}
 * @param wholeJob whether the job has no other table commit, so that nothing is left to finish
 * @param commit null unless {@code state} is PUBLISHED
 */
public record Marker(
    String transactionId,
    State state,
    String uri,
    @Nullable String tableUuid,
    @Nullable String keyDigest,
    boolean wholeJob,
    @Nullable TableCommit commit) {
  public enum State {
    /** No other transaction may commit to the table. */
    PREPARED,
    PUBLISHED,
    /** The table lacks the update, and no request that was sent before can apply it. */
    REVOKED
  }
}
