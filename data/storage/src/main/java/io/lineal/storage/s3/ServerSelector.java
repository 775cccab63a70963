package io.lineal.storage.s3;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * Finds a server with spare capacity by which one answers first. A fixed rotation would let the
 * slowest server set the pace of all writers. See journal/store-traffic.md.
 */
final class ServerSelector {
  /** An idle server answers within this time, so idle servers get equal shares. */
  private static final long HEAD_START_MILLIS = 10;

  private static final long TIMEOUT_MILLIS = 2000;

  /** {@code isBusy} is true if the first candidate missed its head start. */
  record Selection<T>(T candidate, boolean isBusy) {}

  private ServerSelector() {}

  /**
   * Returns the first of {@code candidates}, unless another one answers earlier.
   *
   * @param probe sends one small request, and returns whether the server answered it
   */
  static <T> Selection<T> selectCandidate(List<T> candidates, Predicate<T> probe) {
    if (candidates.size() == 1) {
      return new Selection<>(candidates.getFirst(), false);
    }
    BlockingQueue<T> answers = new LinkedBlockingQueue<>();
    try {
      startProbe(candidates.getFirst(), probe, answers);
      T selected = answers.poll(HEAD_START_MILLIS, TimeUnit.MILLISECONDS);
      boolean isBusy = selected == null;
      if (isBusy) {
        candidates.stream().skip(1).forEach(candidate -> startProbe(candidate, probe, answers));
        selected = answers.poll(TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
      return new Selection<>(selected != null ? selected : candidates.getFirst(), isBusy);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      return new Selection<>(candidates.getFirst(), false);
    }
  }

  private static <T> void startProbe(T candidate, Predicate<T> probe, BlockingQueue<T> answers) {
    Thread.startVirtualThread(
        () -> {
          if (probe.test(candidate)) {
            answers.add(candidate);
          }
        });
  }
}
