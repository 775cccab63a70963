package io.lineal.format.scan;

import io.lineal.core.task.MemoryBudget;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A remote file that is opened in the background before its turn, so that the requests for its
 * footer and first rows overlap with other work. The owner calls exactly one of the two methods.
 */
final class ReadAhead {
  /** The most that a reader fetches before its first row. */
  private static final long MAX_FETCHED_BYTES = 40 << 20;

  private final CompletableFuture<FileReader> reader;
  private final Runnable budgetRelease;

  private ReadAhead(CompletableFuture<FileReader> reader, Runnable budgetRelease) {
    this.reader = reader;
    this.budgetRelease = budgetRelease;
  }

  /** Returns null if {@code budget} is exhausted. */
  static @Nullable ReadAhead tryStart(
      FileRequest request, Function<FileRequest, FileReader> readerFactory, MemoryBudget budget) {
    long byteCount = Math.min(request.file().getSize(), MAX_FETCHED_BYTES);
    if (!budget.tryReserve(byteCount)) {
      return null;
    }
    return new ReadAhead(
        BackgroundTasks.startTask(() -> openReader(request, readerFactory)),
        () -> budget.release(byteCount));
  }

  /** Waits for the reader, and throws the failure of opening it. */
  FileReader takeReader() {
    try {
      return BackgroundTasks.awaitResult(reader);
    } finally {
      budgetRelease.run();
    }
  }

  void discardReader() {
    var _ = reader.thenAccept(FileReader::close).whenComplete((_, _) -> budgetRelease.run());
  }

  private static FileReader openReader(
      FileRequest request, Function<FileRequest, FileReader> readerFactory) {
    FileReader reader = readerFactory.apply(request);
    try {
      reader.prefetchFirstRows();
      return reader;
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }
}
