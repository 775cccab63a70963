package io.lineal.backup;

import com.google.common.collect.Maps;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.history.JobAttachment;
import io.lineal.coordinator.history.JobHistory;
import io.lineal.coordinator.history.JobRecord;
import io.lineal.coordinator.history.RecoveredJobs;
import io.lineal.coordinator.history.RestoredJobs;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.scheduler.state.DurableJob;
import io.lineal.scheduler.state.JobTable;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.MarkerProperties;
import io.lineal.table.iceberg.MetadataFiles;
import io.lineal.table.location.TableLocations;
import io.lineal.transaction.ConcurrentJobs;
import io.lineal.transaction.JobIdentity;
import io.lineal.transaction.Marker;
import io.lineal.transaction.TransactionDirectory;
import io.lineal.transaction.TransactionRecord;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/** Tells a state directory that is restored without its tables what has happened there since. */
final class LaterJobs {
  /** The pending jobs that may have ended, and the jobs that the state lacks. */
  private record Findings(Set<String> staleIds, List<JobIdentity> laterJobs) {}

  static final String RECORD_SUFFIX = "/record.json";

  private final Store store;
  private final BackupIndex index;
  private final Sources restored;
  private final Set<String> copiedUris;

  /** The transaction records and table versions that the backup's directories have got since. */
  private final List<String> laterUris = new ArrayList<>();

  /**
   * @param roots the location of each restored directory. Jobs name the original of a relocated
   *     one, so that counts as not restored, and may be unreachable
   * @param copiedUris the original URIs of the backup's files
   */
  LaterJobs(Store store, BackupIndex index, Map<String, String> roots, Set<String> copiedUris) {
    this.store = store;
    this.index = index;
    this.restored = new Sources(index.roots()).selectRestoredInPlace(roots);
    this.copiedUris = copiedUris;
    Sources.selectTableRoots(index.roots())
        .forEach(
            (name, uri) -> {
              if (!roots.containsKey(name)) {
                laterUris.addAll(listLaterUris(uri));
              } else if (!restored.roots().containsKey(name)) {
                laterUris.addAll(tryListLaterUris(uri));
              }
            });
  }

  void updateState(String stateUri) {
    JobTable jobs;
    try {
      jobs = OpenCommits.replayLog(store, stateUri);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.CORRUPT_INPUT) {
        throw e;
      }
      // No coordinator starts on this log, but the restored tables are usable.
      logFailure(e);
      return;
    }
    StateLayout layout = new StateLayout(stateUri);
    Findings findings = inspectJobs(stateUri, jobs);
    RestoredJobs restoredJobs = new RestoredJobs(store, layout);
    findings.staleIds().forEach(jobId -> restoredJobs.addMark(jobId, RestoredJobs.Mark.STALE));
    JobHistory history = new JobHistory(store, layout);
    findings.laterJobs().forEach(job -> addKey(history, job));
  }

  /**
   * Returns the pending jobs whose directories are restored, and that nothing shows to be ended.
   */
  Set<String> listContinuingJobIds(String stateUri) {
    JobTable jobs = OpenCommits.replayLog(store, stateUri);
    Set<String> jobIds = new HashSet<>();
    for (DurableJob job : jobs.getRunningJobs()) {
      String markerUri = job.getSubmission().findBackupMarkerUri();
      if (markerUri != null && restored.containsFile(markerUri)) {
        jobIds.add(job.getId());
      }
    }
    jobIds.removeAll(inspectJobs(stateUri, jobs).staleIds());
    return jobIds;
  }

  private Findings inspectJobs(String stateUri, JobTable jobs) {
    Map<String, DurableJob> pendingJobs =
        Maps.uniqueIndex(jobs.getRunningJobs(), DurableJob::getId);
    JobHistory history = new JobHistory(store, new StateLayout(stateUri));
    Predicate<String> isEndedInBackup =
        jobId ->
            !pendingJobs.containsKey(jobId)
                && (jobs.containsJob(jobId) || history.findUndamagedJob(jobId) != null);
    List<TransactionRecord> records =
        Stream.concat(readRecords(laterUris), streamExternalRecords(pendingJobs, isEndedInBackup))
            .toList();
    Set<String> ownUris = listStateUris(stateUri, pendingJobs.values());
    Predicate<TransactionRecord> isOwn =
        record -> ownUris.contains(TableLocations.resolveLinks(record.job().stateUri()));
    // A transaction that began before the backup may precede the submit of a pending job.
    List<ConcurrentJobs> laterJobLists =
        records.stream()
            .filter(isOwn)
            .filter(record -> !hasBegun(pendingJobs.get(record.job().jobId()), record.index()))
            .flatMap(record -> Stream.ofNullable(record.runningJobs()))
            .toList();
    UnmarkedJobs unmarkedJobs = new UnmarkedJobs(store, records, copiedUris, isEndedInBackup);
    // Running an ended job could replace the rows of a later one, or append those of its own rerun.
    Set<String> staleIds = new HashSet<>();
    for (DurableJob job : pendingJobs.values()) {
      String markerUri = job.getSubmission().findBackupMarkerUri();
      if (markerUri != null
          && (laterJobLists.stream().anyMatch(running -> running.provesEnd(job.getId()))
              || mayHaveEnded(job, markerUri, unmarkedJobs))) {
        staleIds.add(job.getId());
      }
    }
    return new Findings(
        staleIds,
        Stream.concat(records.stream(), streamMarkedRecords())
            .filter(isOwn)
            .map(TransactionRecord::job)
            .distinct()
            .filter(
                job -> !pendingJobs.containsKey(job.jobId()) && !isEndedInBackup.test(job.jobId()))
            .toList());
  }

  /** Returns whether the log of {@code job} has the start of a transaction, or of a later one. */
  static boolean hasBegun(@Nullable DurableJob job, int transactionIndex) {
    return job != null
        && (transactionIndex < job.getTransactionIndex()
            || (transactionIndex == job.getTransactionIndex() && job.isPublishing()));
  }

  private boolean mayHaveEnded(DurableJob job, String markerUri, UnmarkedJobs unmarkedJobs) {
    try {
      if (restored.containsFile(markerUri)) {
        return false;
      }
      return index.markerUris().contains(markerUri)
          ? store.findObject(markerUri) == null
          : unmarkedJobs.mayBeSuperseded(job);
    } catch (LinealException _) {
      return true;
    }
  }

  /** The coordinators, the backup and the restore can each have another path for the state. */
  private Set<String> listStateUris(String stateUri, Collection<DurableJob> pendingJobs) {
    return Stream.concat(
            Stream.of(stateUri, index.roots().get(Backup.STATE)),
            pendingJobs.stream()
                .map(job -> JobAttachment.decodeText(job.getSubmission().attachment()).stateUri()))
        .filter(Objects::nonNull)
        .map(TableLocations::resolveLinks)
        .collect(Collectors.toSet());
  }

  /**
   * Returns the later transactions beside those of the pending jobs, outside the backup's
   * directories. Job ids ascend with time, and history has the recent jobs that the backup follows.
   */
  private Stream<TransactionRecord> streamExternalRecords(
      Map<String, DurableJob> pendingJobs, Predicate<String> isEndedInBackup) {
    String firstJobId = pendingJobs.keySet().stream().min(Comparator.naturalOrder()).orElse("");
    Sources copied = new Sources(index.roots());
    List<String> uris =
        pendingJobs.values().stream()
            .flatMap(job -> job.getSubmission().listTransactionUris().values().stream())
            .map(uri -> Uris.getParentUri(Uris.getParentUri(uri)))
            .distinct()
            .filter(uri -> !copied.containsFile(uri))
            .flatMap(uri -> tryListLaterUris(uri).stream())
            .filter(uri -> parseJobId(uri).compareTo(firstJobId) >= 0)
            .toList();
    return readRecords(uris).filter(record -> !isEndedInBackup.test(record.job().jobId()));
  }

  /**
   * Returns the keyed transactions outside the backup's directories, as in a new data directory.
   * The version that a commit has written keeps its marker after the expiry of its snapshot.
   */
  private Stream<TransactionRecord> streamMarkedRecords() {
    Sources copied = new Sources(index.roots());
    return readRecords(
        ObjectCopier.mapConcurrently(
                laterUris.stream().filter(FileKinds::isVersion).toList(), this::listMarkers)
            .stream()
            .flatMap(List::stream)
            .filter(marker -> marker.keyDigest() != null && !copied.containsFile(marker.uri()))
            .map(marker -> marker.uri() + RECORD_SUFFIX)
            .toList());
  }

  private List<Marker> listMarkers(String versionUri) {
    TableMetadata table = MetadataFiles.readVersion(store, versionUri);
    return table == null ? List.of() : MarkerProperties.listMarkers(table);
  }

  private static boolean isRecord(String uri) {
    return JobLayout.isTransactionObject(uri) && uri.endsWith(RECORD_SUFFIX);
  }

  private static String parseJobId(String recordUri) {
    return Uris.getFileName(Uris.getParentUri(Uris.getParentUri(recordUri)))
        .replace(JobLayout.JOB_DIRECTORY_PREFIX, "");
  }

  private Stream<TransactionRecord> readRecords(List<String> uris) {
    return uris.stream()
        .filter(LaterJobs::isRecord)
        .distinct()
        .map(uri -> new TransactionDirectory(store, Uris.getParentUri(uri)))
        .flatMap(directory -> Stream.ofNullable(directory.findRecord()));
  }

  private List<String> listLaterUris(String directoryUri) {
    return new Listing()
            .addTrees(store, List.of(directoryUri), uri -> uri.endsWith("/lost+found"))
            .objects()
            .keySet()
            .stream()
            .filter(uri -> isRecord(uri) || FileKinds.isVersion(uri))
            .filter(uri -> !copiedUris.contains(uri))
            .toList();
  }

  private List<String> tryListLaterUris(String directoryUri) {
    try {
      return listLaterUris(directoryUri);
    } catch (LinealException e) {
      logFailure(e);
      return List.of();
    }
  }

  private static void logFailure(LinealException failure) {
    System.getLogger(LaterJobs.class.getName())
        .log(System.Logger.Level.WARNING, "Cannot find the later jobs: " + failure.getMessage());
  }

  private void addKey(JobHistory history, JobIdentity job) {
    String keyDigest = job.keyDigest();
    JobRecord record = keyDigest == null ? null : RecoveredJobs.findPublishedJob(store, job);
    if (keyDigest != null && record != null) {
      history.persistRecoveredJob(keyDigest, record);
    }
  }
}
