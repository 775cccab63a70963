package io.lineal.shuffle.transport.store;

import io.lineal.core.concurrent.DelayedTasks;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.message.BatchId;
import io.lineal.core.message.WorkerMessage;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Copies segments to the store in the background, urgent ones first. An upload whose disk does not
 * answer is reported as failed, because the leader waits for a holder that still uploads.
 * Thread-safe.
 */
public final class CheckpointQueue {
  private static final Duration DISK_TIMEOUT = Duration.ofSeconds(10);

  /** The timeout counts polls, so that a pause of this process is not blamed on the disk. */
  private static final int POLLS_PER_TIMEOUT = 10;

  private static final class Request implements UploadListener {
    final BatchId segment;
    final Checkpoints checkpoints;
    final Runnable storeCheck;
    final boolean urgent;
    final Consumer<WorkerMessage> reporter;
    volatile boolean cancelled;
    volatile boolean readsDisk;

    /** The polls since the current disk read began. */
    final AtomicInteger pollCount = new AtomicInteger();

    Request(
        BatchId segment,
        Checkpoints checkpoints,
        Runnable storeCheck,
        boolean urgent,
        Consumer<WorkerMessage> reporter) {
      this.segment = segment;
      this.checkpoints = checkpoints;
      this.storeCheck = storeCheck;
      this.urgent = urgent;
      this.reporter = reporter;
    }

    @Override
    public void beforeDiskRead() {
      beginStep(true);
    }

    @Override
    public void beforeStoreRequest() {
      beginStep(false);
    }

    @Override
    public boolean isUrgent() {
      return urgent;
    }

    private void beginStep(boolean isDiskRead) {
      if (cancelled) {
        throw new LinealException(ErrorCode.CANCELLED, "The checkpoint was cancelled");
      }
      readsDisk = isDiskRead;
      pollCount.set(0);
    }
  }

  private final int maxUploadCount;
  private final LocalSegments segments;
  private final Duration diskTimeout;

  private final Deque<Request> urgentRequests = new ArrayDeque<>();
  private final Deque<Request> backgroundRequests = new ArrayDeque<>();
  private final Set<Request> uploads = new HashSet<>();
  private boolean pollScheduled;

  public CheckpointQueue(int maxUploadCount, LocalSegments segments) {
    this(maxUploadCount, segments, DISK_TIMEOUT);
  }

  public CheckpointQueue(int maxUploadCount, LocalSegments segments, Duration diskTimeout) {
    this.diskTimeout = diskTimeout;
    this.maxUploadCount = maxUploadCount;
    this.segments = segments;
  }

  public synchronized void addRequest(
      BatchId segment,
      Checkpoints checkpoints,
      Runnable storeCheck,
      boolean urgent,
      Consumer<WorkerMessage> reporter) {

    (urgent ? urgentRequests : backgroundRequests)
        .add(new Request(segment, checkpoints, storeCheck, urgent, reporter));
    startUploads();
  }

  /**
   * Cancelled requests are not answered. An object that is already being written may still appear.
   */
  public synchronized void cancelRequests(Predicate<BatchId> filter) {
    urgentRequests.removeIf(request -> filter.test(request.segment));
    backgroundRequests.removeIf(request -> filter.test(request.segment));
    uploads.forEach(request -> request.cancelled |= filter.test(request.segment));
  }

  private void startUploads() {
    // Background uploads can take minutes, so an urgent one does not wait for their end.
    while (urgentRequests.isEmpty()
        ? !backgroundRequests.isEmpty() && uploads.size() < maxUploadCount
        : uploads.size() < maxUploadCount || uploads.stream().noneMatch(upload -> upload.urgent)) {
      Request request = (urgentRequests.isEmpty() ? backgroundRequests : urgentRequests).remove();
      uploads.add(request);
      Thread.ofPlatform().name("checkpoint").daemon().start(() -> runUpload(request));
    }
    schedulePoll();
  }

  private void schedulePoll() {
    if (!pollScheduled && !uploads.isEmpty()) {
      pollScheduled = true;
      DelayedTasks.scheduleTask(
          diskTimeout.dividedBy(POLLS_PER_TIMEOUT),
          () -> pollUploads().forEach(this::reportTimeout));
    }
  }

  /**
   * Returns the requests that have just timed out. A blocked upload keeps its thread and still
   * counts against the limit, so the queued requests fail too once all uploads are blocked.
   */
  private synchronized List<Request> pollUploads() {
    List<Request> failed = new ArrayList<>();
    for (Request upload : uploads) {
      if (upload.readsDisk && upload.pollCount.incrementAndGet() == POLLS_PER_TIMEOUT) {
        failed.add(upload);
      }
    }
    if (uploads.stream().allMatch(upload -> upload.pollCount.get() >= POLLS_PER_TIMEOUT)) {
      failed.addAll(urgentRequests);
      failed.addAll(backgroundRequests);
      urgentRequests.clear();
      backgroundRequests.clear();
    }
    pollScheduled = false;
    schedulePoll();
    return failed;
  }

  private void reportTimeout(Request request) {
    if (!request.cancelled) {
      request.reporter.accept(
          new WorkerMessage.CheckpointFailed(
              request.segment,
              ErrorCode.DISK_FAILED,
              "A read in %s has been blocked for %d ms"
                  .formatted(segments.getDirectory(), diskTimeout.toMillis())));
    }
  }

  private void runUpload(Request request) {
    WorkerMessage report = writeCheckpoint(request);
    finishUpload(request);
    if (!request.cancelled) {
      request.reporter.accept(report);
    }
  }

  private synchronized void finishUpload(Request request) {
    uploads.remove(request);
    startUploads();
  }

  private WorkerMessage writeCheckpoint(Request request) {
    try {
      LocalSegment segment = segments.findSegment(request.segment);
      if (segment == null) {
        throw new LinealException(
            ErrorCode.SEGMENT_UNAVAILABLE, "The worker has no segment " + request.segment);
      }
      request.storeCheck.run();
      request.checkpoints.writeCheckpoint(segment, request);
      request.storeCheck.run();
      return new WorkerMessage.CheckpointSucceeded(request.segment);
    } catch (LinealException e) {
      return new WorkerMessage.CheckpointFailed(
          request.segment, e.getCode(), String.valueOf(e.getMessage()));
    } catch (RuntimeException | Error e) {
      return new WorkerMessage.CheckpointFailed(request.segment, ErrorCode.INTERNAL, e.toString());
    }
  }
}
