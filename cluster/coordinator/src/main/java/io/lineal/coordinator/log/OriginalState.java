package io.lineal.coordinator.log;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.term.TermActivity;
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
public final class OriginalState {
  private record Observation(List<Store.ObjectInfo> heartbeats, long timeNanos) {}

  /** Older heartbeats need no observation. Far above the skew between two clocks. */
  private static final Duration MAX_HEARTBEAT_AGE = Duration.ofMinutes(2);

  /** An idle original writes few heartbeats, and still owns the results of its ended jobs. */
  private static final Duration MIN_IDLE_SILENCE =
      TermActivity.IDLE_INTERVAL.plus(TermActivity.ISOLATION_TIMEOUT);

  private final Store store;
  private final String ownStateUri;
  private final CoordinatorClock clock;

  /** When the current heartbeats of each state directory were first seen. */
  private final Map<String, Observation> observationsByUri = new ConcurrentHashMap<>();

  public OriginalState(Store store, String ownStateUri, CoordinatorClock clock) {
    this.clock = clock;
    this.store = store;
    this.ownStateUri = ownStateUri;
  }

  /** Throws if the job belongs to another state directory, and a coordinator may run there. */
  public void checkInactive(String attachment, String rootUri) {
    checkStateInactive(
        Objects.requireNonNullElse(JobAttachment.decodeText(attachment).stateUri(), rootUri));
  }

  void checkStateInactive(String stateUri) {
    if (!stateUri.equals(ownStateUri)
        && !Uris.isSameDirectory(stateUri, ownStateUri)
        && mayBeActive(stateUri)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "%s is a copy of %s, whose coordinator may own the job's files until its heartbeat is unchanged for %d s, or %d s if it is idle"
              .formatted(
                  ownStateUri,
                  stateUri,
                  TermActivity.ISOLATION_TIMEOUT.toSeconds(),
                  MIN_IDLE_SILENCE.toSeconds()));
    }
  }

  private boolean mayBeActive(String stateUri) {
    long startNanos = clock.readNanos();
    List<Store.ObjectInfo> heartbeats = listRecentHeartbeats(stateUri);
    Observation first =
        observationsByUri.merge(
            stateUri,
            new Observation(heartbeats, clock.readNanos()),
            (earlier, current) -> earlier.heartbeats().containsAll(heartbeats) ? earlier : current);
    long silentNanos = startNanos - first.timeNanos();
    return !heartbeats.isEmpty()
        && (silentNanos < TermActivity.ISOLATION_TIMEOUT.toNanos()
            || (silentNanos < MIN_IDLE_SILENCE.toNanos()
                && heartbeats.stream().anyMatch(this::isQuiet)));
  }

  private boolean isQuiet(Store.ObjectInfo heartbeat) {
    CoordinatorRegistration presence =
        StoredJson.readObject(store, heartbeat.uri(), CoordinatorRegistration.class);
    return presence != null && presence.isQuiet();
  }

  private List<Store.ObjectInfo> listRecentHeartbeats(String stateUri) {
    long minTimeMillis = clock.readMillis() - MAX_HEARTBEAT_AGE.toMillis();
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
