package io.lineal.format;

import io.lineal.storage.ForwardingStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Records the ranged reads of local files, which it also serves under remote URIs. */
class RecordingStore extends ForwardingStore {
  static final String REMOTE_PREFIX = "s3://bucket";

  private final List<Integer> readLengths = new CopyOnWriteArrayList<>();

  RecordingStore() {
    super(TestFiles.STORE);
  }

  List<Integer> getReadLengths() {
    return readLengths;
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    readLengths.add(target.remaining());
    super.readRange(uri.replace(REMOTE_PREFIX, "file://"), expectedVersion, offset, target);
  }
}
