package io.lineal.coordinator.term;

import io.lineal.core.error.LinealException;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The futures that callers wait on. The end of the term fails them all, so that none hangs. */
final class PendingCalls {
  private final Set<CompletableFuture<?>> futures = ConcurrentHashMap.newKeySet();
  private volatile @Nullable LinealException failure;

  // The callback cannot fail, and futures are compared by identity.
  @SuppressWarnings({"FutureReturnValueIgnored", "UndefinedEquals"})
  <T> CompletableFuture<T> createFuture() {
    CompletableFuture<T> future = new CompletableFuture<>();
    futures.add(future);
    future.whenComplete((_, _) -> futures.remove(future));
    LinealException error = failure;
    if (error != null) {
      future.completeExceptionally(error);
    }
    return future;
  }

  void failAll(LinealException error) {
    failure = error;
    futures.forEach(future -> future.completeExceptionally(error));
  }
}
