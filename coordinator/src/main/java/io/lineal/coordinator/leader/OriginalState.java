package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * Keeps the leader of a copied state directory from resuming or cleaning a job that the original
 * still runs. The clock only saves that job from a failure; its commit is protected by the cleanup
 * lock.
 */
record OriginalState(Store store, String ownStateUri) {
  private static final Duration HEARTBEAT_TIMEOUT = Duration.ofMinutes(2);

  /** Throws if the job belongs to another state directory, and a coordinator runs there. */
  void checkInactive(String attachment, String rootUri) {
    String stateUri =
        Objects.requireNonNullElse(JobAttachment.decodeText(attachment).stateUri(), rootUri);
    if (stateUri.equals(ownStateUri) || Uris.isSameDirectory(stateUri, ownStateUri)) {
      return;
    }
    long minTimeMillis = System.currentTimeMillis() - HEARTBEAT_TIMEOUT.toMillis();
    if (listHeartbeats(stateUri).anyMatch(object -> object.modifiedTimeMillis() > minTimeMillis)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "%s is a copy of %s, whose coordinator has run within the last 2 minutes and may still own the job's files"
              .formatted(ownStateUri, stateUri));
    }
  }

  private Stream<Store.ObjectInfo> listHeartbeats(String stateUri) {
    try {
      return store.listObjects(new StateLayout(stateUri).getPresenceDirectory()).stream()
          .filter(object -> StoredJson.isJsonObject(object.uri()));
    } catch (LinealException _) {
      // The state has moved away from a store that no longer exists.
      return Stream.empty();
    }
  }
}
