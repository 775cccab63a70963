package io.lineal.storage.s3;

import com.google.common.cache.CacheBuilder;
import com.google.common.cache.CacheLoader;
import com.google.common.cache.LoadingCache;
import io.lineal.storage.StoreMetrics;
import java.net.URI;

/**
 * A {@link RateLimiter} for the reads, and one for the writes, of each recently used prefix of a
 * server. S3 does not reveal where it divides a bucket. A prefix is therefore an object's
 * directory, without partition directories, so that a table shares one limit and the job log has
 * its own.
 */
final class RateLimiters {
  private record Key(URI endpoint, String bucket, String prefix, boolean isWrite) {}

  private static final int MAX_LIMITER_COUNT = 4096;

  private final S3Endpoints endpoints;
  private final LoadingCache<Key, RateLimiter> limiters =
      CacheBuilder.newBuilder()
          .maximumSize(MAX_LIMITER_COUNT)
          .build(CacheLoader.from(() -> new RateLimiter(System::nanoTime)));

  RateLimiters(S3Endpoints endpoints) {
    this.endpoints = endpoints;
  }

  RateLimiter getLimiter(StoreMetrics.Operation operation, S3Location location) {
    String path = location.key();
    int equalsIndex = path.indexOf('=');
    String prefix =
        path.substring(0, path.lastIndexOf('/', equalsIndex < 0 ? path.length() : equalsIndex) + 1);
    boolean isWrite =
        operation == StoreMetrics.Operation.WRITE || operation == StoreMetrics.Operation.DELETE;
    return limiters.getUnchecked(
        new Key(endpoints.selectEndpoint(location), location.bucket(), prefix, isWrite));
  }
}
