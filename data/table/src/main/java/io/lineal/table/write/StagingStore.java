package io.lineal.table.write;

import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The store through which a snapshot is staged. Iceberg sends its requests one after the other, and
 * reads some files repeatedly. For an object store, this one reads ahead, caches small manifests,
 * and writes small objects in the background. Thread-safe.
 */
public final class StagingStore extends ForwardingStore {
  /** Larger objects, and further ones, pass through, which bounds the memory. */
  private static final int MAX_OBJECT_BYTES = 256 << 10;

  private static final int MAX_OBJECT_COUNT = 16;

  private final Store store;
  private final Map<String, Supplier<byte @Nullable []>> contentsByUri = new ConcurrentHashMap<>();
  private final Map<String, BackgroundRequest<ObjectPage>> firstPagesByUri =
      new ConcurrentHashMap<>();
  private final Map<String, BackgroundRequest<String>> writesByUri = new ConcurrentHashMap<>();

  public StagingStore(Store store) {
    super(store);
    this.store = store;
  }

  public void prefetchObject(String uri, long size) {
    if (isBuffered(uri, size)) {
      contentsByUri.put(
          uri,
          BackgroundRequest.<byte @Nullable []>start(uri, () -> store.readObject(uri))
              ::awaitResult);
    }
  }

  public void prefetchListing(String directoryUri) {
    if (isBuffered(directoryUri, 0)) {
      firstPagesByUri.put(
          directoryUri,
          BackgroundRequest.start(directoryUri, () -> store.listPage(directoryUri, null)));
    }
  }

  /** Returns once all writes are durable. */
  public void awaitWrites() {
    drainWrites();
    writesByUri.values().forEach(BackgroundRequest::awaitResult);
  }

  /** Makes room for the objects of the next attempt. All writes must have ended. */
  public void clearBuffers() {
    contentsByUri.clear();
    firstPagesByUri.clear();
    writesByUri.clear();
  }

  /** Awaits the end of each write. One that outlived a failed attempt could follow the cleanup. */
  public void drainWrites() {
    for (BackgroundRequest<String> write : writesByUri.values()) {
      try {
        write.awaitResult();
      } catch (RuntimeException _) {
        // The caller reports the attempt's failure.
      }
    }
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    Supplier<byte @Nullable []> cached = contentsByUri.get(uri);
    if (cached != null) {
      return cached.get();
    }
    byte[] content = store.readObject(uri);
    if (content != null && uri.endsWith(".avro") && isBuffered(uri, content.length)) {
      contentsByUri.put(uri, () -> content);
    }
    return content;
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    if (content.size() != 1 || !isBuffered(uri, content.getFirst().remaining())) {
      store.putObject(uri, content);
      return;
    }
    byte[] bytes = new byte[content.getFirst().remaining()];
    content.getFirst().duplicate().get(bytes);
    contentsByUri.put(uri, () -> bytes);
    startWrite(uri, () -> store.putObject(uri, List.of(ByteBuffer.wrap(bytes))));
  }

  /** A buffered write returns before any server could be found busy. */
  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    putObject(candidateUris.getFirst(), content);
    return candidateUris.getFirst();
  }

  /** For an object of this attempt, {@link #awaitWrites} fails unless the server refuses it too. */
  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    if (!writesByUri.containsKey(uri)) {
      return store.putIfAbsent(uri, content);
    }
    startWrite(uri, () -> ConditionalWrites.verifyRefusal(store, uri, content));
    return false;
  }

  @Override
  public ObjectPage listPage(String directoryUri, @Nullable String token) {
    BackgroundRequest<ObjectPage> page =
        token == null ? firstPagesByUri.remove(directoryUri) : null;
    return page != null ? page.awaitResult() : super.listPage(directoryUri, token);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return Stream.ofNullable(firstPagesByUri.remove(uri.substring(0, uri.lastIndexOf('/'))))
        .flatMap(page -> page.awaitResult().objects().stream())
        .filter(object -> object.uri().equals(uri))
        .findFirst()
        .orElseGet(() -> super.findObject(uri));
  }

  @Override
  public void deleteObjects(List<String> uris) {
    throw new UnsupportedOperationException("Only cleanup deletes staged files");
  }

  /** Waits until the store has this attempt's writes to {@code uri}, or below it. */
  @Override
  protected <T extends @Nullable Object> T runRequest(String uri, Supplier<T> request) {
    if (writesByUri.keySet().stream().anyMatch(writtenUri -> writtenUri.startsWith(uri))) {
      awaitWrites();
    }
    return request.get();
  }

  private boolean isBuffered(String uri, long size) {
    return Uris.isRemote(uri)
        && size <= MAX_OBJECT_BYTES
        && contentsByUri.size() < MAX_OBJECT_COUNT;
  }

  /** The writes to one URI keep their order. */
  private void startWrite(String uri, Runnable write) {
    writesByUri.compute(
        uri,
        (_, previous) ->
            BackgroundRequest.start(
                uri,
                () -> {
                  if (previous != null) {
                    previous.awaitResult();
                  }
                  StoreErrors.runRequest(uri, write);
                  return uri;
                }));
  }
}
