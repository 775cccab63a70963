package io.lineal.testing.faults.check;

import io.lineal.testing.faults.history.History;
import io.lineal.testing.faults.history.HistoryEvent.Acknowledgement;
import io.lineal.testing.faults.history.HistoryEvent.RecoveryRefusal;
import io.lineal.testing.faults.history.HistoryEvent.Submission;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** Checks the replies to submits: each submission has one job of its own. */
final class SubmitChecker {
  private SubmitChecker() {}

  static List<String> findViolations(History history) {
    List<String> violations = new ArrayList<>();
    Set<String> earlierJobIds = new HashSet<>();
    for (Submission job : history.getSubmissions()) {
      List<String> jobIds = history.getJobIds(job.marker());
      if (jobIds.size() > 1) {
        violations.add(
            "P2: the submission key of job %d started several jobs: %s"
                .formatted(job.marker(), jobIds));
      } else if (jobIds.size() == 1 && !earlierJobIds.add(jobIds.getFirst())) {
        violations.add(
            "P2: job %d attached to %s, whose key was free".formatted(job.marker(), jobIds));
      }
    }
    for (RecoveryRefusal refusal : history.getEvents(RecoveryRefusal.class)) {
      if (!namesUndecidedJob(history, refusal.message())) {
        violations.add(
            "P4: job %d was refused without an interrupted transaction: %s"
                .formatted(refusal.marker(), refusal.message()));
      }
    }
    return violations;
  }

  private static boolean namesUndecidedJob(History history, String message) {
    return history.getEvents(Acknowledgement.class).stream()
        .anyMatch(
            job ->
                message.contains(job.jobId())
                    && !history.listUndecidedTables(job.marker()).isEmpty());
  }
}
