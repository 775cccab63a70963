package io.lineal.storage;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The base of every store that wraps another. It forwards each method, also those with a default in
 * {@link Store}, which would replace the delegate's atomic or faster implementation. A subclass
 * overrides single methods, or {@link #runRequest} for all.
 */
public class ForwardingStore implements Store {
  private final Function<String, Store> delegateSelector;

  public ForwardingStore(Store delegate) {
    this(_ -> delegate);
  }

  /** {@code delegateSelector} returns the store of a URI. */
  public ForwardingStore(Function<String, Store> delegateSelector) {
    this.delegateSelector = delegateSelector;
  }

  /** Runs one request. For one with several objects, {@code uri} is the first or the target. */
  protected <T extends @Nullable Object> T runRequest(String uri, Supplier<T> request) {
    return request.get();
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    return this.<byte @Nullable []>forwardRequest(uri, store -> store.readObject(uri));
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    forwardAction(uri, store -> store.readRange(uri, expectedVersion, offset, target));
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    forwardAction(uri, store -> store.putObject(uri, content));
  }

  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    return forwardRequest(
        candidateUris.getFirst(), store -> store.putEquivalentObject(candidateUris, content));
  }

  @Override
  public void copyObject(String sourceUri, String targetUri) {
    forwardAction(targetUri, store -> store.copyObject(sourceUri, targetUri));
  }

  @Override
  public PendingWrite prepareWrite(String uri, byte[] content) {
    return forwardRequest(uri, store -> store.prepareWrite(uri, content));
  }

  @Override
  public PendingWrite prepareCopy(String sourceUri, String targetUri) {
    return forwardRequest(targetUri, store -> store.prepareCopy(sourceUri, targetUri));
  }

  @Override
  public void completeWrite(PendingWrite write) {
    forwardAction(write.uri(), store -> store.completeWrite(write));
  }

  @Override
  public void revokeWrite(PendingWrite write) {
    forwardAction(write.uri(), store -> store.revokeWrite(write));
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return forwardRequest(uri, store -> store.putIfAbsent(uri, content));
  }

  @Override
  public boolean putIfVersion(String uri, String expectedVersion, byte[] content) {
    return forwardRequest(uri, store -> store.putIfVersion(uri, expectedVersion, content));
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return this.<@Nullable ObjectInfo>forwardRequest(uri, store -> store.findObject(uri));
  }

  @Override
  public List<ObjectInfo> findObjects(String directoryUri, List<String> names) {
    return forwardRequest(
        Uris.resolveUri(directoryUri, ""), store -> store.findObjects(directoryUri, names));
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    return forwardRequest(directoryUri, store -> store.listObjects(directoryUri));
  }

  @Override
  public ObjectPage listPage(String directoryUri, @Nullable String token) {
    return forwardRequest(directoryUri, store -> store.listPage(directoryUri, token));
  }

  @Override
  public DirectoryListing listDirectory(String directoryUri) {
    return forwardRequest(directoryUri, store -> store.listDirectory(directoryUri));
  }

  @Override
  public void deleteEmptyDirectories(String directoryUri) {
    forwardAction(directoryUri, store -> store.deleteEmptyDirectories(directoryUri));
  }

  @Override
  public void deleteObjects(List<String> uris) {
    uris.stream()
        .collect(Collectors.groupingBy(delegateSelector, LinkedHashMap::new, Collectors.toList()))
        .values()
        .forEach(group -> forwardAction(group.getFirst(), store -> store.deleteObjects(group)));
  }

  @Override
  public void restrictToOwner(String directoryUri) {
    delegateSelector.apply(directoryUri).restrictToOwner(directoryUri);
  }

  @Override
  public ObjectLocation locateObject(String uri) {
    return delegateSelector.apply(uri).locateObject(uri);
  }

  private <T extends @Nullable Object> T forwardRequest(String uri, Function<Store, T> request) {
    return runRequest(uri, () -> request.apply(delegateSelector.apply(uri)));
  }

  private void forwardAction(String uri, Consumer<Store> action) {
    forwardRequest(
        uri,
        store -> {
          action.accept(store);
          return uri;
        });
  }
}
