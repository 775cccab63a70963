package io.lineal.table.catalog.rest;

import io.lineal.table.catalog.rest.RestClient.Meaning;
import io.lineal.table.catalog.rest.RestClient.Response;
import io.lineal.transaction.CommitBlockedException;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Supplier;

/**
 * Sends the requests for placeholders and reservations, without which a statement runs if the
 * catalog, its gateway or the token does not allow them.
 */
final class OptionalRequests {
  private static final System.Logger LOGGER = System.getLogger(OptionalRequests.class.getName());
  private static final int MAX_ATTEMPT_COUNT = 3;
  private static final Duration RETRY_DELAY = Duration.ofMillis(100);

  private OptionalRequests() {}

  /**
   * Returns a success or a permanent refusal, and throws after a transient failure. Unlike an
   * outage or an expired token, a refused endpoint stays refused while {@code namespaceUrl} works.
   */
  static Response sendRequest(String namespaceUrl, Supplier<Response> request) {
    for (int attempt = 1; ; attempt++) {
      Response response = request.get();
      if (isDefinite(response)) {
        return response;
      }
      if (!response.isRejection()
          && response.status() != 501
          && !(response.status() == 500 && response.hasErrorBody())) {
        throw response.createException();
      }
      if (attempt == MAX_ATTEMPT_COUNT) {
        LOGGER.log(System.Logger.Level.WARNING, "Omitting a request: " + response.describeReply());
        return response;
      }
      if (!isDefinite(RestClient.fetchResource(namespaceUrl))) {
        throw response.createException();
      }
      LockSupport.parkNanos(RETRY_DELAY.toNanos());
    }
  }

  /** Implements {@code CatalogClient.readViewsIfRouted}. */
  static <T> T readViewsIfRouted(String namespaceUrl, Supplier<T> reader, T fallback) {
    try {
      return reader.get();
    } catch (CommitBlockedException e) {
      if (sendRequest(namespaceUrl, () -> RestClient.fetchResource(namespaceUrl + "/views"))
          .isSuccess()) {
        throw e;
      }
      return fallback;
    }
  }

  private static boolean isDefinite(Response response) {
    return response.getMeaning() == Meaning.SUCCESS
        || response.status() == 403
        || (response.getMeaning() == Meaning.REFUSAL
            && response.status() != 408
            && response.status() != 429);
  }
}
