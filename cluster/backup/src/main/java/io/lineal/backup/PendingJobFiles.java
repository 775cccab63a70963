package io.lineal.backup;

import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.OutputManifests;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The files with which a pending job continues after a restore. Its cleanup deletes the manifests
 * of its splits and batches, and also its data files unless it has committed them.
 */
final class PendingJobFiles {
  private final Store store;
  private final Sources sources;

  /** Those that an earlier attempt has lacked. */
  private final Set<String> missingUris = new HashSet<>();

  PendingJobFiles(Store store, Sources sources) {
    this.store = store;
    this.sources = sources;
  }

  /** Returns the directories with the manifests of the jobs that are pending now. */
  Set<String> listManifestDirectories() {
    return readJobs(store).stream()
        .map(DurableJob::getSubmission)
        .flatMap(
            job ->
                Stream.concat(
                    Stream.of(getSplitDirectory(job)),
                    job.listTargets().stream()
                        .map(target -> JobLayout.getMetadataDirectory(target, job.jobId()))))
        .filter(uri -> sources.findRoot(uri) != null)
        .collect(Collectors.toSet());
  }

  Map<String, Store.ObjectInfo> listObjects(Set<String> directoryUris) {
    return new Listing().addTrees(store, directoryUris, _ -> false).objects();
  }

  /**
   * Throws {@link ConcurrentChangeException} if the log of {@code copies} names a file that they
   * lack. One that the log of a later cut still names is lost in the original too, and is accepted.
   */
  void checkCopies(CopiedObjects copies) {
    List<String> uris = new ArrayList<>();
    for (DurableJob job : readJobs(copies)) {
      copies
          .listObjects(getSplitDirectory(job.getSubmission()))
          .forEach(object -> uris.add(object.uri()));
      List<OutputManifest> manifests =
          job.getStages().stream()
              .filter(
                  stage -> stage.getPlan().commitGroup() > job.getPlanState().findCommittedGroup())
              .flatMap(stage -> Stream.ofNullable(stage.findAttempt()))
              .flatMap(attempt -> attempt.getFiles().manifests().stream())
              .toList();
      manifests.forEach(manifest -> uris.add(manifest.uri()));
      uris.addAll(listDataFiles(copies, manifests));
    }
    uris.removeIf(
        uri -> copies.hasCopy(uri) || sources.findRoot(uri) == null || missingUris.contains(uri));
    if (missingUris.addAll(uris)) {
      throw new ConcurrentChangeException(uris.getFirst(), "was deleted, because its job ended");
    }
  }

  private static List<String> listDataFiles(CopiedObjects copies, List<OutputManifest> manifests) {
    try {
      return OutputManifests.mapFiles(copies, manifests, file -> Uris.normalizeUri(file.location()))
          .toList();
    } catch (ObjectChangedException _) {
      // The caller reports a missing manifest, and a damaged one is copied as it is.
      return List.of();
    }
  }

  private Collection<DurableJob> readJobs(Store logStore) {
    String stateUri = sources.roots().get(Backup.STATE);
    try {
      return stateUri == null ? List.of() : OpenCommits.readRunningJobs(logStore, stateUri);
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.STORE_UNAVAILABLE) {
        throw e;
      }
      // A log that no leader can read is copied as it is.
      return List.of();
    }
  }

  private static String getSplitDirectory(JobSubmission job) {
    return JobLayout.getSplitDirectory(job.rootUri(), job.jobId());
  }
}
