package io.lineal.transaction;

import java.util.List;

/**
 * The jobs that a leader of release 0.4.1 was running when a transaction began. Later releases list
 * none, and the presence of the list only tells their records from those of 0.4.0.
 */
public record ConcurrentJobs(List<String> jobIds) {
  public static final ConcurrentJobs NONE = new ConcurrentJobs(List.of());
}
