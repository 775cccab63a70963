package io.lineal.coordinator.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import com.sun.net.httpserver.Headers;
import com.sun.net.httpserver.HttpExchange;
import io.lineal.client.JobRequest;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its response. */
final class Exchange {
  static final String JSON_TYPE = "application/json";
  static final String TEXT_TYPE = "text/plain; charset=utf-8";

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private final HttpExchange exchange;
  private final List<byte[]> receivedBlocks = new ArrayList<>();
  private long receivedBytes;
  private boolean isBodyReceived;

  Exchange(HttpExchange exchange) {
    this.exchange = exchange;
  }

  String getMethod() {
    return exchange.getRequestMethod();
  }

  InetSocketAddress getLocalAddress() {
    return exchange.getLocalAddress();
  }

  String getPath() {
    return Objects.requireNonNullElse(exchange.getRequestURI().getRawPath(), "");
  }

  String getPathAndQuery() {
    String query = exchange.getRequestURI().getRawQuery();
    return query == null ? getPath() : getPath() + "?" + query;
  }

  @Nullable String getHeader(String name) {
    return exchange.getRequestHeaders().getFirst(name);
  }

  void setHeader(String name, String value) {
    exchange.getResponseHeaders().set(name, value);
  }

  @Nullable String getParameter(String name) {
    String query = Objects.requireNonNullElse(exchange.getRequestURI().getRawQuery(), "");
    return Arrays.stream(query.split("&"))
        .filter(pair -> pair.startsWith(name + "="))
        .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), StandardCharsets.UTF_8))
        .findFirst()
        .orElse(null);
  }

  long getLongParameter(String name, long defaultValue, long maxValue) {
    String text = getParameter(name);
    if (text == null) {
      return defaultValue;
    }
    Long value = Longs.tryParse(text);
    if (value == null || value < 0 || value > maxValue) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Parameter %s is '%s'; expected an integer from 0 to %d".formatted(name, text, maxValue));
    }
    return value;
  }

  /**
   * Buffers up to {@code byteCount} more bytes of the body, and returns whether more may follow.
   */
  boolean receiveBlock(int byteCount) throws IOException {
    byte[] block = exchange.getRequestBody().readNBytes(byteCount);
    receivedBlocks.add(block);
    receivedBytes += block.length;
    isBodyReceived = block.length < byteCount;
    return !isBodyReceived && receivedBytes <= JobRequest.MAX_BYTES;
  }

  /**
   * Returns Long.MAX_VALUE until a chunked body ends. The server has refused a malformed length.
   */
  long getBodyBytes() {
    if (isBodyReceived) {
      return receivedBytes;
    }
    return getHeader("Transfer-Encoding") != null
        ? Long.MAX_VALUE
        : Long.parseLong(Objects.requireNonNullElse(getHeader("Content-Length"), "0"));
  }

  <T> T readJsonBody(Class<T> type) throws IOException {
    int remainingBytes = (int) Math.max(0, JobRequest.MAX_BYTES + 1 - receivedBytes);
    receivedBlocks.add(exchange.getRequestBody().readNBytes(remainingBytes));
    byte[] body = Bytes.concat(receivedBlocks.toArray(byte[][]::new));
    receivedBlocks.clear();
    if (body.length > JobRequest.MAX_BYTES) {
      throw new HttpError(
          413,
          ErrorCode.INVALID_ARGUMENT,
          "The request exceeds " + JobRequest.MAX_BYTES + " bytes");
    }
    String problem;
    try {
      T value =
          Serialization.JSON
              .readerFor(type)
              .with(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
              .with(JsonParser.Feature.STRICT_DUPLICATE_DETECTION)
              .readValue(body);
      if (value != null) {
        return value;
      }
      problem = "it is null";
    } catch (JacksonException e) {
      problem = e.getOriginalMessage();
    }
    throw new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "The body is not a valid %s (see /api/v1/openapi.yaml): %s"
            .formatted(type.getSimpleName(), problem));
  }

  boolean isResponseStarted() {
    return exchange.getResponseCode() >= 0;
  }

  void sendJson(int statusCode, Object body) throws IOException {
    sendBytes(statusCode, JSON_TYPE, Serialization.JSON.writeValueAsBytes(body));
  }

  void sendText(String contentType, String body) throws IOException {
    sendBytes(200, contentType, body.getBytes(StandardCharsets.UTF_8));
  }

  void sendBytes(int statusCode, String contentType, byte[] body) throws IOException {
    boolean hasBody = !getMethod().equals("HEAD") && body.length > 0;
    sendHeaders(statusCode, contentType, hasBody ? body.length : -1);
    if (hasBody) {
      exchange.getResponseBody().write(body);
    }
  }

  /**
   * Returns a chunked body. The headers go with its first byte, so an earlier error has a status.
   */
  OutputStream openStream(String contentType) {
    return new OutputStream() {
      @Override
      public void write(int value) throws IOException {
        write(new byte[] {(byte) value}, 0, 1);
      }

      @Override
      public void write(byte[] bytes, int offset, int length) throws IOException {
        if (!isResponseStarted()) {
          sendHeaders(200, contentType, 0);
        }
        exchange.getResponseBody().write(bytes, offset, length);
      }

      @Override
      public void flush() throws IOException {
        exchange.getResponseBody().flush();
      }
    };
  }

  private void sendHeaders(int statusCode, String contentType, long length) throws IOException {
    Headers headers = exchange.getResponseHeaders();
    headers.set("Content-Type", contentType);
    headers.set("Cache-Control", "no-store");
    headers.set("X-Content-Type-Options", "nosniff");
    headers.set("Content-Security-Policy", CONTENT_SECURITY_POLICY);
    exchange.sendResponseHeaders(statusCode, length);
  }
}
