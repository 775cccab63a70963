package io.lineal.coordinator.service;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.List;

/** The archives of user functions. */
public final class UserJars {
  private static final long MAX_SIZE = 512L << 20;

  private UserJars() {}

  public static byte[] readJar(Store store, String location) {
    String uri = Uris.normalizeUri(location);
    Store.ObjectInfo info = store.findObject(uri);
    byte[] content = info == null || info.size() > MAX_SIZE ? null : store.readObject(uri);
    if (content == null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Jar %s does not exist on the coordinator, or exceeds %d bytes".formatted(uri, MAX_SIZE));
    }
    return content;
  }

  /** Copies a jar under its digest, so that all tasks run the same code if the original changes. */
  static String pinJar(Store store, StateLayout layout, String location) {
    byte[] content = readJar(store, location);
    String name = Digests.computeDigest(content) + "/" + Uris.getFileName(location);
    String uri = Uris.resolveUri(layout.getJarDirectory(), name);
    store.putObject(uri, List.of(ByteBuffer.wrap(content)));
    return uri;
  }
}
