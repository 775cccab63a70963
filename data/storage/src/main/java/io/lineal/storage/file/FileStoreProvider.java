package io.lineal.storage.file;

import io.lineal.storage.Store;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.StoreMetrics;
import io.lineal.storage.StoreProvider;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Declares {@link FileStore}. */
public final class FileStoreProvider implements StoreProvider {
  private static final Set<StoreCapability> CAPABILITIES = Set.of(StoreCapability.LOCAL_FILES);

  @Override
  public List<String> getSchemes() {
    return List.of("file");
  }

  @Override
  public Set<StoreCapability> getCapabilities() {
    return CAPABILITIES;
  }

  @Override
  public Store openStore(Map<String, String> environment, StoreMetrics metrics) {
    return new FileStore(metrics);
  }
}
