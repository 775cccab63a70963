package io.lineal.storage.log;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.log.SnapshotSeries.Snapshot;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * An append-only log with one leader, kept as numbered objects that put-if-absent creates. A
 * standby takes over by creating the next entry, on which the old leader's next append then fails.
 * Truncation never deletes such a takeover entry, so the fence is permanent (F33).
 *
 * <p>Not thread-safe; uses no clock or thread. After STORE_UNAVAILABLE any method may be called
 * again. See journal/job-log.md.
 */
public final class FencedLog {
  /**
   * The part of the log that a reader has not seen. It holds a bounded part of that in memory.
   *
   * @param snapshot if not null, replaces the reader's state before {@code entries} are applied
   * @param entries the payloads of appends, in order
   */
  public record Update(@Nullable LogPayload snapshot, List<LogPayload> entries) {}

  private static final int NUMBER_LENGTH = 19;
  private static final Pattern ENTRY_NAME = Pattern.compile("\\d{" + NUMBER_LENGTH + "}");

  /** A rejection of a smaller entry has another cause than its size. */
  private static final int MIN_DIVIDED_BYTES = 8 << 10;

  private final Store store;
  private final String entriesUri;
  private final String writerId;
  private final SnapshotSeries snapshots;

  private volatile LogState state = LogState.EMPTY;
  private long snapshotGeneration;
  private long snapshotBytes;
  private long entryBytes;
  private long gapCheckEpoch = -1;
  private long takeoverAttemptCount;
  private boolean leader;
  private byte @Nullable [] unresolvedPayload;

  /** How much of {@link #unresolvedPayload} is stored, and the most that its next entry has. */
  private int storedByteCount;

  private int maxPartBytes;

  /** Opens the log as a standby. {@code writerId} must be unique to this instance. */
  public FencedLog(Store store, String directoryUri, String writerId) {
    this.store = store;
    this.entriesUri = Uris.resolveUri(directoryUri, "entries");
    this.writerId = writerId;
    this.snapshots = new SnapshotSeries(store, Uris.resolveUri(directoryUri, "snapshots"));
  }

  /** Returns the number of each takeover entry, in the order of their epochs. */
  public List<Long> getTakeoverSequences() {
    return List.copyOf(state.takeoverSequences());
  }

  /** Returns the number of the last entry read or written, or 0. Any thread may call it. */
  public long getSequence() {
    return state.sequence();
  }

  /** Returns the number of takeovers up to {@link #getSequence}, so each leader has its own. */
  public long getEpoch() {
    return state.getEpoch();
  }

  /** Returns what the latest known leader passed to {@link #takeOver}; empty before the first. */
  public byte[] getLeaderInfo() {
    return state.leaderInfo().clone();
  }

  /** Returns the size of the latest snapshot, or 0. */
  public long getSnapshotBytes() {
    return snapshotBytes;
  }

  /** Returns the size of the payloads after the latest snapshot. */
  public long getEntryBytes() {
    return entryBytes;
  }

  /** Returns the time of the first takeover, by the store's clock; 0 for an empty log. */
  public long readStartTimeMillis() {
    Store.ObjectInfo first = store.findObject(formatEntryUri(1));
    return first == null ? 0 : first.modifiedTimeMillis();
  }

  public boolean isLeader() {
    return leader;
  }

  /** Reads to the current end of the log, as a standby. An exception consumes nothing. */
  public Update readUpdate() {
    checkRole(false);
    LogState baseState = state;
    long generation = snapshotGeneration;
    LogPayload snapshotContent = null;
    while (true) {
      List<LogPayload> payloads = new ArrayList<>();
      LogState endState = readEntries(baseState, payloads);
      // Checked after the entries: a stale standby may have recreated a truncated number.
      Snapshot snapshot = snapshots.findNewerSnapshot(generation);
      generation = snapshot == null ? generation : snapshot.generation();
      if (snapshot == null || snapshot.state().sequence() <= baseState.sequence()) {
        state = endState;
        snapshotGeneration = generation;
        if (snapshotContent != null) {
          snapshotBytes = snapshotContent.getSize();
          entryBytes = 0;
        }
        entryBytes += payloads.stream().mapToLong(LogPayload::getSize).sum();
        return new Update(snapshotContent, payloads);
      }
      baseState = snapshot.state();
      snapshotContent = snapshot.content();
    }
  }

  /**
   * Tries to become the leader. Returns false if the log has advanced since {@link #readUpdate}. On
   * success the caller has seen every entry that any leader has appended.
   *
   * @param leaderInfo for {@link #getLeaderInfo} of readers, such as this process's address
   * @throws LinealException CORRUPT_INPUT if the log has a gap
   */
  public boolean takeOver(byte[] leaderInfo) {
    checkRole(false);
    boolean hasUnreadEntries = false;
    // Only once, so that the listing does not lose every race against a leader that still appends.
    if (gapCheckEpoch != getEpoch()) {
      hasUnreadEntries = checkNoGap();
      gapCheckEpoch = getEpoch();
    }
    // An earlier attempt that arrived late may have been superseded, so it must not count as ours.
    String attemptId = writerId + "#" + ++takeoverAttemptCount;
    // The number may be free only because it has been truncated.
    if (!createEntry(LogObject.Kind.TAKEOVER, attemptId, leaderInfo)
        || hasUnreadEntries
        || isNextEntryTruncated()) {
      return false;
    }
    advanceState(LogObject.Kind.TAKEOVER, leaderInfo);
    leader = true;
    return true;
  }

  /**
   * Appends a payload durably. After STORE_UNAVAILABLE the next append must have the same payload.
   * If the store rejects the entry, as a gateway does above its size limit, the payload is divided
   * among several. Readers get it whole or not at all.
   *
   * @throws FencedException if another writer has taken over; this instance is then a standby
   */
  public void appendEntry(byte[] payload) {
    checkRole(true);
    if (unresolvedPayload != null && !Arrays.equals(unresolvedPayload, payload)) {
      throw new IllegalStateException(
          "Entry %d has an unknown outcome; repeat its payload".formatted(state.sequence() + 1));
    }
    if (unresolvedPayload == null) {
      unresolvedPayload = payload;
      storedByteCount = 0;
      maxPartBytes = payload.length;
    }
    do {
      appendNextPart(payload);
    } while (unresolvedPayload != null);
    entryBytes += payload.length;
  }

  private void appendNextPart(byte[] payload) {
    int length = Math.min(maxPartBytes, payload.length - storedByteCount);
    boolean isLast = storedByteCount + length == payload.length;
    byte[] part =
        length == payload.length
            ? payload
            : Arrays.copyOfRange(payload, storedByteCount, storedByteCount + length);
    LogObject.Kind kind = isLast ? LogObject.Kind.RECORDS : LogObject.Kind.PART;
    try {
      // If an earlier, larger request has arrived after all, its entry looks like a successor's.
      leader = createEntry(kind, writerId, part);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.INVALID_ARGUMENT || length < MIN_DIVIDED_BYTES) {
        throw e;
      }
      maxPartBytes = Math.ceilDiv(length, 2);
      return;
    }
    if (isLast || !leader) {
      unresolvedPayload = null;
    }
    if (!leader) {
      throw new FencedException(entriesUri, getEpoch());
    }
    storedByteCount += length;
    advanceState(kind, part);
  }

  /**
   * Lets an idle leader detect a takeover with one read.
   *
   * @throws FencedException if another writer has taken over; this instance is then a standby
   */
  public void checkLeadership() {
    checkRole(true);
    if (unresolvedPayload == null && hasNextEntry()) {
      leader = false;
      throw new FencedException(entriesUri, getEpoch());
    }
  }

  private boolean hasNextEntry() {
    return store.findObject(formatEntryUri(state.sequence() + 1)) != null;
  }

  /** An append with an unknown outcome may have applied, and a successor may have truncated it. */
  boolean isAtEnd() {
    return !hasNextEntry() && !isNextEntryTruncated();
  }

  /**
   * Stores {@code content}, the state after exactly the entries appended so far. Returns the
   * deletion of those entries, which any thread may run at any later time.
   */
  public Runnable writeSnapshot(byte[] content) {
    checkRole(true);
    while (!snapshots.createSnapshot(snapshotGeneration + 1, state, content, writerId)) {
      Snapshot latest = Objects.requireNonNull(snapshots.findNewerSnapshot(snapshotGeneration));
      if (latest.state().sequence() > state.sequence()) {
        return () -> {};
      }
      snapshotGeneration = latest.generation();
    }
    snapshotGeneration++;
    snapshotBytes = content.length;
    entryBytes = 0;
    snapshots.emptyOlderSnapshots(snapshotGeneration);
    LogState coveredState = state;
    return () -> deleteCoveredEntries(coveredState);
  }

  /** Temporary files sort before all entries, so they are deleted too. */
  private void deleteCoveredEntries(LogState coveredState) {
    Set<String> fenceUris =
        coveredState.takeoverSequences().stream()
            .map(this::formatEntryUri)
            .collect(Collectors.toSet());
    String lastUri = formatEntryUri(coveredState.sequence());
    store.deleteObjects(
        store.listObjects(entriesUri).stream()
            .map(Store.ObjectInfo::uri)
            .filter(uri -> uri.compareTo(lastUri) <= 0 && !fenceUris.contains(uri))
            .toList());
  }

  private LogState readEntries(LogState baseState, List<LogPayload> payloads) {
    LogState current = baseState;
    long remainingBufferBytes = LogObject.MAX_BUFFERED_BYTES;
    while (true) {
      String uri = formatEntryUri(current.sequence() + 1);
      Store.ObjectInfo info = store.findObject(uri);
      LogObject entry =
          info == null ? null : LogObject.readObject(store, info, remainingBufferBytes);
      if (entry == null) {
        return current;
      }
      if (entry.payload().getSize() <= remainingBufferBytes) {
        remainingBufferBytes -= entry.payload().getSize();
      }
      if (entry.sequence() != current.sequence() + 1) {
        throw LogObject.createCorruptionException(uri, "it holds entry " + entry.sequence());
      }
      if (entry.kind() == LogObject.Kind.RECORDS) {
        payloads.add(current.completePayload(entry));
      }
      current = current.applyEntry(entry);
    }
  }

  /**
   * A leader that took a missing entry for the end would repeat jobs that have ended. Returns
   * whether entries follow the next one.
   */
  private boolean checkNoGap() {
    String nextUri = formatEntryUri(state.sequence() + 1);
    String lastUri =
        store.listObjects(entriesUri).stream()
            .map(Store.ObjectInfo::uri)
            .filter(uri -> ENTRY_NAME.matcher(Uris.getFileName(uri)).matches())
            .max(Comparator.naturalOrder())
            .orElse(nextUri);
    // In this order: an entry is created before later ones, and deleted after its snapshot.
    boolean hasUnreadEntries = lastUri.compareTo(nextUri) > 0;
    if (hasUnreadEntries && store.findObject(nextUri) == null && !isNextEntryTruncated()) {
      throw LogObject.createCorruptionException(
          nextUri, "it is missing, although entry " + Uris.getFileName(lastUri) + " exists");
    }
    return hasUnreadEntries;
  }

  private boolean isNextEntryTruncated() {
    Snapshot snapshot = snapshots.findNewerSnapshot(snapshotGeneration);
    return snapshot != null && snapshot.state().sequence() > state.sequence();
  }

  private boolean createEntry(LogObject.Kind kind, String entryWriterId, byte[] payload) {
    long sequence = state.sequence() + 1;
    return ConditionalWrites.claimKey(
        store,
        formatEntryUri(sequence),
        LogObject.encodeObject(kind, sequence, entryWriterId, payload));
  }

  private void advanceState(LogObject.Kind kind, byte[] payload) {
    state =
        state.applyEntry(new LogObject(kind, state.sequence() + 1, LogPayload.wrapBytes(payload)));
  }

  private void checkRole(boolean expectedLeader) {
    if (leader != expectedLeader) {
      throw new IllegalStateException(
          "Writer %s is %s of %s"
              .formatted(writerId, leader ? "the leader" : "not the leader", entriesUri));
    }
  }

  private String formatEntryUri(long sequence) {
    return Uris.resolveUri(entriesUri, formatNumber(sequence));
  }

  /** Pads with zeros, so that URI order is numeric order. */
  static String formatNumber(long number) {
    String digits = Long.toString(number);
    return "0".repeat(NUMBER_LENGTH - digits.length()) + digits;
  }
}
