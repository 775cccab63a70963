package io.lineal.format.scan;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.InterruptedIOException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.CancellationException;
import java.util.concurrent.RejectedExecutionException;

/** Separates malformed input from the failures that libraries wrap while they decode it. */
public final class DecodingErrors {
  private DecodingErrors() {}

  /**
   * Returns CORRUPT_INPUT with {@code message}, unless a cause of {@code failure} has its own error
   * code, or shows that the process is stopping or out of memory.
   */
  public static LinealException translateFailure(String uri, String message, Exception failure) {
    for (Throwable cause = failure; cause != null; cause = cause.getCause()) {
      switch (cause) {
        case LinealException known -> {
          return known;
        }
        case InterruptedException _,
            InterruptedIOException _,
            ClosedChannelException _,
            RejectedExecutionException _,
            CancellationException _,
            OutOfMemoryError _ -> {
          return new LinealException(
              cause instanceof Error ? ErrorCode.OUT_OF_MEMORY : ErrorCode.STORE_UNAVAILABLE,
              "Access to %s was aborted: %s".formatted(uri, cause),
              failure);
        }
        default -> {}
      }
    }
    return new LinealException(ErrorCode.CORRUPT_INPUT, message, failure);
  }
}
