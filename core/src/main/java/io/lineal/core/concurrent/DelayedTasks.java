package io.lineal.core.concurrent;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Runs delayed tasks outside the common pool, whose threads user functions can block. */
public final class DelayedTasks {
  private DelayedTasks() {}

  public static void scheduleTask(Duration delay, Runnable task) {
    CompletableFuture.delayedExecutor(
            delay.toNanos(), TimeUnit.NANOSECONDS, Thread.ofPlatform().daemon()::start)
        .execute(task);
  }
}
