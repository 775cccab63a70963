package io.lineal.transaction;

import java.util.List;
import java.util.stream.Stream;

/**
 * The jobs that a leader was running when a transaction began. A cancelled job leaves no file, so
 * only its absence here shows its end once the log is lost.
 *
 * @param jobIds in ascending order. A full list omits the greater ones
 */
public record ConcurrentJobs(List<String> jobIds) {
  /** Every transaction keeps its list, so a long queue must not enlarge them all. */
  private static final int MAX_JOB_COUNT = 64;

  public static ConcurrentJobs collectJobIds(Stream<String> jobIds) {
    return new ConcurrentJobs(jobIds.sorted().limit(MAX_JOB_COUNT).toList());
  }

  /** {@code jobId} must have been submitted before the transaction began. */
  public boolean provesEnd(String jobId) {
    return !jobIds.contains(jobId)
        && (jobIds.size() < MAX_JOB_COUNT || jobId.compareTo(jobIds.getLast()) < 0);
  }
}
