package io.lineal.worker;

import io.lineal.functions.user.UserFunction;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Ends a cancelled batch that is inside a user function, which checks for no cancellation. It
 * interrupts the function, and abandons the thread if that does not help. The engine's own code is
 * left alone, because an interrupt closes file channels.
 */
final class UserCodeWatchdog {
  private static final long POLL_MILLIS = 500;
  private static final int MAX_INTERRUPT_COUNT = 6;
  private static final String USER_CODE_PREFIX = UserFunction.class.getPackageName() + ".";

  private @Nullable Thread thread;
  private @Nullable Runnable abandonListener;
  private boolean cancelled;
  private int interruptCount;

  /** Watches the current thread. {@code listener} runs if that is abandoned. */
  synchronized void startWatching(Runnable listener) {
    thread = Thread.currentThread();
    abandonListener = listener;
  }

  /** Is called by the watched thread, and returns false if that was abandoned. */
  synchronized boolean stopWatching() {
    var _ = Thread.interrupted();
    boolean watched = thread != null;
    thread = null;
    return watched;
  }

  synchronized void recordCancellation() {
    // A batch that has not started runs no user code once it is cancelled.
    if (!cancelled && thread != null) {
      schedulePoll();
    }
    cancelled = true;
  }

  private void schedulePoll() {
    CompletableFuture.delayedExecutor(POLL_MILLIS, TimeUnit.MILLISECONDS)
        .execute(
            () -> {
              Runnable listener = pollThread();
              if (listener != null) {
                listener.run();
              }
            });
  }

  /** Returns the listener if the thread is now abandoned. */
  private synchronized @Nullable Runnable pollThread() {
    if (thread == null) {
      return null;
    }
    if (Arrays.stream(thread.getStackTrace())
        .anyMatch(frame -> frame.getClassName().startsWith(USER_CODE_PREFIX))) {
      thread.interrupt();
      if (++interruptCount == MAX_INTERRUPT_COUNT) {
        thread = null;
        return abandonListener;
      }
    }
    schedulePoll();
    return null;
  }
}
