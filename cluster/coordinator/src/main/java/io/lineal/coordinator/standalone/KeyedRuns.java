package io.lineal.coordinator.standalone;

import io.lineal.coordinator.common.CoordinatorClock;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RecoveredJobs;
import io.lineal.coordinator.term.OwnerLiveness;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.transaction.JobIdentity;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The history of a warehouse's standalone runs that had a submission key. Runs share no log, so a
 * run reserves its key before it logs its job, and the outcome is added before that log is deleted.
 */
final class KeyedRuns {
  /** The last reservation of a key; {@code jobId} is null if it is free. */
  private record Reservation(String name, @Nullable String jobId, @Nullable JobRecord job) {}

  private final Store store;
  private final StateLayout layout;
  private final JobHistory history;

  KeyedRuns(RunDirectory run) {
    store = run.store();
    layout = new StateLayout(run.getSharedStateUri());
    layout.listDirectories().forEach(run.store()::restrictToOwner);
    store.restrictToOwner(layout.getPendingJobDirectory());
    history = new JobHistory(run.store(), layout);
  }

  @Nullable JobRecord findJob(String submissionKey) {
    return findReservation(submissionKey).job();
  }

  void reserveKey(String submissionKey, JobIdentity job) {
    Reservation last = findReservation(submissionKey);
    StoredJson.writeObject(store, getPendingUri(job.jobId()), job);
    if (last.jobId() != null || !history.reserveKey(last.name(), job.jobId())) {
      store.deleteObjects(List.of(getPendingUri(job.jobId())));
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          ("Submission key '%s' belongs to another run that has recorded no outcome. Repeat the"
                  + " command when that run has ended")
              .formatted(submissionKey));
    }
  }

  void recordOutcome(JobRecord job) {
    if (job.status().submissionKey() != null) {
      history.persistJob(job);
      store.deleteObjects(List.of(getPendingUri(job.status().jobId())));
    }
  }

  /** A reservation never changes hands. The next one is named after the job that released it. */
  private Reservation findReservation(String submissionKey) {
    String name = submissionKey;
    while (true) {
      String jobId = history.findReservedJobId(name);
      JobRecord job = jobId == null ? null : findOutcome(submissionKey, jobId);
      if (job == null || !job.status().releasesKey()) {
        return new Reservation(name, jobId, job);
      }
      name = submissionKey + "\0" + jobId;
    }
  }

  /** The transactions of a dead run have its outcome, even if its log is lost. */
  private @Nullable JobRecord findOutcome(String submissionKey, String jobId) {
    // Read first, because it is deleted only after history has the job.
    JobIdentity pending = StoredJson.readObject(store, getPendingUri(jobId), JobIdentity.class);
    boolean isDead =
        pending != null
            && !OwnerLiveness.isAlive(store, pending.stateUri(), CoordinatorClock.SYSTEM);
    JobRecord job = history.findJob(jobId);
    if (job == null && pending != null && isDead) {
      job = RecoveredJobs.resolveJob(OwnerLiveness.createContext(store), pending, submissionKey);
      recordOutcome(job);
    }
    return job;
  }

  private String getPendingUri(String jobId) {
    return Uris.resolveUri(layout.getPendingJobDirectory(), jobId + StoredJson.SUFFIX);
  }
}
