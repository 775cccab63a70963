package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.transaction.TransactionDirectory.Decision;
import io.lineal.transaction.TransactionDirectory.Handover;
import java.util.function.BooleanSupplier;

/**
 * What one process knows about the table commits that it has sent for a transaction. Thread-safe.
 *
 * <p>A catalog that denies a commit also denies its revocation. The process that wrote the decision
 * can still abort, if each of its commits was rejected and no other process has sent one. Other
 * processes therefore claim the handover object before they send, and this one before it aborts.
 */
final class SentCommits {
  private final TransactionDirectory directory;
  private boolean isDecider;
  private boolean isWithdrawing;
  private volatile boolean isShared;
  private volatile boolean hasEnded;
  private volatile boolean hasUnansweredRequest;

  /** The requests that have applied, or still can. */
  private int possibleCommitCount;

  SentCommits(TransactionDirectory directory) {
    this.directory = directory;
  }

  synchronized void markDecider() {
    isDecider = true;
  }

  void markEnded() {
    hasEnded = true;
  }

  /** Runs a request with the contract of {@link StagedUpdate#tryCommit}. */
  boolean sendCommit(TransactionRecord record, BooleanSupplier request) {
    if (!startRequest() && !isShared) {
      // Cleanup deletes the decision of a withdrawn transaction before its handover object.
      if (directory.claimHandover(Handover.SHARED) != Handover.SHARED
          || (!record.hasSeveralTables() && directory.findDecision() != Decision.COMMIT)) {
        endRejectedRequest();
        directory.writeOutcome(Outcome.ABORTED);
        return false;
      }
      isShared = true;
    }
    if (hasEnded) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "The commit was stopped");
    }
    try {
      if (request.getAsBoolean()) {
        return true;
      }
      endRejectedRequest();
      return false;
    } catch (CommitRejectedException e) {
      endRejectedRequest();
      throw e;
    } catch (CommitBlockedException e) {
      if (!e.mayHaveApplied()) {
        endRejectedRequest();
      }
      throw e;
    } catch (RuntimeException e) {
      if (TransactionErrors.isOutage(e)) {
        hasUnansweredRequest = true;
      }
      throw e;
    }
  }

  boolean hasUnansweredRequest() {
    return hasUnansweredRequest;
  }

  /** Returns whether no commit of any process has applied, and none ever will. */
  boolean tryWithdraw() {
    return startWithdrawal() && directory.claimHandover(Handover.WITHDRAWN) == Handover.WITHDRAWN;
  }

  /** Returns whether the request needs no handover. */
  private synchronized boolean startRequest() {
    possibleCommitCount++;
    return isDecider && !isWithdrawing;
  }

  private synchronized void endRejectedRequest() {
    possibleCommitCount--;
  }

  private synchronized boolean startWithdrawal() {
    isWithdrawing |= isDecider && possibleCommitCount == 0;
    return isWithdrawing;
  }
}
