package io.lineal.storage.s3;

import io.lineal.storage.Store;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.StoreProvider;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import software.amazon.awssdk.services.s3.model.NoSuchBucketException;

/** Declares {@link S3Store}, also under the schemes of Hadoop's clients. */
public final class S3StoreProvider implements StoreProvider {
  private static final Set<StoreCapability> CAPABILITIES =
      Set.of(
          StoreCapability.RECURSIVE_LISTING,
          StoreCapability.ATOMIC_REPLACEMENT,
          StoreCapability.DELEGATED_CREDENTIALS,
          StoreCapability.TRUNCATED_TIMES);

  @Override
  public List<String> getSchemes() {
    return List.of("s3", "s3a", "s3n");
  }

  @Override
  public Set<StoreCapability> getCapabilities() {
    return CAPABILITIES;
  }

  @Override
  public Store openStore(Map<String, String> environment, StoreMetrics metrics) {
    return new S3Store(environment, metrics, S3Store.Timeouts.DEFAULT);
  }

  @Override
  public boolean isMissingBucket(Throwable cause) {
    return cause instanceof NoSuchBucketException;
  }

  @Override
  public void preloadClasses() throws IOException {
    S3Training.sendRequests();
  }
}
