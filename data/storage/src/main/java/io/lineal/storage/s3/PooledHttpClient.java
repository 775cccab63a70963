package io.lineal.storage.s3;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.client5.http.config.ConnectionConfig;
import org.apache.hc.client5.http.impl.classic.CloseableHttpClient;
import org.apache.hc.client5.http.impl.classic.HttpClients;
import org.apache.hc.client5.http.impl.io.ManagedHttpClientConnectionFactory;
import org.apache.hc.client5.http.impl.io.PoolingHttpClientConnectionManagerBuilder;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpHeaders;
import org.apache.hc.core5.http.HttpHost;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;
import org.apache.hc.core5.io.CloseMode;
import org.apache.hc.core5.util.TimeValue;
import org.apache.hc.core5.util.Timeout;
import software.amazon.awssdk.http.AbortableInputStream;
import software.amazon.awssdk.http.ContentStreamProvider;
import software.amazon.awssdk.http.ExecutableHttpRequest;
import software.amazon.awssdk.http.HttpExecuteRequest;
import software.amazon.awssdk.http.HttpExecuteResponse;
import software.amazon.awssdk.http.SdkHttpClient;
import software.amazon.awssdk.http.SdkHttpRequest;
import software.amazon.awssdk.http.SdkHttpResponse;

/**
 * Connects the SDK to Apache HttpClient. The SDK's own adapter writes uploads in pieces of 8 KiB,
 * which costs a system call for each; see journal/s3-store.md.
 */
final class PooledHttpClient implements SdkHttpClient {
  private static final int MAX_CONNECTION_COUNT = 2048;
  private static final int WRITE_BYTES = 128 << 10;
  static final int MAX_ERROR_BYTES = 1 << 20;

  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().name("s3-write-timeout").daemon().factory());
  private final Duration socketTimeout;
  private final Set<String> transcodingHosts = ConcurrentHashMap.newKeySet();
  private volatile CloseableHttpClient client;

  PooledHttpClient(Duration socketTimeout) {
    this.socketTimeout = socketTimeout;
    timer.setRemoveOnCancelPolicy(true);
    client = createClient(socketTimeout);
  }

  private static CloseableHttpClient createClient(Duration socketTimeout) {
    ConnectionConfig connectionConfig =
        ConnectionConfig.custom()
            .setConnectTimeout(Timeout.of(socketTimeout.dividedBy(3)))
            .setSocketTimeout(Timeout.of(socketTimeout))
            // A connection is replaced now and then, so that it follows changes in DNS.
            .setTimeToLive(TimeValue.ofMinutes(5))
            .build();
    return HttpClients.createMinimal(
        PoolingHttpClientConnectionManagerBuilder.create()
            .setConnectionFactory(
                ManagedHttpClientConnectionFactory.builder()
                    .responseParserFactory(_ -> new CompleteHeadParser())
                    .build())
            .setMaxConnTotal(MAX_CONNECTION_COUNT)
            .setMaxConnPerRoute(MAX_CONNECTION_COUNT)
            .setDefaultConnectionConfig(connectionConfig)
            .build());
  }

  @Override
  public ExecutableHttpRequest prepareRequest(HttpExecuteRequest execution) {
    SdkHttpRequest source = execution.httpRequest();
    HttpUriRequestBase request = new HttpUriRequestBase(source.method().name(), source.getUri());
    source.forEachHeader((name, values) -> values.forEach(value -> request.addHeader(name, value)));
    if (transcodingHosts.contains(source.host())) {
      // Google's front end rewrites this header, so it must not be signed.
      request.setHeader(HttpHeaders.ACCEPT_ENCODING, "gzip");
    }
    // HttpClient derives this header from the entity.
    request.removeHeaders(HttpHeaders.CONTENT_LENGTH);
    long length =
        source.firstMatchingHeader(HttpHeaders.CONTENT_LENGTH).map(Long::valueOf).orElse(-1L);
    execution
        .contentStreamProvider()
        .ifPresent(
            content ->
                request.setEntity(
                    new EntityTemplate(
                        length, null, null, output -> writeContent(request, content, output))));
    if (ObjectTransfer.CURRENT.isBound()) {
      ObjectTransfer.CURRENT.get().setAbortAction(request::abort);
    }
    return new ExecutableHttpRequest() {
      @Override
      public HttpExecuteResponse call() throws IOException {
        try {
          ClassicHttpResponse response =
              client.executeOpen(HttpHost.create(source.getUri()), request, null);
          if (isDecompressed(response) && !request.containsHeader(HttpHeaders.ACCEPT_ENCODING)) {
            transcodingHosts.add(source.host());
            request.abort();
            throw new IOException("the server has decompressed the object");
          }
          return convertResponse(request, response);
        } catch (Error e) {
          // HttpClient closes its pool after any Error, which would fail all later requests.
          client = createClient(socketTimeout);
          throw e;
        }
      }

      @Override
      public void abort() {
        request.abort();
      }
    };
  }

  /** Google Cloud Storage decompresses an object, and ignores Range, unless gzip is accepted. */
  private static boolean isDecompressed(ClassicHttpResponse response) {
    var storedEncoding = response.getFirstHeader("x-goog-stored-content-encoding");
    return storedEncoding != null
        && storedEncoding.getValue().equals("gzip")
        && !response.containsHeader(HttpHeaders.CONTENT_ENCODING);
  }

  @Override
  public void close() {
    client.close(CloseMode.IMMEDIATE);
    timer.shutdownNow();
  }

  /** A socket timeout applies only to reads, so a timer ends a write that a partition blocks. */
  private void writeContent(
      HttpUriRequestBase request, ContentStreamProvider content, OutputStream output)
      throws IOException {
    AtomicBoolean madeProgress = new AtomicBoolean();
    long periodMillis = socketTimeout.toMillis();
    Future<?> watchdog =
        timer.scheduleWithFixedDelay(
            () -> {
              if (!madeProgress.getAndSet(false)) {
                request.abort();
              }
            },
            periodMillis,
            periodMillis,
            TimeUnit.MILLISECONDS);
    byte[] buffer = new byte[WRITE_BYTES];
    try (InputStream input = content.newStream()) {
      for (int length; (length = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
        ObjectTransfer.addCurrentBytes(length);
        output.write(buffer, 0, length);
        madeProgress.set(true);
      }
    } finally {
      watchdog.cancel(false);
    }
  }

  /** The connection returns to the pool at the end of the body, or at once if there is none. */
  private static HttpExecuteResponse convertResponse(
      HttpUriRequestBase request, ClassicHttpResponse response) throws IOException {
    SdkHttpResponse.Builder head =
        SdkHttpResponse.builder()
            .statusCode(response.getCode())
            .statusText(response.getReasonPhrase());
    for (Header header : response.getHeaders()) {
      head.appendHeader(header.getName(), header.getValue());
    }
    if (response.getCode() >= 400 && response.getEntity() != null) {
      // The SDK ignores a failure to read an error's body, and so loses a code such as NoSuchKey.
      try (InputStream body = response.getEntity().getContent()) {
        response.setEntity(new ByteArrayEntity(body.readNBytes(MAX_ERROR_BYTES), null));
      }
    }
    return HttpExecuteResponse.builder()
        .response(head.build())
        .responseBody(
            response.getEntity() == null
                ? null
                : AbortableInputStream.create(response.getEntity().getContent(), request::abort))
        .build();
  }
}
