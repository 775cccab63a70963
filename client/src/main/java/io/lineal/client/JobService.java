package io.lineal.client;

import java.time.Duration;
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
   * with the submission key of an earlier job returns that job.
   */
  JobStatus submitJob(JobRequest request);

  /** Returns the status as soon as the job has ended, or else after {@code timeout}. */
  JobStatus waitForJob(String jobId, Duration timeout);

  /** Requests cancellation. A job whose last commit is already under way can still succeed. */
  JobStatus cancelJob(String jobId);

  /** Returns up to {@code limit} jobs, newest first, that precede {@code beforeJobId} if given. */
  List<JobSummary> listJobs(int limit, @Nullable String beforeJobId);

  /**
   * Delivers the rows of a succeeded query in order, without the first {@code offset}. The values
   * have the Java types of {@code JavaValues}, and the columns of the status's result schema.
   */
  void readResult(String jobId, long offset, Consumer<List<@Nullable Object>> rowConsumer);

  /** Plans a job without running it. */
  String explainJob(JobRequest request, ExplainFormat format);

  /** Returns a job's plan as text with the measurements of each stage: EXPLAIN ANALYZE. */
  String getAnalyzedPlan(String jobId);

  ClusterStatus getClusterStatus();

  default JobStatus getJobStatus(String jobId) {
    return waitForJob(jobId, Duration.ZERO);
  }

  /** Waits for the job to end, and reports its status about once per {@code interval}. */
  default JobStatus followJob(String jobId, Duration interval, Consumer<JobStatus> listener) {
    JobStatus status;
    do {
      status = waitForJob(jobId, interval);
      listener.accept(status);
    } while (!status.state().isTerminal());
    return status;
  }
}
