package io.lineal.shuffle.format;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The recently used parts of segment indexes, within a limit of bytes. Thread-safe. */
public final class IndexCache {
  private static final int ROOT = -1;

  /** The key, the map's entry and the headers of the value's arrays. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Each copy has its own entries, because its root proves that it is the expected segment. */
  private record Key(BatchId id, boolean isCheckpoint, int block) {
    // A record's generated methods are slow until they are compiled, and each slice calls these.
    @Override
    public int hashCode() {
      return 31 * id.hashCode() + block;
    }

    @Override
    public boolean equals(Object other) {
      return other instanceof Key key
          && block == key.block
          && isCheckpoint == key.isCheckpoint
          && id.equals(key.id);
    }
  }

  private record Entry(Object value, long byteCount) {}

  private final long limitBytes;

  /** Least recently used first. */
  private final SequencedMap<Key, Entry> entries = new LinkedHashMap<>(16, 0.75f, true);

  private long retainedBytes;

  public IndexCache(long limitBytes) {
    this.limitBytes = SizeLimits.ARE_MINIMAL ? Math.min(limitBytes, 2 << 10) : limitBytes;
  }

  public synchronized long getRetainedBytes() {
    return retainedBytes;
  }

  public synchronized void removeStages(Predicate<StageAttempt> filter) {
    entries.keySet().removeIf(key -> filter.test(key.id().stage()));
    retainedBytes = entries.values().stream().mapToLong(Entry::byteCount).sum();
  }

  SegmentIndex loadIndex(BatchId id, SegmentBytes source) throws IOException {
    Key key = new Key(id, source.isCheckpoint(), ROOT);
    if (findValue(key) instanceof SegmentIndex cached) {
      return cached;
    }
    SegmentIndex index = SegmentIndex.readIndex(source, id);
    addValue(key, index, index.getRetainedBytes());
    return index;
  }

  IndexBlock loadBlock(BatchId id, SegmentBytes source, SegmentIndex index, int blockIndex)
      throws IOException {
    Key key = new Key(id, source.isCheckpoint(), blockIndex);
    if (findValue(key) instanceof IndexBlock cached) {
      return cached;
    }
    IndexBlock block = index.readBlock(source, blockIndex);
    addValue(key, block, block.getRetainedBytes());
    return block;
  }

  private synchronized @Nullable Object findValue(Key key) {
    Entry entry = entries.get(key);
    return entry == null ? null : entry.value();
  }

  private synchronized void addValue(Key key, Object value, long valueBytes) {
    Entry entry = new Entry(value, valueBytes + ENTRY_OVERHEAD_BYTES);
    if (entries.putIfAbsent(key, entry) == null) {
      retainedBytes += entry.byteCount();
    }
    while (retainedBytes > limitBytes) {
      retainedBytes -= entries.pollFirstEntry().getValue().byteCount();
    }
  }
}
