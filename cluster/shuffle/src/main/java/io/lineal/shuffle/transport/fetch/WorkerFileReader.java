package io.lineal.shuffle.transport.fetch;

import io.lineal.core.codec.CorruptFrameException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerAddress;
import io.lineal.core.message.WorkerMessage.FetchError;
import io.lineal.shuffle.format.SegmentIndex;
import io.lineal.shuffle.format.SliceReader;
import io.lineal.shuffle.routing.FetchPlanner;
import io.lineal.shuffle.routing.SegmentLocation;
import io.lineal.shuffle.transport.network.SegmentCopier;
import io.lineal.shuffle.transport.network.ShuffleRequest;
import io.lineal.shuffle.transport.network.ShuffleResponse;
import io.lineal.shuffle.transport.network.StallPolicy;
import io.lineal.shuffle.transport.store.LocalSegment;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** Reads the segments of one {@link SegmentFetcher} from the files of this worker and its peers. */
final class WorkerFileReader {
  private final FetchState state;
  private final ReadEnvironment environment;
  private final FetchPlanner planner;
  private final Consumer<List<SegmentLocation>> scheduler;

  /** {@code scheduler} starts to fetch segments whose copy failed, or is no longer listed. */
  WorkerFileReader(FetchState state, Consumer<List<SegmentLocation>> scheduler) {
    this.state = state;
    this.scheduler = scheduler;
    environment = state.environment;
    planner = state.planner;
  }

  /** Returns once each segment has arrived, or is scheduled to be read from another copy. */
  void readFromPeer(WorkerAddress worker, List<BatchId> ids) {
    Deque<BatchId> remaining = new ArrayDeque<>(ids);
    Transfer transfer = new Transfer(worker, () -> state.isListed(worker, remaining));
    state.transfers.runTransfer(
        transfer,
        () -> {
          if (state.request.isBroadcast()) {
            copyBroadcast(worker, ids, transfer);
            List<BatchId> copiedIds = ids.stream().filter(planner::hasUsableLocalFile).toList();
            copiedIds.forEach(remaining::remove);
            copiedIds.forEach(id -> state.group.addStep(() -> readLocalFile(id)));
          }
          readRemoteFiles(transfer, remaining);
        });
    scheduler.accept(state.findCurrentLocations(remaining));
  }

  private void copyBroadcast(WorkerAddress owner, List<BatchId> ids, StallPolicy policy) {
    try {
      SegmentCopier.copySegments(
          environment.client(), environment.segments(), owner, ids, environment.self(), policy);
    } finally {
      if (state.request.segmentList().isDropped()) {
        ids.forEach(environment.segments()::deleteSegment);
      }
    }
  }

  /**
   * A file that is blocked, or unreadable without being damaged, is a wait for this worker like any
   * other source's: it lasts until the leader lists another copy or gives the segment up.
   */
  void readLocalFile(BatchId id) {
    WorkerAddress self = environment.self();
    Transfer transfer = new Transfer(self, () -> state.isListed(self, List.of(id)));
    state.transfers.runTransfer(
        transfer,
        () -> {
          while (!tryReadLocalFile(id, transfer)) {
            transfer.recordFailure();
            LockSupport.parkNanos(Transfer.CHECK_INTERVAL.toNanos());
          }
        });
  }

  /** Returns false if the read failed and must be repeated, because no other copy is listed. */
  private boolean tryReadLocalFile(BatchId id, Transfer transfer) {
    try (SliceReader reader = state.createReader()) {
      LocalSegment segment = environment.segments().findSegment(id);
      if (segment == null) {
        throw new NoSuchFileException(SegmentIndex.formatId(id));
      }
      SliceCollector collector =
          new SliceCollector(
              state.buffer,
              byteCount -> {
                state.group.checkFailure();
                transfer.recordProgress(byteCount);
              });
      segment.readSlices(reader, collector);
      state.addSegment(id, collector.finishSlices());
    } catch (IOException | CorruptFrameException e) {
      boolean damaged = LocalSegment.isDamage(e);
      if (!damaged
          && transfer.isListed()
          && state.findCurrentLocations(List.of(id)).stream()
              .noneMatch(planner::hasUsableCheckpoint)) {
        return false;
      }
      FetchError error = damaged ? FetchError.SEGMENT_DAMAGED : FetchError.WORKER_UNREACHABLE;
      handleFailure(id, environment.self(), error, e.toString());
    }
    return true;
  }

  /** Leaves in {@code remaining} the segments that are now listed elsewhere. */
  private void readRemoteFiles(Transfer transfer, Deque<BatchId> remaining) {
    WorkerAddress worker = transfer.source;
    boolean failureReported = false;
    while (!remaining.isEmpty() && transfer.isListed()) {
      try {
        environment
            .client()
            .sendRequest(
                worker,
                () ->
                    new ShuffleRequest.ReadSlices(
                        worker.workerId(), List.copyOf(remaining), state.selection),
                transfer,
                response -> receiveSegments(transfer, remaining, response));
      } catch (CorruptFrameException e) {
        handleFailure(remaining.remove(), worker, FetchError.SEGMENT_DAMAGED, e.toString());
      } catch (IOException e) {
        transfer.recordFailure();
        if (transfer.isListed()) {
          if (!failureReported) {
            state.reportFailure(
                remaining.element(), worker, FetchError.WORKER_UNREACHABLE, e.toString());
          }
          failureReported = true;
          switchToCheckpoints(worker, remaining, e.toString());
          LockSupport.parkNanos(remaining.isEmpty() ? 0 : Transfer.CHECK_INTERVAL.toNanos());
        }
      }
    }
  }

  /**
   * The other segments stay in {@code remaining}: only the leader knows what else has their rows.
   */
  private void switchToCheckpoints(WorkerAddress worker, Deque<BatchId> remaining, String reason) {
    List<SegmentLocation> checkpointed =
        state.findCurrentLocations(remaining).stream()
            .filter(
                location ->
                    planner.hasUsableCheckpoint(location) && remaining.contains(location.id()))
            .toList();
    for (SegmentLocation location : checkpointed) {
      remaining.remove(location.id());
      planner.recordFailure(new FetchPlanner.Replica(location.id(), worker), reason);
    }
    scheduler.accept(checkpointed);
  }

  private void receiveSegments(
      Transfer transfer, Deque<BatchId> remaining, ShuffleResponse response) throws IOException {
    while (!remaining.isEmpty()) {
      SliceCollector collector = state.createCollector();
      if (response.readSlices(collector)) {
        state.addSegment(remaining.element(), collector.finishSlices());
      } else {
        handleFailure(
            remaining.element(),
            transfer.source,
            FetchError.SEGMENT_DAMAGED,
            "the file is missing or corrupt");
      }
      remaining.remove();
      transfer.recordCompleteSegment();
    }
  }

  /** Reports a failed copy, then fetches the same producer tasks from wherever they now are. */
  private void handleFailure(BatchId id, WorkerAddress worker, FetchError error, String reason) {
    planner.recordFailure(new FetchPlanner.Replica(id, worker), reason);
    state.reportFailure(id, worker, error, reason);
    scheduler.accept(state.findCurrentLocations(List.of(id)));
  }
}
