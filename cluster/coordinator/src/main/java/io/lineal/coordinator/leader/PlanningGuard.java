package io.lineal.coordinator.leader;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.Threads;
import io.lineal.coordinator.term.HeapExhaustionGuard;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Refuses the resend of a submit whose planning has exhausted the previous leader's heap. It serves
 * one term, and lists the markers once, so that a submit needs no further request. Thread-safe.
 */
public final class PlanningGuard {
  /** A client resends within minutes. A later submit may have other tables or a larger heap. */
  private static final Duration MARKER_LIFETIME = Duration.ofHours(1);

  private final CoordinatorClock clock;
  private final Store store;
  private final String directoryUri;
  private final Set<String> markerUris = ConcurrentHashMap.newKeySet();
  private volatile boolean isListed;

  PlanningGuard(Store store, StateLayout layout, CoordinatorClock clock) {
    this.clock = clock;
    this.store = store;
    this.directoryUri = layout.getPlanningMarkerDirectory();
  }

  public <T> T runPlanning(String requestDigest, Supplier<T> planning) {
    if (!isListed) {
      Threads.runLoggingFailure(this::listMarkers);
    }
    String markerUri = Uris.resolveUri(directoryUri, requestDigest);
    if (markerUris.remove(markerUri)) {
      // Another request may have filled the heap, so the next submit is planned again.
      Threads.runLoggingFailure(() -> store.deleteObjects(List.of(markerUri)));
      throw new LinealException(
          ErrorCode.SQL_UNSUPPORTED,
          "The previous leader ended with a full heap while it planned this script. Give the coordinators a larger heap, or read fewer files");
    }
    return new HeapExhaustionGuard(store, markerUri).watchStep(planning);
  }

  private void listMarkers() {
    long minTimeMillis = clock.readMillis() - MARKER_LIFETIME.toMillis();
    for (Store.ObjectInfo marker : store.listObjects(directoryUri)) {
      if (marker.modifiedTimeMillis() < minTimeMillis) {
        store.deleteObjects(List.of(marker.uri()));
      } else {
        markerUris.add(marker.uri());
      }
    }
    isListed = true;
  }
}
