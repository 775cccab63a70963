package io.lineal.connect.execution;

import io.grpc.Context;
import io.grpc.Status;
import io.lineal.core.concurrent.BackgroundTasks;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;

/**
 * Lets a resent request join the copy that is still starting its operation. A client cannot resume
 * an operation before its own job exists, so the jobs of {@code pivot} would otherwise run again.
 */
final class SharedStarts<T> {
  private final Map<String, CompletableFuture<T>> startsByKey = new ConcurrentHashMap<>();

  T runOrJoin(String key, Supplier<T> start) {
    CompletableFuture<T> own = new CompletableFuture<>();
    CompletableFuture<T> earlier = startsByKey.putIfAbsent(key, own);
    if (earlier != null) {
      return joinStart(earlier);
    }
    try {
      T result = start.get();
      own.complete(result);
      return result;
    } catch (Throwable e) {
      own.completeExceptionally(e);
      throw e;
    } finally {
      startsByKey.remove(key);
    }
  }

  /** Ends with the request's connection, so that abandoned copies hold no thread. */
  private T joinStart(CompletableFuture<T> earlier) {
    CompletableFuture<T> joined = earlier.copy();
    Context.current()
        .addListener(
            _ -> joined.completeExceptionally(Status.CANCELLED.asRuntimeException()),
            Runnable::run);
    try {
      return joined.join();
    } catch (CompletionException e) {
      throw BackgroundTasks.unwrapFailure(e);
    }
  }
}
