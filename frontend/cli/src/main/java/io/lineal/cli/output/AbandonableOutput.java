package io.lineal.cli.output;

import io.lineal.cli.process.Termination;
import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;

/**
 * Writes to standard output on another thread. A write to a pipe whose reader has stopped cannot be
 * interrupted, so after a signal the command continues without it.
 */
final class AbandonableOutput extends OutputStream {
  private static final Duration WRITE_TIMEOUT = Duration.ofSeconds(2);
  private static final Executor WRITER = Threads.createBoundedExecutor("output", 1);

  static LinealException createCancellation() {
    return new LinealException(
        ErrorCode.CANCELLED, "A signal ended the command before it had printed all rows");
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    PrintStream output = System.out;
    CompletableFuture<Void> write =
        CompletableFuture.runAsync(
            () -> {
              output.write(bytes, offset, length);
              output.flush();
            },
            WRITER);
    boolean wasSignalled = Termination.isSignalled();
    while (!Futures.awaitCompletion(write, WRITE_TIMEOUT)) {
      if (wasSignalled) {
        // The blocked thread keeps the stream's lock, which the last flush would wait for.
        System.setOut(new PrintStream(OutputStream.nullOutputStream()));
        throw createCancellation();
      }
      wasSignalled = Termination.isSignalled();
    }
  }
}
