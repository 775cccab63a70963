package io.lineal.storage.s3;

import io.lineal.core.task.Cancellation;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.StoreMetrics.Operation;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.core.exception.SdkClientException;
import software.amazon.awssdk.core.exception.SdkException;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.PutObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** The requests that move data. One that lags is aborted and sent once more. */
final class S3Transfers implements AutoCloseable {
  /** Returns false if the server rejects a condition. */
  private interface Upload {
    boolean sendTo(S3Location location) throws IOException;
  }

  /** A smaller body fits the socket buffers, so its refusal is read. */
  private static final long MIN_RESET_BODY_BYTES = 64 << 10;

  private static final long CHECK_INTERVAL_NANOS = 100_000_000;

  private final S3Endpoints endpoints;
  private final S3Clients clients;
  private final S3Retrier retrier;
  private final StoreMetrics metrics;
  private final ScheduledThreadPoolExecutor timer =
      new ScheduledThreadPoolExecutor(1, Thread.ofPlatform().name("s3-lag").daemon().factory());

  /** By the operation and the servers that a second request could use. */
  private final Map<List<Object>, LagDetector> detectors = new ConcurrentHashMap<>();

  private final Map<String, UploadHistory> historiesByBucket = new ConcurrentHashMap<>();

  S3Transfers(S3Endpoints endpoints, S3Clients clients, S3Retrier retrier, StoreMetrics metrics) {
    this.endpoints = endpoints;
    this.clients = clients;
    this.retrier = retrier;
    this.metrics = metrics;
    timer.setRemoveOnCancelPolicy(true);
  }

  void readRange(
      S3Location location, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    String uri = location.toString();
    int startPosition = target.position();
    long endOffset = offset + target.remaining();
    GetObjectRequest request =
        GetObjectRequest.builder()
            .bucket(location.bucket())
            .key(location.key())
            .ifMatch(expectedVersion)
            .range("bytes=" + offset + "-" + (endOffset - 1))
            .build();
    Runnable cancellationCheck = Cancellation.getCheck();
    S3Retrier.Request<ByteBuffer> attempt =
        () -> {
          cancellationCheck.run();
          try (ResponseInputStream<GetObjectResponse> body =
              clients.getObjectClient(location).getObject(request)) {
            GetObjectResponse response = body.response();
            String range = response.contentRange();
            if (!Objects.equals(response.contentLength(), endOffset - offset)
                || (range != null && !range.matches("\\D*" + offset + "-.*"))) {
              body.abort();
              throw getObjectSize(response) < endOffset
                  ? ObjectChangedException.createForShortObject(uri, endOffset)
                  : GatewayPageInterceptor.createException("Content-Range for " + request.range());
            }
            readBody(body, target.position(startPosition), cancellationCheck);
            return target;
          } catch (S3Exception e) {
            if ((e.statusCode() == 412 || e.statusCode() == 416)
                && S3Retrier.getErrorCode(e).isEmpty()) {
              throw GatewayPageInterceptor.createException("error code");
            }
            throw switch (e.statusCode()) {
              case 404 ->
                  S3Retrier.isMissing(e) ? ObjectChangedException.createForMissingObject(uri) : e;
              case 412 ->
                  ObjectChangedException.createForVersion(uri, String.valueOf(expectedVersion));
              case 416 -> ObjectChangedException.createForShortObject(uri, endOffset);
              default -> e;
            };
          }
        };
    LagDetector detector = getDetector(Operation.READ, endpoints.selectEndpoint(location));
    boolean[] isFirstAttempt = {true};
    retrier.runRequest(
        Operation.READ,
        location,
        () -> {
          ObjectTransfer transfer = new ObjectTransfer(endOffset - offset, System.nanoTime());
          boolean mayAbort = isFirstAttempt[0];
          isFirstAttempt[0] = false;
          return runTransfer(transfer, detector, mayAbort, attempt);
        });
  }

  /** Returns {@code Long.MAX_VALUE} if the reply to a range read does not show the size. */
  private static long getObjectSize(GetObjectResponse response) {
    String range = response.contentRange();
    if (range != null) {
      String size = range.substring(range.indexOf('/') + 1);
      return size.matches("\\d{1,18}") ? Long.parseLong(size) : Long.MAX_VALUE;
    }
    return response.sdkHttpResponse().statusCode() == 200
            && GatewayPageInterceptor.hasRequestId(response.sdkHttpResponse())
        ? Objects.requireNonNullElse(response.contentLength(), Long.MAX_VALUE)
        : Long.MAX_VALUE;
  }

  /**
   * Stores {@code content} at one of {@code candidates}, which are on different servers.
   *
   * @param serverCheck runs before an upload to a location, and throws to refuse it
   */
  S3Location putObject(
      List<S3Location> candidates, List<ByteBuffer> content, Consumer<S3Location> serverCheck) {
    S3Location first = candidates.getFirst();
    LagDetector detector =
        getDetector(
            Operation.WRITE,
            candidates.size() == 1 ? endpoints.selectEndpoint(first) : first.bucket());
    Upload upload = prepareUpload(content, null, null);
    long size = sumSizes(content);
    List<S3Location> remaining = new ArrayList<>(candidates);
    boolean[] isFirstAttempt = {true};
    return retrier.runRequest(
        Operation.WRITE,
        first,
        () -> {
          UploadHistory.Choice choice = chooseServer(remaining, size, isFirstAttempt[0]);
          S3Location location =
              remaining.stream()
                  .filter(
                      candidate ->
                          endpoints.computeEndpointIndex(candidate) == choice.serverIndex())
                  .findFirst()
                  .orElseThrow();
          serverCheck.accept(location);
          ObjectTransfer transfer = new ObjectTransfer(size, System.nanoTime());
          boolean mayAbort = isFirstAttempt[0];
          isFirstAttempt[0] = false;
          try {
            runTransfer(transfer, detector, mayAbort, () -> upload.sendTo(location));
            getHistory(first)
                .recordUpload(choice, size, transfer.getStartNanos(), System.nanoTime());
            return location;
          } finally {
            if (transfer.isBodyComplete()) {
              // The object can still appear, and only a file that a commit names may do so late.
              remaining.retainAll(List.of(location));
            } else if (transfer.isAborted() && remaining.size() > 1) {
              remaining.remove(location);
            }
          }
        });
  }

  OptionalInt findPreferredServer(S3Location location) {
    return getHistory(location).findReusableServer(System.nanoTime());
  }

  /** A null {@code expectedVersion} requires that the object does not exist. */
  boolean putConditionally(S3Location location, byte[] content, @Nullable String expectedVersion) {
    Upload upload =
        prepareUpload(
            List.of(ByteBuffer.wrap(content)),
            expectedVersion == null ? "*" : null,
            expectedVersion);
    return retrier.runRequest(Operation.WRITE, location, () -> upload.sendTo(location));
  }

  /**
   * Closes the connection if {@code cancellationCheck} throws, so that the server stops sending.
   */
  void readBody(ResponseInputStream<?> body, ByteBuffer target, Runnable cancellationCheck)
      throws IOException {
    int expectedBytes = target.remaining();
    ByteBuffer buffer = target.hasArray() ? target : ByteBuffer.allocate(expectedBytes);
    while (buffer.hasRemaining()) {
      try {
        cancellationCheck.run();
      } catch (RuntimeException e) {
        body.abort();
        throw e;
      }
      int byteCount =
          body.read(buffer.array(), buffer.arrayOffset() + buffer.position(), buffer.remaining());
      if (byteCount < 0) {
        throw new EOFException("the response ended %d bytes early".formatted(buffer.remaining()));
      }
      buffer.position(buffer.position() + byteCount);
      ObjectTransfer.addCurrentBytes(byteCount);
    }
    if (!target.hasArray()) {
      target.put(buffer.flip());
    }
    metrics.recordReadBytes(expectedBytes);
  }

  @Override
  public void close() {
    timer.shutdownNow();
  }

  private <T> T runTransfer(
      ObjectTransfer transfer, LagDetector detector, boolean mayAbort, S3Retrier.Request<T> request)
      throws IOException {
    Future<?> check =
        timer.scheduleWithFixedDelay(
            () -> {
              if (mayAbort && detector.isLagging(transfer, System.nanoTime())) {
                transfer.abortTransfer();
              }
            },
            LagDetector.RETRY_OVERHEAD_NANOS,
            CHECK_INTERVAL_NANOS,
            TimeUnit.NANOSECONDS);
    detector.startTransfer(transfer);
    try {
      return ScopedValue.where(ObjectTransfer.CURRENT, transfer).call(request::sendRequest);
    } catch (IOException | RuntimeException e) {
      if (transfer.isAborted()) {
        throw new S3Retrier.LagException(e);
      }
      throw e;
    } finally {
      check.cancel(false);
      detector.finishTransfer(transfer, System.nanoTime());
    }
  }

  private Upload prepareUpload(
      List<ByteBuffer> content, @Nullable String ifNoneMatch, @Nullable String ifMatch) {
    long size = sumSizes(content);
    String checksum = computeChecksum(content);
    // A server that refuses a body without reading it resets the connection, which hides the cause.
    AtomicBoolean hasLostConnection = new AtomicBoolean();
    return location -> {
      PutObjectRequest.Builder request = PutObjectRequest.builder();
      if (hasLostConnection.get() && size >= MIN_RESET_BODY_BYTES) {
        request.overrideConfiguration(override -> override.putHeader("Expect", "100-continue"));
      }
      try {
        clients
            .getObjectClient(location)
            .putObject(
                request
                    .bucket(location.bucket())
                    .key(location.key())
                    .ifNoneMatch(ifNoneMatch)
                    .ifMatch(ifMatch)
                    .checksumCRC32C(checksum)
                    .build(),
                RequestBody.fromContentProvider(
                    () -> new BufferInputStream(content), size, "application/octet-stream"));
        metrics.recordWrittenBytes(size);
        return true;
      } catch (S3Exception e) {
        // If-Match also gets 404 for a missing object, and 501 from a server that lacks it.
        if (ifMatch != null
            ? S3Retrier.isMissing(e) || Set.of(412, 501).contains(e.statusCode())
            : ifNoneMatch != null && e.statusCode() == 412) {
          return false;
        }
        throw e;
      } catch (IOException | SdkClientException e) {
        hasLostConnection.set(true);
        throw e;
      }
    };
  }

  private UploadHistory.Choice chooseServer(
      List<S3Location> candidates, long size, boolean mayReuse) {
    S3Location first = candidates.getFirst();
    UploadHistory.Choice reuse =
        mayReuse && candidates.size() > 1
            ? getHistory(first)
                .claimServer(endpoints.computeEndpointIndex(first), size, System.nanoTime())
            : null;
    if (reuse != null) {
      return reuse;
    }
    ServerSelector.Selection<S3Location> selection =
        ServerSelector.selectCandidate(candidates, this::probeServer);
    return UploadHistory.Choice.createForProbe(
        endpoints.computeEndpointIndex(selection.candidate()), selection.isBusy());
  }

  private UploadHistory getHistory(S3Location location) {
    return historiesByBucket.computeIfAbsent(location.bucket(), _ -> new UploadHistory());
  }

  /** The object is usually missing, and a client that may not list gets 403 for that. */
  private boolean probeServer(S3Location location) {
    metrics.recordRequest(Operation.STAT);
    try {
      int status = clients.getObjectClient(location).fetchStatus(location);
      return status == 200 || status == 404 || status == 403;
    } catch (IOException | SdkException | IllegalStateException e) {
      return false;
    }
  }

  private LagDetector getDetector(Operation operation, Object servers) {
    return detectors.computeIfAbsent(List.of(operation, servers), _ -> new LagDetector());
  }

  private static long sumSizes(List<ByteBuffer> content) {
    return content.stream().mapToLong(ByteBuffer::remaining).sum();
  }

  private static String computeChecksum(List<ByteBuffer> content) {
    CRC32C checksum = new CRC32C();
    content.forEach(buffer -> checksum.update(buffer.duplicate()));
    return Base64.getEncoder()
        .encodeToString(
            ByteBuffer.allocate(Integer.BYTES).putInt((int) checksum.getValue()).array());
  }
}
