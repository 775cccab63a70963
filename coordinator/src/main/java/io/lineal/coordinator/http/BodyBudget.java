package io.lineal.coordinator.http;

import io.lineal.client.JobRequest;
import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/** Makes requests wait while the bodies of others fill their share of the heap. */
final class BodyBudget {
  interface Request {
    void serveRequest() throws IOException;
  }

  /** The limit on connections bounds these, and a stalled upload must not delay them. */
  private static final int MAX_EXEMPT_BYTES = 16 << 10;

  /** A request holds its body several times: as bytes, as text and in the planner. */
  private static final int HEAP_DIVISOR = 64;

  private final Semaphore availableBytes;

  /** For bodies that are still arriving, which are held once. */
  private final Semaphore uploadBytes;

  /** For the polled submits that are being planned, whose requests have been answered. */
  private final Semaphore planningBytes;

  BodyBudget(long heapBytes) {
    int byteCount = Math.clamp(heapBytes / HEAP_DIVISOR, JobRequest.MAX_BYTES, 1 << 30);
    availableBytes = new Semaphore(byteCount, true);
    planningBytes = new Semaphore(byteCount);
    uploadBytes = new Semaphore(byteCount);
  }

  /** Returns the action that releases the reservation, or null if the bytes are not available. */
  @Nullable Runnable tryReservePlanning(long bodyBytes) {
    int reservedBytes =
        bodyBytes <= MAX_EXEMPT_BYTES ? 0 : (int) Math.min(bodyBytes, JobRequest.MAX_BYTES);
    return planningBytes.tryAcquire(reservedBytes)
        ? () -> planningBytes.release(reservedBytes)
        : null;
  }

  /**
   * Receives the body before it reserves its share, so that a stalled upload delays no other. Only
   * while arrived bytes fill their own budget is the rest of a body read within that share.
   */
  void runRequest(Exchange exchange, Request request) throws IOException {
    int heldBytes = 0;
    try {
      while (exchange.receiveBlock(MAX_EXEMPT_BYTES) && uploadBytes.tryAcquire(MAX_EXEMPT_BYTES)) {
        heldBytes += MAX_EXEMPT_BYTES;
      }
      runRequest(exchange.getBodyBytes(), request);
    } finally {
      uploadBytes.release(heldBytes);
    }
  }

  void runRequest(long bodyBytes, Request request) throws IOException {
    if (bodyBytes <= MAX_EXEMPT_BYTES) {
      request.serveRequest();
      return;
    }
    int reservedBytes = (int) Math.min(bodyBytes, JobRequest.MAX_BYTES);
    availableBytes.acquireUninterruptibly(reservedBytes);
    try {
      request.serveRequest();
    } finally {
      availableBytes.release(reservedBytes);
    }
  }
}
