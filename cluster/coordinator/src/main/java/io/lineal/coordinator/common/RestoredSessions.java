package io.lineal.coordinator.common;

import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;

/**
 * A restored session may lack changes that its client has seen confirmed, so it refuses requests.
 * Its uploads and caches stay until the idle timeout, because pending jobs read them.
 */
public final class RestoredSessions {
  private static final String MARKER_NAME = "restored";

  private RestoredSessions() {}

  public static void markSessions(Store store, StateLayout layout) {
    for (String uri : store.listDirectory(layout.getSessionDirectory()).directoryUris()) {
      store.putObject(Uris.resolveUri(uri, MARKER_NAME), List.of());
    }
  }

  public static boolean hasMarker(String sessionUri, List<Store.ObjectInfo> objects) {
    String markerUri = Uris.resolveUri(sessionUri, MARKER_NAME);
    return objects.stream().map(Store.ObjectInfo::uri).anyMatch(markerUri::equals);
  }
}
