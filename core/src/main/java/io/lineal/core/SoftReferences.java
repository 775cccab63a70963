package io.lineal.core;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The soft references that {@link Heap} clears before it refuses an allocation. The collector does
 * so only before its own failure, so their values would otherwise count as live data. Thread-safe.
 */
public final class SoftReferences {
  private static final Set<Reference<SoftReference<?>>> ENTRIES = ConcurrentHashMap.newKeySet();
  private static final Set<Reference<SoftReference<?>>> USER_ENTRIES =
      ConcurrentHashMap.newKeySet();
  private static final ReferenceQueue<SoftReference<?>> STALE_ENTRIES = new ReferenceQueue<>();

  /** The collector clears it with the values of libraries' caches. */
  private static volatile SoftReference<?> cacheIndicator =
      new SoftReference<@Nullable Object>(null);

  private SoftReferences() {}

  static void addReference(SoftReference<?> reference) {
    addEntry(ENTRIES, reference);
  }

  /** Adds a reference that only the collector may clear, as its value may be strongly reachable. */
  public static void addUserReference(SoftReference<?> reference) {
    addEntry(USER_ENTRIES, reference);
  }

  /** Records that a library's cache has soft values, whose references are not accessible. */
  public static void markCacheFilled() {
    cacheIndicator = new SoftReference<>(new Object());
  }

  private static void addEntry(
      Set<Reference<SoftReference<?>>> entries, SoftReference<?> reference) {
    for (Reference<?> stale = STALE_ENTRIES.poll(); stale != null; stale = STALE_ENTRIES.poll()) {
      ENTRIES.remove(stale);
      USER_ENTRIES.remove(stale);
    }
    entries.add(new WeakReference<>(reference, STALE_ENTRIES));
  }

  static boolean hasUserValues() {
    return !cacheIndicator.refersTo(null)
        || USER_ENTRIES.stream()
            .map(Reference::get)
            .anyMatch(reference -> reference != null && !reference.refersTo(null));
  }

  /**
   * Makes the collector clear every softly reachable value, by filling the heap with more of them.
   * That causes no {@link OutOfMemoryError}, because the collector must free them before one.
   */
  static void forceCollection() {
    SoftReference<Object> indicator = new SoftReference<>(new Object());
    List<SoftReference<byte[]>> blocks = new ArrayList<>();
    long maxBlockCount = Runtime.getRuntime().maxMemory() / BufferPool.BLOCK_BYTES;
    // Each access keeps the collector from clearing the indicator merely because of its age.
    while (indicator.get() != null && blocks.size() < maxBlockCount) {
      blocks.add(new SoftReference<>(new byte[BufferPool.BLOCK_BYTES]));
    }
    blocks.forEach(Reference::clear);
  }

  /** Returns whether any reference of the engine still had a value. */
  static boolean clearReferences() {
    boolean cleared = false;
    for (Reference<SoftReference<?>> entry : ENTRIES) {
      SoftReference<?> reference = entry.get();
      if (reference != null && !reference.refersTo(null)) {
        // Like the collector, this clears the reference and notifies its queue.
        var _ = reference.enqueue();
        cleared = true;
      }
    }
    return cleared;
  }
}
