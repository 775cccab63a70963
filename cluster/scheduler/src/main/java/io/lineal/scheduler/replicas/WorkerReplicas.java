package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The accepted segments that one worker holds, and what it has been asked to do with them. */
final class WorkerReplicas {
  /**
   * A required copy to the store. It lasts until the segment has a checkpoint or leaves the worker.
   */
  static final class Upload {
    boolean inFlight;

    /**
     * Whether a loss has left this holder as the only one, and no peer was asked for a copy yet.
     */
    boolean needsPeerCopy;

    @Nullable String lastError;
  }

  final Set<BatchId> segments = new LinkedHashSet<>();

  /** The segments whose loss with this worker would be a rollback that a copy can prevent. */
  final Set<BatchId> uncopiedSegments = new LinkedHashSet<>();

  final Map<BatchId, Upload> uploads = new LinkedHashMap<>();

  /** The segments that it was asked to verify, with the readers that reported damage. */
  final Map<BatchId, Set<RegisteredWorker>> verifications = new HashMap<>();

  /** When an upload last succeeded, or the first of several was required. */
  long lastUploadMillis;

  /** When a peer last finished a copy from it. */
  long lastPeerCopyMillis;

  void removeSegment(BatchId id) {
    segments.remove(id);
    uncopiedSegments.remove(id);
    uploads.remove(id);
    verifications.remove(id);
  }

  boolean hasFailedUpload() {
    return uploads.values().stream().anyMatch(upload -> upload.lastError != null);
  }

  boolean isUploading(BatchId id) {
    return uploads.containsKey(id) && !hasFailedUpload();
  }

  boolean isUploading() {
    return !uploads.isEmpty() && !hasFailedUpload();
  }
}
