package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.Optional;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Requests to a location for which the caller may have no permission. An outage still throws. */
public final class OptionalAccess {
  private OptionalAccess() {}

  /** Returns an empty value after a permanent failure of {@code read}. */
  public static <T> Optional<T> tryRead(Supplier<? extends @Nullable T> read) {
    try {
      return Optional.ofNullable(read.get());
    } catch (LinealException e) {
      if (e.getCode().getCategory() == ErrorCode.Category.TRANSIENT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  public static void tryRun(Runnable request) {
    var _ =
        tryRead(
            () -> {
              request.run();
              return true;
            });
  }
}
