package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.BackgroundRequest;
import io.lineal.transaction.TransactionDirectory.Decision;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One process's handle of a transaction, which publishes all tables of a commit group or none.
 *
 * <ol>
 *   <li>Prepare: write the record, check each update, and commit a PREPARED marker to each table.
 *   <li>Decide: create the decision, COMMIT or ABORT, with put-if-absent.
 *   <li>Publish: commit each update together with a PUBLISHED marker.
 *   <li>Finish: write the outcome, after which later commits remove the markers.
 * </ol>
 *
 * <p>A single table needs no PREPARED marker. Every method may be repeated after an exception, and
 * may run at the same time as any other, in any process. See journal/transactions.md.
 */
public final class Transaction {
  /** How long others wait for a live owner before they publish for it, or read its tables. */
  private static final long OWNER_TIMEOUT_MILLIS = 60_000;

  /** How long other writers wait before they abort the transaction of a live owner. */
  private static final long ABORT_TIMEOUT_MILLIS = 300_000;

  private final TransactionContext context;
  private final TransactionDirectory directory;
  private final OtherMarkers otherMarkers;
  private final SentCommits sentCommits;
  private volatile @Nullable TransactionRecord storedRecord;
  private final String handleId = UUID.randomUUID().toString();
  private volatile boolean hasPassedSkewCheck;
  private volatile boolean mayHaveExports;
  private boolean isDeciding;
  private boolean isStopped;

  public Transaction(TransactionContext context, String uri) {
    this(context, uri, List.of());
  }

  Transaction(TransactionContext context, String uri, List<String> waitingUris) {
    this.context = context;
    this.directory = new TransactionDirectory(context.store(), uri);
    this.otherMarkers =
        new OtherMarkers(context, Stream.concat(waitingUris.stream(), Stream.of(uri)).toList());
    this.sentCommits = new SentCommits(directory);
  }

  /**
   * Runs all steps. If another copy of the job's log has written a record, that one is published
   * instead of {@code proposed}. After a permanent error the caller must call {@link #revoke}.
   */
  public Outcome commit(TransactionRecord proposed) {
    if (storedRecord != null && directory.isDecided()) {
      return resolve();
    }
    List<BackgroundRequest<LoadedTable>> loads =
        proposed.updates().stream()
            .map(TableUpdate::target)
            .map(
                target ->
                    BackgroundRequest.start(
                        target.location(), () -> context.catalog().loadTable(target)))
            .toList();
    if (!proposed.hasSeveralTables() && !loads.getFirst().isDone()) {
      claimRecord(proposed);
    }
    List<LoadedTable> tables = loads.stream().map(BackgroundRequest::awaitResult).toList();
    if (storedRecord == null) {
      try {
        // Most conflicts end here. Only cleanup deletes a record, and only that of one table.
        for (int index = 0; index < tables.size(); index++) {
          tables.get(index).checkConflicts(proposed, proposed.updates().get(index));
        }
      } catch (LinealException e) {
        return resolveIfDecided(e);
      }
    }
    // The record precedes the check of the files; see TransactionDirectory.deleteClosure.
    TransactionRecord record = claimRecord(proposed);
    if (!record.equals(proposed) && directory.isDecided()) {
      return resolve();
    }
    StagedUpdate staged = null;
    try {
      context.catalog().announceExports(context, record);
      Preparer preparer = new Preparer(context.catalog(), directory, otherMarkers, record);
      if (record.hasSeveralTables()) {
        preparer.checkUpdates(tables);
      } else {
        staged = preparer.stageUpdate(record.updates().getFirst(), tables.getFirst());
      }
      checkNotStopped();
      if (staged != null && !tables.getFirst().exists()) {
        // The update may be discarded, and no write may outlast the job.
        staged.awaitFiles();
      }
      checkWriteSkew(record, tables);
      if (!preparer.tryClaimMissingTables(tables)) {
        return commit(proposed);
      }
      if (record.hasSeveralTables()) {
        preparer.markTables(tables);
      }
      context.catalog().prepareDecision(record, directory::isDecided);
    } catch (LinealException e) {
      return resolveIfDecided(e);
    }
    beginDecision();
    if (!directory.tryDecide(Decision.COMMIT)) {
      return followDecision(directory.claimDecision(Decision.COMMIT), false);
    }
    sentCommits.markDecider();
    Publisher publisher = createPublisher(record, false);
    return staged == null ? publisher.publishTables() : publisher.publishStaged(staged);
  }

  /** A transaction with a marker has passed the check, and a wait now could be a deadlock. */
  private void checkWriteSkew(TransactionRecord record, List<LoadedTable> tables) {
    if (!hasPassedSkewCheck
        && tables.stream().allMatch(table -> table.findMarker(record.getId()) == null)) {
      context.catalog().checkWriteSkew(context, record, handleId);
      hasPassedSkewCheck = true;
    }
  }

  /** Aborts the transaction if it is undecided, and otherwise publishes it. */
  public Outcome resolve() {
    return followDecision(abortIfUndecided(), false);
  }

  /** Keeps {@link #commit} from deciding in this process. Returns false if it may have decided. */
  synchronized boolean tryStopCommit() {
    isStopped = true;
    return !isDeciding;
  }

  /** A creation has no table for a REVOKED marker, until another job has created that table. */
  boolean isRevocable(TransactionRecord record) {
    TableTarget target = record.updates().getFirst().target();
    return !record.isNewTable(target) || context.catalog().loadTable(target).exists();
  }

  boolean hasStoredRecord() {
    return storedRecord != null;
  }

  /** Keeps the other threads of this process from sending, so that cleanup may delete an abort. */
  void markEnded() {
    sentCommits.markEnded();
  }

  boolean hasUnansweredRequest() {
    return sentCommits.hasUnansweredRequest();
  }

  /** Returns false if the decision is COMMIT. */
  boolean tryAbort() {
    Decision decision = abortIfUndecided();
    return decision != Decision.COMMIT && !followDecision(decision, false).isCommitted();
  }

  /**
   * Throws if a restore has removed a commit on which the statements of {@code record} may depend.
   */
  void checkEarlierCommits(TransactionRecord record) {
    if (record.index() == 0 || directory.isDecided()) {
      return;
    }
    // Each table is checked against the last transaction that has written it.
    Set<String> checkedAddresses = new HashSet<>();
    for (String uri : record.job().transactionUris().subList(0, record.index()).reversed()) {
      TransactionRecord earlier = new TransactionDirectory(context.store(), uri).findRecord();
      if (earlier == null
          || earlier.updates().stream()
              .map(TableUpdate::target)
              .filter(target -> checkedAddresses.add(target.getAddress()))
              .anyMatch(target -> mayHaveLostCommit(record, earlier.getId(), target))) {
        throw new CommitBlockedException(
            ErrorCode.COMMIT_CONFLICT,
            "A table was restored or replaced, and no longer shows the job's commit in %s, on which its later statements may depend"
                .formatted(uri));
      }
    }
  }

  private boolean mayHaveLostCommit(
      TransactionRecord record, String earlierId, TableTarget target) {
    LoadedTable table = context.catalog().loadTable(target);
    return record.earlierCommits().stream()
        .filter(commit -> commit.isTo(target))
        .anyMatch(commit -> !table.provesCommit(earlierId, commit));
  }

  /**
   * Aborts the transaction unless a table is published, in which case it publishes the others.
   *
   * @throws LinealException TRANSACTION_BLOCKED if neither is possible for several tables
   */
  public Outcome revoke() {
    Decision decision = abortIfUndecided();
    if (decision != Decision.COMMIT) {
      return followDecision(decision, false);
    }
    TransactionRecord record = getRecord();
    // A creation cannot be revoked, so only these objects can show that none was sent.
    if ((record.hasSeveralTables() && !directory.claimStart(false)) || sentCommits.tryWithdraw()) {

      directory.writeOutcome(Outcome.ABORTED);
      createRevoker(record).releaseTables();
      return Outcome.ABORTED;
    }
    try {
      Outcome outcome = createRevoker(record).revokeTables();
      return outcome != null ? outcome : createPublisher(record, false).publishTables();
    } catch (LinealException e) {
      throw translateFailure(record, e);
    }
  }

  /**
   * Ends the transaction of another job, unless its owner is still working on it.
   *
   * @param marker the transaction's marker in a table of the caller
   * @param mayAbort whether the caller stops waiting for a live owner after the abort timeout
   * @throws LinealException TRANSACTION_BLOCKED if only an operator can end the transaction
   */
  public Recovery recover(Marker marker, boolean mayAbort) {
    boolean isPrepared = marker.state() == Marker.State.PREPARED;
    Outcome known = directory.findOutcome();
    mayHaveExports = known != null && known.commits().stream().anyMatch(TableCommit::hasUriAsName);
    // A PREPARED marker of a committed transaction is stale, or its table was restored.
    if (known != null && !(isPrepared && known.isCommitted())) {
      return Recovery.ALREADY_ENDED;
    }
    if (!isPrepared && findRecord() == null) {
      return Recovery.ALREADY_ENDED;
    }
    TransactionRecord record = getRecord();
    boolean isOwnerAlive = context.isOwnerAlive().test(record.job());
    if (known == null && isOwnerAlive) {
      long ageMillis = Math.abs(context.clockMillis().getAsLong() - record.startTimeMillis());
      if (ageMillis < OWNER_TIMEOUT_MILLIS) {
        return Recovery.OWNER_ACTIVE;
      }
      if ((!mayAbort || ageMillis < ABORT_TIMEOUT_MILLIS) && !directory.isDecided()) {
        return Recovery.OWNER_SLOW;
      }
    }
    // The owner may have finished, and exited, since the first read of the outcome.
    boolean isUnfinished = directory.findStoredOutcome() == null;
    if (!isUnfinished && !hasPreparedTable(record)) {
      return Recovery.ENDED;
    }
    try {
      if (!finish().isCommitted() || !isUnfinished) {
        return Recovery.ENDED;
      }
    } catch (LinealException e) {
      // For example, the job has removed a table that it had dropped in this transaction.
      if (directory.findStoredOutcome() == null || hasPreparedTable(record)) {
        throw e;
      }
      return Recovery.ENDED;
    }
    return isOwnerAlive ? Recovery.PUBLISHED_FOR_OWNER : Recovery.RECOVERED;
  }

  /** Returns true if {@link #recover} has found an ended transaction that may have exports. */
  public boolean mayHaveExports() {
    return mayHaveExports;
  }

  private boolean hasPreparedTable(TransactionRecord record) {
    return record.updates().stream()
        .map(update -> context.catalog().loadTable(update.target()).findMarker(record.getId()))
        .anyMatch(marker -> marker != null && marker.state() == Marker.State.PREPARED);
  }

  /** Like {@link #resolve} in the owner's place, but revokes the transaction after a conflict. */
  public Outcome finish() {
    return reportRecovery(resolveOrRevoke());
  }

  private Outcome reportRecovery(Outcome outcome) {
    if (!outcome.commits().isEmpty()) {
      context.recoveryListener().accept(getRecord().getUri());
    }
    return outcome;
  }

  private Outcome resolveOrRevoke() {
    try {
      return resolve();
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.COMMIT_CONFLICT) {
        return revoke();
      }
      TransactionRecord record = storedRecord;
      throw record == null ? e : translateFailure(record, e);
    }
  }

  /** Publishes a blocked transaction, although its job has not seen other writers' commits. */
  public Outcome force() {
    return reportRecovery(followDecision(abortIfUndecided(), true));
  }

  /** Ends a blocked transaction without its unpublished tables. */
  public Outcome abandon() {
    Decision decision = abortIfUndecided();
    return reportRecovery(
        decision == Decision.COMMIT
            ? createRevoker(getRecord()).abandonTables()
            : followDecision(decision, false));
  }

  /** Returns the commits that the readable tables of an unfinished transaction have. */
  public List<TableCommit> listCommits() {
    TransactionRecord record = storedRecord;
    return record == null ? List.of() : createRevoker(record).listCommits();
  }

  public @Nullable TransactionRecord findRecord() {
    if (storedRecord == null) {
      TransactionRecord record = directory.findRecord();
      if (record != null) {
        storedRecord = record;
      }
    }
    return storedRecord;
  }

  private synchronized void checkNotStopped() {
    if (isStopped) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "The commit was stopped");
    }
  }

  private synchronized void beginDecision() {
    checkNotStopped();
    isDeciding = true;
  }

  private TransactionRecord getRecord() {
    return Objects.requireNonNullElseGet(findRecord(), directory::getRecord);
  }

  /** A table that another process has published for this transaction looks like a conflict. */
  private Outcome resolveIfDecided(LinealException failure) {
    if (TransactionErrors.isOutage(failure) || !directory.isDecided()) {
      throw failure;
    }
    return resolve();
  }

  /** Reads first, because a full store refuses even a write that would change nothing. */
  private Decision abortIfUndecided() {
    return Objects.requireNonNullElseGet(
        directory.findDecision(), () -> directory.claimDecision(Decision.ABORT));
  }

  private Outcome followDecision(Decision decision, boolean isForced) {
    if (decision == Decision.COMMIT) {
      return createPublisher(getRecord(), isForced).publishTables();
    }
    TransactionRecord record = findRecord();
    if (record != null) {
      createRevoker(record).releaseTables();
    }
    return Outcome.ABORTED;
  }

  private static LinealException translateFailure(
      TransactionRecord record, LinealException failure) {
    return TransactionErrors.isOutage(failure) || !record.hasSeveralTables()
        ? failure
        : TransactionErrors.createBlockedError(record, failure);
  }

  private Publisher createPublisher(TransactionRecord record, boolean isForced) {
    return new Publisher(context.catalog(), directory, otherMarkers, sentCommits, record, isForced);
  }

  private Revoker createRevoker(TransactionRecord record) {
    return new Revoker(context.catalog(), directory, record);
  }

  private TransactionRecord claimRecord(TransactionRecord proposed) {
    TransactionRecord record =
        Objects.requireNonNullElseGet(storedRecord, () -> directory.claimRecord(proposed));
    storedRecord = record;
    return record;
  }
}
