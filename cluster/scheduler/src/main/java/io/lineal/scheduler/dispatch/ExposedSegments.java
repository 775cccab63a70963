package io.lineal.scheduler.dispatch;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.stream.Stream;

/** Finds the segments whose loss would be a rollback that a checkpoint can prevent. */
record ExposedSegments(RunningJobs jobs, ReplicaMap replicas) {
  /** Counts those that {@code worker} holds for other jobs than {@code job}. */
  long countSegments(RegisteredWorker worker, JobRuntime job) {
    return replicas.getSegments(worker).stream()
        .filter(
            id -> {
              StageRuntime run = jobs.getHeldRun(id);
              return !run.job.equals(job)
                  && run.needsCopies()
                  && run.replication.expectsCopy(id)
                  && !run.getHeldSegment(id).checkpointed();
            })
        .count();
  }

  /** Omits those that a peer holds for a job that permits copies on peers. */
  Stream<BatchId> streamUncopiedSegments(RegisteredWorker worker, JobRuntime job) {
    return replicas.getUncopiedSegments(worker).stream()
        .filter(id -> !id.stage().jobId().equals(job.getId()));
  }
}
