package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the leader of a copied state directory from resuming or cleaning a job that the original
 * still runs. The clock only saves that job from a failure; its commit is protected by its
 * transaction decision.
 */
final class OriginalState {
  private record Observation(List<Store.ObjectInfo> heartbeats, long timeNanos) {}

  /** Older heartbeats need no observation. Far above the skew between two clocks. */
  private static final Duration MAX_HEARTBEAT_AGE = Duration.ofMinutes(2);

  private final Store store;
  private final String ownStateUri;

  /** When the current heartbeats of each state directory were first seen. */
  private final Map<String, Observation> observationsByUri = new ConcurrentHashMap<>();

  OriginalState(Store store, String ownStateUri) {
    this.store = store;
    this.ownStateUri = ownStateUri;
  }

  /** Throws if the job belongs to another state directory, and a coordinator may run there. */
  void checkInactive(String attachment, String rootUri) {
    checkStateInactive(
        Objects.requireNonNullElse(JobAttachment.decodeText(attachment).stateUri(), rootUri));
  }

  void checkStateInactive(String stateUri) {
    if (!stateUri.equals(ownStateUri)
        && !Uris.isSameDirectory(stateUri, ownStateUri)
        && mayBeActive(stateUri)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "%s is a copy of %s, whose coordinator may own the job's files until its heartbeat is unchanged for %d s"
              .formatted(ownStateUri, stateUri, Leader.ISOLATION_TIMEOUT.toSeconds()));
    }
  }

  private boolean mayBeActive(String stateUri) {
    long startNanos = System.nanoTime();
    List<Store.ObjectInfo> heartbeats = listRecentHeartbeats(stateUri);
    Observation first =
        observationsByUri.merge(
            stateUri,
            new Observation(heartbeats, System.nanoTime()),
            (earlier, current) -> earlier.heartbeats().containsAll(heartbeats) ? earlier : current);
    return !heartbeats.isEmpty()
        && startNanos - first.timeNanos() < Leader.ISOLATION_TIMEOUT.toNanos();
  }

  private List<Store.ObjectInfo> listRecentHeartbeats(String stateUri) {
    long minTimeMillis = System.currentTimeMillis() - MAX_HEARTBEAT_AGE.toMillis();
    try {
      return store.listObjects(new StateLayout(stateUri).getPresenceDirectory()).stream()
          .filter(object -> StoredJson.isJsonObject(object.uri()))
          .filter(object -> object.modifiedTimeMillis() > minTimeMillis)
          .toList();
    } catch (LinealException _) {
      // The state has moved away from a store that no longer exists.
      return List.of();
    }
  }
}
