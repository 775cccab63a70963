package io.lineal.storage.cache;

import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The cached ranges of each object. Ranges can overlap, but none contains another, so their starts
 * and their ends have the same order. The caller deletes the files of the ranges that a method
 * removes. Thread-safe.
 */
final class RangeIndex {
  /** An object without a version is immutable. */
  record ObjectKey(String uri, @Nullable String version) {}

  private final SequencedMap<ObjectKey, NavigableMap<Long, CachedRange>> objects =
      new LinkedHashMap<>();
  private boolean closed;

  /** Returns a range that contains the byte at {@code offset}. */
  synchronized @Nullable CachedRange findRange(ObjectKey key, long offset) {
    NavigableMap<Long, CachedRange> ranges = objects.get(key);
    Map.Entry<Long, CachedRange> entry = ranges == null ? null : ranges.floorEntry(offset);
    return entry != null && offset < entry.getValue().getEndOffset() ? entry.getValue() : null;
  }

  /**
   * Returns the start of the first range of {@code minLength} or more bytes after {@code offset},
   * but at most {@code endOffset}.
   */
  synchronized long getNextStart(ObjectKey key, long offset, long endOffset, int minLength) {
    return objects
        .getOrDefault(key, Collections.emptyNavigableMap())
        .subMap(offset, false, endOffset, false)
        .values()
        .stream()
        .filter(range -> range.getLength() >= minLength)
        .mapToLong(CachedRange::getStartOffset)
        .findFirst()
        .orElse(endOffset);
  }

  /** Returns the ranges that are now redundant, which can be {@code range} itself. */
  synchronized List<CachedRange> addRange(ObjectKey key, CachedRange range) {
    CachedRange previous = findRange(key, range.getStartOffset());
    if (closed || (previous != null && previous.getEndOffset() >= range.getEndOffset())) {
      return List.of(range);
    }
    NavigableMap<Long, CachedRange> ranges = objects.computeIfAbsent(key, _ -> new TreeMap<>());
    List<CachedRange> contained =
        ranges.tailMap(range.getStartOffset()).values().stream()
            .takeWhile(other -> other.getEndOffset() <= range.getEndOffset())
            .toList();
    contained.forEach(other -> ranges.remove(other.getStartOffset()));
    ranges.put(range.getStartOffset(), range);
    return contained;
  }

  /** Returns false if the range was already removed. */
  synchronized boolean removeRange(ObjectKey key, CachedRange range) {
    NavigableMap<Long, CachedRange> ranges = objects.get(key);
    return ranges != null && ranges.remove(range.getStartOffset(), range);
  }

  /** Removes the newest objects until their ranges have {@code byteCount} bytes. */
  synchronized List<CachedRange> removeBytes(long byteCount) {
    List<CachedRange> removed = new ArrayList<>();
    for (long removedBytes = 0; removedBytes < byteCount && !objects.isEmpty(); ) {
      for (CachedRange range : objects.pollLastEntry().getValue().values()) {
        removed.add(range);
        removedBytes += range.getLength();
      }
    }
    return removed;
  }

  synchronized List<CachedRange> removeObjects(Set<String> uris) {
    List<CachedRange> removed = new ArrayList<>();
    for (ObjectKey key : List.copyOf(objects.keySet())) {
      if (uris.contains(key.uri())) {
        removed.addAll(Objects.requireNonNull(objects.remove(key)).values());
      }
    }
    return removed;
  }

  /** Removes all ranges, and refuses later ones. */
  synchronized List<CachedRange> closeIndex() {
    closed = true;
    return removeBytes(Long.MAX_VALUE);
  }
}
