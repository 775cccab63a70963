package io.lineal.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RecoveredJobs;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.state.JobTable;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.MetadataFiles;
import io.lineal.table.location.TableLocations;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Marker;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;

/**
 * Adds to a state directory that is restored without its tables the submission keys of the jobs
 * that have committed since the backup. The record of each transaction has its key's digest.
 */
final class CommittedKeys {
  private static final String RECORD_SUFFIX = "/record.json";

  private final Store store;
  private final BackupIndex index;

  /** The transaction records and table versions that the backup's directories have got since. */
  private final List<String> laterUris = new ArrayList<>();

  /**
   * @param roots the location of each restored directory. Jobs name the original of a relocated
   *     one, so that counts as not restored, and may be unreachable
   * @param copiedUris the original URIs of the backup's files
   */
  CommittedKeys(Store store, BackupIndex index, Map<String, String> roots, Set<String> copiedUris) {
    this.store = store;
    this.index = index;
    Sources.selectTableRoots(index.roots())
        .forEach(
            (name, uri) -> {
              if (!uri.equals(roots.get(name))) {
                listUris(uri, roots.containsKey(name)).stream()
                    .filter(object -> isRecord(object) || FileKinds.isVersion(object))
                    .filter(object -> !copiedUris.contains(object))
                    .forEach(laterUris::add);
              }
            });
  }

  /** {@code jobs} is the log of the restored state {@code stateUri}. */
  void addKeys(String stateUri, JobTable jobs) {
    JobHistory history = new JobHistory(store, new StateLayout(stateUri));
    // The coordinators, the backup and the restore can each have another path for the state.
    Set<String> ownUris =
        Stream.of(stateUri, index.roots().get(Backup.STATE))
            .filter(Objects::nonNull)
            .map(TableLocations::resolveLinks)
            .collect(Collectors.toSet());
    Stream.concat(laterUris.stream().filter(CommittedKeys::isRecord), streamExternalRecordUris())
        .distinct()
        .flatMap(
            uri ->
                Stream.ofNullable(
                    new TransactionDirectory(store, Uris.getParentUri(uri)).findRecord()))
        .map(TransactionRecord::job)
        .distinct()
        .filter(job -> ownUris.contains(TableLocations.resolveLinks(job.stateUri())))
        .filter(
            job -> !jobs.containsJob(job.jobId()) && history.findUndamagedJob(job.jobId()) == null)
        .forEach(job -> addKey(history, job));
  }

  /**
   * Returns the keyed transactions outside the backup's directories, as in a new data directory.
   * The version that a commit has written keeps its marker after the expiry of its snapshot.
   */
  private Stream<String> streamExternalRecordUris() {
    Sources copied = new Sources(index.roots());
    return ObjectCopier.mapConcurrently(
            laterUris.stream().filter(FileKinds::isVersion).toList(), this::listMarkers)
        .stream()
        .flatMap(List::stream)
        .filter(marker -> marker.keyDigest() != null && !copied.containsFile(marker.uri()))
        .map(marker -> marker.uri() + RECORD_SUFFIX);
  }

  private List<Marker> listMarkers(String versionUri) {
    TableMetadata table = MetadataFiles.readVersion(store, versionUri);
    return table == null ? List.of() : MarkerProperties.listMarkers(table);
  }

  private static boolean isRecord(String uri) {
    return JobLayout.isTransactionObject(uri) && uri.endsWith(RECORD_SUFFIX);
  }

  private Set<String> listUris(String directoryUri, boolean mayBeUnreachable) {
    try {
      return new Listing()
          .addTrees(store, List.of(directoryUri), uri -> uri.endsWith("/lost+found"))
          .objects()
          .keySet();
    } catch (LinealException e) {
      if (!mayBeUnreachable) {
        throw e;
      }
      System.getLogger(CommittedKeys.class.getName())
          .log(System.Logger.Level.WARNING, "Cannot find the later jobs: " + e.getMessage());
      return Set.of();
    }
  }

  private void addKey(JobHistory history, JobIdentity job) {
    String keyDigest = job.keyDigest();
    JobRecord record = keyDigest == null ? null : RecoveredJobs.findPublishedJob(store, job);
    if (keyDigest != null && record != null) {
      history.persistRecoveredJob(keyDigest, record);
    }
  }
}
