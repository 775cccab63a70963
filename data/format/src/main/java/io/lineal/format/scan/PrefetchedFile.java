package io.lineal.format.scan;

import io.lineal.core.concurrent.BackgroundTasks;
import io.lineal.core.task.MemoryBudget;
import io.lineal.storage.StoreWaits;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A remote file that is opened in the background before its turn, so that the requests for its
 * footer and rows overlap with other work. The owner either takes or discards it.
 */
final class PrefetchedFile {
  private final PinnedFile file;
  private final CompletableFuture<FileReader> reader;
  private final Runnable budgetRelease;

  private PrefetchedFile(
      PinnedFile file, CompletableFuture<FileReader> reader, Runnable budgetRelease) {
    this.file = file;
    this.reader = reader;
    this.budgetRelease = budgetRelease;
  }

  /** Returns null if more than {@code maxReservedBytes} of {@code budget} would be reserved. */
  static @Nullable PrefetchedFile tryStart(
      FileRequest request,
      Function<FileRequest, FileReader> readerFactory,
      MemoryBudget budget,
      long maxReservedBytes) {
    long byteCount = Math.min(request.file().getSize(), RequestQueue.UNRESERVED_BYTES);
    if (budget.getReservedBytes() + byteCount > maxReservedBytes || !budget.tryReserve(byteCount)) {
      return null;
    }
    return new PrefetchedFile(
        request.file(),
        BackgroundTasks.startTask(() -> openReader(request, readerFactory)),
        () -> budget.release(byteCount));
  }

  /** Waits until {@link #takeReader} would not, and throws if the batch is cancelled first. */
  void awaitReader() {
    StoreWaits.awaitRead(file.getUri(), reader);
  }

  /** Waits for the reader, and throws the failure of opening it. */
  FileReader takeReader() {
    try {
      return BackgroundTasks.awaitResult(reader);
    } finally {
      budgetRelease.run();
    }
  }

  /** Closes the reader and its file, as soon as the background thread has left them. */
  void discardReader() {
    var _ =
        reader
            .thenAccept(FileReader::close)
            .whenComplete(
                (_, _) -> {
                  file.close();
                  budgetRelease.run();
                });
  }

  private static FileReader openReader(
      FileRequest request, Function<FileRequest, FileReader> readerFactory) {
    FileReader reader = readerFactory.apply(request);
    try {
      reader.prefetchRows();
      return reader;
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }
}
