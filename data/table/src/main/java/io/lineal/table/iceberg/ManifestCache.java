package io.lineal.table.iceberg;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.function.Supplier;
import org.apache.iceberg.ManifestFile;
import org.jspecify.annotations.Nullable;

/**
 * The bytes of the remote manifests that planning has read in this process. A manifest is
 * immutable, and a job reaches it only through a manifest list that it has read itself. Commits and
 * maintenance use no cache, because they must notice a missing or damaged file.
 */
final class ManifestCache {
  /** A table that is created again may reuse a URI, but not a snapshot id. */
  private record Key(String uri, long length, @Nullable Long snapshotId) {}

  private static final Cache<Key, byte[]> CONTENTS =
      Caffeine.newBuilder()
          .maximumWeight(Math.min(Runtime.getRuntime().maxMemory() / 32, 256 << 20))
          .<Key, byte[]>weigher((_, content) -> content.length)
          .expireAfterWrite(Duration.ofMinutes(10))
          .build();

  private ManifestCache() {}

  /** {@code reader} returns the verified content. It runs outside the cache's locks. */
  static byte[] readManifest(String uri, ManifestFile manifest, Supplier<byte[]> reader) {
    if (Uris.isLocal(uri)) {
      return reader.get();
    }
    Key key = new Key(uri, manifest.length(), manifest.snapshotId());
    byte[] content = CONTENTS.getIfPresent(key);
    if (content == null) {
      content = reader.get();
      CONTENTS.put(key, content);
    }
    return content;
  }
}
