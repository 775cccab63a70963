package io.lineal.testing.client;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lineal.core.Serialization;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;

/** Forwards one command's requests to a coordinator, and injects a fault at one of them. */
final class FaultyGateway implements AutoCloseable {
  enum Fault {
    /** The request is dropped, and its connection is closed. */
    RESET_BEFORE_REQUEST,
    /** The request is forwarded, and its connection is closed. */
    RESET_AFTER_REQUEST,
    /** The request is forwarded, and its connection stays silent. */
    LOST_REPLY,
    /** The request is forwarded, and gets 502 with a JSON body. */
    GATEWAY_ERROR,
    /** The request is forwarded. It and all later ones get 502. */
    OUTAGE,
    /** The request is forwarded, and its connection is closed. Later API requests get 401. */
    REVOKED_TOKEN,
    /** The command gets SIGTERM, and the request is forwarded. */
    SIGNAL
  }

  private static final HttpClient CLIENT =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final byte[] ERROR_BODY =
      "{\"message\":\"Bad gateway\"}".getBytes(StandardCharsets.UTF_8);

  private final HttpServer server;
  private final String targetUrl;
  private final Fault fault;
  private final int faultIndex;
  private final AtomicInteger requestCount = new AtomicInteger();
  private final CompletableFuture<ProcessHandle> command = new CompletableFuture<>();

  FaultyGateway(String targetUrl, Fault fault, int faultIndex) throws IOException {
    this.targetUrl = targetUrl;
    this.fault = fault;
    this.faultIndex = faultIndex;
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext("/", this::serveRequest);
    server.setExecutor(Thread::startVirtualThread);
    server.start();
  }

  String getUrl() {
    return "http://127.0.0.1:" + server.getAddress().getPort();
  }

  void setCommand(ProcessHandle process) {
    command.complete(process);
  }

  boolean hasInjectedFault() {
    return requestCount.get() > faultIndex;
  }

  @Override
  public void close() {
    server.stop(0);
  }

  private void serveRequest(HttpExchange exchange) throws IOException {
    int index = requestCount.getAndIncrement();
    byte[] body = exchange.getRequestBody().readAllBytes();
    if (index > faultIndex && fault == Fault.OUTAGE) {
      sendResponse(exchange, 502, ERROR_BODY);
    } else if (index > faultIndex && fault == Fault.REVOKED_TOKEN && !isProbe(exchange)) {
      sendResponse(exchange, 401, ERROR_BODY);
    } else if (index != faultIndex) {
      relayResponse(exchange, forwardRequest(exchange, body));
    } else if (fault == Fault.SIGNAL) {
      command.join().destroy();
      relayResponse(exchange, forwardRequest(exchange, body));
    } else {
      if (fault != Fault.RESET_BEFORE_REQUEST) {
        forwardRequest(exchange, body);
      }
      if (fault == Fault.GATEWAY_ERROR || fault == Fault.OUTAGE) {
        sendResponse(exchange, 502, ERROR_BODY);
      } else if (fault != Fault.LOST_REPLY) {
        exchange.close();
      }
    }
  }

  private HttpResponse<byte[]> forwardRequest(HttpExchange exchange, byte[] body) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(targetUrl + exchange.getRequestURI()))
            .method(exchange.getRequestMethod(), HttpRequest.BodyPublishers.ofByteArray(body));
    String authorization = exchange.getRequestHeaders().getFirst("Authorization");
    if (authorization != null) {
      request.header("Authorization", authorization);
    }
    return CLIENT.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray()).join();
  }

  /** Hides the coordinator's own URL, so that the command cannot avoid this gateway. */
  private static void relayResponse(HttpExchange exchange, HttpResponse<byte[]> response)
      throws IOException {
    byte[] body = response.body();
    if (isProbe(exchange)) {
      ObjectNode readiness = (ObjectNode) Serialization.JSON.readTree(body);
      readiness.putArray("coordinator_urls");
      body = Serialization.JSON.writeValueAsBytes(readiness);
    }
    sendResponse(exchange, response.statusCode(), body);
  }

  private static boolean isProbe(HttpExchange exchange) {
    return exchange.getRequestURI().getPath().equals("/ready");
  }

  private static void sendResponse(HttpExchange exchange, int statusCode, byte[] body)
      throws IOException {
    try (exchange) {
      exchange.sendResponseHeaders(statusCode, body.length);
      exchange.getResponseBody().write(body);
    }
  }
}
