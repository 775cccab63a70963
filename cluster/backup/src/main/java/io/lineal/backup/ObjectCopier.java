package io.lineal.backup;

import io.lineal.coordinator.common.Futures;
import io.lineal.coordinator.common.Threads;
import io.lineal.core.Digests;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.PinnedObjects;
import io.lineal.storage.Store;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Copies objects between any two stores, and computes their digests. */
record ObjectCopier(Store store) {
  record Content(String sha256, long size) {}

  private static final int THREAD_COUNT = 16;
  private static final long MAX_HEAP_BYTES = 4 << 20;
  private static final long MAX_BUFFER_BYTES = 1 << 30;
  private static final int MAX_ATTEMPT_COUNT = 5;

  /** Returns null if the source is missing. Without {@code targetUri}, it is only read. */
  @Nullable Content copyObject(String sourceUri, long expectedSize, @Nullable String targetUri) {
    if (expectedSize <= MAX_HEAP_BYTES) {
      byte[] content = store.readObject(sourceUri);
      if (content != null && targetUri != null) {
        store.putObject(targetUri, List.of(ByteBuffer.wrap(content)));
      }
      return content == null ? null : new Content(Digests.computeDigest(content), content.length);
    }
    for (int attemptCount = 1; ; attemptCount++) {
      Store.ObjectInfo source = store.findObject(sourceUri);
      try {
        return source == null ? null : copyThroughFile(source, targetUri);
      } catch (ObjectChangedException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns the results in order. No task runs any more when it returns or throws. */
  static <T, R> List<R> mapConcurrently(List<T> inputs, Function<T, R> task) {
    try (ExecutorService executor = Threads.createBoundedExecutor("copy", THREAD_COUNT)) {
      try {
        return inputs.stream()
            .map(input -> executor.submit(() -> task.apply(input)))
            .toList()
            .stream()
            .map(Futures::awaitResult)
            .toList();
      } finally {
        executor.shutdownNow();
      }
    }
  }

  private Content copyThroughFile(Store.ObjectInfo source, @Nullable String targetUri)
      throws IOException {
    Path file = Files.createTempFile("lineal-", null);
    try (FileChannel channel = FileChannel.open(file);
        Arena arena = Arena.ofShared()) {
      String digest = PinnedObjects.downloadObject(store, source, file);
      List<ByteBuffer> buffers = new ArrayList<>();
      for (long offset = 0; offset < source.size(); offset += MAX_BUFFER_BYTES) {
        long length = Math.min(MAX_BUFFER_BYTES, source.size() - offset);
        buffers.add(
            channel.map(FileChannel.MapMode.READ_ONLY, offset, length, arena).asByteBuffer());
      }
      if (targetUri != null) {
        store.putObject(targetUri, buffers);
      }
      return new Content(digest, source.size());
    } finally {
      Files.delete(file);
    }
  }
}
