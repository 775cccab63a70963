package io.lineal.shuffle.transport.network;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import io.lineal.shuffle.format.Selection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A request to a worker's shuffle server. The response has one entry per segment, in order, and
 * each entry ends with an explicit {@link ResponseTag} (F25).
 */
public sealed interface ShuffleRequest {
  /** Identifies the process, because a restarted worker can have the same port. */
  String workerId();

  /** Returns at least one segment, all of one stage attempt. */
  List<BatchId> segments();

  record ReadSlices(String workerId, List<BatchId> segments, Selection selection)
      implements ShuffleRequest {}

  /** Asks a relay for slices of other workers' segments. */
  record RelaySlices(String workerId, List<BatchId> segments, Selection selection)
      implements ShuffleRequest {}

  /**
   * Asks for whole files, which the requester keeps and serves.
   *
   * @param requester if not null, the server may redirect to an earlier requester, and later ones
   *     to this one
   */
  record CopySegments(String workerId, List<BatchId> segments, @Nullable WorkerAddress requester)
      implements ShuffleRequest {}
}
