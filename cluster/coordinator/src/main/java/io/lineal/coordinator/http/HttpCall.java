package io.lineal.coordinator.http;

import com.fasterxml.jackson.core.JacksonException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Longs;
import io.lineal.client.JobRequest;
import io.lineal.coordinator.access.Caller;
import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Objects;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Response;
import org.jspecify.annotations.Nullable;

/** One HTTP request and its response. */
final class HttpCall {
  static final String JSON_TYPE = "application/json";
  static final String TEXT_TYPE = "text/plain; charset=utf-8";

  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none'";

  private final Request request;
  private final Response response;
  private final OutputStream responseBody;
  private final Runnable bodyListener;
  private byte[] body = {};
  private @Nullable Caller caller;
  private String contentSecurityPolicy = CONTENT_SECURITY_POLICY;

  /** {@code bodyListener} runs once the request's body has arrived. */
  HttpCall(Request request, Response response, Runnable bodyListener) {
    this.request = request;
    this.response = response;
    this.responseBody = Content.Sink.asOutputStream(response);
    this.bodyListener = bodyListener;
  }

  void setCaller(Caller caller) {
    this.caller = caller;
  }

  Caller getCaller() {
    return Objects.requireNonNull(caller, "The route has no token");
  }

  String getMethod() {
    return request.getMethod();
  }

  InetSocketAddress getLocalAddress() {
    return (InetSocketAddress) request.getConnectionMetaData().getLocalSocketAddress();
  }

  String getPath() {
    return Objects.requireNonNullElse(request.getHttpURI().getPath(), "");
  }

  String getPathAndQuery() {
    return request.getHttpURI().getPathQuery();
  }

  @Nullable String getHeader(String name) {
    return request.getHeaders().get(name);
  }

  void setHeader(String name, String value) {
    response.getHeaders().put(name, value);
  }

  /** Lets the scripts of the response's page fetch {@code urls} besides those of its own origin. */
  void allowConnections(List<String> urls) {
    contentSecurityPolicy =
        CONTENT_SECURITY_POLICY + "; connect-src 'self' " + String.join(" ", urls);
  }

  @Nullable String getParameter(String name) {
    try {
      return Request.extractQueryParameters(request).getValue(name);
    } catch (RuntimeException _) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT, "The query string is not percent-encoded UTF-8");
    }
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

  /** Returns the declared length of the body, or the limit if it is chunked or larger. */
  int getMaxBodyBytes() {
    return getHeader("Transfer-Encoding") != null
        ? JobRequest.MAX_BYTES
        : Math.clamp(request.getLength(), 0, JobRequest.MAX_BYTES);
  }

  void receiveBody(OutputStream output) throws IOException {
    InputStream input = ByteStreams.limit(Request.asInputStream(request), JobRequest.MAX_BYTES + 1);
    if (input.transferTo(output) > JobRequest.MAX_BYTES) {
      throw new HttpError(
          413,
          ErrorCode.INVALID_ARGUMENT,
          "The request exceeds " + JobRequest.MAX_BYTES + " bytes");
    }
    bodyListener.run();
  }

  void setBody(byte[] body) {
    this.body = body;
  }

  long getBodyBytes() {
    return body.length;
  }

  /** Parses the body that {@link BodyBudget} has received. */
  <T> T readJsonBody(Class<T> type) throws IOException {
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
    return response.isCommitted();
  }

  void sendJson(int statusCode, Object body) throws IOException {
    sendBytes(statusCode, JSON_TYPE, Serialization.JSON.writeValueAsBytes(body));
  }

  void sendText(String contentType, String body) throws IOException {
    sendBytes(200, contentType, body.getBytes(StandardCharsets.UTF_8));
  }

  void sendBytes(int statusCode, String contentType, byte[] content) throws IOException {
    setHeaders(statusCode, contentType);
    Content.Sink.write(response, true, ByteBuffer.wrap(content));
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
          setHeaders(200, contentType);
        }
        responseBody.write(bytes, offset, length);
      }

      @Override
      public void flush() throws IOException {
        responseBody.flush();
      }
    };
  }

  private void setHeaders(int statusCode, String contentType) {
    response.setStatus(statusCode);
    setHeader("Content-Type", contentType);
    setHeader("Cache-Control", "no-store");
    setHeader("X-Content-Type-Options", "nosniff");
    setHeader("Content-Security-Policy", contentSecurityPolicy);
  }
}
