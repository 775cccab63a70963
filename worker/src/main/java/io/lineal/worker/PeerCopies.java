package io.lineal.worker;

import io.lineal.core.message.CoordinatorMessage;
import io.lineal.shuffle.network.SegmentCopier;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Downloads other workers' segments in the background, for {@code checkpoint.target=peer}.
 * Thread-safe.
 */
final class PeerCopies {
  private static final int MAX_DOWNLOAD_COUNT = 3;

  /** The leader uses the store after a failure, so a stalled source is not worth a long wait. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(3);

  private final WorkerResources resources;
  private final Semaphore permits = new Semaphore(MAX_DOWNLOAD_COUNT, true);

  PeerCopies(WorkerResources resources) {
    this.resources = resources;
  }

  /** Runs {@code listener} when the download has ended, whatever its outcome. */
  void startCopy(
      CoordinatorMessage.CopySegment command, BooleanSupplier isCancelled, Runnable listener) {
    Thread.ofVirtual()
        .name("peer-copy")
        .start(
            () -> {
              permits.acquireUninterruptibly();
              try {
                if (!isCancelled.getAsBoolean()) {
                  SegmentCopier.copySegments(
                      resources.client(),
                      resources.segments(),
                      command.source(),
                      List.of(command.segment()),
                      null,
                      () -> STALL_TIMEOUT);
                }
              } finally {
                permits.release();
                listener.run();
              }
            });
  }
}
