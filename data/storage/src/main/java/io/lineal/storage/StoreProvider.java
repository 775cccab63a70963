package io.lineal.storage;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Declares one kind of store. A provider is listed in {@code
 * META-INF/services/io.lineal.storage.StoreProvider}. Every process instantiates all of them, so
 * only {@link #openStore} may load an SDK.
 */
public interface StoreProvider {
  /** A store with connections or threads, which {@link Stores} closes. */
  interface CloseableStore extends Store, AutoCloseable {
    @Override
    void close();
  }

  /** Returns the canonical URI scheme in lower case, followed by its aliases. */
  List<String> getSchemes();

  Set<StoreCapability> getCapabilities();

  /** Called at the first request to one of the schemes. */
  Store openStore(Map<String, String> environment, StoreMetrics metrics);

  /** Returns whether the cause of a failed request says that its bucket does not exist. */
  default boolean isMissingBucket(Throwable cause) {
    return false;
  }

  /** Loads the store's classes for the start-up cache, without a request to another machine. */
  default void preloadClasses() throws IOException {}
}
