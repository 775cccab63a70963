package io.lineal.storage.log;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A record without content that a leader can append to a {@link FencedLog} in a full store. It is
 * stored in advance beside a guard object, and deleting the guard appends it. The leader deletes
 * the guard and then looks for a successor, and a successor takes over and then looks for the
 * guard, so at least one of the two sees the other.
 *
 * <p>An instance serves one term, on the thread that uses the log.
 */
public final class ReservedRecord {
  public enum Kind {
    STOP_JOBS("reserved-v1"),
    REVOKE_CHECKPOINTS("reserved-checkpoints-v1");

    private final String directoryName;

    Kind(String directoryName) {
      this.directoryName = directoryName;
    }
  }

  private static final String RECORD_SUFFIX = ".record";
  private static final String GUARD_SUFFIX = ".guard";

  private final Store store;
  private final FencedLog log;
  private final String directoryUri;
  private final String termPrefix;

  /** Null unless the record and its guard were stored, and are not being replaced. */
  private @Nullable String recordUri;

  private boolean mayBeAppended;

  /** {@code log} must have taken over. */
  public ReservedRecord(Store store, String logUri, FencedLog log, Kind kind) {
    this.store = store;
    this.log = log;
    directoryUri = Uris.resolveUri(logUri, kind.directoryName);
    termPrefix = Uris.resolveUri(directoryUri, FencedLog.formatNumber(log.getEpoch()));
  }

  /** Returns whether an earlier leader has appended its record. It follows all entries. */
  public boolean isInherited() {
    List<String> uris = listUris();
    // A renewal supersedes the records of earlier terms, which a paused leader can store late.
    String latestTermPrefix =
        uris.stream()
            .filter(uri -> uri.endsWith(GUARD_SUFFIX) && uri.length() > termPrefix.length())
            .map(uri -> uri.substring(0, termPrefix.length()))
            .max(String::compareTo)
            .orElse("");
    return uris.stream()
        .filter(uri -> uri.compareTo(latestTermPrefix) > 0)
        .anyMatch(uri -> uri.endsWith(RECORD_SUFFIX) && !uris.contains(uri + GUARD_SUFFIX));
  }

  public boolean needsRenewal() {
    return recordUri == null || mayBeAppended;
  }

  /** Replaces the earlier records by an unused one. Entries must have recorded their effect. */
  public void renewRecord() {
    recordUri = null;
    List<String> uris = listUris();
    if (!uris.isEmpty()) {
      // A record must not outlast its guard.
      store.deleteObjects(uris.stream().filter(uri -> uri.endsWith(RECORD_SUFFIX)).toList());
      store.deleteObjects(uris);
    }
    String uri = termPrefix + "-" + UUID.randomUUID() + RECORD_SUFFIX;
    store.putObject(uri + GUARD_SUFFIX, List.of());
    store.putObject(uri, List.of());
    recordUri = uri;
    mayBeAppended = false;
  }

  /** Returns whether the record is stored, and the log shows no successor. */
  public boolean canAppend() {
    return recordUri != null && log.isAtEnd();
  }

  /** Returns true if every later leader will see the record. Idempotent. */
  public boolean tryAppend() {
    if (!canAppend()) {
      return false;
    }
    mayBeAppended = true;
    store.deleteObjects(List.of(recordUri + GUARD_SUFFIX));
    return canAppend();
  }

  /** Omits the objects of later terms, which a replaced leader must not delete. */
  private List<String> listUris() {
    return store.listObjects(directoryUri).stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> uri.compareTo(termPrefix) < 0 || uri.startsWith(termPrefix))
        .toList();
  }
}
