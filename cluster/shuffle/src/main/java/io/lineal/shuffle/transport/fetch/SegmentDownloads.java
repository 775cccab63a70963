package io.lineal.shuffle.transport.fetch;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.shuffle.transport.network.SegmentCopier;
import io.lineal.shuffle.transport.network.ShuffleClient;
import io.lineal.shuffle.transport.store.Checkpoints;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.function.BooleanSupplier;

/**
 * Downloads segments in the background, from another worker or from their checkpoint. Thread-safe.
 */
public final class SegmentDownloads {
  private static final System.Logger LOG = System.getLogger(SegmentDownloads.class.getName());
  private static final int MAX_DOWNLOAD_COUNT = 3;

  /** The leader uses the store after a failure, so a stalled source is not worth a long wait. */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(5);

  private final ShuffleClient client;
  private final LocalSegments segments;
  private final Semaphore peerPermits = new Semaphore(MAX_DOWNLOAD_COUNT, true);

  /** Separate, so that neither an unreachable store nor an unreachable peer blocks the other. */
  private final Semaphore storePermits = new Semaphore(MAX_DOWNLOAD_COUNT, true);

  public SegmentDownloads(ShuffleClient client, LocalSegments segments) {
    this.client = client;
    this.segments = segments;
  }

  /** Is called when a download has ended, whatever its outcome. */
  public interface Listener {
    void finishCopy(boolean checkpointDamaged);
  }

  public void startCopy(
      CoordinatorMessage.CopySegment command,
      Checkpoints checkpoints,
      BooleanSupplier isCancelled,
      Listener listener) {
    Semaphore permits = command.source() == null ? storePermits : peerPermits;
    Thread.ofVirtual()
        .name("peer-copy")
        .start(
            () -> {
              permits.acquireUninterruptibly();
              boolean checkpointDamaged = false;
              try {
                if (!isCancelled.getAsBoolean()) {
                  checkpointDamaged = downloadSegment(command, checkpoints);
                }
              } finally {
                permits.release();
                listener.finishCopy(checkpointDamaged);
              }
            });
  }

  /** Returns true if the source is a checkpoint, and is missing or corrupt. */
  private boolean downloadSegment(CoordinatorMessage.CopySegment command, Checkpoints checkpoints) {
    if (command.source() != null) {
      SegmentCopier.copySegments(
          client,
          segments,
          command.source(),
          List.of(command.segment()),
          null,
          () -> STALL_TIMEOUT);
      return false;
    }
    try {
      checkpoints.restoreSegment(command.segment(), segments);
      return false;
    } catch (IOException | LinealException e) {
      LOG.log(System.Logger.Level.INFO, "Cannot restore " + command.segment() + ": " + e);
      // The local disk may have failed instead, so the checkpoint is read again without it.
      return (e instanceof IOException || e instanceof CorruptFrameException)
          && checkpoints.detectDamage(command.segment());
    }
  }
}
