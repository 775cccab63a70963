package io.lineal.table.catalog.directory;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lineal.storage.Uris;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The last version that this process has seen of each remote table directory. It only selects the
 * requests that are sent beside a listing, so a wrong one wastes them and changes no result.
 */
public final class RecentVersions {
  private static final Cache<String, Long> VERSIONS_BY_LOCATION =
      Caffeine.newBuilder().maximumSize(1024).expireAfterWrite(Duration.ofDays(2)).build();

  private RecentVersions() {}

  public static @Nullable Long findVersion(String location) {
    return VERSIONS_BY_LOCATION.getIfPresent(location);
  }

  static void recordVersion(String location, long version) {
    if (Uris.isRemote(location)) {
      VERSIONS_BY_LOCATION.put(location, version);
    }
  }
}
