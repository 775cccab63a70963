package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.FutureTask;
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
        request, uri.startsWith(Uris.FILE_PREFIX) ? Runnable::run : Thread::startVirtualThread);
  }

  public boolean isDone() {
    return task.isDone();
  }

  /** Returns the result, or throws the request's own exception. */
  public T awaitResult() {
    try {
      return task.get();
    } catch (ExecutionException e) {
      if (e.getCause() instanceof Error error) {
        throw error;
      }
      throw (RuntimeException) Objects.requireNonNull(e.getCause());
    } catch (InterruptedException e) {
      task.cancel(true);
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.STORE_UNAVAILABLE, "A request was interrupted", e);
    }
  }
}
