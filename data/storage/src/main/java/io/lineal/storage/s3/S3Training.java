package io.lineal.storage.s3;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.lineal.storage.Stores;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;

/**
 * Loads the AWS SDK for the start-up cache, by requests to a loopback server with fixed replies.
 */
final class S3Training {
  private static final byte[] REPLY =
      "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>"
          .getBytes(StandardCharsets.UTF_8);

  private S3Training() {}

  static void sendRequests() throws IOException {
    HttpServer server =
        HttpServer.create(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            0,
            "/",
            S3Training::sendReply);
    server.start();
    String endpoint = "http://127.0.0.1:" + server.getAddress().getPort();
    try (Stores store =
        Stores.create(
            Map.of(
                "AWS_ENDPOINT_URL",
                endpoint,
                "LINEAL_S3_ENDPOINTS",
                "listed=" + endpoint,
                "AWS_ACCESS_KEY_ID",
                "training",
                "AWS_SECRET_ACCESS_KEY",
                "training"))) {
      for (String uri : List.of("s3://training/key", "s3://listed/key")) {
        store.putIfAbsent(uri, REPLY);
        store.findObject(uri);
        store.readRange(uri, null, 0, ByteBuffer.allocate(REPLY.length));
        store.listObjects(uri);
        store.deleteObjects(List.of(uri));
      }
    } finally {
      server.stop(0);
    }
  }

  private static void sendReply(HttpExchange exchange) throws IOException {
    try (exchange) {
      exchange.getRequestBody().readAllBytes();
      // The bucket is not sharded, so it lacks the marker, whose name starts with an underscore.
      boolean isMarker = exchange.getRequestURI().getPath().contains("/_");
      boolean isHead = exchange.getRequestMethod().equals("HEAD");
      byte[] body =
          isMarker
              ? "<Error><Code>NoSuchKey</Code></Error>".getBytes(StandardCharsets.UTF_8)
              : REPLY;
      exchange.getResponseHeaders().set("x-amz-request-id", "training");
      exchange.getResponseHeaders().set("ETag", "\"training\"");
      exchange.sendResponseHeaders(isMarker || isHead ? 404 : 200, isHead ? -1 : body.length);
      if (!isHead) {
        exchange.getResponseBody().write(body);
      }
    }
  }
}
