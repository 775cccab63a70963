package io.lineal.coordinator.standalone;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import org.jspecify.annotations.Nullable;

/**
 * The history of a warehouse's standalone runs that had a submission key. Runs share no log, so a
 * run reserves its key before it logs its job, and the outcome is added before that log is deleted.
 */
final class KeyedRuns {
  private final JobHistory history;

  KeyedRuns(RunDirectory run) {
    StateLayout layout = new StateLayout(run.getSharedStateUri());
    layout.listDirectories().forEach(run.store()::restrictToOwner);
    history = new JobHistory(run.store(), layout);
  }

  @Nullable JobRecord findJob(String submissionKey) {
    return history.findJobByKey(submissionKey);
  }

  void reserveKey(String submissionKey, String jobId) {
    if (!history.reserveKey(submissionKey, jobId)) {
      throw new LinealException(
          ErrorCode.OUTCOME_UNKNOWN,
          ("Submission key '%s' belongs to another run that has recorded no outcome. Repeat the"
                  + " command when that run has ended. If it was killed, check `lineal table"
                  + " history` and use a new key")
              .formatted(submissionKey));
    }
  }

  void recordOutcome(JobRecord job) {
    if (job.status().submissionKey() != null) {
      history.persistJob(job);
    }
  }
}
