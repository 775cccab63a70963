package io.lineal.worker;

import io.lineal.core.concurrent.DelayedTasks;
import io.lineal.functions.user.UserFunction;
import java.time.Duration;
import java.util.Arrays;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Ends a cancelled batch that is inside a user function, which checks for no cancellation, by
 * abandoning its thread. The function is interrupted only once its job has ended, because an
 * interrupt can break state that the job's other batches share, such as a class initializer. The
 * engine's own code is never interrupted, because that closes file channels.
 */
final class UserCodeWatchdog {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);
  private static final int ABANDON_POLL_COUNT = 6;
  private static final int MAX_INTERRUPT_COUNT = 6;
  private static final String USER_CODE_PREFIX = UserFunction.class.getPackageName() + ".";

  private final BooleanSupplier jobEnded;
  private @Nullable Thread thread;
  private @Nullable Runnable abandonListener;
  private boolean cancelled;
  private int userCodePollCount;
  private int interruptCount;

  UserCodeWatchdog(BooleanSupplier jobEnded) {
    this.jobEnded = jobEnded;
  }

  /** Watches the current thread. {@code listener} runs if that is abandoned. */
  synchronized void startWatching(Runnable listener) {
    thread = Thread.currentThread();
    abandonListener = listener;
  }

  /** Is called by the watched thread, and returns false if that was abandoned. */
  synchronized boolean stopWatching() {
    var _ = Thread.interrupted();
    thread = null;
    return userCodePollCount < ABANDON_POLL_COUNT;
  }

  synchronized void recordCancellation() {
    // A batch that has not started runs no user code once it is cancelled.
    if (!cancelled && thread != null) {
      schedulePoll();
    }
    cancelled = true;
  }

  private void schedulePoll() {
    DelayedTasks.scheduleTask(
        POLL_INTERVAL,
        () -> {
          Runnable listener = pollThread();
          if (listener != null) {
            listener.run();
          }
        });
  }

  /** Returns the listener if the thread is now abandoned. */
  private synchronized @Nullable Runnable pollThread() {
    if (thread == null || interruptCount == MAX_INTERRUPT_COUNT) {
      return null;
    }
    schedulePoll();
    if (Arrays.stream(thread.getStackTrace())
        .noneMatch(frame -> frame.getClassName().startsWith(USER_CODE_PREFIX))) {
      return null;
    }
    if (jobEnded.getAsBoolean()) {
      thread.interrupt();
      interruptCount++;
    }
    return ++userCodePollCount == ABANDON_POLL_COUNT ? abandonListener : null;
  }
}
