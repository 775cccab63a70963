package io.lineal.client;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One step of a search, newest job first. A step examines a bounded number of jobs, so it can have
 * fewer than were requested although the search continues.
 *
 * @param nextBefore the job id before which the search continues, or null at its end
 */
public record JobPage(List<JobSummary> jobs, @Nullable String nextBefore) {

  /**
   * Cuts {@code jobs}, after which the search would continue before {@code nextBefore}, to {@code
   * limit}.
   */
  public static JobPage limitJobs(List<JobSummary> jobs, int limit, @Nullable String nextBefore) {
    return jobs.size() <= limit
        ? new JobPage(jobs, nextBefore)
        : new JobPage(jobs.subList(0, limit), limit == 0 ? null : jobs.get(limit - 1).jobId());
  }
}
