package io.lineal.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A difference between a cluster's state directory and its tables, as a restore of only one of them
 * leaves it. Until an operator accepts it, resumed jobs do not commit, and submits of writing jobs
 * with a key fail with OUTCOME_UNKNOWN.
 *
 * @param warehouse null if it concerns all jobs
 * @param affectedJobIds recent jobs whose changes or whose end one of the two lacks
 * @param waitingJobIds the pending jobs that continue once it is accepted
 */
public record Mismatch(
    Kind kind,
    @Nullable String warehouse,
    List<String> affectedJobIds,
    List<String> waitingJobIds) {
  public enum Kind {
    PARTIAL_RESTORE(
        "`lineal restore` has restored only a part of the state directory and the tables"),
    OLDER_STATE(
        "The state directory is older than the warehouse, or is not the one that has written it"),
    OLDER_WAREHOUSE("The warehouse lacks changes that the state directory has recorded");

    private final String description;

    Kind(String description) {
      this.description = description;
    }
  }

  public String describeCause() {
    return kind.description + (warehouse == null ? "" : " (" + warehouse + ")");
  }

  public Mismatch withWaitingJobs(List<String> jobIds) {
    return new Mismatch(kind, warehouse, affectedJobIds, jobIds);
  }
}
