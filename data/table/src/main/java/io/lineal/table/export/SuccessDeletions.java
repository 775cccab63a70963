package io.lineal.table.export;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/**
 * One publisher's deletions of _SUCCESS. No store can revoke a deletion, so a pause or a gateway
 * can delay it beyond a publication. A gateway can also send it twice, so only a file system's
 * reply ends its record before {@link #MAX_DELAY}.
 */
final class SuccessDeletions {
  /** As long as cleanup repeats its passes for a paused process. */
  private static final Duration MAX_DELAY = Duration.ofHours(1);

  private final Store store;
  private final String recordsUri;
  private final String successUri;
  private final List<String> answeredRecordUris = new ArrayList<>();
  private boolean hasDeleted;

  SuccessDeletions(Store store, String stagingUri, String successUri) {
    this.store = store;
    this.recordsUri = stagingUri + "/_deletions";
    this.successUri = successUri;
  }

  /** Returns the record for {@link #deleteSuccess}. It must precede the publisher's last check. */
  String writeRecord() {
    String recordUri =
        "%s/%d-%s".formatted(recordsUri, System.currentTimeMillis(), UUID.randomUUID());
    store.putObject(recordUri, List.of());
    answeredRecordUris.add(recordUri);
    return recordUri;
  }

  void deleteSuccess(String recordUri) {
    hasDeleted = true;
    answeredRecordUris.remove(recordUri);
    store.deleteObjects(List.of(successUri));
    if (Uris.isLocal(successUri)) {
      answeredRecordUris.add(recordUri);
    }
  }

  /** Returns whether this publisher may have removed the object of the current export. */
  boolean needsRestoration() {
    return hasDeleted;
  }

  void recordRestoration() {
    hasDeleted = false;
  }

  /** Called once the current export is published, and no restoration is needed. */
  void deleteObsoleteRecords() {
    // A standalone run has no later cleanup pass that expires its records.
    var _ = expireRecords(listRecords());
    if (!answeredRecordUris.isEmpty()) {
      store.deleteObjects(List.copyOf(answeredRecordUris));
      answeredRecordUris.clear();
    }
  }

  /** A temporary file's name starts with a period. */
  List<String> listRecords() {
    return store.listDirectory(recordsUri).objects().stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> Uris.getFileName(uri).matches("\\d{1,18}-.*"))
        .toList();
  }

  /** Deletes those of {@code records} that are too old, and returns whether any remains. */
  boolean expireRecords(List<String> records) {
    long cutoffMillis = System.currentTimeMillis() - MAX_DELAY.toMillis();
    List<String> expiredUris =
        records.stream()
            .filter(uri -> Long.parseLong(Uris.getFileName(uri).split("-", 2)[0]) < cutoffMillis)
            .toList();
    store.deleteObjects(expiredUris);
    return expiredUris.size() < records.size();
  }
}
