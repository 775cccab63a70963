package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The store of a process: routes each request to the {@link StoreProvider} of its URI. */
public final class Stores extends ForwardingStore implements AutoCloseable {
  private final Router router;

  private Stores(Router router) {
    super(router::selectStore);
    this.router = router;
  }

  public static Stores create() {
    return create(System.getenv());
  }

  /** Creates a store whose providers take their configuration from {@code environment}. */
  public static Stores create(Map<String, String> environment) {
    return new Stores(new Router(environment));
  }

  /** Loads the classes of all stores for the start-up cache. */
  public static void preloadProviders() throws IOException {
    for (StoreProvider provider : StoreRegistry.listProviders()) {
      provider.preloadClasses();
    }
  }

  public StoreMetrics getMetrics() {
    return router.metrics;
  }

  /** Opens no other store, which would load its SDK. */
  @Override
  public void restrictToOwner(String directoryUri) {
    if (Uris.isLocal(directoryUri)) {
      super.restrictToOwner(directoryUri);
    }
  }

  @Override
  public void close() {
    for (Store store : router.storesByProvider.values()) {
      if (store instanceof StoreProvider.CloseableStore closeable) {
        closeable.close();
      }
    }
  }

  /** Opens each store at its first request, because loading an SDK is slow. */
  private static final class Router {
    private final Map<String, String> environment;
    private final StoreMetrics metrics = new StoreMetrics();
    private final Map<StoreProvider, Store> storesByProvider = new ConcurrentHashMap<>();

    Router(Map<String, String> environment) {
      this.environment = environment;
    }

    Store selectStore(String uri) {
      StoreProvider provider = StoreRegistry.findProvider(uri);
      if (provider == null || !uri.startsWith(StoreRegistry.getCanonicalPrefix(provider))) {
        throw new LinealException(
            ErrorCode.STORE_UNSUPPORTED,
            "URI '%s' does not start with %s".formatted(uri, StoreRegistry.formatSchemes()));
      }
      Store store = storesByProvider.get(provider);
      return store != null ? store : openStore(provider);
    }

    /** Locks only the provider, so that a slow SDK delays no request to another store. */
    private Store openStore(StoreProvider provider) {
      synchronized (provider) {
        Store store = storesByProvider.get(provider);
        if (store == null) {
          store = provider.openStore(environment, metrics);
          storesByProvider.put(provider, store);
        }
        return store;
      }
    }
  }
}
