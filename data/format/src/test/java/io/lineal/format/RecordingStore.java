package io.lineal.format;

import io.lineal.storage.ForwardingStore;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.file.FileStore;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;

/** Records the ranged reads of local files, which it also serves under remote URIs. */
class RecordingStore extends ForwardingStore {
  static final String REMOTE_PREFIX = "s3://bucket";

  private final List<Integer> readLengths = new CopyOnWriteArrayList<>();

  /** Wraps only the file store, so that no request with a remote URI reaches a network. */
  RecordingStore() {
    super(new FileStore(new StoreMetrics()));
  }

  /** A subclass intercepts all uploads in {@link #putObject}. */
  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    putObject(candidateUris.getFirst(), content);
    return candidateUris.getFirst();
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
