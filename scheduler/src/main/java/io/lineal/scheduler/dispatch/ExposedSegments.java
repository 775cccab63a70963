package io.lineal.scheduler.dispatch;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.jobs.JobRun;
import io.lineal.scheduler.jobs.RunningJobs;
import io.lineal.scheduler.jobs.StageRun;
import io.lineal.scheduler.replicas.ReplicaMap;
import io.lineal.scheduler.workers.Worker;
import java.util.stream.Stream;

/** Finds the segments whose loss would be a rollback that a checkpoint can prevent. */
record ExposedSegments(RunningJobs jobs, ReplicaMap replicas) {
  /** Counts those that {@code worker} holds for other jobs than {@code job}. */
  long countSegments(Worker worker, JobRun job) {
    return replicas.getSegments(worker).stream()
        .filter(
            id -> {
              StageRun run = jobs.getHeldRun(id);
              return !run.job.equals(job)
                  && run.needsCopies()
                  && !run.getHeldSegment(id).checkpointed();
            })
        .count();
  }

  /** Omits those that a peer holds for a job that permits copies on peers. */
  Stream<BatchId> streamUncopiedSegments(Worker worker, JobRun job) {
    return replicas.getUncopiedSegments(worker).stream()
        .filter(id -> !id.stage().jobId().equals(job.getId()));
  }
}
