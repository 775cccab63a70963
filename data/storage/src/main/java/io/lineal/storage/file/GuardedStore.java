package io.lineal.storage.file;

import io.lineal.core.error.LinealException;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Runs the {@link IdentityCheck} of a request's directory before and after the request. */
final class GuardedStore extends ForwardingStore {
  private record Write(String uri, boolean isCreated) {}

  private final Store delegate;
  private final Function<String, Optional<IdentityCheck>> checkFinder;

  GuardedStore(Store delegate, Function<String, Optional<IdentityCheck>> checkFinder) {
    super(delegate);
    this.delegate = delegate;
    this.checkFinder = checkFinder;
  }

  @Override
  protected <T extends @Nullable Object> T runRequest(String uri, Supplier<T> request) {
    return runCheckedRequest(List.of(uri), request);
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    runWrite(
        uri,
        () -> {
          delegate.putObject(uri, content);
          return new Write(uri, true);
        });
  }

  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    return runWrite(
            candidateUris.getFirst(),
            () -> new Write(delegate.putEquivalentObject(candidateUris, content), true))
        .uri();
  }

  @Override
  public void copyObject(String sourceUri, String targetUri) {
    runWrite(
        targetUri,
        () -> {
          delegate.copyObject(sourceUri, targetUri);
          return new Write(targetUri, true);
        });
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return runWrite(uri, () -> new Write(uri, delegate.putIfAbsent(uri, content))).isCreated();
  }

  /** The objects can be in several volumes. */
  @Override
  public void deleteObjects(List<String> uris) {
    runCheckedRequest(
        uris,
        () -> {
          delegate.deleteObjects(uris);
          return true;
        });
  }

  private <T extends @Nullable Object> T runCheckedRequest(List<String> uris, Supplier<T> request) {
    List<IdentityCheck> checks =
        uris.stream().map(checkFinder).flatMap(Optional::stream).distinct().toList();
    T result = startRequest(checks, request);
    checks.forEach(IdentityCheck::checkAfterRequest);
    return result;
  }

  private Write runWrite(String uri, Supplier<Write> request) {
    IdentityCheck check = checkFinder.apply(uri).orElse(null);
    if (check == null) {
      return request.get();
    }
    Object directoryKey = check.findDirectoryKey();
    Write write = startRequest(List.of(check), request);
    check.checkAfterWrite(write.uri(), directoryKey, write.isCreated());
    return write;
  }

  private static <T extends @Nullable Object> T startRequest(
      List<IdentityCheck> checks, Supplier<T> request) {
    checks.forEach(IdentityCheck::checkBeforeRequest);
    try {
      return request.get();
    } catch (LinealException e) {
      checks.forEach(IdentityCheck::checkAfterRequest);
      throw e;
    }
  }
}
