package io.lineal.storage;

import java.util.concurrent.atomic.AtomicBoolean;

/** Shows a caller the retries that a store hides. The first copy of a request may still arrive. */
public final class RepeatedRequests {
  private static final ScopedValue<AtomicBoolean> HAS_REPEATED = ScopedValue.newInstance();

  private RepeatedRequests() {}

  /** Runs {@code action}, and returns whether the store has repeated a request on this thread. */
  public static boolean detectRepetition(Runnable action) {
    AtomicBoolean hasRepeated = new AtomicBoolean();
    ScopedValue.where(HAS_REPEATED, hasRepeated).run(action);
    return hasRepeated.get();
  }

  public static void recordRepetition() {
    if (HAS_REPEATED.isBound()) {
      HAS_REPEATED.get().set(true);
    }
  }
}
