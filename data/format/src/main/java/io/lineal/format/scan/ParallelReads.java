package io.lineal.format.scan;

import io.lineal.core.concurrent.ParallelTasks;
import io.lineal.core.file.InputFile;
import io.lineal.core.task.Cancellation;
import io.lineal.storage.Store;
import java.util.List;
import java.util.function.Function;

/** Reads several files at once, because each read mostly waits for the store. */
public final class ParallelReads {
  private static final int MAX_CONCURRENT_READS = 32;

  private ParallelReads() {}

  /**
   * Returns the results in the order of {@code files}, or throws the failure of the first file that
   * has one. The reads share the {@link SampleMemory}, and end with the caller's cancellation.
   */
  public static <T> List<T> readFiles(
      Store store, List<InputFile> files, Function<PinnedFile, T> reader) {
    Runnable check = Cancellation.getCheck();
    return ParallelTasks.mapAll(
        files,
        MAX_CONCURRENT_READS,
        file ->
            Cancellation.runWithCheck(
                check,
                () -> SampleMemory.runRead(() -> reader.apply(new PinnedFile(store, file)))));
  }
}
