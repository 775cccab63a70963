package io.lineal.storage.s3;

import io.lineal.storage.DelegatedAccess;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.ObjectLocation;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.StoreMetrics.Operation;
import io.lineal.storage.StoreProvider;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.ResponseInputStream;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.DeleteObjectsRequest;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;
import software.amazon.awssdk.services.s3.model.HeadObjectResponse;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Request;
import software.amazon.awssdk.services.s3.model.ListObjectsV2Response;
import software.amazon.awssdk.services.s3.model.NoSuchKeyException;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;
import software.amazon.awssdk.services.s3.model.S3Exception;

/** Objects in Amazon S3 or compatible servers. */
public final class S3Store implements StoreProvider.CloseableStore {
  /**
   * Limits on waiting for a server.
   *
   * @param socketTimeout the longest silence within one request
   * @param retryTimeout the time after which a failed request is not repeated
   */
  public record Timeouts(Duration socketTimeout, Duration retryTimeout) {
    public static final Timeouts DEFAULT =
        new Timeouts(Duration.ofSeconds(15), Duration.ofSeconds(40));
  }

  private static final int MAX_DELETE_COUNT = 1000;
  private static final int CONCURRENT_REQUEST_COUNT = 32;

  /** Each goes to another server, so the limit protects only this process. */
  private static final int CONCURRENT_LISTING_COUNT = 256;

  private final S3Endpoints endpoints;
  private final S3Clients clients;
  private final S3Retrier retrier;
  private final S3Transfers transfers;
  private final MultipartUploads uploads;
  private final ShardMarkers markers;

  public S3Store(Map<String, String> environment, StoreMetrics metrics, Timeouts timeouts) {
    this.endpoints = new S3Endpoints(environment);
    this.clients = new S3Clients(endpoints, environment, timeouts.socketTimeout());
    this.retrier =
        new S3Retrier(
            endpoints,
            metrics,
            timeouts.retryTimeout(),
            EnvironmentVariables.findValue(environment, "AWS_SESSION_TOKEN") != null);
    this.transfers = new S3Transfers(endpoints, clients, retrier, metrics);
    this.uploads = new MultipartUploads(this::getClient, retrier);
    this.markers = new ShardMarkers(endpoints, clients, retrier);
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    S3Location location = resolveLocation(uri);
    GetObjectRequest request =
        GetObjectRequest.builder().bucket(location.bucket()).key(location.key()).build();
    return retrier
        .runRequest(
            Operation.READ,
            location,
            () -> {
              try (ResponseInputStream<GetObjectResponse> body =
                  clients.getObjectClient(location).getObject(request)) {
                ByteBuffer content =
                    ByteBuffer.allocate(Math.toIntExact(body.response().contentLength()));
                transfers.readBody(body, content, () -> {});
                return Optional.of(content.array());
              } catch (NoSuchKeyException e) {
                return Optional.<byte[]>empty();
              }
            })
        .orElse(null);
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    if (!target.hasRemaining()) {
      return;
    }
    // A server that has the object is the right one, so a scan need not wait for many markers.
    S3Location location =
        locateObject(uri).getServerCount() > 1 ? S3Location.parseUri(uri) : resolveLocation(uri);
    try {
      transfers.readRange(location, expectedVersion, offset, target);
    } catch (ObjectChangedException e) {
      verifyServer(location);
      throw e;
    }
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    putEquivalentObject(List.of(uri), content);
  }

  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    List<S3Location> candidates = candidateUris.stream().map(S3Location::parseUri).toList();
    // Only the selected server is verified, because another candidate may not answer.
    return transfers.putObject(candidates, content, this::verifyServer).toString();
  }

  @Override
  public PendingWrite prepareWrite(String uri, byte[] content) {
    return uploads.prepareWrite(resolveLocation(uri), content);
  }

  @Override
  public PendingWrite prepareCopy(String sourceUri, String targetUri) {
    if (locateObject(sourceUri).getServerIndex() == locateObject(targetUri).getServerIndex()) {
      return uploads.prepareCopy(resolveLocation(sourceUri), resolveLocation(targetUri));
    }
    // The servers of a sharded bucket cannot copy between each other.
    ObjectInfo source = findObject(sourceUri);
    if (source == null) {
      throw ObjectChangedException.createForMissingObject(sourceUri);
    }
    return uploads.prepareTransfer(this, source, resolveLocation(targetUri));
  }

  @Override
  public void completeWrite(PendingWrite write) {
    uploads.completeWrite(resolveLocation(write.uri()), write.id());
  }

  @Override
  public void revokeWrite(PendingWrite write) {
    uploads.revokeWrite(resolveLocation(write.uri()), write.id());
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return transfers.putConditionally(resolveLocation(uri), content, null);
  }

  @Override
  public boolean putIfVersion(String uri, String expectedVersion, byte[] content) {
    return transfers.putConditionally(resolveLocation(uri), content, expectedVersion);
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    S3Location location = resolveLocation(uri);
    if (location.key().isEmpty()) {
      return null;
    }
    return retrier
        .runRequest(
            Operation.STAT,
            location,
            () -> {
              try {
                HeadObjectResponse response =
                    getClient(location)
                        .headObject(
                            request -> request.bucket(location.bucket()).key(location.key()));
                return Optional.of(
                    new ObjectInfo(
                        uri,
                        response.contentLength(),
                        response.eTag(),
                        response.lastModified().toEpochMilli()));
              } catch (NoSuchKeyException e) {
                // A gateway's own 404 has no request id, and neither has that of some stores.
                if (e.requestId() == null && !isMissingByGet(location)) {
                  throw new IOException("only the HEAD request returned 404", e);
                }
                return Optional.<ObjectInfo>empty();
              } catch (S3Exception e) {
                if (e.statusCode() == 400) {
                  var _ = isMissingByGet(location);
                  throw new IOException("the server refused only the HEAD request", e);
                }
                throw e;
              }
            })
        .orElse(null);
  }

  /** The response to a HEAD request has no body, and so no error code such as ExpiredToken. */
  private boolean isMissingByGet(S3Location location) {
    try {
      getClient(location)
          .getObject(
              request -> request.bucket(location.bucket()).key(location.key()).range("bytes=0-0"))
          .abort();
      return false;
    } catch (S3Exception e) {
      if (!S3Retrier.isMissing(e) && e.statusCode() != 416) {
        throw e;
      }
      return S3Retrier.isMissing(e);
    }
  }

  @Override
  public List<ObjectInfo> listObjects(String directoryUri) {
    return listPrefix(directoryUri, null).objects();
  }

  /** The servers of a sharded bucket are listed concurrently, as one page. */
  @Override
  public ObjectPage listPage(String directoryUri, @Nullable String token) {
    S3Location prefix = S3Location.parseUri(Uris.resolveUri(directoryUri, ""));
    if (endpoints.getEndpoints(prefix.bucket()).size() > 1) {
      return new ObjectPage(listObjects(directoryUri), null);
    }
    // S3 can return an empty page before further keys, as it does before many delete markers.
    String nextToken = token;
    List<ObjectInfo> objects;
    do {
      ListObjectsV2Response page = requestPage(0, prefix, null, nextToken);
      objects = convertPages(prefix, List.of(page)).objects();
      nextToken = page.isTruncated() ? Objects.requireNonNull(page.nextContinuationToken()) : null;
    } while (objects.isEmpty() && nextToken != null);
    return new ObjectPage(objects, nextToken);
  }

  @Override
  public DirectoryListing listDirectory(String directoryUri) {
    return listPrefix(directoryUri, "/");
  }

  @Override
  public void deleteObjects(List<String> uris) {
    if (uris.size() == 1) {
      // One object needs no other thread.
      var _ = deleteBatch(List.of(resolveLocation(uris.getFirst())));
      return;
    }
    uris.stream()
        .map(this::resolveLocation)
        .collect(
            Collectors.groupingBy(
                location ->
                    Arrays.<@Nullable Object>asList(
                        location.bucket(),
                        endpoints.selectEndpoint(location),
                        DelegatedAccess.findSource(location.toString()))))
        .values()
        .stream()
        .flatMap(locations -> locations.stream().gather(Gatherers.windowFixed(MAX_DELETE_COUNT)))
        .gather(Gatherers.mapConcurrent(CONCURRENT_REQUEST_COUNT, this::deleteBatch))
        .forEach(_ -> {});
  }

  @Override
  public ObjectLocation locateObject(String uri) {
    S3Location location = S3Location.parseUri(uri);
    return new ObjectLocation() {
      @Override
      public int getServerCount() {
        return endpoints.getEndpoints(location.bucket()).size();
      }

      @Override
      public int getServerIndex() {
        return endpoints.computeEndpointIndex(location);
      }

      @Override
      public String getServerName() {
        return endpoints.selectEndpoint(location).toString();
      }

      @Override
      public OptionalInt findPreferredServer() {
        return transfers.findPreferredServer(location);
      }

      @Override
      public boolean isThrottled() {
        return retrier.isThrottled(location);
      }
    };
  }

  @Override
  public void close() {
    transfers.close();
    clients.close();
  }

  private DirectoryListing listPrefix(String directoryUri, @Nullable String delimiter) {
    S3Location prefix = S3Location.parseUri(Uris.resolveUri(directoryUri, ""));
    List<ListObjectsV2Response> pages =
        IntStream.range(0, endpoints.getEndpoints(prefix.bucket()).size())
            .boxed()
            .gather(
                Gatherers.mapConcurrent(
                    CONCURRENT_LISTING_COUNT, index -> listPages(index, prefix, delimiter)))
            .flatMap(List::stream)
            .toList();
    return convertPages(prefix, pages);
  }

  private static DirectoryListing convertPages(
      S3Location prefix, List<ListObjectsV2Response> pages) {
    String bucketUri = new S3Location(prefix.bucket(), "").toString();
    return new DirectoryListing(
        pages.stream()
            .flatMap(page -> page.contents().stream())
            .filter(object -> !ShardMarkers.isMarker(object.key()))
            .map(
                object ->
                    new ObjectInfo(
                        bucketUri + object.key(),
                        object.size(),
                        object.eTag(),
                        object.lastModified().toEpochMilli()))
            .sorted(Comparator.comparing(ObjectInfo::uri))
            .toList(),
        pages.stream()
            .flatMap(page -> page.commonPrefixes().stream())
            .map(
                directory ->
                    bucketUri + directory.prefix().substring(0, directory.prefix().length() - 1))
            .distinct()
            .sorted()
            .toList());
  }

  private List<ListObjectsV2Response> listPages(
      int serverIndex, S3Location prefix, @Nullable String delimiter) {
    List<ListObjectsV2Response> pages = new ArrayList<>();
    do {
      String token = pages.isEmpty() ? null : pages.getLast().nextContinuationToken();
      pages.add(requestPage(serverIndex, prefix, delimiter, token));
    } while (pages.getLast().isTruncated());
    return pages;
  }

  private ListObjectsV2Response requestPage(
      int serverIndex, S3Location prefix, @Nullable String delimiter, @Nullable String token) {
    markers.verifyServer(prefix.bucket(), serverIndex);
    URI endpoint = endpoints.getEndpoints(prefix.bucket()).get(serverIndex);
    ListObjectsV2Request request =
        ListObjectsV2Request.builder()
            .bucket(prefix.bucket())
            .prefix(prefix.key())
            .delimiter(delimiter)
            // XML cannot represent every character of a key. The client decodes the reply.
            .encodingType(EncodingType.URL)
            .continuationToken(token)
            .build();
    return retrier.runRequest(
        Operation.LIST,
        prefix,
        () -> clients.getObjectClient(prefix.bucket(), endpoint).listObjects(request));
  }

  /**
   * The locations share a bucket, an endpoint and credentials. HTTP 200 can carry an error for each
   * key.
   */
  private DeleteObjectsResponse deleteBatch(List<S3Location> locations) {
    S3Location first = locations.getFirst();
    List<ObjectIdentifier> keys =
        locations.stream()
            .map(location -> ObjectIdentifier.builder().key(location.key()).build())
            .toList();
    DeleteObjectsRequest request =
        DeleteObjectsRequest.builder()
            .bucket(first.bucket())
            .delete(delete -> delete.objects(keys).quiet(true))
            .build();
    return retrier.runRequest(
        Operation.DELETE,
        first,
        () -> {
          DeleteObjectsResponse response;
          try {
            response = getClient(first).deleteObjects(request);
          } catch (S3Exception e) {
            if (!S3Retrier.getErrorCode(e).equals("NotImplemented")) {
              throw e;
            }
            locations.forEach(this::deleteObject);
            return DeleteObjectsResponse.builder().build();
          }
          if (response.errors().isEmpty()) {
            return response;
          }
          S3Error error = response.errors().getFirst();
          throw S3Exception.builder()
              .statusCode("AccessDenied".equals(error.code()) ? 403 : 500)
              .message(error.key() + ": " + error.code())
              .build();
        });
  }

  /** Google Cloud Storage may lack DeleteObjects, and answers 404 for a missing object. */
  private void deleteObject(S3Location location) {
    var _ =
        retrier.runRequest(
            Operation.DELETE,
            location,
            () -> {
              try {
                getClient(location)
                    .deleteObject(request -> request.bucket(location.bucket()).key(location.key()));
                return true;
              } catch (S3Exception e) {
                if (!S3Retrier.getErrorCode(e).equals("NoSuchKey")) {
                  throw e;
                }
                return false;
              }
            });
  }

  private S3Location resolveLocation(String uri) {
    S3Location location = S3Location.parseUri(uri);
    verifyServer(location);
    return location;
  }

  private void verifyServer(S3Location location) {
    markers.verifyServer(location.bucket(), endpoints.computeEndpointIndex(location));
  }

  private S3Client getClient(S3Location location) {
    return clients.getClient(endpoints.selectEndpoint(location));
  }
}
