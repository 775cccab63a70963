package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableTarget;

/** The errors of the protocol. */
public final class TransactionErrors {
  /** The lost races after which a step returns to its caller, which may repeat it. */
  static final int MAX_ATTEMPT_COUNT = 20;

  private TransactionErrors() {}

  /** Returns whether repeating the step is the only remedy. */
  public static boolean isOutage(RuntimeException failure) {
    return !(failure instanceof LinealException known)
        || (known.getCode().getCategory() == ErrorCode.Category.TRANSIENT
            && known.getCode() != ErrorCode.OUTCOME_UNKNOWN);
  }

  static LinealException createContentionError(TableTarget target) {
    return new LinealException(
        ErrorCode.STORE_UNAVAILABLE,
        "Other writers kept committing first to table " + target.name());
  }

  public static LinealException createConflictError(TableTarget target, String cause) {
    return new LinealException(
        ErrorCode.COMMIT_CONFLICT, "Cannot commit to table %s: %s".formatted(target.name(), cause));
  }

  static LinealException createBlockedError(TransactionRecord record, LinealException cause) {
    return new LinealException(
        ErrorCode.TRANSACTION_BLOCKED,
        "Transaction %s on the tables %s is decided and cannot be completed. %s. Its files are kept, and other jobs on these tables are refused. Remove that cause, or resolve it with `lineal transaction force` or `lineal transaction abandon`"
            .formatted(record.getId(), record.listTableNames(), cause.getMessage()),
        cause);
  }

  static LinealException createMissingRecordError(String directoryUri) {
    return new LinealException(
        ErrorCode.TRANSACTION_BLOCKED,
        "The record of an unfinished transaction is missing from %s, so some of its tables may be published. Restore or mount that directory, or release each table with `lineal transaction abandon`"
            .formatted(directoryUri));
  }
}
