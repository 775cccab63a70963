package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Gives every failure of a store request an error code. Decoders report an exception without one as
 * CORRUPT_INPUT, which fails the job, so each request that a decoder makes must pass through here.
 */
public final class StoreErrors {
  private StoreErrors() {}

  /** Returns the result of {@code request} to {@code uri}. */
  public static <T extends @Nullable Object> T fetchResult(String uri, Supplier<T> request) {
    try {
      return request.get();
    } catch (LinealException e) {
      throw e;
    } catch (RuntimeException e) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE, "A request for %s failed: %s".formatted(uri, e), e);
    }
  }

  /** Runs a {@code request} to {@code uri} that has no result. */
  public static void runRequest(String uri, Runnable request) {
    fetchResult(
        uri,
        () -> {
          request.run();
          return uri;
        });
  }

  /** Returns whether a request failed because its bucket does not exist. */
  public static boolean isMissingBucket(LinealException failure) {
    Throwable cause = failure.getCause();
    return failure.getCode() == ErrorCode.INVALID_ARGUMENT
        && cause != null
        && StoreRegistry.listProviders().stream()
            .anyMatch(provider -> provider.isMissingBucket(cause));
  }
}
