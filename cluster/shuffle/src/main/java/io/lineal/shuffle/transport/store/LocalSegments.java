package io.lineal.shuffle.transport.store;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.StageAttempt;
import io.lineal.shuffle.format.IndexCache;
import io.lineal.shuffle.format.SegmentFile;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.storage.file.Deletions;
import io.lineal.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The segments on this worker's disk: those that it wrote, and copies of other workers'.
 * Thread-safe.
 */
public final class LocalSegments {
  /** Fills a new file and returns its size. */
  public interface Download {
    long writeFile(SegmentFile target) throws IOException;
  }

  private static final Executor DELETER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("segment-deleter").daemon().factory());

  private final Path directory;
  private final IndexCache indexCache;
  private final AtomicLong nextFileNumber = new AtomicLong();
  private final Map<BatchId, LocalSegment> originals = new ConcurrentHashMap<>();

  /** A copy completes with null if its download fails. */
  private final Map<BatchId, CompletableFuture<@Nullable LocalSegment>> copies =
      new ConcurrentHashMap<>();

  public LocalSegments(Path directory, long indexCacheBytes) {
    this.directory = directory;
    indexCache = new IndexCache(indexCacheBytes);
  }

  /** Returns the cache that all reads of this worker share, also those of checkpoints. */
  public IndexCache getIndexCache() {
    return indexCache;
  }

  /** Returns an unused path in the data directory, which is created again if it has vanished. */
  public Path allocatePath(String extension) throws IOException {
    if (!Files.isDirectory(directory)) {
      Directories.createPrivateDirectory(directory);
    }
    return directory.resolve(nextFileNumber.incrementAndGet() + extension);
  }

  public Path getDirectory() {
    return directory;
  }

  public void addOriginal(LocalSegment segment) {
    segment.markOriginal();
    originals.put(segment.getId(), segment);
  }

  /**
   * Returns the future that the caller must complete, or null if a copy exists or is being
   * downloaded.
   */
  public @Nullable CompletableFuture<@Nullable LocalSegment> beginCopy(BatchId id) {
    CompletableFuture<@Nullable LocalSegment> copy = new CompletableFuture<>();
    return !originals.containsKey(id) && copies.putIfAbsent(id, copy) == null ? copy : null;
  }

  /** Stores and verifies a file for {@link #beginCopy}. A failure leaves no file. */
  public LocalSegment downloadCopy(BatchId id, Download download) throws IOException {
    Path path = allocatePath(".segment");
    try (SegmentFile file = SegmentFile.createFile(path)) {
      long byteCount = download.writeFile(file);
      SliceReader.verifySegment(file, id);
      return new LocalSegment(id, path, byteCount);
    } catch (IOException | RuntimeException e) {
      Deletions.deleteTree(path);
      throw e;
    }
  }

  /**
   * Makes a downloaded copy one of this worker's own segments, and returns whether it now has the
   * segment.
   */
  public boolean adoptCopy(BatchId id) {
    LocalSegment segment = findSegment(id);
    if (segment != null) {
      originals.put(id, segment);
    } else {
      deleteSegment(id);
    }
    return segment != null;
  }

  /** Waits for a download of another thread, which has its own timeouts. */
  public void awaitCopy(BatchId id) {
    CompletableFuture<@Nullable LocalSegment> copy = copies.get(id);
    if (copy != null) {
      copy.join();
    }
  }

  public boolean isCopyPending(BatchId id) {
    CompletableFuture<@Nullable LocalSegment> copy = copies.get(id);
    return copy != null && !copy.isDone();
  }

  public @Nullable LocalSegment findSegment(BatchId id) {
    LocalSegment original = originals.get(id);
    CompletableFuture<@Nullable LocalSegment> copy = original == null ? copies.get(id) : null;
    return copy == null ? original : copy.getNow(null);
  }

  public List<BatchId> listOriginals() {
    return List.copyOf(originals.keySet());
  }

  public long sumOriginalBytes() {
    return originals.values().stream().mapToLong(LocalSegment::getByteCount).sum();
  }

  /** Forgets a segment at once, and deletes its file in the background. */
  public void deleteSegment(BatchId id) {
    deleteInBackground(originals.remove(id));
    CompletableFuture<@Nullable LocalSegment> copy = copies.remove(id);
    if (copy != null) {
      var _ = copy.thenAccept(LocalSegments::deleteInBackground);
    }
  }

  public void deleteSegments(Predicate<StageAttempt> filter) {
    Stream.concat(originals.keySet().stream(), copies.keySet().stream())
        .filter(id -> filter.test(id.stage()))
        .forEach(this::deleteSegment);
    indexCache.removeStages(filter);
  }

  /**
   * Freeing the page cache of a large file takes long enough to delay the leader's next command.
   */
  private static void deleteInBackground(@Nullable LocalSegment segment) {
    if (segment != null) {
      segment.releaseMemory();
      DELETER.execute(() -> Deletions.deleteTree(segment.getFile()));
    }
  }
}
