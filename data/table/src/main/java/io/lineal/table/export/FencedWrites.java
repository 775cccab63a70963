package io.lineal.table.export;

import io.lineal.core.concurrent.ParallelTasks;
import io.lineal.storage.Store;
import io.lineal.storage.Store.PendingWrite;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * The pending writes of one attempt to publish an export. The attempt records them, then checks
 * that its export is the last, then completes them. So a later export's publisher finds the record
 * of every write that may still arrive, and revokes it.
 */
final class FencedWrites implements AutoCloseable {
  static final int CONCURRENT_REQUEST_COUNT = 8;

  private final Store store;
  private final String recordUri;
  private final String directoryUri;
  private final Queue<PendingWrite> writes = new ConcurrentLinkedQueue<>();
  private final Runnable progressListener;
  private boolean isComplete;

  FencedWrites(Store store, String recordUri, String directoryUri, Runnable progressListener) {
    this.progressListener = progressListener;
    this.store = store;
    this.directoryUri = directoryUri;
    this.recordUri = recordUri;
  }

  /** Revokes the writes of another attempt, whose record has a line "PATH<tab>ID" for each. */
  static void revokeRecord(Store store, String recordUri, String directoryUri) {
    byte[] content = store.readObject(recordUri);
    if (content != null) {
      runConcurrently(
          new String(content, StandardCharsets.UTF_8)
              .lines()
              .map(line -> line.split("\t", 2))
              .map(fields -> new PendingWrite(directoryUri + "/" + fields[0], fields[1]))
              .toList(),
          store::revokeWrite);
      store.deleteObjects(List.of(recordUri));
    }
  }

  void prepareWrites(List<Supplier<PendingWrite>> preparations) {
    runConcurrently(
        preparations,
        preparation -> {
          writes.add(preparation.get());
          progressListener.run();
        });
    String content =
        writes.stream()
            .map(
                write ->
                    write.uri().substring(directoryUri.length() + 1) + "\t" + write.id() + "\n")
            .collect(Collectors.joining());
    store.putObject(recordUri, List.of(ByteBuffer.wrap(content.getBytes(StandardCharsets.UTF_8))));
  }

  void completeWrites() {
    runConcurrently(
        List.copyOf(writes),
        write -> {
          store.completeWrite(write);
          progressListener.run();
        });
    isComplete = true;
  }

  /** A request that has timed out may still arrive, so the record outlives the revocation. */
  @Override
  public void close() {
    if (!isComplete) {
      runConcurrently(List.copyOf(writes), store::revokeWrite);
    }
    store.deleteObjects(List.of(recordUri));
  }

  private static <T> void runConcurrently(List<T> items, Consumer<T> action) {
    var _ =
        ParallelTasks.mapAll(
            items,
            CONCURRENT_REQUEST_COUNT,
            item -> {
              action.accept(item);
              return item;
            });
  }
}
