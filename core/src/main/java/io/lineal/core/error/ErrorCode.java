package io.lineal.core.error;

/** Stable error codes. The category decides whether a task is retried and the exit code. */
public enum ErrorCode {
  INVALID_ARGUMENT(Category.USAGE),
  SQL_SYNTAX(Category.USAGE),
  SQL_INVALID(Category.USAGE),
  SQL_UNSUPPORTED(Category.USAGE),
  TABLE_NOT_FOUND(Category.USAGE),
  TABLE_UNSUPPORTED(Category.USAGE),
  STORE_UNSUPPORTED(Category.USAGE),
  ACCESS_DENIED(Category.USAGE),
  JOB_NOT_FOUND(Category.USAGE),
  RESULT_UNAVAILABLE(Category.USAGE),

  ARITHMETIC_OVERFLOW(Category.DATA),
  DIVIDE_BY_ZERO(Category.DATA),
  INVALID_CAST(Category.DATA),
  INVALID_FUNCTION_ARGUMENT(Category.DATA),
  SUBQUERY_MULTIPLE_ROWS(Category.DATA),
  MERGE_CARDINALITY_VIOLATION(Category.DATA),
  USER_FUNCTION_FAILED(Category.DATA),
  CORRUPT_INPUT(Category.DATA),
  INPUT_CHANGED(Category.DATA),

  CONSUMER_ALREADY_COMMITTED(Category.JOB),
  ROLLBACK_LIMIT_EXCEEDED(Category.JOB),
  ROW_COUNT_MISMATCH(Category.JOB),
  UNEQUAL_DUPLICATES(Category.JOB),
  COMMIT_CONFLICT(Category.JOB),
  TRANSACTION_RECOVERED(Category.JOB),
  TRANSACTION_BLOCKED(Category.JOB),
  TASK_RETRY_LIMIT_EXCEEDED(Category.JOB),
  NO_PROGRESS(Category.JOB),
  TIME_LIMIT_EXCEEDED(Category.JOB),
  CANCELLED(Category.JOB),

  TOO_MANY_JOBS(Category.TRANSIENT),
  NOT_LEADER(Category.TRANSIENT),
  COORDINATOR_UNAVAILABLE(Category.TRANSIENT),
  OUTCOME_UNKNOWN(Category.TRANSIENT),
  STORE_UNAVAILABLE(Category.TRANSIENT),
  SEGMENT_UNAVAILABLE(Category.TRANSIENT),
  DISK_FULL(Category.TRANSIENT),
  DISK_FAILED(Category.TRANSIENT),
  OUT_OF_MEMORY(Category.TRANSIENT),
  INTERNAL(Category.TRANSIENT);

  /** Only a TRANSIENT failure of a batch is retried. */
  public enum Category {
    USAGE,
    DATA,
    JOB,
    TRANSIENT
  }

  private final Category category;

  ErrorCode(Category category) {
    this.category = category;
  }

  public Category getCategory() {
    return category;
  }
}
