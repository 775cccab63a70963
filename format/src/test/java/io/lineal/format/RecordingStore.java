package io.lineal.format;

import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Records the ranged reads that reach another store. */
final class RecordingStore implements Store {
  private final Store delegate = TestFiles.STORE;
  private final List<Integer> readLengths = new ArrayList<>();

  List<Integer> getReadLengths() {
    return readLengths;
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    readLengths.add(target.remaining());
    delegate.readRange(uri, expectedVersion, offset, target);
  }

  @Override
  public byte[] readObject(String uri) {
    return delegate.readObject(uri);
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    delegate.putObject(uri, content);
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return delegate.putIfAbsent(uri, content);
  }

  @Override
  public ObjectInfo findObject(String uri) {
    return delegate.findObject(uri);
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    return delegate.listObjects(directoryUri);
  }

  @Override
  public void deleteObjects(List<String> uris) {
    delegate.deleteObjects(uris);
  }
}
