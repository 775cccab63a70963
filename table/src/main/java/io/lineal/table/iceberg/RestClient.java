package io.lineal.table.iceberg;

import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Sends requests to a REST catalog. It never repeats a POST, so callers see each outcome (F31). */
public final class RestClient {
  public record Response(String url, int status, String body, String date) {
    /**
     * Returns an upper bound of the server's time at its reply; the Date header has whole seconds.
     */
    long getMaxTimeMillis() {
      try {
        return DateTimeFormatter.RFC_1123_DATE_TIME
            .parse(date, Instant::from)
            .plusSeconds(1)
            .toEpochMilli();
      } catch (DateTimeParseException e) {
        return Long.MAX_VALUE;
      }
    }

    public boolean isSuccess() {
      return status / 100 == 2;
    }

    /** Iceberg's REST specification uses 419 for an expired token. */
    boolean isDenial() {
      return status == 401 || status == 403 || status == 419;
    }

    /** Returns whether the server says that it has not executed this copy of the request. */
    boolean isRejection() {
      return status / 100 == 4 && status != 408 && status != 429;
    }

    boolean isNameConflict() {
      return status == 409 && "AlreadyExistsException".equals(findErrorField("type"));
    }

    public String describeReply() {
      return "Catalog request %s returned HTTP %d: %s"
          .formatted(
              url, status, Objects.requireNonNullElse(findErrorField("message"), "no message"));
    }

    public String getSuccessBody() {
      if (!isSuccess()) {
        throw createException();
      }
      return body;
    }

    LinealException createException() {
      ErrorCode code =
          isDenial()
              ? ErrorCode.ACCESS_DENIED
              : switch (status) {
                case 404 -> ErrorCode.TABLE_NOT_FOUND;
                case 408, 429 -> ErrorCode.STORE_UNAVAILABLE;
                case 409 ->
                    isNameConflict() ? ErrorCode.COMMIT_CONFLICT : ErrorCode.STORE_UNAVAILABLE;
                default ->
                    status >= 500 ? ErrorCode.STORE_UNAVAILABLE : ErrorCode.TABLE_UNSUPPORTED;
              };
      String remedy =
          code == ErrorCode.ACCESS_DENIED
              ? "; set %s and %s, or renew the token in %s"
                  .formatted(URL_VARIABLE, TOKEN_VARIABLE, TOKEN_FILE_VARIABLE)
              : "";
      return new LinealException(code, describeReply() + remedy);
    }

    /** Returns whether the catalog itself, and not a proxy before it, replied with the status. */
    public boolean isCatalogError(int expectedStatus) {
      return status == expectedStatus && findErrorField("message") != null;
    }

    /** Only a catalog's error message is shown, not the reply of an arbitrary server. */
    private @Nullable String findErrorField(String name) {
      return findText("/error/" + name);
    }

    @Nullable String findText(String jsonPointer) {
      try {
        return Serialization.JSON.readTree(body).at(jsonPointer).textValue();
      } catch (IOException e) {
        return null;
      }
    }
  }

  private static final String URL_VARIABLE = "LINEAL_CATALOG_URL";
  private static final String TOKEN_VARIABLE = "LINEAL_CATALOG_TOKEN";
  private static final String TOKEN_FILE_VARIABLE = "LINEAL_CATALOG_TOKEN_FILE";
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Set<Integer> RETRIED_STATUSES = Set.of(429, 502, 503, 504);
  private static final long FIRST_DELAY_MILLIS = 100;
  private static final long MAX_DELAY_MILLIS = 2000;
  private static final LazyClient CLIENT =
      new LazyClient(
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT)
              ::build);

  private RestClient() {}

  /** Sends a GET, and repeats it with backoff while the catalog is throttled or unavailable. */
  public static Response fetchResource(String url) {
    for (long delayMillis = FIRST_DELAY_MILLIS; ; delayMillis *= 2) {
      Response response = sendRequest("GET", url, null, TIMEOUT);
      if (!RETRIED_STATUSES.contains(response.status()) || delayMillis > MAX_DELAY_MILLIS) {
        return response;
      }
      try {
        Thread.sleep(delayMillis);
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
        return response;
      }
    }
  }

  public static Response postRequest(String url, byte[] body) {
    return sendRequest("POST", url, body, TIMEOUT);
  }

  public static Response deleteResource(String url) {
    return sendRequest("DELETE", url, null, TIMEOUT);
  }

  static Response sendRequest(String method, String url, byte @Nullable [] body, Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url)).header("Accept", "application/json");
    if (body == null) {
      request.method(method, HttpRequest.BodyPublishers.noBody());
    } else {
      request
          .header("Content-Type", "application/json")
          .method(method, HttpRequest.BodyPublishers.ofByteArray(body));
    }
    String token = findToken(url, System.getenv());
    if (token != null) {
      request.header("Authorization", "Bearer " + token);
    }
    // A request's own timeout ends when the headers arrive, so it would not cover a stalled body.
    Future<HttpResponse<String>> pending =
        CLIENT.getClient().sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      HttpResponse<String> response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return new Response(
          url,
          response.statusCode(),
          response.body(),
          response.headers().firstValue("Date").orElse(""));
    } catch (ExecutionException | TimeoutException | InterruptedException e) {
      pending.cancel(true);
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Catalog request %s failed: %s"
              .formatted(url, Objects.requireNonNullElse(e.getCause(), e)),
          e);
    }
  }

  /** A job chooses its URLs, so the token goes only to the catalog that the operator named. */
  static @Nullable String findToken(String url, Map<String, String> environment) {
    String trustedUrl = environment.get(URL_VARIABLE);
    if (trustedUrl == null || !url.startsWith(Uris.resolveUri(trustedUrl, "v1/"))) {
      return null;
    }
    String file = environment.getOrDefault(TOKEN_FILE_VARIABLE, "");
    String token =
        (file.isEmpty() ? environment.getOrDefault(TOKEN_VARIABLE, "") : readTokenFile(file))
            .strip();
    // The HTTP client's own error would quote the token.
    if (!token.chars().allMatch(character -> character >= ' ' && character < 127)) {
      throw new UnusableTokenException(
          "The token in %s must be one line of printable ASCII characters"
              .formatted(file.isEmpty() ? TOKEN_VARIABLE : file));
    }
    return token.isEmpty() ? null : token;
  }

  /** The file is read for each request, so a new token applies without a restart. */
  private static String readTokenFile(String file) {
    try {
      return Files.readString(Path.of(file));
    } catch (IOException e) {
      throw new UnusableTokenException("Cannot read %s: %s".formatted(TOKEN_FILE_VARIABLE, e));
    }
  }

  /** The request was not sent. */
  static final class UnusableTokenException extends LinealException {
    UnusableTokenException(String message) {
      super(ErrorCode.ACCESS_DENIED, message);
    }
  }

  /**
   * Creating a client needs file descriptors, and a failed static initializer is never repeated.
   */
  static final class LazyClient {
    private final Supplier<HttpClient> factory;
    private @Nullable HttpClient client;

    LazyClient(Supplier<HttpClient> factory) {
      this.factory = factory;
    }

    synchronized HttpClient getClient() {
      if (client == null) {
        try {
          client = factory.get();
        } catch (UncheckedIOException e) {
          throw new LinealException(
              ErrorCode.STORE_UNAVAILABLE, "Cannot create the catalog's HTTP client: " + e, e);
        }
      }
      return client;
    }
  }
}
