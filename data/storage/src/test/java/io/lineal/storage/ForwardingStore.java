package io.lineal.storage;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The base of test stores that intercept requests. */
public class ForwardingStore implements Store {
  private final Store delegate;

  public ForwardingStore(Store delegate) {
    this.delegate = delegate;
  }

  /** Runs one request; a subclass may fail before or after it. */
  protected <T> T runRequest(String uri, Supplier<T> request) {
    return request.get();
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    return runRequest(uri, () -> delegate.readObject(uri));
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    runVoidRequest(uri, () -> delegate.readRange(uri, expectedVersion, offset, target));
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    runVoidRequest(uri, () -> delegate.putObject(uri, content));
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return runRequest(uri, () -> delegate.putIfAbsent(uri, content));
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return runRequest(uri, () -> delegate.findObject(uri));
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    return runRequest(directoryUri, () -> delegate.listObjects(directoryUri));
  }

  @Override
  public void deleteObjects(List<String> uris) {
    uris.forEach(uri -> runVoidRequest(uri, () -> delegate.deleteObjects(List.of(uri))));
  }

  private void runVoidRequest(String uri, Runnable request) {
    runRequest(
        uri,
        () -> {
          request.run();
          return uri;
        });
  }
}
