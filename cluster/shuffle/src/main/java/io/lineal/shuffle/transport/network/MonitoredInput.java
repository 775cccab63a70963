package io.lineal.shuffle.transport.network;

import io.lineal.rpc.Connection;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Reads one response without a socket timeout. The {@link StallMonitor} consults the policy while a
 * read is blocked, and closes the connection if the policy gives it up.
 */
final class MonitoredInput implements AutoCloseable {
  private final Runnable check = this::checkRead;
  private final Connection connection;
  private final PollingWait wait;

  /** The policy is consulted only during a read, so it may use the reading thread's state. */
  private boolean isReading;

  /** The checks during the current read. The first may come at once, and so proves no silence. */
  private int checkCount;

  private @Nullable Throwable failure;

  MonitoredInput(Connection connection, PollingWait wait) {
    this.connection = connection;
    this.wait = wait;
    StallMonitor.addCheck(check);
  }

  /** Blocks until some bytes have arrived, and returns their number. */
  int readBytes(byte[] target, int offset, int maxLength) throws IOException {
    int byteCount;
    beginRead();
    try {
      byteCount = connection.getInput().read(target, offset, maxLength);
    } finally {
      endRead();
    }
    if (byteCount < 0) {
      throw new EOFException("Peer " + connection + " closed the connection within a response");
    }
    wait.policy().recordArrival(byteCount);
    return byteCount;
  }

  @Override
  public void close() {
    StallMonitor.removeCheck(check);
  }

  private synchronized void beginRead() {
    isReading = true;
    checkCount = 0;
  }

  /** The monitor's reason replaces the exception of the closed connection. */
  private synchronized void endRead() throws SocketTimeoutException {
    isReading = false;
    switch (failure) {
      case null -> {}
      case SocketTimeoutException e -> throw e;
      case RuntimeException e -> throw e;
      default -> throw (Error) failure;
    }
  }

  private synchronized void checkRead() {
    if (isReading && failure == null && checkCount++ > 0) {
      try {
        wait.checkSilence(checkCount - 1);
      } catch (SocketTimeoutException | RuntimeException | Error e) {
        failure = e;
        connection.close();
      }
    }
  }
}
