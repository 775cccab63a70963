package io.lineal.coordinator.leader;

import io.lineal.core.table.TableTarget;
import io.lineal.storage.DirectoryIdentity;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.stream.Stream;

/** What one leader has seen of its latest jobs and the log does not hold. Losing one is safe. */
final class ObservedJobs {
  private record Observation(boolean isResumed, List<DirectoryIdentity> directories) {}

  private static final int MAX_JOB_COUNT = 10_000;

  private final SequencedMap<String, Observation> observationsByJob = new LinkedHashMap<>();

  /** Called when the job's tables were seen. Only the first call for a job has an effect. */
  void addJob(String jobId, List<TableTarget> targets, boolean isResumed) {
    List<DirectoryIdentity> directories =
        streamDirectoryUris(targets).map(DirectoryIdentity::new).toList();
    synchronized (this) {
      observationsByJob.putIfAbsent(jobId, new Observation(isResumed, directories));
      if (observationsByJob.size() > MAX_JOB_COUNT) {
        observationsByJob.pollFirstEntry();
      }
    }
  }

  /** Returns whether the job may come from an earlier term, and so from a restored log. */
  boolean isResumed(String jobId) {
    return getObservation(jobId).isResumed();
  }

  /** Returns whether this leader has lost the mount of one of the job's tables. */
  boolean isUnmounted(String jobId) {
    return hasOtherDirectory(jobId)
        && getObservation(jobId).directories().stream().noneMatch(DirectoryIdentity::isReplaced);
  }

  /** Returns whether a directory of the job's tables was unmounted or replaced. */
  boolean hasOtherDirectory(String jobId) {
    return getObservation(jobId).directories().stream().anyMatch(DirectoryIdentity::isUnmounted);
  }

  /** Returns whether this leader has never seen the job's tables, and may lack their mount. */
  boolean mayLackMount(String jobId, List<TableTarget> targets) {
    return getObservation(jobId).directories().isEmpty()
        && streamDirectoryUris(targets).anyMatch(DirectoryIdentity::mayBeUnmounted);
  }

  private static Stream<String> streamDirectoryUris(List<TableTarget> targets) {
    return targets.stream()
        .flatMap(target -> Stream.of(target.location(), target.dataLocation()))
        .distinct();
  }

  private synchronized Observation getObservation(String jobId) {
    return observationsByJob.getOrDefault(jobId, new Observation(true, List.of()));
  }
}
