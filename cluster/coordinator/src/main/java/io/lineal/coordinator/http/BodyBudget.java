package io.lineal.coordinator.http;

import static java.nio.file.StandardOpenOption.DELETE_ON_CLOSE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.util.concurrent.AtomicLongMap;
import io.lineal.client.JobRequest;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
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

  /** For bodies that are arriving in memory. */
  private final Semaphore uploadBytes;

  /** For the polled submits that are being planned, whose requests have been answered. */
  private final Semaphore planningBytes;

  private final long maxFileBytes;

  /** The bytes in temporary files, by the name of the token. */
  private final AtomicLongMap<String> fileBytes = AtomicLongMap.create();

  BodyBudget(long heapBytes) {
    this(heapBytes, Math.max(512 << 20, heapBytes / 8));
  }

  /**
   * {@code maxFileBytes} applies to each token, so that one cannot fill the disk or stop others.
   */
  BodyBudget(long heapBytes, long maxFileBytes) {
    this.maxFileBytes = maxFileBytes;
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
   * Receives the body before it reserves its share, so that a stalled upload delays no other. While
   * other uploads fill their budget, it arrives in a temporary file.
   */
  void runRequest(HttpCall exchange, Request request) throws IOException {
    int maxBytes = exchange.getMaxBodyBytes();
    int reservedBytes = maxBytes <= MAX_EXEMPT_BYTES ? 0 : maxBytes;
    if (!uploadBytes.tryAcquire(reservedBytes)) {
      runFromFile(exchange, request);
      return;
    }
    try {
      ByteArrayOutputStream buffer = new ByteArrayOutputStream();
      exchange.receiveBody(buffer);
      runRequest(buffer.size(), () -> serveBody(exchange, buffer.toByteArray(), request));
    } finally {
      uploadBytes.release(reservedBytes);
    }
  }

  private void runFromFile(HttpCall exchange, Request request) throws IOException {
    // On POSIX systems the file is unlinked as it is opened, so a kill leaves no script behind.
    try (FileChannel file =
            FileChannel.open(
                Files.createTempFile("lineal-", ".body"), READ, WRITE, DELETE_ON_CLOSE);
        OutputStream output =
            limitFile(
                String.valueOf(exchange.getCaller().name()), Channels.newOutputStream(file))) {
      exchange.receiveBody(output);
      InputStream body = Channels.newInputStream(file.position(0));
      runRequest(file.size(), () -> serveBody(exchange, body.readAllBytes(), request));
    }
  }

  /** Charges the written bytes to a token until the returned stream is closed. */
  OutputStream limitFile(String tokenName, OutputStream file) {
    return new OutputStream() {
      private long chargedBytes;

      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        chargedBytes += length;
        if (fileBytes.addAndGet(tokenName, length) > maxFileBytes) {
          throw new LinealException(
              ErrorCode.COORDINATOR_UNAVAILABLE,
              "The unfinished requests of token '%s' have over %d bytes; repeat this one once others have ended"
                  .formatted(tokenName, maxFileBytes));
        }
        file.write(bytes, offset, length);
      }

      @Override
      public void close() {
        fileBytes.addAndGet(tokenName, -chargedBytes);
        chargedBytes = 0;
      }
    };
  }

  /** The exchange can outlive the reservation, as that of a poll does. */
  private static void serveBody(HttpCall exchange, byte[] body, Request request)
      throws IOException {
    exchange.setBody(body);
    try {
      request.serveRequest();
    } finally {
      exchange.setBody(new byte[0]);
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
