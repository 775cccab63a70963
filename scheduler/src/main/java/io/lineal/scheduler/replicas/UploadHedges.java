package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.effects.Timers;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.policy.BreakEvenRule;
import io.lineal.scheduler.workers.Worker;
import io.lineal.scheduler.workers.WorkerPool;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Hedges the uploads of nondeterministic segments that have no other copy. When a worker's uploads
 * would outlast their stage, a peer copies the same segments, newest first and one at a time. That
 * drains the backlog of a slow store at the speed of the worker's link, and takes little from the
 * uploads if the link itself is the limit. See journal/checkpoint-policy.md.
 */
final class UploadHedges {
  private static final class Upload {
    final Worker source;
    final long requestMillis;
    boolean hedged;

    Upload(Worker source, long requestMillis) {
      this.source = source;
      this.requestMillis = requestMillis;
    }
  }

  private final Timers timers;
  private final WorkerPool workers;
  private final RunningJobs jobs;
  private final PeerCopies peerCopies;

  /** In the order of their requests. */
  private final SequencedMap<BatchId, Upload> uploads = new LinkedHashMap<>();

  UploadHedges(Timers timers, WorkerPool workers, RunningJobs jobs, PeerCopies peerCopies) {
    this.timers = timers;

    this.workers = workers;
    this.jobs = jobs;
    this.peerCopies = peerCopies;
  }

  void addUpload(BatchId id, Worker source) {
    uploads.putIfAbsent(id, new Upload(source, timers.getNowMillis()));
  }

  @Nullable Worker findSource(BatchId id) {
    Upload upload = uploads.get(id);
    return upload == null ? null : upload.source;
  }

  void hedgeLateUploads(BiPredicate<Worker, BatchId> isInFlight, BreakEvenRule rule) {
    uploads.entrySet().removeIf(entry -> !isInFlight.test(entry.getValue().source, entry.getKey()));
    Set<Worker> hedgingWorkers = new HashSet<>();
    Map<Worker, Long> oldestRequestMillis = new HashMap<>();
    uploads.forEach(
        (id, upload) -> {
          oldestRequestMillis.putIfAbsent(upload.source, upload.requestMillis);
          if (upload.hedged && peerCopies.isInFlight(id)) {
            hedgingWorkers.add(upload.source);
          }
        });
    uploads
        .reversed()
        .forEach(
            (id, upload) -> {
              long requestMillis = Objects.requireNonNull(oldestRequestMillis.get(upload.source));
              if (!upload.hedged
                  && !hedgingWorkers.contains(upload.source)
                  && tryStartHedge(id, upload.source, requestMillis, rule)) {
                upload.hedged = true;
                hedgingWorkers.add(upload.source);
              }
            });
  }

  private boolean tryStartHedge(
      BatchId id, Worker source, long oldestRequestMillis, BreakEvenRule rule) {
    StageRun run = jobs.findCurrentRun(id.stage());
    return run != null
        && source.isServing()
        && !workers.isSlow(source)
        && !peerCopies.isInFlight(id)
        && rule.shouldStartAlternative(
            (double) (timers.getNowMillis() - oldestRequestMillis), 0, run.estimatePendingMillis())
        && CheckpointTargets.mayUsePeers(run)
        && peerCopies.tryStartCopy(run, id, source, List.of(source));
  }
}
