package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.table.TableCommit;
import java.util.List;

/** What one step of a {@link TransactionOwner} has achieved. */
public sealed interface StepResult {
  record Committed(List<TableCommit> commits) implements StepResult {}

  /** No table is published, or ever will be. */
  record Aborted(ErrorCode code, String message) implements StepResult {}

  /** The transaction needs an operator, or was abandoned by one. */
  record Blocked(String message, List<TableCommit> commits) implements StepResult {}

  /** The only table may have the commit, and repetition has not helped. */
  record Unknown(String message) implements StepResult {}

  /** The step must be repeated. */
  record Interrupted(RuntimeException failure) implements StepResult {}
}
