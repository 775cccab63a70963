package io.lineal.shuffle.transport.network;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import io.lineal.shuffle.transport.store.LocalSegment;
import io.lineal.shuffle.transport.store.LocalSegments;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Downloads whole segments, so that this worker can read them repeatedly and serve them to others.
 */
public final class SegmentCopier {
  private static final System.Logger LOG = System.getLogger(SegmentCopier.class.getName());

  /**
   * A relay that is still downloading says so every 20 ms, and the owner is always an alternative.
   */
  private static final Duration RELAY_TIMEOUT = Duration.ofSeconds(2);

  private record RelayPolicy(StallPolicy ownerPolicy) implements StallPolicy {
    @Override
    public Duration getTimeout() {
      ownerPolicy.recordRelayWait();
      return Collections.min(List.of(ownerPolicy.getTimeout(), RELAY_TIMEOUT));
    }

    @Override
    public void recordArrival(int byteCount) throws SocketTimeoutException {
      ownerPolicy.recordRelayWait();
      ownerPolicy.recordArrival(byteCount);
    }
  }

  private final ShuffleClient client;
  private final LocalSegments segments;
  private final Map<BatchId, CompletableFuture<@Nullable LocalSegment>> pending =
      new LinkedHashMap<>();
  private @Nullable WorkerAddress redirectTarget;

  private SegmentCopier(ShuffleClient client, LocalSegments segments) {
    this.client = client;
    this.segments = segments;
  }

  /**
   * Copies those of {@code ids} that this worker has not already tried to copy. A failure leaves
   * the segment absent, and the caller reads it elsewhere.
   *
   * @param self this worker's address if {@code owner} may redirect it to a peer, else null
   */
  public static void copySegments(
      ShuffleClient client,
      LocalSegments segments,
      WorkerAddress owner,
      List<BatchId> ids,
      @Nullable WorkerAddress self,
      StallPolicy policy) {
    SegmentCopier copier = new SegmentCopier(client, segments);
    try {
      copier.beginCopies(ids);
      copier.requestFiles(owner, self, policy);
      if (copier.redirectTarget != null) {
        copier.requestFiles(copier.redirectTarget, null, new RelayPolicy(policy));
      }
    } catch (IOException | CorruptFrameException e) {
      LOG.log(
          System.Logger.Level.INFO,
          "Cannot copy " + copier.pending.size() + " segments of worker " + owner + ": " + e);
    } finally {
      copier.pending.values().forEach(copy -> copy.complete(null));
    }
    ids.forEach(segments::awaitCopy);
  }

  private void beginCopies(List<BatchId> ids) {
    for (BatchId id : ids) {
      CompletableFuture<@Nullable LocalSegment> copy = segments.beginCopy(id);
      if (copy != null) {
        pending.put(id, copy);
      }
    }
  }

  private void requestFiles(WorkerAddress peer, @Nullable WorkerAddress self, StallPolicy policy)
      throws IOException {
    if (!pending.isEmpty()) {
      client.sendRequest(
          peer,
          () ->
              new ShuffleRequest.CopySegments(peer.workerId(), List.copyOf(pending.keySet()), self),
          policy,
          this::receiveFiles);
    }
  }

  private void receiveFiles(ShuffleResponse response) throws IOException {
    redirectTarget = response.readRedirect();
    if (redirectTarget == null) {
      for (BatchId id : List.copyOf(pending.keySet())) {
        LocalSegment segment = segments.downloadCopy(id, response::readFile);
        Objects.requireNonNull(pending.remove(id)).complete(segment);
      }
    }
  }
}
