package io.lineal.storage;

import io.lineal.core.concurrent.BackgroundTasks;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A request that runs beside others, so that their latencies overlap. */
public final class BackgroundRequest<T extends @Nullable Object> {
  private final FutureTask<T> task;

  private BackgroundRequest(Supplier<T> request, Executor executor) {
    task = new FutureTask<>(request::get);
    executor.execute(task);
  }

  /** A request to a file runs at once: it is fast, and a hung one would keep a carrier thread. */
  public static <T extends @Nullable Object> BackgroundRequest<T> start(
      String uri, Supplier<T> request) {
    return new BackgroundRequest<>(
        request, Uris.isLocal(uri) ? Runnable::run : Thread::startVirtualThread);
  }

  /** For a request that may hang, and whose caller does not wait for it. */
  public static <T extends @Nullable Object> BackgroundRequest<T> startOnPlatformThread(
      String threadName, Supplier<T> request) {
    return new BackgroundRequest<>(request, Thread.ofPlatform().daemon().name(threadName)::start);
  }

  /** Returns false if the request still runs after {@code timeout}, or after an interrupt. */
  public boolean awaitEnd(Duration timeout) {
    try {
      task.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException | TimeoutException _) {
      // awaitResult throws the request's exception.
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    return task.isDone();
  }

  public boolean isDone() {
    return task.isDone();
  }

  /** Returns the result, or throws the request's own exception. */
  public T awaitResult() {
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw BackgroundTasks.unwrapFailure(e);
    } catch (InterruptedException e) {
      task.cancel(true);
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "A request was interrupted", e);
    }
  }
}
