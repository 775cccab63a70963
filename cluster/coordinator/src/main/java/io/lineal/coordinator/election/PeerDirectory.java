package io.lineal.coordinator.election;

import io.lineal.coordinator.common.CoordinatorRegistration;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.storage.Store;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The presence objects of all coordinators. Silence is counted in polls and not in time, so that a
 * pause of this process or of the store does not make the others look dead.
 */
public final class PeerDirectory {
  public static final Duration POLL_INTERVAL = Duration.ofMillis(400);

  private static final int MAX_LIVE_SILENT_POLLS = 8;
  private static final int MAX_RETAINED_SILENT_POLLS = 150;

  /**
   * @param silentPollCount the number of consecutive polls that found the presence unchanged
   * @param isWrittenHere whether it was written since the first poll. In a copy of a state
   *     directory, the others name the coordinators of the original
   */
  record Peer(CoordinatorRegistration presence, int silentPollCount, boolean isWrittenHere) {}

  private final Store store;
  private final String directoryUri;
  private volatile Map<String, Peer> peers = Map.of();
  private boolean hasPolled;

  public PeerDirectory(Store store, String directoryUri) {
    this.store = store;
    this.directoryUri = directoryUri;
  }

  /** Reads all presence objects, and deletes those of long-dead coordinators. */
  public void pollPeers() {
    pollPeers(false);
  }

  /** {@code isIdle} says that the peers write rarely, so that an unchanged one is not silent. */
  void pollPeers(boolean isIdle) {
    Map<String, Peer> current = new TreeMap<>();
    for (Store.ObjectInfo object : store.listObjects(directoryUri)) {
      CoordinatorRegistration presence =
          StoredJson.isJsonObject(object.uri())
              ? StoredJson.readObject(store, object.uri(), CoordinatorRegistration.class)
              : null;
      if (presence == null) {
        continue;
      }
      Peer previous = peers.get(presence.coordinatorId());
      int silentPollCount =
          !isIdle && previous != null && previous.presence().equals(presence)
              ? previous.silentPollCount() + 1
              : 0;
      if (silentPollCount > MAX_RETAINED_SILENT_POLLS) {
        store.deleteObjects(List.of(object.uri()));
      } else {
        boolean isWrittenHere =
            previous == null ? hasPolled : previous.isWrittenHere() || silentPollCount == 0;
        current.put(presence.coordinatorId(), new Peer(presence, silentPollCount, isWrittenHere));
      }
    }
    peers = current;
    hasPolled = true;
  }

  public List<CoordinatorRegistration> listLivePeers() {
    return peers.values().stream()
        .filter(peer -> peer.isWrittenHere() && peer.silentPollCount() <= MAX_LIVE_SILENT_POLLS)
        .map(Peer::presence)
        .toList();
  }

  Set<String> getPeerIds() {
    return peers.keySet();
  }

  @Nullable Peer findPeer(String coordinatorId) {
    return peers.get(coordinatorId);
  }
}
