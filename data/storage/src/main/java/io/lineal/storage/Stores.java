package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The store of a process: routes each request by the scheme of its URI. */
public final class Stores implements Store, AutoCloseable {
  private final StoreMetrics metrics = new StoreMetrics();
  private final Map<String, String> environment;

  // Opened on first use, because loading an SDK is slow.
  private final Map<StoreProvider, Store> storesByProvider = new ConcurrentHashMap<>();

  private Stores(Map<String, String> environment) {
    this.environment = environment;
  }

  public static Stores create() {
    return create(System.getenv());
  }

  /** Creates a store that takes the configuration of its providers from {@code environment}. */
  public static Stores create(Map<String, String> environment) {
    return new Stores(environment);
  }

  public StoreMetrics getMetrics() {
    return metrics;
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    return selectStore(uri).readObject(uri);
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    selectStore(uri).readRange(uri, expectedVersion, offset, target);
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    selectStore(uri).putObject(uri, content);
  }

  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    return selectStore(candidateUris.getFirst()).putEquivalentObject(candidateUris, content);
  }

  @Override
  public void copyObject(String sourceUri, String targetUri) {
    selectStore(targetUri).copyObject(sourceUri, targetUri);
  }

  @Override
  public PendingWrite prepareWrite(String uri, byte[] content) {
    return selectStore(uri).prepareWrite(uri, content);
  }

  @Override
  public PendingWrite prepareCopy(String sourceUri, String targetUri) {
    return selectStore(targetUri).prepareCopy(sourceUri, targetUri);
  }

  @Override
  public void completeWrite(PendingWrite write) {
    selectStore(write.uri()).completeWrite(write);
  }

  @Override
  public void revokeWrite(PendingWrite write) {
    selectStore(write.uri()).revokeWrite(write);
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return selectStore(uri).putIfAbsent(uri, content);
  }

  @Override
  public boolean putIfVersion(String uri, String expectedVersion, byte[] content) {
    return selectStore(uri).putIfVersion(uri, expectedVersion, content);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return selectStore(uri).findObject(uri);
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    return selectStore(directoryUri).listObjects(directoryUri);
  }

  @Override
  public ObjectPage listPage(String directoryUri, @Nullable String token) {
    return selectStore(directoryUri).listPage(directoryUri, token);
  }

  @Override
  public DirectoryListing listDirectory(String directoryUri) {
    return selectStore(directoryUri).listDirectory(directoryUri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    uris.stream().collect(Collectors.groupingBy(this::selectStore)).forEach(Store::deleteObjects);
  }

  @Override
  public void deleteEmptyDirectories(String directoryUri) {
    selectStore(directoryUri).deleteEmptyDirectories(directoryUri);
  }

  @Override
  public void restrictToOwner(String directoryUri) {
    if (Uris.isLocal(directoryUri)) {
      selectStore(directoryUri).restrictToOwner(directoryUri);
    }
  }

  @Override
  public int getServerCount(String uri) {
    return selectStore(uri).getServerCount(uri);
  }

  @Override
  public OptionalInt findPreferredServer(String uri) {
    return selectStore(uri).findPreferredServer(uri);
  }

  @Override
  public String getServerName(String uri) {
    return selectStore(uri).getServerName(uri);
  }

  @Override
  public int getServerIndex(String uri) {
    return selectStore(uri).getServerIndex(uri);
  }

  @Override
  public boolean isThrottled(String uri) {
    return selectStore(uri).isThrottled(uri);
  }

  @Override
  public void close() {
    for (Store store : storesByProvider.values()) {
      if (store instanceof StoreProvider.CloseableStore closeable) {
        closeable.close();
      }
    }
  }

  private Store selectStore(String uri) {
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
