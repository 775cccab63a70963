package io.lineal.shuffle.transport.network;

import io.lineal.core.message.BatchId;
import io.lineal.shuffle.format.Selection;
import io.lineal.shuffle.format.SliceSink;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** The slices of one stage attempt that this worker fetches for its relay group. Thread-safe. */
public interface SliceRelay {
  /** After this time a relay sends what it has, and the requester's batches fetch the rest. */
  Duration TIMEOUT = Duration.ofSeconds(3);

  /** Starts to fetch the segments, and returns whether more of them may yet arrive. */
  boolean requestSegments(List<BatchId> ids);

  /** Returns false, and passes nothing to {@code sink}, if the slices are not here. */
  boolean tryReadSlices(BatchId id, Selection selection, SliceSink sink) throws IOException;
}
