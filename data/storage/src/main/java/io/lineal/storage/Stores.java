package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.file.FileStore;
import io.lineal.storage.s3.S3Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The store of a process: routes each request by the scheme of its URI. */
public final class Stores implements Store, AutoCloseable {
  private final StoreMetrics metrics = new StoreMetrics();
  private final Store fileStore = new FileStore(metrics);
  private final Map<String, String> environment;

  // Created on first use, because loading the AWS SDK is slow.
  private volatile @Nullable S3Store s3Store;

  private Stores(Map<String, String> environment) {
    this.environment = environment;
  }

  public static Stores create() {
    return create(System.getenv());
  }

  /** Creates a store that takes its S3 configuration from {@code environment}. */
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
    if (directoryUri.startsWith(Uris.FILE_PREFIX)) {
      fileStore.restrictToOwner(directoryUri);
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
    if (s3Store != null) {
      s3Store.close();
    }
  }

  private synchronized Store openS3Store() {
    if (s3Store == null) {
      s3Store = new S3Store(environment, metrics, S3Store.Timeouts.DEFAULT);
    }
    return s3Store;
  }

  private Store selectStore(String uri) {
    if (uri.startsWith(Uris.FILE_PREFIX)) {
      return fileStore;
    }
    if (uri.startsWith(Uris.S3_PREFIX)) {
      Store store = s3Store;
      return store != null ? store : openS3Store();
    }
    throw new LinealException(
        ErrorCode.STORE_UNSUPPORTED,
        "URI '%s' does not start with file:// or s3://".formatted(uri));
  }
}
