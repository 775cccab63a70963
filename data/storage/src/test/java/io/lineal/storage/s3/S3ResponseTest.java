package io.lineal.storage.s3;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.StoreMetrics;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Responses that MinIO does not send. */
@Timeout(120)
class S3ResponseTest {
  private static final String HEAD =
      """
      HTTP/1.1 200 OK\r
      ETag: "v1"\r
      Last-Modified: Fri, 01 Jan 2027 00:00:00 GMT\r
      Content-Length: 1234\r
      \r
      """;

  private volatile boolean resetsUnannouncedBodies;

  /** A listed bucket uses PathStyleClient, and any other the SDK's client. */
  boolean isListed() {
    return false;
  }

  private final List<String> requestLines = new CopyOnWriteArrayList<>();

  @ParameterizedTest
  @ValueSource(strings = {"OK\r\n", "GMT\r\n", "Length: 12"})
  void responseThatEndsInItsHeadersIsRetried(String lastPart) throws IOException {
    String truncated = HEAD.substring(0, HEAD.indexOf(lastPart) + lastPart.length());

    assertThat(findObject(List.of(truncated, HEAD)).size()).isEqualTo(1234);
  }

  @ParameterizedTest
  @ValueSource(strings = {"ExpiredToken", "TokenRefreshRequired"})
  void expiredTokenOfAHeadRequestIsRetried(String errorCode) throws IOException {
    List<String> responses =
        List.of(formatError("400 Bad", ""), formatError("400 Bad", errorCode), HEAD);

    assertThat(findObject(responses).size()).isEqualTo(1234);
  }

  @ParameterizedTest
  @ValueSource(strings = {"\r\n\r\n", "<Code>NoSuch"})
  void errorResponseThatEndsInItsBodyIsRetried(String lastPart) throws IOException {
    String error = formatError("404 Not Found", "NoSuchKey");
    String truncated = error.substring(0, error.indexOf(lastPart) + lastPart.length());

    boolean isMissing =
        callStore(
            List.of(truncated, error), store -> store.readObject("s3://bucket/object") == null);

    assertThat(isMissing).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "ETag: \"6b36ec80-4\"\r\nContent-Type: text/html\r\n"})
  void pageOfAGatewayIsNeitherAConfirmationNorAnObject(String headers) throws IOException {
    String page =
        "HTTP/1.1 200 OK\r\n" + headers + "Connection: close\r\nContent-Length: 4\r\n\r\npage";

    boolean isCreated =
        callStore(
            List.of(page, formatError("412 Failed", "PreconditionFailed")),
            store -> store.putIfAbsent("s3://bucket/object", new byte[0]));
    byte[] content =
        callStore(
            List.of(page, formatError("404 Not Found", "NoSuchKey")),
            store -> store.readObject("s3://bucket/object"));

    assertThat(isCreated).isFalse();
    assertThat(content).isNull();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "<html>No route</html>",
        "404 page not found",
        "<html><Error><Code>NoSuchKey</Code></Error></html>"
      })
  void notFoundOfAGatewayIsNotAMissingObject(String body) throws IOException {
    String page =
        "HTTP/1.1 404 Not Found\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body);
    String object = HEAD.replace("1234", "1") + "x";
    ByteBuffer target = ByteBuffer.allocate(1);
    Function<Store, byte[]> readRange =
        store -> {
          store.readRange("s3://bucket/object", null, 0, target);
          return target.array();
        };
    Function<Store, byte[]> readObject = store -> store.readObject("s3://bucket/object");
    Function<Store, Boolean> putIfVersion =
        store -> store.putIfVersion("s3://bucket/object", "v0", new byte[0]);

    assertAll(
        () -> assertThat(callStore(List.of(page, object), readRange)).containsExactly('x'),
        () -> assertThat(callStore(List.of(page, object), readObject)).containsExactly('x'),
        () ->
            assertThat(callStore(List.of(page, HEAD.replace("1234", "0")), putIfVersion)).isTrue(),
        () -> assertThat(findObject(List.of(page, page, HEAD))).isNotNull(),
        () -> assertThat(findObject(List.of(page, object, HEAD))).isNotNull(),
        () -> assertThat(findObject(List.of(page, formatError("404 No", "NoSuchKey")))).isNull());
  }

  @Test
  void signatureFollowsTheClockOfTheServer() throws IOException {
    String refusal =
        formatError("403 No\r\nDate: Sat, 01 Jan 2000 12:00:00 GMT", "RequestTimeTooSkewed");

    byte[] content =
        callStore(
            List.of(refusal, HEAD.replace("1234", "1") + "x"),
            store -> store.readObject("s3://bucket/object"));

    assertThat(content).containsExactly('x');
    assertThat(requestLines).anyMatch(line -> line.startsWith("X-Amz-Date: 20000101T"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "page",
        "<html><p>No route</p></html>",
        "<Error><Code>InternalError</Code></Error>",
        "<ListBucketResult><IsTruncated>false</IsTruncated><Contents><Key>d/"
      })
  void foreignOrIncompleteListingIsRetried(String body) throws IOException {
    String header = "HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n";
    String listing =
        """
        <ListBucketResult xmlns="http://s3.amazonaws.com/doc/2006-03-01/">
          <Prefix>d/</Prefix><IsTruncated>false</IsTruncated>
          <Contents>
            <Key>d/a+b%2B%C3%A4</Key><LastModified>1970-01-01T00:00:01.002Z</LastModified>
            <ETag>&#34;v1&#34;</ETag><Size>5000000000</Size><Owner><ID>1</ID></Owner>
          </Contents>
          <CommonPrefixes><Prefix>d/x%3D1/</Prefix></CommonPrefixes>
          <EncodingType>url</EncodingType>
        </ListBucketResult>""";

    Store.DirectoryListing directory =
        callStore(
            List.of(header + body, header + listing),
            store -> store.listDirectory("s3://bucket/d"));

    assertThat(directory.objects())
        .containsExactly(
            new Store.ObjectInfo("s3://bucket/d/a b+ä", 5_000_000_000L, "\"v1\"", 1002));
    assertThat(directory.directoryUris()).containsExactly("s3://bucket/d/x=1");
  }

  @Test
  void errorMessageIsUnescaped() {
    String response =
        "HTTP/1.1 400 Bad\r\nConnection: close\r\n\r\n"
            + "<Error><Code>InvalidName</Code><Message>No &#34;..&#34; &amp; no dot</Message></Error>";

    assertThatThrownBy(
            () -> callStore(List.of(response), store -> store.readObject("s3://bucket/object")))
        .hasMessageContaining("No \"..\" & no dot");
  }

  @Test
  void notFoundWithARequestIdNeedsNoSecondRequest() throws IOException {
    assertThat(findObject(List.of(formatError("404 No\r\nx-amz-request-id: 1", ""), HEAD, HEAD)))
        .isNull();
  }

  @ParameterizedTest
  @CsvSource({"507 Full, XMinioStorageFull", "400 Bad, IncompleteBody", "403 No, QuotaExceeded"})
  void storeThatStaysFullIsNamed(String status, String code) {
    assertThatThrownBy(
            () ->
                callStore(
                    Collections.nCopies(7, formatError(status, code)),
                    store -> store.putIfAbsent("s3://bucket/object", new byte[0])))
        .isInstanceOfSatisfying(
            LinealException.class,
            failure -> assertThat(failure.getCode()).isEqualTo(ErrorCode.STORE_UNAVAILABLE))
        .hasMessageContaining("the store is full");
  }

  /** A full MinIO resets the connection of a PUT whose body it has refused. */
  @Test
  void fullStoreThatResetsConnectionsIsNamed() {
    resetsUnannouncedBodies = true;

    assertThatThrownBy(
            () ->
                callStore(
                    Collections.nCopies(7, formatError("507 Full", "XMinioStorageFull")),
                    store -> store.putIfAbsent("s3://bucket/object", new byte[700_000])))
        .hasMessageContaining("the store is full");
  }

  @ParameterizedTest
  @CsvSource({"400 Bad, XMinioAdminBucketQuotaExceeded", "403 Forbidden, QuotaExceeded"})
  void fullQuotaIsRetried(String status, String code) throws IOException {
    String success = "HTTP/1.1 200 OK\r\nETag: \"v1\"\r\nContent-Length: 0\r\n\r\n";

    boolean isCreated =
        callStore(
            List.of(formatError(status, code), success),
            store -> store.putIfAbsent("s3://bucket/object", new byte[0]));

    assertThat(isCreated).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "200 OK",
        "302 Found\r\nLocation: /login",
        "303 See Other",
        "307 Temporary Redirect"
      })
  void emptyReplyOfAGatewayToAHeadRequestIsRetried(String status) throws IOException {
    assertThat(findObject(List.of(formatError(status, ""), HEAD)).size()).isEqualTo(1234);
  }

  @ParameterizedTest
  @ValueSource(strings = {"200 OK\r\nETag: \"page\"", "412 Failed", "416 Unsatisfiable"})
  void replyOfAGatewayToARangeReadIsNoChangeOfTheObject(String status) throws IOException {
    String range =
        "HTTP/1.1 206 Partial\r\nETag: \"1\"\r\nConnection: close\r\nContent-Length: 1\r\n\r\nx";

    byte value =
        callStore(
            List.of(formatError(status, ""), range),
            store -> {
              ByteBuffer target = ByteBuffer.allocate(1);
              store.readRange("s3://bucket/object", "\"1\"", 5, target);
              return target.get(0);
            });

    assertThat(value).isEqualTo((byte) 'x');
  }

  @ParameterizedTest
  @CsvSource({"5-5/10, x", "5-5/*, x", "0-1/10, ab", "5-7/10, xyz"})
  void replyWithAnotherRangeIsRetried(String range, String content) throws IOException {
    assertThat(readTwoBytes(formatRange(range, content), formatRange("5-6/10", "xy")))
        .isEqualTo("xy");
  }

  @Test
  void rangeOfAShorterObjectIsAChange() {
    assertThatThrownBy(() -> readTwoBytes(formatRange("5-5/6", "x")))
        .isInstanceOf(ObjectChangedException.class);
  }

  private static String formatRange(String range, String content) {
    return "HTTP/1.1 206 Partial\r\nETag: \"1\"\r\nConnection: close\r\nContent-Range: bytes %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(range, content.length(), content);
  }

  private String readTwoBytes(String... responses) throws IOException {
    return callStore(
        List.of(responses),
        store -> {
          byte[] content = new byte[2];
          store.readRange("s3://bucket/object", "\"1\"", 5, ByteBuffer.wrap(content));
          return new String(content, StandardCharsets.UTF_8);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void pageOfAGatewayDoesNotConfirmADeletion(boolean isEmpty) {
    String page =
        isEmpty
            ? formatError("200 OK", "")
            : "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Type: text/html\r\nContent-Length: 7\r\n\r\n<html/>";
    Function<Store, Boolean> deleteObject =
        store -> {
          store.deleteObjects(List.of("s3://bucket/object"));
          return true;
        };

    assertThatThrownBy(
            () -> callStore(List.of(page, formatError("403 No", "AccessDenied")), deleteObject))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);
  }

  @Test
  void errorAfterTheHeaderOfASuccessIsRetried() throws IOException {
    String body = "<DeleteResult></DeleteResult>";
    String success =
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
            .formatted(body.length(), body);
    Function<Store, Boolean> deleteObject =
        store -> {
          store.deleteObjects(List.of("s3://bucket/object"));
          return true;
        };
    String error = formatError("200 OK", "InternalError");

    assertThat(callStore(List.of(error, success), deleteObject)).isTrue();
    assertThatThrownBy(
            () -> callStore(List.of(error, formatError("403 No", "AccessDenied")), deleteObject))
        .hasFieldOrPropertyWithValue("code", ErrorCode.ACCESS_DENIED);
  }

  private static String formatError(String status, String code) {
    String body = code.isEmpty() ? "" : "<Error><Code>" + code + "</Code></Error>";
    return "HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(status, body.length(), body);
  }

  private Store.ObjectInfo findObject(List<String> responses) throws IOException {
    return callStore(responses, store -> store.findObject("s3://bucket/object"));
  }

  private <T> T callStore(List<String> responses, Function<Store, T> request) throws IOException {
    try (ServerSocket server = new ServerSocket(0, 8, InetAddress.getLoopbackAddress());
        S3Store store =
            new S3Store(
                Map.of(
                    "AWS_ENDPOINT_URL",
                    "http://127.0.0.1:" + server.getLocalPort(),
                    "LINEAL_S3_ENDPOINTS",
                    isListed() ? "bucket=http://127.0.0.1:" + server.getLocalPort() : "",
                    "AWS_REGION",
                    "us-east-1",
                    "AWS_ACCESS_KEY_ID",
                    "test",
                    "AWS_SECRET_ACCESS_KEY",
                    "test"),
                new StoreMetrics(),
                S3Store.Timeouts.DEFAULT)) {
      Thread.ofPlatform().daemon().start(() -> serveRequests(server, new ArrayDeque<>(responses)));
      return request.apply(store);
    }
  }

  private void serveRequests(ServerSocket server, Queue<String> responses) {
    while (!responses.isEmpty()) {
      try (Socket socket = server.accept()) {
        List<String> lines =
            new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII))
                .lines()
                .takeWhile(line -> !line.isEmpty())
                .toList();
        requestLines.addAll(lines);
        if (resetsUnannouncedBodies
            && lines.getFirst().startsWith("PUT ")
            && lines.stream().noneMatch("Expect: 100-continue"::equalsIgnoreCase)) {
          socket.setSoLinger(true, 0);
          continue;
        }
        String response =
            lines.getFirst().matches(".*/bucket(/object |/?\\?(delete|.*list-type)).*")
                ? responses.remove()
                : formatError("404 Not Found", "NoSuchKey");
        socket.getOutputStream().write(response.getBytes(US_ASCII));
        if (lines.getFirst().matches("(PUT|POST) .*")) {
          // Closing with an unread body would reset the connection before the response is read.
          socket.shutdownOutput();
          var _ = catchThrowable(socket.getInputStream()::readAllBytes);
        }
      } catch (IOException _) {
        return;
      }
    }
  }
}
