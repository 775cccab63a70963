package io.lineal.scheduler.replicas;

import io.lineal.core.message.BatchId;
import io.lineal.scheduler.jobs.JobRuntime;
import io.lineal.scheduler.jobs.StageRuntime;
import io.lineal.scheduler.workers.Execution;
import io.lineal.scheduler.workers.RegisteredWorker;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** The facts that handlers have recorded since {@link ReplicaReconciler} last ran. */
final class ReplicaChanges {
  /** A file that counts as no replica, so that deleting it loses nothing. */
  record ObsoleteFile(JobRuntime job, RegisteredWorker worker, BatchId id) {}

  /** The segments whose holders, checkpoint or requirements have changed. */
  final Set<BatchId> changedSegments = new LinkedHashSet<>();

  /** The changed segments that were just accepted. */
  final Set<BatchId> newSegments = new HashSet<>();

  /** The batches that wait for their first copy, each with whether a peer may take it. */
  final Map<Execution, Boolean> heldBatches = new LinkedHashMap<>();

  final List<ObsoleteFile> obsoleteFiles = new ArrayList<>();
  final List<BatchId> obsoleteCheckpoints = new ArrayList<>();
  final List<StageRuntime> removedRuns = new ArrayList<>();
  final Set<RegisteredWorker> fullWorkers = new LinkedHashSet<>();

  /** The jobs whose needs were derived again. */
  final Set<JobRuntime> changedJobs = new LinkedHashSet<>();

  boolean isEmpty() {
    return changedSegments.isEmpty()
        && heldBatches.isEmpty()
        && obsoleteFiles.isEmpty()
        && obsoleteCheckpoints.isEmpty()
        && removedRuns.isEmpty()
        && fullWorkers.isEmpty()
        && changedJobs.isEmpty();
  }
}
