package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/**
 * A commit cannot proceed, for a cause that may be brief or permanent. The caller repeats the step
 * for a limited time.
 */
public final class CommitBlockedException extends LinealException {
  /** What is known about the copies of the request that the exception covers. */
  public enum Evidence {
    /** None was sent. */
    UNSENT,
    /** Each was rejected, and the table did not have the commit afterwards. */
    UNAPPLIED,
    /** Each was rejected, but the table could not confirm that. */
    REJECTED,
    /** One may have applied, or may still be in flight. */
    NONE
  }

  private final Evidence evidence;

  public CommitBlockedException(ErrorCode code, String message, Evidence evidence) {
    super(code, message);
    this.evidence = evidence;
  }

  public CommitBlockedException(LinealException cause, Evidence evidence) {
    this(cause.getCode(), String.valueOf(cause.getMessage()), evidence);
  }

  /** {@code subject} is a table, version or directory that existed earlier in the job. */
  public static CommitBlockedException createForMissingTable(String subject) {
    return new CommitBlockedException(
        ErrorCode.TABLE_NOT_FOUND,
        "%s no longer exists. Check that the table was not dropped, moved or restored, and that every coordinator has its mount and the permission to read it"
            .formatted(subject),
        Evidence.UNSENT);
  }

  /** Any failed read of a REST catalog can be a gateway's passing reply. */
  public static LinealException translateReadFailure(LinealException failure) {
    return failure.getCode() == ErrorCode.STORE_UNAVAILABLE
        ? failure
        : new CommitBlockedException(failure, Evidence.UNSENT);
  }

  /** Reports the outcome {@link CommitOutcome#UNDECIDED}. */
  public static CommitBlockedException createForUndecidedCommit(String address, Evidence evidence) {
    return new CommitBlockedException(
        ErrorCode.OUTCOME_UNKNOWN,
        "%s was replaced, rolled back or had its history expired, and no longer shows whether the commit applied"
            .formatted(address),
        evidence);
  }

  public Evidence getEvidence() {
    return evidence;
  }

  /** Returns whether the commit is known to have changed nothing. */
  public boolean isUnapplied() {
    return evidence == Evidence.UNSENT || evidence == Evidence.UNAPPLIED;
  }
}
