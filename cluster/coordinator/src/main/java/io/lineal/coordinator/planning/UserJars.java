package io.lineal.coordinator.planning;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.PinnedObjects;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.location.TableDefinition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Semaphore;

/** The archives of user functions. */
public final class UserJars {
  private static final long MAX_SIZE = 512L << 20;

  /** Bounds the temporary files of concurrent submits. */
  private static final Semaphore PERMITS = new Semaphore(4, true);

  private UserJars() {}

  public static Store.ObjectInfo getJar(Store store, String location) {
    TableDefinition.checkAbsoluteLocation(location);
    String uri = Uris.normalizeUri(location);
    Store.ObjectInfo info = store.findObject(uri);
    if (info == null || info.size() > MAX_SIZE) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Jar %s does not exist on the coordinator, or exceeds %d bytes".formatted(uri, MAX_SIZE));
    }
    return info;
  }

  /** Copies a jar under its digest, so that all tasks run the same code if the original changes. */
  public static String pinJar(Store store, StateLayout layout, String location) {
    PERMITS.acquireUninterruptibly();
    try {
      return PinnedObjects.pinObject(store, getJar(store, location), layout.getJarDirectory());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } finally {
      PERMITS.release();
    }
  }
}
