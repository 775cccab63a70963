package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The attempts of one job to create a table in a catalog whose creation requires only a free name,
 * so that a delayed request would undo a later DROP TABLE.
 *
 * <p>An attempt records itself, revokes the others, creates the table under a transit name, checks
 * that it is still needed, and renames it. Whoever drops the transit table has revoked the rename.
 * Without renames the request names the table directly. It cannot be revoked, but fails as long as
 * the name stays occupied.
 *
 * <p>Each attempt whose request may still arrive has an object, which is empty until it is revoked.
 * A second object lasts from the request that names the table until that is known to have had no
 * effect.
 */
public final class CreationAttempts {
  /** The requests by which an attempt is revoked. */
  public interface Names {
    /** Returns only if no table has the name, and tells whether this call has dropped one. */
    boolean dropTransitTable(String transitName);

    /** Keeps later jobs from freeing the table's own name. */
    void reserveName();
  }

  private static final String DIRECT_PREFIX = "direct-";
  private static final String TRANSIT_PREFIX = "_lineal_new_";
  private static final Pattern TRANSIT_NAME = Pattern.compile(TRANSIT_PREFIX + "[0-9a-f]{32}");
  private static final String SENT_PREFIX = "sent-";
  private static final byte REVOKED = 'r';

  private final Store store;
  private final String directoryUri;
  private final Names names;

  public CreationAttempts(Store store, String directoryUri, Names names) {
    this.store = store;
    this.directoryUri = directoryUri;
    this.names = names;
  }

  public static String formatTransitName(UUID attemptId) {
    return TRANSIT_PREFIX + attemptId.toString().replace("-", "");
  }

  public static String formatDirectName(UUID attemptId) {
    return DIRECT_PREFIX + attemptId;
  }

  public static boolean isTransitName(String name) {
    return TRANSIT_NAME.matcher(name).matches();
  }

  public static boolean isDirectName(String name) {
    return name.startsWith(DIRECT_PREFIX);
  }

  /**
   * Returns whether the caller may send the rename. It must then call {@link #endAttempt} if the
   * rename is answered, and may otherwise call {@link #revokeAttempt}.
   *
   * @param creation creates the transit table, with the contract of {@link StagedUpdate#tryCommit}
   * @param isNeeded whether the table is missing and the transaction has no outcome
   */
  public boolean tryPrepareRename(
      String transitName, BooleanSupplier creation, BooleanSupplier isNeeded) {
    beginAttempt(transitName);
    boolean isCreated;
    try {
      isCreated = creation.getAsBoolean();
    } catch (CommitRejectedException e) {
      endAttempt(transitName);
      throw e;
    } catch (CommitBlockedException e) {
      // Only the rename publishes the table, even if a gateway forwards the creation. After a
      // denial, the token may be unable to drop the transit table, whose files must then stay.
      throw e.getCode() == ErrorCode.ACCESS_DENIED ? e : e.copyAsUnapplied();
    }
    if (isCreated && isNeeded.getAsBoolean()) {
      // Before the check, so that either the sender or its revoker deletes the mark again.
      markSent(transitName);
      if (!isRevoked(transitName)) {
        return true;
      }
      markUnapplied(transitName);
    }
    revokeAttempt(transitName);
    return false;
  }

  /**
   * Returns whether the caller may send a direct creation. It must then call {@link #endAttempt} if
   * that is answered.
   */
  public boolean tryPrepareDirectCreation(String directName, BooleanSupplier isNeeded) {
    boolean maySend = false;
    try {
      beginAttempt(directName);
      // An attempt that has deleted its record before the listing has created the table.
      if (isNeeded.getAsBoolean()) {
        markSent(directName);
        maySend = true;
      }
      return maySend;
    } finally {
      if (!maySend) {
        endAttempt(directName);
      }
    }
  }

  /** After the return, no recorded attempt creates the table once a job has dropped it. */
  public void revokeAttempts() {
    revokeOtherAttempts("");
  }

  /**
   * The sender reads its record between its creation and its rename, so one of the two stops it.
   */
  public void revokeAttempt(String transitName) {
    store.putObject(getUri(transitName), List.of(ByteBuffer.wrap(new byte[] {REVOKED})));
    if (names.dropTransitTable(transitName)) {
      markUnapplied(transitName);
    }
  }

  public void markUnapplied(String name) {
    store.deleteObjects(List.of(getUri(SENT_PREFIX + name)));
  }

  /**
   * Returns whether the objects with {@code names} allow that two attempts have created a table. If
   * another engine renames a new table before the job knows of it, the job creates the name again.
   */
  public static boolean mayHaveAppliedTwice(Stream<String> names) {
    return names.filter(name -> name.startsWith(SENT_PREFIX)).count() > 1;
  }

  private void markSent(String name) {
    store.putObject(getUri(SENT_PREFIX + name), List.of());
  }

  public void endAttempt(String name) {
    store.deleteObjects(List.of(getUri(name)));
  }

  private void beginAttempt(String name) {
    var _ = store.putIfAbsent(getUri(name), new byte[0]);
    revokeOtherAttempts(name);
  }

  private void revokeOtherAttempts(String ownName) {
    List<String> otherNames =
        store.listObjects(directoryUri).stream()
            .map(object -> Uris.getFileName(object.uri()))
            .filter(name -> !name.equals(ownName))
            .toList();
    otherNames.stream().filter(CreationAttempts::isTransitName).forEach(this::revokeAttempt);
    if (otherNames.stream().anyMatch(CreationAttempts::isDirectName)) {
      names.reserveName();
    }
  }

  /** Cleanup deletes the records, so a missing one counts as revoked. */
  private boolean isRevoked(String name) {
    byte[] content = store.readObject(getUri(name));
    return content == null || content.length > 0;
  }

  private String getUri(String name) {
    return directoryUri + "/" + name;
  }
}
