package io.lineal.format;

import io.lineal.storage.Store;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Records the ranged reads of local files, which it also serves under remote URIs. */
class RecordingStore implements Store {
  static final String REMOTE_PREFIX = "s3://bucket";

  private final Store delegate = TestFiles.STORE;
  private final List<Integer> readLengths = new CopyOnWriteArrayList<>();

  List<Integer> getReadLengths() {
    return readLengths;
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    readLengths.add(target.remaining());
    delegate.readRange(uri.replace(REMOTE_PREFIX, "file://"), expectedVersion, offset, target);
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
