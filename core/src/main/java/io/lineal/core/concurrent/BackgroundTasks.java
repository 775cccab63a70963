package io.lineal.core.concurrent;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.Supplier;

/** Runs requests to the store on virtual threads. */
public final class BackgroundTasks {
  private BackgroundTasks() {}

  public static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  /** Rethrows the task's own exception, so that its error code reaches the scheduler (F17). */
  public static <T> T awaitResult(CompletableFuture<T> task) {
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while waiting for the store", e);
    }
  }

  /**
   * Returns the unchecked cause of an ExecutionException or CompletionException; throws an Error.
   */
  public static RuntimeException unwrapFailure(Exception wrapper) {
    return switch (wrapper.getCause()) {
      case RuntimeException failure -> failure;
      case Error failure -> throw failure;
      case null, default -> new IllegalStateException(wrapper);
    };
  }
}
