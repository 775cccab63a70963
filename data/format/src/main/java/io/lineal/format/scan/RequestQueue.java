package io.lineal.format.scan;

import io.lineal.core.BufferPool;
import io.lineal.core.concurrent.BackgroundTasks;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import io.lineal.core.task.MemoryBudget;
import io.lineal.storage.StoreWaits;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * The requests for one remote file, which run in the background as far ahead of its reader as
 * memory allows. One thread at a time calls the methods; a finished request starts the next.
 */
final class RequestQueue {
  interface Source {
    void fetchRange(long offset, ByteBuffer target);
  }

  /**
   * Held without a reservation, so less on a small heap: what a reader has open, and a quarter
   * more.
   */
  static final long UNRESERVED_BYTES = PinnedFile.MAX_OPEN_BYTES / 4 * 5L;

  /** Bounds what is fetched in vain if the reader stops early, as under a LIMIT. */
  private static final long MAX_HELD_BYTES = 128 << 20;

  /** Shuffle reads and uploads share the budget, and lose more time without it. */
  private static final int BUDGET_DIVISOR = 3;

  // More concurrent requests would only delay the first, which the reader needs next.
  private static final long MAX_RUNNING_BYTES = 24 << 20;
  private static final int MAX_RUNNING_COUNT = 16;

  private static final class Request {
    final long start;
    final int length;
    final boolean isContinuation;
    long unreadBytes;
    @Nullable CompletableFuture<byte[]> content;
    boolean isReserved;
    boolean isDiscarded;

    /** Unlike a discarded request, a cancelled one gives up its connection. */
    volatile boolean isCancelled;

    Request(PlannedRequest plan) {
      start = plan.range().start();
      length = Math.toIntExact(plan.range().getLength());
      isContinuation = plan.progress() > 0;
      unreadBytes = plan.usedBytes();
    }

    long getEnd() {
      return start + length;
    }

    void checkNotCancelled() {
      if (isCancelled) {
        throw new LinealException(ErrorCode.CANCELLED, "The file was closed");
      }
    }
  }

  private final String uri;
  private final Source source;
  private final MemoryBudget budget;

  /** By start offset. They do not overlap. */
  private final NavigableMap<Long, Request> requests = new TreeMap<>();

  private final Deque<Request> waitingRequests = new ArrayDeque<>();
  private long heldBytes;
  private long unreservedBytes;
  private long runningBytes;
  private int runningCount;

  RequestQueue(String uri, Source source, MemoryBudget budget) {
    this.uri = uri;
    this.source = source;
    this.budget = budget;
  }

  synchronized boolean hasRequest(long offset) {
    return findRequest(offset) != null;
  }

  /** Returns the start of the first request after {@code offset}, or {@code Long.MAX_VALUE}. */
  synchronized long getNextStart(long offset) {
    Long start = requests.higherKey(offset);
    return start == null ? Long.MAX_VALUE : start;
  }

  /** Requests beyond {@code maxProgress} start only if the reader comes that far. */
  synchronized void addRequests(List<PlannedRequest> plans, double maxProgress) {
    for (PlannedRequest plan : plans) {
      long start = plan.range().start();
      if (!hasRequest(start) && getNextStart(start) >= plan.range().end()) {
        Request request = new Request(plan);
        requests.put(start, request);
        if (plan.progress() <= maxProgress) {
          waitingRequests.add(request);
        }
      }
    }
    startWaitingRequests();
  }

  /** Starts the requests that overlap {@code range}, whatever the limits. */
  synchronized void startRequests(FileRange range) {
    Request first = findRequest(range.start());
    for (Request request :
        List.copyOf(
            requests.subMap(first == null ? range.start() : first.start, range.end()).values())) {
      var _ = getContent(request);
    }
  }

  /**
   * Waits for the request that has {@code offset} and copies from it into {@code target}. Returns
   * false if there is none.
   */
  boolean copyBytes(long offset, ByteBuffer target) {
    Request request;
    CompletableFuture<byte[]> content;
    synchronized (this) {
      request = findRequest(offset);
      if (request == null) {
        return false;
      }
      content = getContent(request);
      discardSkippedRequests(request);
    }
    StoreWaits.awaitRead(uri, content);
    int byteCount = (int) Math.min(target.remaining(), request.getEnd() - offset);
    target.put(BackgroundTasks.awaitResult(content), (int) (offset - request.start), byteCount);
    request.unreadBytes -= byteCount;
    if (request.unreadBytes <= 0) {
      discardRequests(new FileRange(request.start, request.getEnd()));
    }
    return true;
  }

  /** Drops the requests that lie within {@code range}. A later read of their bytes still works. */
  synchronized void discardRequests(FileRange range) {
    List<Request> discarded =
        requests.subMap(range.start(), range.end()).values().stream()
            .filter(request -> request.getEnd() <= range.end())
            .toList();
    // First all are marked, because each release of memory starts waiting requests.
    for (Request request : discarded) {
      requests.remove(request.start);
      request.isDiscarded = true;
    }
    for (Request request : discarded) {
      if (request.content != null) {
        var _ = request.content.whenComplete((bytes, _) -> releaseMemory(request, bytes));
      }
    }
  }

  /** Drops all requests, and ends the running ones, whose bytes a busy server should not send. */
  synchronized void cancelRequests() {
    requests.values().forEach(request -> request.isCancelled = true);
    discardRequests(new FileRange(0, Long.MAX_VALUE));
  }

  /** The reader has skipped the rest of the earlier parts of the same range. */
  private void discardSkippedRequests(Request request) {
    Request first = request;
    for (Request previous;
        first.isContinuation && (previous = findRequest(first.start - 1)) != null; ) {
      first = previous;
    }
    if (first.start < request.start) {
      discardRequests(new FileRange(first.start, request.start));
    }
  }

  private void startWaitingRequests() {
    while (!waitingRequests.isEmpty()) {
      Request request = waitingRequests.element();
      if (request.isDiscarded || request.content != null) {
        waitingRequests.remove();
      } else if (runningCount < MAX_RUNNING_COUNT
          && runningBytes + request.length <= MAX_RUNNING_BYTES
          && (unreservedBytes + request.length <= UNRESERVED_BYTES || tryReserve(request))) {
        var _ = getContent(waitingRequests.remove());
      } else {
        return;
      }
    }
  }

  private boolean tryReserve(Request request) {
    request.isReserved =
        heldBytes + request.length <= MAX_HELD_BYTES
            && budget.getReservedBytes() + request.length <= budget.getLimitBytes() / BUDGET_DIVISOR
            && budget.tryReserve(request.length);
    return request.isReserved;
  }

  /** Starts the request unless it has started. */
  private CompletableFuture<byte[]> getContent(Request request) {
    if (request.content == null) {
      heldBytes += request.length;
      unreservedBytes += request.isReserved ? 0 : request.length;
      runningBytes += request.length;
      runningCount++;
      request.content = BackgroundTasks.startTask(() -> runRequest(request));
    }
    return request.content;
  }

  private byte[] runRequest(Request request) {
    try {
      byte[] bytes = BufferPool.acquireBytes(request.length);
      return Cancellation.runWithCheck(
          request::checkNotCancelled,
          () -> {
            source.fetchRange(request.start, ByteBuffer.wrap(bytes, 0, request.length).slice());
            return bytes;
          });
    } finally {
      finishRequest(request);
    }
  }

  private synchronized void finishRequest(Request request) {
    runningBytes -= request.length;
    runningCount--;
    startWaitingRequests();
  }

  private synchronized void releaseMemory(Request request, byte @Nullable [] bytes) {
    if (bytes != null) {
      BufferPool.releaseBytes(bytes);
    }
    heldBytes -= request.length;
    if (request.isReserved) {
      budget.release(request.length);
    } else {
      unreservedBytes -= request.length;
    }
    startWaitingRequests();
  }

  private @Nullable Request findRequest(long offset) {
    Map.Entry<Long, Request> entry = requests.floorEntry(offset);
    return entry != null && offset < entry.getValue().getEnd() ? entry.getValue() : null;
  }
}
