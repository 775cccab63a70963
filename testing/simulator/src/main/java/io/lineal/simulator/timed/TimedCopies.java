package io.lineal.simulator.timed;

import io.lineal.core.message.BatchId;
import io.lineal.core.message.CoordinatorMessage;
import io.lineal.core.message.WorkerMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** One worker's uploads and downloads of whole segments, as many at once as a real worker has. */
final class TimedCopies {
  private static final int MIN_UPLOAD_LIMIT = 3;
  private static final int MAX_DOWNLOAD_COUNT = 3;

  /** The time after which a download from a silent peer fails. */
  private static final long SILENCE_TIMEOUT_MILLIS = 6000;

  private final TimedCluster cluster;
  private final Machine machine;
  private final Consumer<WorkerMessage> leader;
  private final Deque<BatchId> urgentUploads = new ArrayDeque<>();
  private final Deque<BatchId> waitingUploads = new ArrayDeque<>();
  private final Deque<CoordinatorMessage.CopySegment> waitingDownloads = new ArrayDeque<>();
  private int uploadCount;
  private int urgentUploadCount;
  private int downloadCount;

  /** A running download, which ends once, by its transfer or by its timeout. */
  private final class Download {
    final BatchId segment;
    final ResourceOperation operation =
        new ResourceOperation(cluster.loop, () -> finishDownload(true));
    boolean finished;

    Download(CoordinatorMessage.CopySegment request) {
      segment = request.segment();
      double byteCount = getSegmentBytes(segment);
      machine.addDiskAccess(operation, byteCount, 0);
      if (request.source() == null) {
        cluster.store.addRestore(machine.addStoreRead(operation, byteCount), byteCount);
      } else {
        cluster
            .getWorker(request.source().workerId())
            .machine
            .addTransfer(operation, machine, byteCount, 0);
        scheduleTimeout(1);
      }
    }

    void scheduleTimeout(double previousShare) {
      machine.process.scheduleAction(
          SILENCE_TIMEOUT_MILLIS,
          () -> {
            double share = operation.getRemainingShare();
            if (!finished && share < previousShare) {
              scheduleTimeout(share);
            } else if (!finished) {
              operation.cancelOperation();
              finishDownload(false);
            }
          });
    }

    void finishDownload(boolean succeeded) {
      finished = true;
      downloadCount--;
      reportResult(new WorkerMessage.CopyFinished(segment, succeeded));
    }
  }

  TimedCopies(TimedCluster cluster, Machine machine, Consumer<WorkerMessage> leader) {
    this.cluster = cluster;
    this.machine = machine;
    this.leader = leader;
  }

  void uploadSegments(CoordinatorMessage.CheckpointSegments request) {
    (request.urgent() ? urgentUploads : waitingUploads).addAll(request.segments());
    startCopies();
  }

  /** A running upload is completed. */
  void cancelUploads(List<BatchId> segments) {
    Set<BatchId> ids = Set.copyOf(segments);
    urgentUploads.removeIf(ids::contains);
    waitingUploads.removeIf(ids::contains);
  }

  void downloadSegment(CoordinatorMessage.CopySegment request) {
    waitingDownloads.add(request);
    startCopies();
  }

  private void startCopies() {
    int uploadLimit = Math.max(MIN_UPLOAD_LIMIT, cluster.hardware.slotCount() / 2);
    while (!urgentUploads.isEmpty() && (uploadCount < uploadLimit || urgentUploadCount == 0)) {
      startUpload(urgentUploads.removeFirst(), true);
    }
    while (!waitingUploads.isEmpty() && uploadCount < uploadLimit) {
      startUpload(waitingUploads.removeFirst(), false);
    }
    for (; downloadCount < MAX_DOWNLOAD_COUNT && !waitingDownloads.isEmpty(); downloadCount++) {
      Download _ = new Download(waitingDownloads.removeFirst());
    }
  }

  private void startUpload(BatchId segment, boolean urgent) {
    uploadCount++;
    urgentUploadCount += urgent ? 1 : 0;
    double byteCount = getSegmentBytes(segment);
    ResourceOperation operation =
        new ResourceOperation(
            cluster.loop,
            () -> {
              uploadCount--;
              urgentUploadCount -= urgent ? 1 : 0;
              reportResult(new WorkerMessage.CheckpointSucceeded(segment));
            });
    machine.addDiskAccess(operation, byteCount, 0);
    cluster.store.addUpload(machine.addStoreWrite(operation, byteCount), byteCount);
  }

  private void reportResult(WorkerMessage result) {
    machine.process.runAction(
        () -> {
          startCopies();
          leader.accept(result);
        });
  }

  private double getSegmentBytes(BatchId segment) {
    return cluster.workload.getBatchCost(segment).outputBytes();
  }
}
