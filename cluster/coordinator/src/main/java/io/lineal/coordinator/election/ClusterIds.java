package io.lineal.coordinator.election;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.charset.StandardCharsets;
import java.util.UUID;

/** The id by which clients tell the coordinators of one state directory from all others. */
public final class ClusterIds {
  private ClusterIds() {}

  /** Of several coordinators that start at once, the first one's id is kept. */
  public static String readOrCreateId(Store store, StateLayout layout) {
    String uri = Uris.resolveUri(layout.getPresenceDirectory(), "cluster-id");
    byte[] id = store.readObject(uri);
    if (id == null) {
      store.putIfAbsent(uri, UUID.randomUUID().toString().getBytes(StandardCharsets.UTF_8));
      id = store.readObject(uri);
    }
    if (id == null) {
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, uri + " is missing after its write");
    }
    return new String(id, StandardCharsets.UTF_8);
  }
}
