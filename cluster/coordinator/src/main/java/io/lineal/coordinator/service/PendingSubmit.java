package io.lineal.coordinator.service;

import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** A submit that several requests wait for. Its planning ends when all of them are cancelled. */
final class PendingSubmit {
  private final CompletableFuture<JobRecord> result = new CompletableFuture<>();
  private final Deque<Runnable> requestChecks = new ArrayDeque<>(List.of(Cancellation.getCheck()));

  JobRecord runSubmit(Supplier<JobRecord> submit) {
    try {
      result.complete(Cancellation.runWithCheck(this::checkRequests, submit::get));
    } catch (RuntimeException | Error e) {
      result.completeExceptionally(e);
    }
    return Futures.awaitResult(result);
  }

  /** Returns the job, or null if the submit was cancelled before this request joined it. */
  @Nullable JobRecord joinSubmit() {
    synchronized (this) {
      requestChecks.add(Cancellation.getCheck());
    }
    try {
      return Futures.awaitResult(result);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.CANCELLED) {
        throw e;
      }
      Cancellation.checkCancelled();
      return null;
    }
  }

  private synchronized void checkRequests() {
    while (true) {
      try {
        requestChecks.getFirst().run();
        return;
      } catch (LinealException e) {
        if (requestChecks.size() == 1) {
          throw e;
        }
        requestChecks.removeFirst();
      }
    }
  }
}
