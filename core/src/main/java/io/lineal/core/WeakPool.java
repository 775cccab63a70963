package io.lineal.core;

import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Idle objects that can be reused until the collector frees them, so they take no more memory than
 * garbage. Thread-safe.
 */
public final class WeakPool<T> {
  /** The last added object is first, because it may still be in the CPU cache. */
  private final Deque<WeakReference<T>> references = new ArrayDeque<>();

  public synchronized void addObject(T object) {
    assert references.stream().noneMatch(idle -> idle.refersTo(object)) : "released twice";
    references.push(new WeakReference<>(object));
  }

  /** Removes and returns an object that satisfies {@code condition}, if there is one. */
  public synchronized @Nullable T pollObject(Predicate<T> condition) {
    for (Iterator<WeakReference<T>> idle = references.iterator(); idle.hasNext(); ) {
      T object = idle.next().get();
      if (object == null) {
        idle.remove();
      } else if (condition.test(object)) {
        idle.remove();
        return object;
      }
    }
    return null;
  }
}
