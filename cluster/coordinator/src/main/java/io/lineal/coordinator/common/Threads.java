package io.lineal.coordinator.common;

import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.core.error.LinealException;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/** Named daemon threads. */
public final class Threads {
  private static final System.Logger LOG = System.getLogger(Threads.class.getName());

  private static final Duration SHUTDOWN_TIMEOUT = Duration.ofSeconds(5);

  private Threads() {}

  public static Thread startThread(String name, Runnable task) {
    return Thread.ofPlatform().name(name).daemon().start(task);
  }

  /** Returns an executor that queues tasks beyond {@code threadCount}, and keeps no idle thread. */
  public static ThreadPoolExecutor createBoundedExecutor(String name, int threadCount) {
    ThreadPoolExecutor executor =
        new ThreadPoolExecutor(
            threadCount,
            threadCount,
            1,
            TimeUnit.MINUTES,
            new LinkedBlockingQueue<>(),
            Thread.ofPlatform().name(name + "-", 1).daemon().factory());
    executor.allowCoreThreadTimeOut(true);
    return executor;
  }

  /** Returns a single-threaded executor whose waiting tasks are dropped at shutdown. */
  public static ScheduledExecutorService createScheduledExecutor(String name) {
    ScheduledThreadPoolExecutor executor =
        new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name(name).daemon().factory());
    executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    return executor;
  }

  /** Shuts the executors down, and waits for them up to SHUTDOWN_TIMEOUT in total. */
  public static void awaitShutdown(List<? extends ExecutorService> executors) {
    long deadlineNanos = CoordinatorClock.SYSTEM.readNanos() + SHUTDOWN_TIMEOUT.toNanos();
    for (ExecutorService executor : executors) {
      executor.shutdown();
      if (!Uninterruptibles.awaitTerminationUninterruptibly(
          executor, Duration.ofNanos(deadlineNanos - CoordinatorClock.SYSTEM.readNanos()))) {
        LOG.log(Level.WARNING, "Continuing without the blocked threads of " + executor);
      }
    }
  }

  /** Repeats a task until shutdown. A failure is logged, and does not end the repetition. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task catches its own failures.
  public static void repeatTask(
      ScheduledExecutorService executor, Duration initialDelay, Duration interval, Runnable task) {
    executor.scheduleWithFixedDelay(
        () -> runLoggingFailure(task),
        initialDelay.toNanos(),
        interval.toNanos(),
        TimeUnit.NANOSECONDS);
  }

  /** Runs background work that is repeated later, or that may be omitted. */
  public static void runLoggingFailure(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      logFailure(e);
    }
  }

  /** Logs a stack trace only for a failure that has no error code. */
  public static void logFailure(Throwable failure) {
    if (failure instanceof LinealException) {
      LOG.log(Level.WARNING, Thread.currentThread().getName() + ": " + failure.getMessage());
    } else {
      LOG.log(Level.ERROR, Thread.currentThread().getName() + " failed", failure);
    }
  }
}
