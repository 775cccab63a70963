package io.lineal.coordinator.term;

import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The threads and pending calls of one term. An exception in any of its tasks ends the term. */
public final class LeaderTerm {
  public interface Loop {
    void runLoop() throws InterruptedException;
  }

  private final long epoch;
  private final PendingCalls calls = new PendingCalls();
  private final List<ExecutorService> executors = new CopyOnWriteArrayList<>();
  private final CompletableFuture<Throwable> endCause = new CompletableFuture<>();

  public LeaderTerm(long epoch) {
    this.epoch = epoch;
  }

  public boolean hasEnded() {
    return endCause.isDone();
  }

  /** Returns a future that fails with NOT_LEADER when the term ends. */
  public <T> CompletableFuture<T> createFuture() {
    return calls.createFuture();
  }

  public @Nullable Throwable awaitEnd(Duration timeout) {
    return Futures.awaitCompletion(endCause, timeout) ? endCause.resultNow() : null;
  }

  public void stopThreads() {
    endTerm(new IllegalStateException("The coordinator was closed"));
    Threads.awaitShutdown(executors);
  }

  public void joinThreads() {
    executors.forEach(ExecutorService::close);
  }

  boolean removeIfIdle(ThreadPoolExecutor executor) {
    return executor.getPoolSize() == 0
        && executor.getQueue().isEmpty()
        && executors.remove(executor);
  }

  public ThreadPoolExecutor createExecutor(String name, int threadCount) {
    ThreadPoolExecutor executor = Threads.createBoundedExecutor(name, threadCount);
    executors.add(executor);
    return executor;
  }

  /** Has threads only for its running tasks, as large or numerous executors must. */
  public ThreadPoolExecutor createTransientExecutor(String name, int threadCount) {
    ThreadPoolExecutor executor = createExecutor(name, threadCount);
    executor.setKeepAliveTime(1, TimeUnit.MILLISECONDS);
    return executor;
  }

  public void executeBlockingTask(ExecutorService executor, Loop loop) {
    executeTask(
        executor,
        () -> {
          try {
            loop.runLoop();
          } catch (InterruptedException e) {
            endTerm(e);
          }
        });
  }

  public void executeTask(ExecutorService executor, Runnable task) {
    try {
      executor.execute(
          () -> {
            try {
              task.run();
            } catch (RuntimeException | Error e) {
              endTerm(e);
            }
          });
    } catch (RejectedExecutionException e) {
      endTerm(e);
    }
  }

  private void endTerm(Throwable cause) {
    if (endCause.complete(cause)) {
      calls.failAll(
          new LinealException(
              ErrorCode.NOT_LEADER,
              "The term of epoch %d has ended: %s".formatted(epoch, cause),
              cause));
      executors.forEach(ExecutorService::shutdownNow);
    }
  }
}
