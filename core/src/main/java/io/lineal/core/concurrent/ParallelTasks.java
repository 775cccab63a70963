package io.lineal.core.concurrent;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/** Maps a list on virtual threads. */
public final class ParallelTasks {
  private ParallelTasks() {}

  /**
   * Returns the results in order, or throws the failure of the first input that has one. Either
   * follows the end of all started tasks, so that the caller can undo their effects. With {@code
   * Gatherers.mapConcurrent}, one slow task would keep all tasks beyond its window from starting.
   */
  public static <I, T> List<T> mapAll(List<I> inputs, int maxConcurrency, Function<I, T> mapper) {
    Semaphore permits = new Semaphore(maxConcurrency);
    AtomicBoolean hasFailed = new AtomicBoolean();
    List<CompletableFuture<T>> tasks = new ArrayList<>();
    for (I input : inputs) {
      permits.acquireUninterruptibly();
      if (hasFailed.get()) {
        break;
      }
      tasks.add(
          BackgroundTasks.startTask(() -> mapper.apply(input))
              .whenComplete(
                  (_, failure) -> {
                    hasFailed.compareAndSet(false, failure != null);
                    permits.release();
                  }));
    }
    BackgroundTasks.awaitResult(
        CompletableFuture.allOf(tasks.toArray(CompletableFuture[]::new)).exceptionally(_ -> null));
    return tasks.stream().map(BackgroundTasks::awaitResult).toList();
  }
}
