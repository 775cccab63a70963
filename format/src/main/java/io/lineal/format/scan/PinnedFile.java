package io.lineal.format.scan;

import io.lineal.core.table.InputFile;
import io.lineal.storage.RangeReader;
import io.lineal.storage.StoreErrors;
import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Ranged reads of one version of a file, by one thread. Readers announce their next ranges, so that
 * requests to a remote store overlap with each other and with decoding.
 */
public final class PinnedFile {
  /** Equal identities have equal content. A file without a version is immutable. */
  public record Identity(RangeReader store, String uri, long size, @Nullable String version) {}

  private record Prefetch(int length, CompletableFuture<ByteBuffer> content) {}

  private final RangeReader store;
  private final InputFile file;
  private final NavigableMap<Long, Prefetch> prefetches = new TreeMap<>();

  public PinnedFile(RangeReader store, InputFile file) {
    this.store = store;
    this.file = file;
  }

  public Identity getIdentity() {
    return new Identity(store, file.uri(), file.size(), file.version());
  }

  public String getUri() {
    return file.uri();
  }

  public long getSize() {
    return file.size();
  }

  /**
   * Returns false for a local file: the kernel reads ahead, and another thread would only add a
   * copy.
   */
  public boolean isRemote() {
    return !file.uri().startsWith("file:");
  }

  /**
   * Starts to read a range of a remote file. It is kept until its last byte is read, or discarded.
   */
  public void prefetchRange(long offset, int length) {
    if (isRemote()
        && length > 0
        && offset >= 0
        && length <= file.size() - offset
        && findPrefetch(offset) == null) {
      prefetches.put(
          offset,
          new Prefetch(
              length,
              BackgroundTasks.startTask(
                  () -> {
                    ByteBuffer content = ByteBuffer.allocate(length);
                    fetchRange(offset, content.duplicate());
                    return content;
                  })));
    }
  }

  /** Drops the prefetched ranges that end at or before {@code offset}. */
  public void discardRanges(long offset) {
    prefetches.entrySet().removeIf(entry -> entry.getKey() + entry.getValue().length() <= offset);
  }

  /** Fills {@code target} with the bytes from {@code offset}, and leaves its position unchanged. */
  public void readRange(long offset, ByteBuffer target) {
    ByteBuffer rest = target.slice();
    while (rest.hasRemaining()) {
      long position = offset + rest.position();
      Map.Entry<Long, Prefetch> entry = findPrefetch(position);
      if (entry == null) {
        fetchRange(position, rest.slice());
        return;
      }
      int start = (int) (position - entry.getKey());
      int length = entry.getValue().length();
      int count = Math.min(rest.remaining(), length - start);
      rest.put(BackgroundTasks.awaitResult(entry.getValue().content()).slice(start, count));
      // A whole file stays, because its footer is read before the rest.
      if (start + count == length && length < file.size()) {
        prefetches.remove(entry.getKey());
      }
    }
  }

  private void fetchRange(long offset, ByteBuffer target) {
    StoreErrors.runRequest(
        file.uri(), () -> store.readRange(file.uri(), file.version(), offset, target));
  }

  private Map.@Nullable Entry<Long, Prefetch> findPrefetch(long offset) {
    Map.Entry<Long, Prefetch> entry = prefetches.floorEntry(offset);
    return entry != null && offset < entry.getKey() + entry.getValue().length() ? entry : null;
  }
}
