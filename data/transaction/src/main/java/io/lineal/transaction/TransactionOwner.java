package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Drives one transaction for the leader of its job, and decides which failures end it. Thread-safe:
 * a stop may overtake a commit.
 */
public final class TransactionOwner {
  /** Which other leaders may have worked on the transaction. */
  public enum History {
    /** None: this leader has led the job since its submit. */
    UNINTERRUPTED,
    /** None that still runs, but the log may be a restored one that lacks the transaction. */
    RESUMED,
    /** An earlier leader has logged its start, and may only be paused. */
    INHERITED;

    public static History describeLog(boolean isJobResumed, boolean isCommitInherited) {
      return isCommitInherited ? INHERITED : isJobResumed ? RESUMED : UNINTERRUPTED;
    }
  }

  private static final System.Logger LOGGER = System.getLogger(TransactionOwner.class.getName());

  private final Transaction transaction;
  private final History history;
  private final Predicate<LinealException> hasTimedOut;
  private volatile @Nullable LinealException permanentFailure;

  /** {@code hasTimedOut} is called for each failure whose cause may be brief or permanent. */
  public TransactionOwner(
      TransactionContext context,
      String uri,
      History history,
      Predicate<LinealException> hasTimedOut) {
    this.transaction = new Transaction(context, uri);
    this.history = history;
    this.hasTimedOut = hasTimedOut;
  }

  /** {@code outputDigest} is that of the job's log, and of the record that the factory returns. */
  public StepResult commitTransaction(
      String outputDigest, Supplier<TransactionRecord> recordFactory) {
    return runStep(
        outputDigest,
        () -> {
          if (history == History.UNINTERRUPTED) {
            return transaction.commit(recordFactory.get());
          }
          TransactionRecord record =
              Objects.requireNonNullElseGet(transaction.findRecord(), recordFactory);
          transaction.checkEarlierCommits(record);
          return transaction.commit(record);
        });
  }

  /**
   * Aborts the transaction if it is undecided, and otherwise finishes it.
   *
   * @param revokesSingleTable whether to prefer aborting a decided write to one existing table
   */
  public StepResult stopTransaction(String outputDigest, boolean revokesSingleTable) {
    return runStep(
        outputDigest,
        () -> isAbortedByLog() ? Outcome.ABORTED : finishOrRevoke(revokesSingleTable));
  }

  /** Aborts the transaction unless a table is published, in which case it publishes the others. */
  public StepResult failTransaction(String outputDigest, LinealException cause) {
    permanentFailure = cause;
    return revokeTransaction(outputDigest, cause);
  }

  /** Keeps the steps that still run from sending a commit. */
  public void markEnded() {
    transaction.markEnded();
  }

  private Outcome finishOrRevoke(boolean revokesSingleTable) {
    TransactionRecord record = transaction.findRecord();
    if (record == null || record.hasSeveralTables()) {
      return transaction.resolve();
    }
    if (revokesSingleTable && transaction.isRevocable(record)) {
      return transaction.revoke();
    }
    try {
      return transaction.resolve();
    } catch (TableBusyException _) {
      return transaction.revoke();
    }
  }

  private StepResult runStep(String outputDigest, Supplier<Outcome> step) {
    LinealException cause = permanentFailure;
    if (cause == null) {
      try {
        return describeOutcome(step.get(), outputDigest, null);
      } catch (RuntimeException e) {
        if (!(e instanceof LinealException known) || !isPermanent(known)) {
          return new StepResult.Interrupted(e);
        }
        cause = known;
        permanentFailure = known;
      }
    }
    return revokeTransaction(outputDigest, cause);
  }

  private StepResult revokeTransaction(String outputDigest, LinealException cause) {
    try {
      return describeOutcome(
          isAbortedByLog() ? Outcome.ABORTED : transaction.revoke(), outputDigest, cause);
    } catch (RuntimeException e) {
      if (TransactionErrors.isOutage(e)) {
        return new StepResult.Interrupted(e);
      }
      return ((LinealException) e).getCode() == ErrorCode.TRANSACTION_BLOCKED
          ? new StepResult.Blocked(
              e.getMessage() + ".", markAdopted(transaction.listCommits(), outputDigest))
          : new StepResult.Unknown(String.valueOf(cause.getMessage()));
    }
  }

  private boolean isPermanent(LinealException failure) {
    if (failure.getCode() == ErrorCode.ACCESS_DENIED && transaction.hasUnansweredRequest()) {
      // The revocation would be denied too, so giving up could only report OUTCOME_UNKNOWN.
      return false;
    }
    boolean mayPass =
        failure instanceof CommitBlockedException
            || failure.getCode() == ErrorCode.TABLE_NOT_FOUND
            || (failure instanceof CommitRejectedException
                && failure.getCode() == ErrorCode.ACCESS_DENIED);
    return !TransactionErrors.isOutage(failure) && (!mayPass || hasTimedOut.test(failure));
  }

  /**
   * Returns whether no leader has decided the transaction, and none will once the job's end is
   * logged. That needs no write, so a job can also end while its store is full or unavailable.
   */
  private boolean isAbortedByLog() {
    if (!transaction.tryStopCommit() || history == History.INHERITED) {
      return false;
    }
    if (history == History.RESUMED) {
      return transaction.findRecord() == null;
    }
    try {
      if (transaction.hasStoredRecord()) {
        return transaction.tryAbort();
      }
    } catch (LinealException e) {
      LOGGER.log(System.Logger.Level.WARNING, "Leaving the abort to cleanup: " + e.getMessage());
    }
    return true;
  }

  private StepResult describeOutcome(
      Outcome outcome, String outputDigest, @Nullable LinealException cause) {
    markEnded();
    return switch (outcome.state()) {
      case COMMITTED -> new StepResult.Committed(markAdopted(outcome.commits(), outputDigest));
      case ABORTED ->
          new StepResult.Aborted(
              cause == null || cause.getCode() == ErrorCode.OUTCOME_UNKNOWN
                  ? ErrorCode.COMMIT_CONFLICT
                  : cause.getCode(),
              (cause == null
                      ? "Another process has aborted the job's transaction"
                      : cause.getMessage())
                  + ". "
                  + TableCommit.ABORT_NOTICE);
      case ABANDONED ->
          new StepResult.Blocked(
              "An operator has abandoned the job's transaction.",
              markAdopted(outcome.commits(), outputDigest));
    };
  }

  private List<TableCommit> markAdopted(List<TableCommit> commits, String outputDigest) {
    return commits.isEmpty()
            || Objects.requireNonNull(transaction.findRecord()).outputDigest().equals(outputDigest)
        ? commits
        : commits.stream().map(TableCommit::markAdopted).toList();
  }
}
