package io.lineal.scheduler.dispatch;

import io.lineal.core.message.BatchId;
import io.lineal.core.settings.RecoverySettings;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.Worker;
import java.util.stream.Stream;

/** Finds the segments whose loss would be a rollback that a checkpoint can prevent. */
record ExposedSegments(RunningJobs jobs, ReplicaMap replicas) {
  static boolean needsCopies(StageRun run) {
    return run.stage.isShuffle()
        && !run.isRecomputable()
        && run.job.checkpointMode != RecoverySettings.CheckpointMode.NEVER;
  }

  /** Counts those that {@code worker} holds for other jobs than {@code job}. */
  long countSegments(Worker worker, JobRun job) {
    return streamSegments(worker, job).count();
  }

  /** Omits those that a peer holds for a job that permits copies on peers. */
  long countUncopiedSegments(Worker worker, JobRun job) {
    return streamSegments(worker, job)
        .filter(
            id -> {
              StageRun run = jobs.getHeldRun(id);
              return !replicas.hasRequiredPeerCopy(run, run.getHeldSegment(id), worker);
            })
        .count();
  }

  private Stream<BatchId> streamSegments(Worker worker, JobRun job) {
    return replicas.getSegments(worker).stream()
        .filter(
            id -> {
              StageRun run = jobs.getHeldRun(id);
              return !run.job.equals(job)
                  && needsCopies(run)
                  && !run.getHeldSegment(id).checkpointed();
            });
  }
}
