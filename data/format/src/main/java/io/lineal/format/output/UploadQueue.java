package io.lineal.format.output;

import io.lineal.core.concurrent.BackgroundTasks;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.error.LinealException;
import io.lineal.core.task.MemoryBudget;
import io.lineal.format.parquet.write.FileContent;
import io.lineal.storage.ObjectPlacement;
import io.lineal.storage.Store;
import io.lineal.storage.StoreWaits;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.OptionalInt;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Stores finished files in the background, so that their PUTs overlap with encoding and with each
 * other.
 */
public final class UploadQueue implements AutoCloseable {
  private static final int MAX_PENDING_COUNT = 8;

  /**
   * A file's URI is its prefix, perhaps a number that selects its server, and its suffix.
   *
   * @param serverNumber the preferred server of a sharded bucket, unless the store suggests one
   */
  public record FileName(String uriPrefix, String suffix, long serverNumber) {}

  private record Upload(String uri, CompletableFuture<String> task, long byteCount) {}

  private final Store store;
  private final MemoryBudget budget;
  private final UploadSchedule schedule;
  private final Deque<Upload> uploads = new ArrayDeque<>();
  private final Queue<String> storedUris = new ConcurrentLinkedQueue<>();
  private long pendingBytes;
  private volatile boolean hasFoundStoreFull;
  private volatile boolean isClosed;

  public UploadQueue(Store store, MemoryBudget budget, UploadSchedule schedule) {
    this.store = store;
    this.budget = budget;
    this.schedule = schedule;
  }

  /** The result is the URI under which the file was stored. */
  public CompletableFuture<String> startUpload(FileName name, FileContent content) {
    if (uploads.size() == MAX_PENDING_COUNT) {
      awaitOldest();
    }
    schedule.recordFinishedFile(content.getSize());
    CompletableFuture<String> task =
        BackgroundTasks.startTask(
            () -> schedule.runUpload(content.getSize(), () -> putFile(name, content)));
    uploads.add(new Upload(name.uriPrefix(), task, content.getSize()));
    pendingBytes += content.getSize();
    budget.forceReserve(content.getSize());
    return task;
  }

  /**
   * Waits until the pending files take at most {@code limitBytes}, and throws the failure of a
   * finished PUT.
   */
  public void awaitUploads(long limitBytes) {
    while (!uploads.isEmpty()
        && (pendingBytes > limitBytes || uploads.getFirst().task().isDone())) {
      awaitOldest();
    }
  }

  /**
   * Skips the uploads that have not started, and waits for any outcome of the others: a file that
   * appeared after its batch ended could escape the job's cleanup.
   */
  @Override
  public void close() {
    isClosed = true;
    uploads.forEach(upload -> upload.task().handle((_, _) -> upload).join());
    uploads.clear();
    if (hasFoundStoreFull) {
      deleteStoredFiles();
    }
    budget.release(pendingBytes);
    pendingBytes = 0;
  }

  /** The batch has failed, and its retry needs the space of these files. */
  private void deleteStoredFiles() {
    try {
      store.deleteObjects(List.copyOf(storedUris));
    } catch (LinealException _) {
      // The job's cleanup deletes them.
    }
  }

  private String putFile(FileName name, FileContent content) {
    if (isClosed) {
      throw new CancellationException("The batch ended before the upload started");
    }
    OptionalInt preferred = store.locateObject(name.uriPrefix()).findPreferredServer();
    List<String> candidateUris =
        ObjectPlacement.listCandidateUris(
            store,
            preferred.isPresent() ? preferred.getAsInt() : name.serverNumber(),
            name.uriPrefix(),
            name.suffix());
    try {
      String uri = store.putEquivalentObject(candidateUris, content.getBuffers());
      storedUris.add(uri);
      content.releaseBuffers();
      return uri;
    } catch (LinealException e) {
      if (FullStoreErrors.isFullStore(String.valueOf(e.getMessage()))) {
        hasFoundStoreFull = true;
      }
      throw e;
    }
  }

  private void awaitOldest() {
    StoreWaits.awaitUpload(uploads.getFirst().uri(), uploads.getFirst().task());
    BackgroundTasks.awaitResult(uploads.getFirst().task());
    long byteCount = uploads.removeFirst().byteCount();
    pendingBytes -= byteCount;
    budget.release(byteCount);
  }
}
