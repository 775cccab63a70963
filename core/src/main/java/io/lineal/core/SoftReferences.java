package io.lineal.core;

import java.lang.ref.Reference;
import java.lang.ref.ReferenceQueue;
import java.lang.ref.SoftReference;
import java.lang.ref.WeakReference;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The soft references that {@link Heap} clears before it refuses an allocation. The collector does
 * so only before its own failure, so their values would otherwise count as live data. Thread-safe.
 */
public final class SoftReferences {
  private static final Set<Reference<SoftReference<?>>> ENTRIES = ConcurrentHashMap.newKeySet();
  private static final ReferenceQueue<SoftReference<?>> STALE_ENTRIES = new ReferenceQueue<>();

  private SoftReferences() {}

  public static void addReference(SoftReference<?> reference) {
    for (Reference<?> stale = STALE_ENTRIES.poll(); stale != null; stale = STALE_ENTRIES.poll()) {
      ENTRIES.remove(stale);
    }
    ENTRIES.add(new WeakReference<>(reference, STALE_ENTRIES));
  }

  /** Returns whether any reference still had a value. */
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
