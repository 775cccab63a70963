package io.lineal.coordinator.common;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/** Blocking waits that throw the cause itself, so that its error code reaches the caller. */
public final class Futures {
  private Futures() {}

  public static <T> T awaitResult(Future<T> future) {
    try {
      return future.get();
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  /** Returns whether the future completed within {@code timeout}. */
  public static boolean awaitCompletion(Future<?> future, Duration timeout) {
    try {
      future.get(TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      return true;
    } catch (TimeoutException e) {
      return false;
    } catch (ExecutionException e) {
      throw unwrapFailure(e);
    } catch (InterruptedException e) {
      throw translateInterrupt(e);
    }
  }

  private static RuntimeException unwrapFailure(ExecutionException failure) {
    return failure.getCause() instanceof RuntimeException cause
        ? cause
        : new LinealException(
            ErrorCode.INTERNAL, String.valueOf(failure.getCause()), failure.getCause());
  }

  private static LinealException translateInterrupt(InterruptedException cause) {
    Thread.currentThread().interrupt();
    return new LinealException(
        ErrorCode.OUTCOME_UNKNOWN, "Interrupted while waiting for the coordinator", cause);
  }
}
