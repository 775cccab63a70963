package io.lineal.shuffle.transport.fetch;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.network.ShuffleRequest;
import io.lineal.shuffle.transport.network.StallMonitor;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** One request of a prefetch, to a source or to a relay. It runs on a thread of its own. */
final class PrefetchRequest {
  /**
   * How long a relay waits for a source, beside the time of the bytes at {@link
   * #MIN_BYTES_PER_MILLI} and the {@link RequestDelays delay} of its other sources. Its reader
   * waits twice as long, and then fetches by itself, which names the slow worker to the leader.
   */
  private static final long RELAY_TIMEOUT_MILLIS = 2000;

  /** Up to 128 requests share a link. */
  private static final long MIN_BYTES_PER_MILLI = 500;

  final Transfer transfer;

  /** The segments that have yet to arrive. Only the request's thread uses it. */
  final Deque<BatchId> remaining;

  private final boolean isRelayed;
  private final long relayTimeoutNanos;
  private final RequestDelays delays;
  private final List<Wakeup> waiters = new CopyOnWriteArrayList<>();
  private volatile boolean ended;
  private long receivedBytes;

  /** {@code isListed} says whether a segment should still be fetched from {@code peer}. */
  PrefetchRequest(
      WorkerAddress peer,
      boolean isRelayed,
      List<BatchId> ids,
      long estimatedBytes,
      RequestDelays delays,
      Predicate<BatchId> isListed) {
    this.delays = delays;
    delays.recordStart(peer);
    this.isRelayed = isRelayed;
    remaining = new ArrayDeque<>(ids);
    relayTimeoutNanos =
        TimeUnit.MILLISECONDS.toNanos(RELAY_TIMEOUT_MILLIS + estimatedBytes / MIN_BYTES_PER_MILLI);
    // A relay leaves out a segment that has moved, and still sends the others.
    transfer =
        new Transfer(
            peer,
            () ->
                isRelayed
                    ? !delays.isLate(peer, 2 * relayTimeoutNanos)
                        && remaining.stream().anyMatch(isListed)
                    : remaining.stream().allMatch(isListed));
  }

  /** Returns whether a relay should no longer wait for this request. */
  boolean isOverdue() {
    return delays.isLate(transfer.source, relayTimeoutNanos);
  }

  /** {@code refusalListener} gets each segment that the peer does not have. */
  void receiveSegments(
      ShuffleClient client,
      Selection selection,
      SliceCache cache,
      Consumer<BatchId> refusalListener)
      throws IOException {
    String workerId = transfer.source.workerId();
    client.sendRequest(
        transfer.source,
        () ->
            isRelayed
                ? new ShuffleRequest.RelaySlices(workerId, List.copyOf(remaining), selection)
                : new ShuffleRequest.ReadSlices(workerId, List.copyOf(remaining), selection),
        transfer,
        response -> {
          while (!remaining.isEmpty()) {
            SliceCache.Receiver receiver = cache.createReceiver();
            if (response.readSlices(receiver)) {
              receivedBytes += receiver.finishSegment(remaining.element());
            } else {
              refusalListener.accept(remaining.element());
            }
            remaining.remove();
          }
        });
  }

  long getReceivedBytes() {
    return receivedBytes;
  }

  void markEnded() {
    ended = true;
    waiters.forEach(Wakeup::run);
  }

  /** Another thread also calls {@code isNeeded}, which must not block. */
  void awaitEnd(BooleanSupplier isNeeded) {
    if (ended) {
      return;
    }
    Wakeup wakeup = new Wakeup();
    Runnable check = () -> wakeUnlessNeeded(isNeeded, wakeup);
    waiters.add(wakeup);
    StallMonitor.addCheck(check);
    try {
      while (!ended && isNeeded.getAsBoolean()) {
        wakeup.awaitEvent();
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new LinealException(ErrorCode.CANCELLED, "Interrupted while awaiting a prefetch", e);
    } finally {
      StallMonitor.removeCheck(check);
      waiters.remove(wakeup);
    }
  }

  private static void wakeUnlessNeeded(BooleanSupplier isNeeded, Wakeup wakeup) {
    try {
      if (!isNeeded.getAsBoolean()) {
        wakeup.run();
      }
    } catch (RuntimeException | Error _) {
      // The waiter's own call throws the failure of its read.
      wakeup.run();
    }
  }
}
