package io.lineal.client;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.lineal.client.LeaderLocator.Endpoint;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.Cancellation;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;

/** Single HTTP exchanges. It uses HttpURLConnection, which starts far sooner than HttpClient. */
final class HttpTransport {
  /** Consumes the body of a successful response. */
  interface BodyReader<T> {
    T readBody(InputStream body) throws IOException;
  }

  /** A GET request, or a POST request if it has a JSON {@code body}. */
  record Request(String path, byte @Nullable [] body) {}

  /** HTTP 202: the leader is still working on a submit, and expects it again. */
  static final class PendingException extends IOException {
    PendingException() {
      super("the leader is still planning the job");
    }
  }

  private static final int CONNECT_TIMEOUT_MILLIS = 3000;
  private static final int UPLOAD_CHUNK_BYTES = 32 << 10;
  private static final long CHECK_INTERVAL_MILLIS = 20;

  private final @Nullable SSLContext tls;

  HttpTransport(@Nullable SSLContext tls) {
    this.tls = tls;
  }

  /** Ignores unknown fields, which a newer coordinator may add. */
  static <T> T readJson(InputStream body, Class<T> type) throws IOException {
    T value =
        Serialization.JSON
            .readerFor(type)
            .without(DeserializationFeature.FAIL_ON_UNKNOWN_PROPERTIES)
            .readValue(body);
    if (value == null) {
      throw new IOException("The response is null; expected " + type.getSimpleName());
    }
    return value;
  }

  /** A server that refuses a large body closes the connection, which would look like a failover. */
  static byte[] encodeBody(Object body) {
    byte[] json;
    try {
      json = Serialization.JSON.writeValueAsBytes(body);
    } catch (IOException e) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, "Cannot encode the request: " + e, e);
    }
    if (json.length > JobRequest.MAX_BYTES) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "The request of %d bytes exceeds %d bytes".formatted(json.length, JobRequest.MAX_BYTES));
    }
    return json;
  }

  Readiness fetchReadiness(String url, @Nullable String challenge, Duration timeout)
      throws IOException {
    HttpURLConnection connection = openConnection(url + "/ready", timeout);
    if (challenge != null) {
      connection.setRequestProperty(TokenProof.CHALLENGE_HEADER, challenge);
    }
    try (InputStream body = openBody(connection)) {
      return readJson(body, Readiness.class);
    }
  }

  /**
   * Throws the coordinator's error as a LinealException, and any other failure as IOException.
   *
   * @param timeout limits the wait to send each part of the request and to receive each part of the
   *     response
   * @param beforeSend runs once the connection is open, before any byte of the request is sent
   */
  <T> T sendRequest(
      Endpoint leader, Request request, Duration timeout, Runnable beforeSend, BodyReader<T> reader)
      throws IOException, InterruptedException {
    HttpURLConnection connection = openConnection(leader.url() + request.path(), timeout);
    if (leader.bearerToken() != null) {
      connection.setRequestProperty("Authorization", "Bearer " + leader.bearerToken());
    }
    byte[] json = request.body();
    if (json != null) {
      connection.setRequestMethod("POST");
      connection.setRequestProperty("Content-Type", "application/json");
      connection.setDoOutput(true);
      // In any other mode the JDK repeats a failed POST, and reports only the second response.
      connection.setFixedLengthStreamingMode(json.length);
    }
    connection.connect();
    beforeSend.run();
    int statusCode = json == null ? connection.getResponseCode() : postBody(connection, json);
    if (statusCode == HttpURLConnection.HTTP_UNAUTHORIZED) {
      // The JDK discards the body of this response to a streamed request.
      connection.disconnect();
      if (leader.hasProcessToken()) {
        throw new IOException("The process at " + leader.url() + " has changed");
      }
      throw new LinealException(
          ErrorCode.ACCESS_DENIED,
          "The client token is %s; set LINEAL_TOKEN or --token-file"
              .formatted(leader.bearerToken() == null ? "missing" : "wrong"));
    }
    try (InputStream body = openBody(connection)) {
      return switch (statusCode) {
        case HttpURLConnection.HTTP_OK -> reader.readBody(body);
        case HttpURLConnection.HTTP_ACCEPTED -> throw new PendingException();
        default -> throw readError(statusCode, body);
      };
    }
  }

  /**
   * Returns the response's status code. A socket has no write timeout, so another thread writes,
   * and this one watches its progress and the caller's {@link Cancellation}.
   */
  private static int postBody(HttpURLConnection connection, byte[] json)
      throws IOException, InterruptedException {
    AtomicLong progressNanos = new AtomicLong(System.nanoTime());
    FutureTask<Integer> exchange =
        new FutureTask<>(
            () -> {
              try (OutputStream output = connection.getOutputStream()) {
                for (int offset = 0; offset < json.length; offset += UPLOAD_CHUNK_BYTES) {
                  output.write(json, offset, Math.min(UPLOAD_CHUNK_BYTES, json.length - offset));
                  progressNanos.set(System.nanoTime());
                }
              }
              return connection.getResponseCode();
            });
    long timeoutNanos = TimeUnit.MILLISECONDS.toNanos(connection.getReadTimeout());
    Thread.ofPlatform().daemon().start(exchange);
    try {
      while (true) {
        try {
          return exchange.get(CHECK_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
        } catch (ExecutionException e) {
          throw e.getCause() instanceof IOException cause ? cause : new IOException(e.getCause());
        } catch (TimeoutException _) {
          Cancellation.checkCancelled();
          if (System.nanoTime() - progressNanos.get() > timeoutNanos) {
            throw new SocketTimeoutException("Request timed out");
          }
        }
      }
    } finally {
      if (!exchange.isDone()) {
        // Closing a TLS socket waits for its blocked write.
        Thread.ofPlatform().daemon().start(connection::disconnect);
      }
    }
  }

  private static LinealException readError(int statusCode, InputStream body) throws IOException {
    try {
      ApiError error = readJson(body, ApiError.class);
      return new LinealException(error.errorCode(), error.message());
    } catch (JacksonException e) {
      throw new IOException("HTTP status " + statusCode + " without a Lineal error body", e);
    }
  }

  private static InputStream openBody(HttpURLConnection connection) throws IOException {
    return connection.getResponseCode() < HttpURLConnection.HTTP_BAD_REQUEST
        ? connection.getInputStream()
        : Objects.requireNonNullElse(connection.getErrorStream(), InputStream.nullInputStream());
  }

  private HttpURLConnection openConnection(String url, Duration timeout) throws IOException {
    HttpURLConnection connection = (HttpURLConnection) URI.create(url).toURL().openConnection();
    if (tls != null && connection instanceof HttpsURLConnection secure) {
      secure.setSSLSocketFactory(tls.getSocketFactory());
    }
    connection.setInstanceFollowRedirects(false);
    connection.setConnectTimeout(CONNECT_TIMEOUT_MILLIS);
    connection.setReadTimeout(
        Math.clamp(TimeUnit.MILLISECONDS.convert(timeout), 1, Integer.MAX_VALUE));
    return connection;
  }
}
