package io.lineal.shuffle.transport.network;

import io.lineal.core.message.BatchId;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceSink;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The slices of one stage attempt that this worker fetches as a relay. Thread-safe. */
public interface SliceRelay {
  /** The slices of one response. */
  interface LoadedSegments extends AutoCloseable {
    /** Returns false, and passes nothing to {@code sink}, if the slices are not here. */
    boolean tryReadSlices(BatchId id, SliceSink sink) throws IOException;

    @Override
    default void close() {}
  }

  LoadedSegments NO_SEGMENTS = (_, _) -> false;

  /** The requester may have had the leader's command and segment list before this worker. */
  Duration COMMAND_TIMEOUT = Duration.ofSeconds(2);

  /** Fetches those of the segments that are missing, and waits for them for a limited time. */
  LoadedSegments loadSegments(List<BatchId> ids, Selection selection) throws InterruptedException;
}
