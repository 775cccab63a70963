package io.lineal.storage.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchException;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.DelegatedAccess;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.core.exception.SdkClientException;

/** The documented behaviour of Amazon S3 and Google Cloud Storage that MinIO does not have. */
class HostedStoreTest {
  private final List<String> requests = new CopyOnWriteArrayList<>();
  private HttpServer server;
  private S3Store store;

  /** A listed bucket uses PathStyleClient, and any other the SDK's client. */
  boolean isListed() {
    return false;
  }

  @AfterEach
  void stopServer() {
    if (server != null) {
      store.close();
      server.stop(0);
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"ExpiredToken", "TokenRefreshRequired"})
  void expiredTokenOfTheEnvironmentIsDeniedAtOnce(String errorCode) throws IOException {
    startServer(
        Map.of("AWS_SESSION_TOKEN", "old"), exchange -> sendError(exchange, 400, errorCode));

    assertThatThrownBy(() -> store.readObject("s3://bucket/a"))
        .isInstanceOfSatisfying(
            LinealException.class, e -> assertThat(e.getCode()).isEqualTo(ErrorCode.ACCESS_DENIED))
        .hasMessageContaining("AWS_SESSION_TOKEN has expired");
    assertThat(requests).containsExactly("GET /bucket/a");
  }

  @ParameterizedTest
  @ValueSource(strings = {"ExpiredToken", "TokenRefreshRequired"})
  void expiredTokenOfACatalogIsRenewed(String errorCode) throws IOException {
    startServer(
        Map.of(),
        exchange -> {
          if ("0".equals(exchange.getRequestHeaders().getFirst("x-amz-security-token"))) {
            sendError(exchange, 400, errorCode);
          } else {
            sendReply(exchange, 200, "");
          }
        });
    AtomicInteger renewalCount = new AtomicInteger();
    DelegatedAccess.setSource(
        "s3://bucket/vended",
        new DelegatedAccess.Source() {
          @Override
          public DelegatedAccess.Credentials findCredentials(String uri) {
            return new DelegatedAccess.Credentials("id", "secret", renewalCount.toString());
          }

          @Override
          public void discardCredentials(DelegatedAccess.Credentials refused) {
            renewalCount.incrementAndGet();
          }
        });

    store.putObject("s3://bucket/vended/a", List.of(ByteBuffer.allocate(1)));

    assertThat(renewalCount).hasValue(1);
    assertThat(requests).containsExactly("PUT /bucket/vended/a", "PUT /bucket/vended/a");
  }

  /** An export's publisher prepares the write again after this exception, and fails on others. */
  @ParameterizedTest
  @CsvSource({"400, InvalidPart", "200, InvalidPart", "404, NoSuchUpload"})
  void writeWhosePartHasChangedCountsAsRevoked(int status, String errorCode) throws IOException {
    startServer(Map.of(), exchange -> sendError(exchange, status, errorCode));

    assertThatThrownBy(() -> store.completeWrite(new Store.PendingWrite("s3://bucket/a", "e u")))
        .isInstanceOf(ObjectChangedException.class);
    assertThat(requests).containsExactly("POST /bucket/a");
  }

  @Test
  void writesRequestEncryption() throws IOException {
    startServer(
        Map.of("LINEAL_S3_ENCRYPTION", "aws:kms", "LINEAL_S3_KMS_KEY_ID", "key"),
        exchange -> {
          var headers = exchange.getRequestHeaders();
          if ("aws:kms".equals(headers.getFirst("x-amz-server-side-encryption"))
              && "key".equals(headers.getFirst("x-amz-server-side-encryption-aws-kms-key-id"))) {
            sendReply(
                exchange,
                200,
                exchange.getRequestMethod().equals("POST")
                    ? "<InitiateMultipartUploadResult><UploadId>u</UploadId></InitiateMultipartUploadResult>"
                    : "");
          } else if (headers.containsKey("x-amz-copy-source")) {
            sendReply(exchange, 200, "<CopyPartResult><ETag>e</ETag></CopyPartResult>");
          } else {
            sendError(exchange, 403, "AccessDenied");
          }
        });

    assertThat(store.putIfAbsent("s3://bucket/a", new byte[1])).isTrue();
    assertThat(store.prepareCopy("s3://bucket/a", "s3://bucket/b").id()).isEqualTo("e u");
    assertThat(requests).containsExactly("PUT /bucket/a", "POST /bucket/b", "PUT /bucket/b");
  }

  @Test
  void objectsAreDeletedSinglyWithoutDeleteObjects() throws IOException {
    startServer(
        Map.of(),
        exchange -> {
          switch (exchange.getRequestURI().getPath()) {
            case "/bucket/a" -> sendError(exchange, 404, "NoSuchKey");
            case "/bucket/b" -> sendReply(exchange, 204, "");
            default -> sendError(exchange, 400, "NotImplemented");
          }
        });

    store.deleteObjects(List.of("s3://bucket/a", "s3://bucket/b"));

    assertThat(requests).endsWith("DELETE /bucket/a", "DELETE /bucket/b");
  }

  @Test
  void objectWithGzipEncodingIsReadAsStored() throws IOException {
    startServer(
        Map.of(),
        exchange -> {
          exchange.getResponseHeaders().set("x-goog-stored-content-encoding", "gzip");
          var headers = exchange.getRequestHeaders();
          if (!"gzip".equals(headers.getFirst("Accept-Encoding"))
              || headers.getFirst("Authorization").contains("accept-encoding")) {
            sendReply(exchange, 200, "decompressed");
            return;
          }
          exchange.getResponseHeaders().set("Content-Encoding", "gzip");
          exchange.getResponseHeaders().set("Content-Range", "bytes 1-3/6");
          sendReply(exchange, 206, "tor");
        });
    ByteBuffer bytes = ByteBuffer.allocate(3);

    store.readRange("s3://bucket/a.gz", null, 1, bytes);

    assertThat(bytes.array()).asString(StandardCharsets.UTF_8).isEqualTo("tor");
  }

  @Test
  void failureOfAProviderIsTransientOnceItHasWorked() {
    AtomicInteger callCount = new AtomicInteger();
    S3Credentials credentials =
        new S3Credentials(
            () -> {
              if (callCount.incrementAndGet() != 2) {
                throw SdkClientException.create(
                    "Unable to load credentials from any of the providers");
              }
              return AwsBasicCredentials.create("id", "secret");
            });

    assertThat(S3Retrier.classifyFailure(catchException(credentials::resolveCredentials)))
        .isEqualTo(ErrorCode.ACCESS_DENIED);
    assertThat(credentials.resolveCredentials().accessKeyId()).isEqualTo("id");
    assertThat(S3Retrier.classifyFailure(catchException(credentials::resolveCredentials)))
        .isEqualTo(ErrorCode.STORE_UNAVAILABLE);
  }

  private void startServer(Map<String, String> variables, HttpHandler handler) throws IOException {
    server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    server.createContext(
        "/",
        exchange -> {
          exchange.getRequestBody().transferTo(OutputStream.nullOutputStream());
          if (exchange.getRequestURI().getPath().contains("/_lineal")) {
            sendError(exchange, 404, "NoSuchKey");
            return;
          }
          requests.add(exchange.getRequestMethod() + " " + exchange.getRequestURI().getPath());
          handler.handle(exchange);
        });
    server.start();
    Map<String, String> environment = new HashMap<>(variables);
    environment.putAll(
        Map.of(
            "AWS_ENDPOINT_URL",
            "http://127.0.0.1:" + server.getAddress().getPort(),
            "LINEAL_S3_ENDPOINTS",
            isListed() ? "bucket=http://127.0.0.1:" + server.getAddress().getPort() : "",
            "AWS_REGION",
            "us-east-1",
            "AWS_ACCESS_KEY_ID",
            "test",
            "AWS_SECRET_ACCESS_KEY",
            "test",
            "AWS_EC2_METADATA_DISABLED",
            "true"));
    store = new S3Store(environment, new StoreMetrics(), S3Store.Timeouts.DEFAULT);
  }

  private static void sendError(HttpExchange exchange, int status, String code) throws IOException {
    sendReply(exchange, status, "<Error><Code>%s</Code></Error>".formatted(code));
  }

  private static void sendReply(HttpExchange exchange, int status, String body) throws IOException {
    try (exchange) {
      exchange.getResponseHeaders().set("x-amz-request-id", "1");
      exchange.getResponseHeaders().set("ETag", "\"v1\"");
      exchange.sendResponseHeaders(status, body.isEmpty() ? -1 : body.length());
      exchange.getResponseBody().write(body.getBytes(StandardCharsets.UTF_8));
    }
  }
}
