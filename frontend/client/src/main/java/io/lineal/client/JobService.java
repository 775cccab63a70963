package io.lineal.client;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The operations of a coordinator, whether it runs in this process or behind HTTP. All methods are
 * thread-safe, and fail with a {@code LinealException}.
 */
public interface JobService {
  /**
   * Plans a job, and returns once it is durable; from then on it outlives the caller. A request
   * with the submission key of an earlier job returns that job. After OUTCOME_UNKNOWN the job may
   * exist.
   */
  JobStatus submitJob(JobRequest request);

  /** Returns the status as soon as the job has ended, or else after {@code timeout}. */
  JobStatus waitForJob(String jobId, Duration timeout);

  /** Requests cancellation. A job whose last commit is already under way can still succeed. */
  JobStatus cancelJob(String jobId);

  /**
   * Removes the literals, parameters, plans and messages of an ended job, and returns once neither
   * history nor the job log has them. After an error, repeat it.
   */
  JobStatus redactJob(String jobId);

  /** Returns up to {@code limit} matching jobs that precede {@code beforeJobId} if given. */
  JobPage searchJobs(JobFilter filter, int limit, @Nullable String beforeJobId);

  /**
   * Delivers the rows of a succeeded query in order, without the first {@code offset}. The values
   * have the Java types of {@code JavaValues}, and the columns of the status's result schema.
   */
  void readResult(String jobId, long offset, Consumer<List<@Nullable Object>> rowConsumer);

  /** Plans a job without running it. */
  String explainJob(JobRequest request, ExplainFormat format);

  /**
   * Applies the SET, USE and temporary view statements of {@code request} without a job. Returns
   * the request with the resulting settings and session, and without its SQL. The coordinator keeps
   * nothing.
   */
  JobRequest updateSession(JobRequest request);

  /** Returns a job's plan as text with the measurements of each stage: EXPLAIN ANALYZE. */
  String getAnalyzedPlan(String jobId);

  ClusterStatus getClusterStatus();

  /** Compares the state directory with each of its warehouses. Needs the role admin. */
  List<Mismatch> listMismatches();

  /**
   * Lets the waiting jobs and keys continue with the state and the tables as they are, and returns
   * the accepted mismatches. A job whose change the warehouse has lost fails, and its key is
   * refused. Needs the role admin.
   */
  List<Mismatch> acceptMismatches();

  /** Returns up to {@code limit} jobs, newest first, that precede {@code beforeJobId} if given. */
  default List<JobSummary> listJobs(int limit, @Nullable String beforeJobId) {
    return listJobs(JobFilter.ALL, limit, beforeJobId);
  }

  /** Continues a search until it has {@code limit} jobs, or has examined all. */
  default List<JobSummary> listJobs(JobFilter filter, int limit, @Nullable String beforeJobId) {
    List<JobSummary> jobs = new ArrayList<>();
    String cursor = beforeJobId;
    do {
      JobPage page = searchJobs(filter, limit - jobs.size(), cursor);
      jobs.addAll(page.jobs());
      cursor = page.nextBefore();
    } while (cursor != null && jobs.size() < limit);
    return jobs;
  }

  default JobStatus getJobStatus(String jobId) {
    return waitForJob(jobId, Duration.ZERO);
  }

  /**
   * Waits for the job to end, and reports its status about once per {@code interval}. Once the job
   * has been found, every error is OUTCOME_UNKNOWN.
   */
  default JobStatus followJob(String jobId, Duration interval, Consumer<JobStatus> listener) {
    return followJob(waitForJob(jobId, interval), interval, listener);
  }

  /** Follows a job that exists, from {@code firstStatus}. Every error is OUTCOME_UNKNOWN. */
  default JobStatus followJob(
      JobStatus firstStatus, Duration interval, Consumer<JobStatus> listener) {
    JobStatus status = firstStatus;
    listener.accept(status);
    while (!status.state().isTerminal()) {
      try {
        status = waitForJob(status.jobId(), interval);
      } catch (LinealException e) {
        throw createUnknownOutcomeError(status.jobId(), e);
      }
      listener.accept(status);
    }
    return status;
  }

  /** Returns the error for a job whose status is unavailable because of {@code cause}. */
  static LinealException createUnknownOutcomeError(String jobId, LinealException cause) {
    return cause.getCode() == ErrorCode.OUTCOME_UNKNOWN
        ? cause
        : new LinealException(
            ErrorCode.OUTCOME_UNKNOWN,
            "Job %s may still commit, so query its status later. %s: %s"
                .formatted(jobId, cause.getCode(), cause.getMessage()),
            cause);
  }
}
