package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;

/**
 * A commit cannot proceed, for a cause that may be brief or permanent. The caller repeats the step
 * for a limited time.
 */
public final class CommitBlockedException extends LinealException {
  private final boolean mayHaveApplied;

  public CommitBlockedException(ErrorCode code, String message) {
    this(code, message, true);
  }

  private CommitBlockedException(ErrorCode code, String message, boolean mayHaveApplied) {
    super(code, message);
    this.mayHaveApplied = mayHaveApplied;
  }

  @Override
  public boolean provesState(ErrorCode expectedCode) {
    return false;
  }

  /** Returns this failure for an attempt that has sent nothing that could publish the table. */
  CommitBlockedException copyAsUnapplied() {
    return new CommitBlockedException(getCode(), String.valueOf(getMessage()), false);
  }

  boolean mayHaveApplied() {
    return mayHaveApplied;
  }

  /** {@code subject} is a table, version or directory that existed earlier in the job. */
  public static CommitBlockedException createForMissingTable(String subject) {
    return new CommitBlockedException(
        ErrorCode.TABLE_NOT_FOUND,
        "%s no longer exists. Check that the table was not dropped, moved or restored, and that every coordinator has its mount and the permission to read it"
            .formatted(subject));
  }

  /** Any failed request to a catalog service can be a gateway's passing reply. */
  public static LinealException translateReadFailure(LinealException failure) {
    return failure.getCode() == ErrorCode.STORE_UNAVAILABLE
        ? failure
        : new CommitBlockedException(failure.getCode(), String.valueOf(failure.getMessage()));
  }
}
