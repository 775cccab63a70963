package io.lineal.transaction;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The objects of one transaction. They are beside its first table, not in the job's log, and every
 * copy of that log derives the same directory.
 */
public final class TransactionDirectory {
  enum Decision {
    COMMIT,
    ABORT,
    /** An ABORT of a transaction that has not started. It lasts while cleanup deletes its files. */
    CLOSE
  }

  /**
   * Whether other processes than the one that decided may send commits; see {@link SentCommits}.
   */
  enum Handover {
    SHARED,
    WITHDRAWN
  }

  private final Store store;
  private final String uri;

  public TransactionDirectory(Store store, String uri) {
    this.store = store;
    this.uri = uri;
  }

  public @Nullable TransactionRecord findRecord() {
    return readObject("record", TransactionRecord.class);
  }

  public TransactionRecord getRecord() {
    TransactionRecord record = findRecord();
    if (record == null) {
      throw TransactionErrors.createMissingRecordError(uri);
    }
    return record;
  }

  public boolean hasRecord() {
    return store.findObject(getObjectUri("record")) != null;
  }

  /** Returns null while the transaction is undecided, or is decided and unfinished. */
  public @Nullable Outcome findOutcome() {
    Outcome outcome = findStoredOutcome();
    if (outcome != null) {
      return outcome;
    }
    Decision decision = findDecision();
    return decision == null || decision == Decision.COMMIT ? null : Outcome.ABORTED;
  }

  public String getOutcomeUri() {
    return getObjectUri("outcome");
  }

  public boolean isDecided() {
    return findDecision() != null;
  }

  /** By the store's clock. A listing can be more precise than the header of one object. */
  public OptionalLong findDecisionTimeMillis() {
    return store.listDirectory(uri).objects().stream()
        .filter(object -> object.uri().equals(getObjectUri("decision")))
        .mapToLong(Store.ObjectInfo::modifiedTimeMillis)
        .findFirst();
  }

  /** Prevents the commit while the files are deleted. Returns false if it is too late. */
  public boolean tryClose() {
    return Objects.requireNonNullElseGet(findDecision(), () -> claimDecision(Decision.CLOSE))
        != Decision.COMMIT;
  }

  /**
   * Undoes {@link #tryClose} after the deletion, so that a failed job leaves no file. A process
   * that writes a record later checks the files afterwards, and finds that they are missing.
   */
  public void deleteClosure() {
    if (findDecision() == Decision.CLOSE && !hasRecord()) {
      store.deleteObjects(List.of(getObjectUri("decision")));
    }
  }

  /**
   * Deletes an aborted transaction that no paused leader can resume. One with several tables stays,
   * because a marker that leads to no record blocks its table. So does one that another process may
   * still be publishing.
   */
  public void deleteIfAborted() {
    if (Outcome.ABORTED.equals(findOutcome())) {
      TransactionRecord record = findRecord();
      if ((record == null || !record.hasSeveralTables())
          && (findDecision() != Decision.COMMIT
              || claimHandover(Handover.WITHDRAWN) == Handover.WITHDRAWN)) {
        listProbeUris().forEach(probeUri -> store.deleteObjects(List.of(probeUri)));
        for (String name : List.of("record", "decision", "handover", "outcome")) {
          store.deleteObjects(List.of(getObjectUri(name)));
        }
      }
    }
  }

  /**
   * Removes the scans' predicates, which have the script's literals, once the transaction has
   * ended. If a restored table has it published again, it counts as having read all rows.
   */
  public void redactRecord() {
    Store.ObjectInfo object = store.findObject(getObjectUri("record"));
    TransactionRecord record = object == null ? null : findRecord();
    Outcome outcome = record == null ? null : findOutcome();
    // Any other aborted record is being deleted, and must not reappear without its decision.
    if (object == null
        || record == null
        || outcome == null
        || !(outcome.isCommitted() || record.hasSeveralTables())) {
      return;
    }
    TransactionRecord redacted = record.removePredicates();
    // The end of a job that was submitted for redaction, and a request, can redact it at once.
    if (!store.putIfVersion(object.uri(), object.version(), TransactionCodec.encodeValue(redacted))
        && hasPredicates()) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE, object.uri() + " has changed during its redaction");
    }
  }

  private boolean hasPredicates() {
    TransactionRecord record = findRecord();
    return record != null
        && record.inputs().stream().anyMatch(scan -> scan.pruningPredicate() != null);
  }

  /**
   * Returns the first record that any copy of the job's log has written.
   *
   * <p>The decision is safe only if the store refuses to create an object twice, so a new record is
   * sent a second time. This precedes every change of a table, whichever catalog has that table.
   *
   * @throws LinealException STORE_UNSUPPORTED if the store ignores put-if-absent
   */
  TransactionRecord claimRecord(TransactionRecord record) {
    byte[] content = TransactionCodec.encodeValue(record);
    boolean isNew = store.putIfAbsent(getObjectUri("record"), content);
    if (isNew) {
      ConditionalWrites.verifyRefusal(store, getObjectUri("record"), content);
    }
    for (String probeUri : listProbeUris()) {
      if (store.putIfAbsent(probeUri, new byte[0])) {
        ConditionalWrites.verifyRefusal(store, probeUri, new byte[0]);
      }
    }
    return isNew ? record : readClaimedObject("record", TransactionRecord.class);
  }

  /** A sharded bucket can store the later claims on other servers than the record. */
  private List<String> listProbeUris() {
    var recordLocation = store.locateObject(getObjectUri("record"));
    if (recordLocation.getServerCount() == 1) {
      return List.of();
    }
    int recordIndex = recordLocation.getServerIndex();
    return Stream.of("start", "decision", "handover", "outcome")
        .map(name -> store.locateObject(getObjectUri(name)).getServerIndex())
        .filter(index -> index != recordIndex)
        .distinct()
        .map(index -> ObjectPlacement.selectUri(store, index, uri + "/probe", ""))
        .toList();
  }

  void deleteRecord() {
    store.deleteObjects(List.of(getObjectUri("record")));
  }

  @Nullable Decision findDecision() {
    return readObject("decision", Decision.class);
  }

  /** Returns false if the transaction was decided before, possibly by a retry of this request. */
  boolean tryDecide(Decision decision) {
    return store.putIfAbsent(getObjectUri("decision"), TransactionCodec.encodeValue(decision));
  }

  Decision claimDecision(Decision decision) {
    return claimObject("decision", decision, Decision.class);
  }

  Handover claimHandover(Handover handover) {
    return claimObject("handover", handover, Handover.class);
  }

  /** Decides whether any commit of a transaction with several tables may be sent. */
  boolean claimStart(boolean mayStart) {
    return claimObject("start", mayStart, Boolean.class);
  }

  @Nullable Outcome findStoredOutcome() {
    return readObject("outcome", Outcome.class);
  }

  /** All processes derive the same outcome from the tables, unless those were restored. */
  Outcome writeOutcome(Outcome outcome) {
    store.putObject(
        getObjectUri("outcome"), List.of(ByteBuffer.wrap(TransactionCodec.encodeValue(outcome))));
    return outcome;
  }

  /** Returns the first outcome that any process has written. */
  Outcome claimOutcome(Outcome outcome) {
    return claimObject("outcome", outcome, Outcome.class);
  }

  private <T> T claimObject(String name, T value, Class<T> type) {
    return store.putIfAbsent(getObjectUri(name), TransactionCodec.encodeValue(value))
        ? value
        : readClaimedObject(name, type);
  }

  private <T> T readClaimedObject(String name, Class<T> type) {
    T existing = readObject(name, type);
    if (existing == null) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "The store refuses to create %s but cannot read it".formatted(getObjectUri(name)));
    }
    return existing;
  }

  private <T> @Nullable T readObject(String name, Class<T> type) {
    byte[] content = store.readObject(getObjectUri(name));
    return content == null ? null : TransactionCodec.decodeValue(getObjectUri(name), content, type);
  }

  private String getObjectUri(String name) {
    return uri + "/" + name + ".json";
  }
}
