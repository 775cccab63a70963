package io.lineal.coordinator.service;

import io.lineal.client.JobRequest;
import io.lineal.client.JobService;
import io.lineal.client.JobStatus;
import io.lineal.coordinator.access.Caller;
import io.lineal.core.column.Page;
import io.lineal.core.plan.JobPlan;
import io.lineal.planner.ScriptAnalysis;
import io.lineal.planner.session.SessionState;
import io.lineal.table.planning.SharedInputs;
import java.time.Instant;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What a server of interactive sessions in the coordinator's process needs besides the API. A
 * {@code session} supplies temporary views and the current namespace, and a request its settings.
 */
public interface SessionJobService extends JobService {
  long NO_EPOCH = -1;

  /**
   * The request's key alone identifies the job, because a session's state can change in between.
   */
  JobStatus submitJob(JobRequest request, SessionState session);

  /** Returns a view that does only what {@code caller} may, and records its name in its jobs. */
  SessionJobService restrictToCaller(Caller caller);

  /** Returns a view whose jobs and analyses, which must not overlap, all read {@code inputs}. */
  SessionJobService shareInputs(SharedInputs inputs);

  @Nullable JobStatus findJobByKey(String submissionKey);

  List<JobStatus> listRunningJobs();

  /** Resolves names and types without a job. */
  ScriptAnalysis analyzeScript(JobRequest request, SessionState session);

  /**
   * Like {@link #analyzeScript}, and pins the source versions of stored rows for the action's jobs.
   */
  ScriptAnalysis prepareScript(JobRequest request, SessionState session);

  /** Returns the plan that a submit at {@code submitTime} would get. */
  JobPlan previewPlan(JobRequest request, SessionState session, Instant submitTime);

  /** Like {@link #readResult}, in pages. */
  void readResultPages(String jobId, long offset, Consumer<Page> pageConsumer);

  /** Returns the epoch of the current term, or {@link #NO_EPOCH} on a standby. */
  long findEpoch();

  /** Throws NOT_LEADER unless the store confirms that this coordinator has no successor. */
  void checkLeadership();
}
