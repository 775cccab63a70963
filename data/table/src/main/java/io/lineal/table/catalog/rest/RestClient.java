package io.lineal.table.catalog.rest;

import com.fasterxml.jackson.databind.JsonNode;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.transaction.CommitBlockedException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to a REST catalog. It never repeats a change that may have applied, so callers see
 * each outcome (F31).
 */
public final class RestClient {
  /** What a reply proves about the copy of a request that it answers. */
  public enum Meaning {
    /** It has applied. */
    SUCCESS,
    /** It has not applied, because a gateway authorizes a request before forwarding it. */
    DENIAL,
    /** The catalog itself has not applied it. */
    REFUSAL,
    /** The catalog has ended it with a server error, and may have applied it. */
    FAILURE,
    /** Nothing: a gateway has answered, so it may have applied, or may still apply. */
    NO_EVIDENCE
  }

  public record Response(String url, int status, String body, String date, String retryAfter) {
    /** The body can have credentials. */
    @Override
    public String toString() {
      return describeReply();
    }

    /** Retry-After has a number of seconds or a date. */
    long getRetryDelayMillis() {
      try {
        return retryAfter.matches("\\d{1,9}")
            ? 1000 * Long.parseLong(retryAfter)
            : DateTimeFormatter.RFC_1123_DATE_TIME.parse(retryAfter, Instant::from).toEpochMilli()
                - System.currentTimeMillis();
      } catch (DateTimeParseException e) {
        return 0;
      }
    }

    boolean isTokenRefusal() {
      return status == 401 || status == 419;
    }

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

    /**
     * The specification gives every error of a catalog a message and a type. After 502 and 504 the
     * catalog itself has no reply from its backend.
     */
    public Meaning getMeaning() {
      if (status / 100 == 2) {
        return body.isBlank() || parseBody().isObject() ? Meaning.SUCCESS : Meaning.NO_EVIDENCE;
      }
      if (isDenial()) {
        return Meaning.DENIAL;
      }
      if (!hasErrorBody()) {
        return Meaning.NO_EVIDENCE;
      }
      return switch (status) {
        case 500, 503 -> Meaning.FAILURE;
        case 501 -> Meaning.REFUSAL;
        default -> status / 100 == 4 ? Meaning.REFUSAL : Meaning.NO_EVIDENCE;
      };
    }

    /** Returns whether the body has the form of a catalog's error, which a gateway's lacks. */
    public boolean hasErrorBody() {
      return findErrorField("message") != null && findErrorField("type") != null;
    }

    /** Returns whether the object is missing. NotFoundException reports a missing metadata file. */
    public boolean isMissingTable() {
      return isCatalogError(404) && !"NotFoundException".equals(findErrorField("type"));
    }

    public boolean isSuccess() {
      return status / 100 == 2;
    }

    /** Iceberg's REST specification uses 419 for an expired token. */
    boolean isDenial() {
      return status == 401 || status == 403 || status == 419;
    }

    /** Returns whether a repetition is unlikely to help. Only {@link #getMeaning} is evidence. */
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

    /**
     * Returns a {@link CommitBlockedException} if a gateway or a token may be the passing cause.
     */
    public LinealException createException() {
      ErrorCode code =
          isDenial()
              ? ErrorCode.ACCESS_DENIED
              : switch (status) {
                case 404 -> ErrorCode.TABLE_NOT_FOUND;
                case 408, 429 -> ErrorCode.STORE_UNAVAILABLE;
                case 409 ->
                    isNameConflict() ? ErrorCode.COMMIT_CONFLICT : ErrorCode.STORE_UNAVAILABLE;
                default ->
                    status >= 500 || isSuccess()
                        ? ErrorCode.STORE_UNAVAILABLE
                        : ErrorCode.TABLE_UNSUPPORTED;
              };
      String remedy = code == ErrorCode.ACCESS_DENIED ? AUTHENTICATOR.describeRemedy() : "";
      return code != ErrorCode.STORE_UNAVAILABLE
              && (isTokenRefusal() || getMeaning() == Meaning.NO_EVIDENCE)
          ? new CommitBlockedException(code, describeReply() + remedy)
          : new LinealException(code, describeReply() + remedy);
    }

    /** Returns whether the catalog itself, and not a proxy, has refused with the status. */
    public boolean isCatalogError(int expectedStatus) {
      return status == expectedStatus && getMeaning() == Meaning.REFUSAL;
    }

    /** Only a catalog's error message is shown, not the reply of an arbitrary server. */
    private @Nullable String findErrorField(String name) {
      return findText("/error/" + name);
    }

    @Nullable String findText(String jsonPointer) {
      return parseBody().at(jsonPointer).textValue();
    }

    /** Returns a missing node unless the body is JSON. A parser's error could quote a secret. */
    JsonNode parseBody() {
      try {
        return Serialization.JSON.readTree(body);
      } catch (IOException e) {
        return Serialization.JSON.missingNode();
      }
    }
  }

  static final CatalogAuthenticator AUTHENTICATOR = new CatalogAuthenticator(System.getenv());
  static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final Set<Integer> RETRIED_STATUSES = Set.of(408, 429, 500, 502, 503, 504);
  private static final long FIRST_DELAY_MILLIS = 100;
  private static final long MAX_DELAY_MILLIS = 2000;
  private static final LazyClient CLIENT =
      new LazyClient(
          HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).connectTimeout(TIMEOUT)
              ::build);

  private RestClient() {}

  /** Sends a GET, and repeats it while the catalog is throttled or unavailable. */
  public static Response fetchResource(String url) {
    return sendRepeatable("GET", url, null, Map.of());
  }

  /** Sends a request that changes nothing. */
  static Response sendRepeatable(
      String method, String url, byte @Nullable [] body, Map<String, String> headers) {
    return repeatRequest(() -> sendWithRenewal(method, url, body, headers));
  }

  /** Repeats with backoff for about 3 s, or for as long as Retry-After asks, up to the timeout. */
  static Response repeatRequest(Supplier<Response> request) {
    long totalMillis = 0;
    for (long backoffMillis = FIRST_DELAY_MILLIS; ; backoffMillis *= 2) {
      Response response = request.get();
      long delayMillis = Math.max(backoffMillis, response.getRetryDelayMillis());
      totalMillis += delayMillis;
      if (!RETRIED_STATUSES.contains(response.status())
          || backoffMillis > MAX_DELAY_MILLIS
          || totalMillis > TIMEOUT.toMillis()) {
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
    return sendWithRenewal("POST", url, body, Map.of());
  }

  static Response postJson(String url, Map<String, Object> request) {
    return postRequest(
        url, Serialization.JSON.valueToTree(request).toString().getBytes(StandardCharsets.UTF_8));
  }

  public static Response deleteResource(String url) {
    return sendWithRenewal("DELETE", url, null, Map.of());
  }

  /** A request whose token is refused has not applied, so even a change can be sent again. */
  private static Response sendWithRenewal(
      String method, String url, byte @Nullable [] body, Map<String, String> headers) {
    Response response = sendRequest(method, url, body, headers, TIMEOUT);
    return response.isTokenRefusal() && AUTHENTICATOR.renewsToken(url)
        ? sendRequest(method, url, body, headers, TIMEOUT)
        : response;
  }

  static Response sendRequest(
      String method,
      String url,
      byte @Nullable [] body,
      Map<String, String> extraHeaders,
      Duration timeout) {
    Map<String, String> headers = new HashMap<>(extraHeaders);
    if (body != null) {
      headers.put("Content-Type", "application/json");
    }
    String token = AUTHENTICATOR.findToken(url);
    Response response =
        exchangeBytes(
            method,
            url,
            body,
            AUTHENTICATOR.addCredentials(method, url, body, headers, token),
            timeout);
    if (token != null && response.isTokenRefusal()) {
      AUTHENTICATOR.discardToken(token);
    }
    return response;
  }

  /** Sends exactly {@code headers}, and so no credential of the catalog. */
  static Response exchangeBytes(
      String method,
      String url,
      byte @Nullable [] body,
      Map<String, String> headers,
      Duration timeout) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url))
            .header("Accept", "application/json")
            .method(
                method,
                body == null
                    ? HttpRequest.BodyPublishers.noBody()
                    : HttpRequest.BodyPublishers.ofByteArray(body));
    headers.forEach(request::header);
    // A request's own timeout ends when the headers arrive, so it would not cover a stalled body.
    Future<HttpResponse<String>> pending =
        CLIENT.getClient().sendAsync(request.build(), HttpResponse.BodyHandlers.ofString());
    try {
      HttpResponse<String> response = pending.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
      return new Response(
          url,
          response.statusCode(),
          response.body(),
          response.headers().firstValue("Date").orElse(""),
          response.headers().firstValue("Retry-After").orElse(""));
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
