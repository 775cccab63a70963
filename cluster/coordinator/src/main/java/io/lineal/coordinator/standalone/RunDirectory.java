package io.lineal.coordinator.standalone;

import io.lineal.coordinator.common.RunLock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The state directory of one standalone run. Its heartbeat object is written before the log and
 * deleted before it, so a log without a heartbeat may be partial and is never replayed.
 */
record RunDirectory(Store store, String uri) {
  /** Version 2 of the heartbeat continues with the directory's URI. Version 1 is "1" alone. */
  private static final String HEARTBEAT_PREFIX = "2 ";

  void writeHeartbeat() {
    store.putObject(
        getHeartbeatUri(), List.of(StandardCharsets.UTF_8.encode(HEARTBEAT_PREFIX + uri)));
  }

  /** Returns whether the run wrote to another directory, so that its log names other tables. */
  boolean isCopy() {
    byte[] heartbeat = store.readObject(getHeartbeatUri());
    String text = heartbeat == null ? "" : new String(heartbeat, StandardCharsets.UTF_8);
    return text.startsWith(HEARTBEAT_PREFIX)
        && !Uris.isSameDirectory(uri, text.substring(HEARTBEAT_PREFIX.length()));
  }

  Store.@Nullable ObjectInfo findHeartbeat() {
    return store.findObject(getHeartbeatUri());
  }

  void deleteHeartbeat() {
    store.deleteObjects(List.of(getHeartbeatUri()));
  }

  /** This removes the log's fence, so the caller must hold the lock: no owner can resume (F33). */
  void deleteAll(RunLock lock) {
    deleteHeartbeat();
    // The lock file goes last, because it lets the next run finish an interrupted deletion.
    store.deleteObjects(
        store.listObjects(uri).stream()
            .map(Store.ObjectInfo::uri)
            .filter(objectUri -> !objectUri.endsWith(RunLock.SUFFIX))
            .toList());
    lock.deleteFile();
    store.deleteEmptyDirectories(uri);
  }

  List<RunDirectory> listSiblings() {
    return store.listDirectory(getParentUri()).directoryUris().stream()
        .filter(otherUri -> !otherUri.equals(uri))
        .map(otherUri -> new RunDirectory(store, otherUri))
        .toList();
  }

  /** Returns false for a local run of another user. */
  boolean isReadable() {
    return Files.isReadable(RunLock.getLockPath(uri).getParent());
  }

  private String getParentUri() {
    return uri.substring(0, uri.lastIndexOf('/'));
  }

  /** The directory that all runs of the warehouse share. */
  String getSharedStateUri() {
    String parentUri = getParentUri();
    return parentUri.substring(0, parentUri.lastIndexOf('/'));
  }

  private String getHeartbeatUri() {
    return new StateLayout(uri).getHeartbeatUri();
  }
}
