package io.lineal.coordinator.leader;

import io.lineal.client.ClusterStatus;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.transaction.JobIdentity;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** How a coordinator comes to lead: by election in a cluster, or as the owner of one run. */
public interface Leadership extends AutoCloseable {
  /** Returns the current term, or throws a LinealException, NOT_LEADER on a standby. */
  Leader getLeader();

  /** Returns the current term without waiting for one. */
  @Nullable Leader findLeader();

  /** Runs {@code planning} under the {@link PlanningGuard} of the current term, if there is one. */
  default <T> T guardPlanning(String requestDigest, Supplier<T> planning) {
    Leader leader = findLeader();
    return leader == null
        ? planning.get()
        : leader.getPlanningGuard().runPlanning(requestDigest, planning);
  }

  /** Returns the job that an earlier submit with this key started, or null. */
  default @Nullable JobRecord findJobByKey(Leader leader, String submissionKey) {
    return leader.getJobs().findJobByKey(submissionKey);
  }

  /** Excludes other jobs with this key, where the leader's log does not already do so. */
  default void reserveKey(String submissionKey, JobIdentity job) {}

  /** Makes a job whose own log is lost known by its id and key. */
  default void recordRecoveredJob(Leader leader, JobRecord job) {
    leader.getHistory().persistJob(job);
  }

  /** Returns the live coordinators that serve HTTP. */
  List<ClusterStatus.CoordinatorStatus> listCoordinators();

  @Override
  void close();
}
