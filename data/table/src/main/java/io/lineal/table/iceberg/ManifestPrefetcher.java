package io.lineal.table.iceberg;

import io.lineal.core.table.OutputManifest;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.lang.System.Logger.Level;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Reads the manifests of a stage's batches while it runs, so that its commit need not wait for
 * thousands of requests. The commit reads any that is missing here. Thread-safe.
 */
public final class ManifestPrefetcher {
  private static final System.Logger LOG = System.getLogger(ManifestPrefetcher.class.getName());

  private final Store store;
  private final Executor executor;
  private final long maxBytes;

  /** Oldest first, which is how those of failed attempts leave. */
  private final SequencedMap<String, byte[]> contentsByUri = new LinkedHashMap<>();

  private long totalBytes;

  public ManifestPrefetcher(Store store, Executor executor, long maxBytes) {
    this.store = store;
    this.executor = executor;
    this.maxBytes = maxBytes;
  }

  /**
   * Skips a manifest in a file system, which is read quickly and only through its mount's guard.
   */
  public void prefetchManifest(OutputManifest manifest) {
    if (Uris.isRemote(manifest.uri()) && manifest.length() <= maxBytes) {
      executor.execute(() -> readManifest(manifest));
    }
  }

  /** Returns the verified content of {@code manifest} at most once. */
  public synchronized byte @Nullable [] takeContent(OutputManifest manifest) {
    byte[] content = contentsByUri.remove(manifest.uri());
    totalBytes -= content == null ? 0 : content.length;
    return content;
  }

  private void readManifest(OutputManifest manifest) {
    try {
      addContent(manifest.uri(), OutputManifests.readContent(store, manifest));
    } catch (RuntimeException e) {
      LOG.log(Level.DEBUG, "Cannot prefetch " + manifest.uri(), e);
    }
  }

  private synchronized void addContent(String uri, byte[] content) {
    if (contentsByUri.putIfAbsent(uri, content) == null) {
      totalBytes += content.length;
    }
    while (totalBytes > maxBytes) {
      totalBytes -= contentsByUri.pollFirstEntry().getValue().length;
    }
  }
}
