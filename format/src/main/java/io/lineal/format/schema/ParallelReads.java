package io.lineal.format.schema;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.InputFile;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;

/** Reads several files at once, because each read mostly waits for the store. */
public final class ParallelReads {
  private static final int MAX_CONCURRENT_READS = 16;

  private ParallelReads() {}

  /**
   * Returns the results in the order of {@code files}, or throws the failure of the first file that
   * has one.
   */
  public static <T> List<T> readFiles(List<InputFile> files, Function<InputFile, T> reader) {
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_READS)) {
      List<CompletableFuture<T>> results =
          files.stream()
              .map(file -> CompletableFuture.supplyAsync(() -> reader.apply(file), executor))
              .toList();
      try {
        return results.stream().map(CompletableFuture::join).toList();
      } catch (CompletionException e) {
        results.forEach(result -> result.cancel(false));
        throw e.getCause() instanceof LinealException failure ? failure : e;
      }
    }
  }
}
