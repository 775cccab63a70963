package io.lineal.storage.s3;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.StoreMetrics.Operation;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.sync.RequestBody;
import software.amazon.awssdk.services.s3.S3Client;
import software.amazon.awssdk.services.s3.model.EncodingType;
import software.amazon.awssdk.services.s3.model.GetObjectRequest;
import software.amazon.awssdk.services.s3.model.S3Exception;
import software.amazon.awssdk.services.s3.model.S3Object;

/**
 * Refuses a list of servers that differs from the one with which a bucket was sharded. Each server
 * of a sharded bucket stores its position in the list, which a process reads before it relies on
 * that server for a write, a listing or the absence of an object.
 */
final class ShardMarkers {
  private static final String POSITION_KEY = "_lineal-shard-v1";

  /** Written once every server has its position, so a server without one was replaced. */
  private static final String COMPLETION_KEY = POSITION_KEY + ".complete";

  private static final int CONCURRENT_REQUEST_COUNT = 64;

  private final S3Endpoints endpoints;
  private final S3Clients clients;
  private final S3Retrier retrier;
  private final Set<Map.Entry<String, Integer>> verifiedServers = ConcurrentHashMap.newKeySet();
  private final Map<String, Object> markingLocksByBucket = new ConcurrentHashMap<>();

  ShardMarkers(S3Endpoints endpoints, S3Clients clients, S3Retrier retrier) {
    this.endpoints = endpoints;
    this.clients = clients;
    this.retrier = retrier;
  }

  static boolean isMarker(String key) {
    return key.equals(POSITION_KEY) || key.equals(COMPLETION_KEY);
  }

  void verifyServer(String bucket, int index) {
    if (verifiedServers.contains(Map.entry(bucket, index))) {
      return;
    }
    if (!verifyPosition(bucket, index) && endpoints.getEndpoints(bucket).size() > 1) {
      // A listing asks all N servers at once, and one marking takes 5 N requests.
      synchronized (markingLocksByBucket.computeIfAbsent(bucket, _ -> new Object())) {
        if (!verifiedServers.contains(Map.entry(bucket, index))) {
          markServers(bucket);
        }
      }
    }
    verifiedServers.add(Map.entry(bucket, index));
  }

  /** Marks a new bucket, or one that was sharded before servers had markers. */
  private void markServers(String bucket) {
    boolean isComplete =
        testServers(bucket, index -> readMarker(bucket, index, COMPLETION_KEY) != null)
            .contains(true);
    testServers(
        bucket,
        index -> {
          if (!verifyPosition(bucket, index)) {
            if (isComplete) {
              throw createRefusal(bucket, index, "is not one of the bucket's servers");
            }
            verifyKeys(bucket, index);
          }
          return true;
        });
    // A process that may not write the markers relies on the keys.
    if (!testServers(bucket, index -> writeMarker(bucket, index, POSITION_KEY)).contains(false)) {
      // A concurrent process with another list may have written some of them first.
      testServers(bucket, index -> verifyPosition(bucket, index));
      testServers(bucket, index -> writeMarker(bucket, index, COMPLETION_KEY));
    }
    testServers(bucket, index -> verifiedServers.add(Map.entry(bucket, index)));
  }

  /** Returns false if the server has no position. */
  private boolean verifyPosition(String bucket, int index) {
    String position = readMarker(bucket, index, POSITION_KEY);
    if (position != null && !position.equals(formatPosition(bucket, index))) {
      throw createRefusal(bucket, index, "is the bucket's server " + position);
    }
    return position != null;
  }

  /** Checks that the server's first page of keys would be stored there. */
  private void verifyKeys(String bucket, int index) {
    List<S3Object> objects =
        retrier.runRequest(
            Operation.LIST,
            new S3Location(bucket, ""),
            () ->
                getClient(bucket, index)
                    .listObjectsV2(request -> request.bucket(bucket).encodingType(EncodingType.URL))
                    .contents());
    for (S3Object object : objects) {
      S3Location location = new S3Location(bucket, object.key());
      if (!isMarker(object.key()) && endpoints.computeEndpointIndex(location) != index) {
        throw createRefusal(bucket, index, "has " + location + ", which belongs on another server");
      }
    }
  }

  /** A policy may grant a single prefix, so a denial counts as no marker. */
  private @Nullable String readMarker(String bucket, int index, String key) {
    try {
      return retrier.runRequest(
          Operation.READ,
          new S3Location(bucket, key),
          () -> {
            try (InputStream body =
                clients
                    .getObjectClient(bucket, endpoints.getEndpoints(bucket).get(index))
                    .getObject(GetObjectRequest.builder().bucket(bucket).key(key).build())) {
              return new String(body.readAllBytes(), StandardCharsets.UTF_8);
            }
          });
    } catch (LinealException e) {
      if ((e.getCause() instanceof S3Exception reply && S3Retrier.isMissing(reply))
          || e.getCode() == ErrorCode.ACCESS_DENIED) {
        return null;
      }
      throw e;
    }
  }

  /** Returns false if this process may not write. An existing marker stays. */
  private boolean writeMarker(String bucket, int index, String key) {
    return retrier.runRequest(
        Operation.WRITE,
        new S3Location(bucket, key),
        () -> {
          try {
            getClient(bucket, index)
                .putObject(
                    request -> request.bucket(bucket).key(key).ifNoneMatch("*"),
                    RequestBody.fromString(formatPosition(bucket, index)));
            return true;
          } catch (S3Exception e) {
            return switch (e.statusCode()) {
              case 412 -> true;
              case 403 -> false;
              default -> throw e;
            };
          }
        });
  }

  private List<Boolean> testServers(String bucket, IntPredicate test) {
    return IntStream.range(0, endpoints.getEndpoints(bucket).size())
        .boxed()
        .gather(Gatherers.mapConcurrent(CONCURRENT_REQUEST_COUNT, test::test))
        .toList();
  }

  private String formatPosition(String bucket, int index) {
    return (index + 1) + " of " + endpoints.getEndpoints(bucket).size();
  }

  private S3Client getClient(String bucket, int index) {
    return clients.getClient(endpoints.getEndpoints(bucket).get(index));
  }

  private LinealException createRefusal(String bucket, int index, String finding) {
    URI endpoint = endpoints.getEndpoints(bucket).get(index);
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        ("This process uses %s as server %s of bucket %s, but it %s. Set LINEAL_S3_ENDPOINTS to"
                + " the servers with which the bucket was written, in the same order")
            .formatted(endpoint, formatPosition(bucket, index), bucket, finding));
  }
}
