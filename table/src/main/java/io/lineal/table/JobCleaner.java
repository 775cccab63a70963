package io.lineal.table;

import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.commit.ConsistencyRecord;
import io.lineal.table.iceberg.DirectoryCatalog;
import io.lineal.table.iceberg.MetadataCatalog;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.jspecify.annotations.Nullable;

/**
 * Deletes what an ended job wrote and its tables do not name. It looks only at the job's own
 * directories, and never at a file's age (F29, F34). The job's log can make it keep a file, but
 * only the table itself can make it delete one. Idempotent and thread-safe.
 */
public final class JobCleaner {
  private final Store store;
  private final CircuitBreaker breaker;

  public JobCleaner(Store store) {
    this(store, System::nanoTime);
  }

  JobCleaner(Store store, LongSupplier nanoClock) {
    this.store = store;
    this.breaker = new CircuitBreaker(nanoClock);
  }

  /** Cleans the tables of a job whose intents are all resolved. */
  public int cleanTables(String jobId, List<TableTarget> targets, List<TableCommit> commits) {
    return cleanTables(jobId, targets, commits, null);
  }

  /**
   * Cleans the job's directories in its tables, and returns the number of deleted objects. The end
   * of the job must be durable.
   *
   * @param commits every committed intent of the job
   * @param undecidedCommit the intent that may have applied or still can
   */
  public int cleanTables(
      String jobId,
      List<TableTarget> targets,
      List<TableCommit> commits,
      @Nullable TableCommit undecidedCommit) {
    // Tables can share a data directory, and a script can write one table several times.
    Collection<List<TableTarget>> groups =
        targets.stream().collect(Collectors.groupingBy(TableTarget::dataLocation)).values();
    return runSteps(
        groups.stream()
            .<IntSupplier>map(
                group ->
                    () ->
                        breaker.runStep(
                            listLocations(group),
                            () -> cleanDirectories(jobId, group, commits, undecidedCommit)))
            .toList());
  }

  /** Deletes a checkpoint or result directory, and returns the number of deleted objects. */
  public int deleteDirectory(String directoryUri) {
    return breaker.runStep(
        List.of(directoryUri),
        () -> {
          List<String> uris = listUris(directoryUri);
          store.deleteObjects(uris);
          store.deleteEmptyDirectories(directoryUri);
          return uris.size();
        });
  }

  /**
   * Runs every step, even if some fail, and returns the sum of their results or throws the first
   * failure. One unreachable location must not hold up the cleanup of the others.
   */
  public static int runSteps(List<IntSupplier> steps) {
    int sum = 0;
    List<RuntimeException> failures = new ArrayList<>();
    for (IntSupplier step : steps) {
      try {
        sum += step.getAsInt();
      } catch (RuntimeException e) {
        failures.add(e);
      }
    }
    if (!failures.isEmpty()) {
      throw failures.getFirst();
    }
    return sum;
  }

  private static List<String> listLocations(List<TableTarget> targets) {
    return targets.stream()
        .flatMap(target -> Stream.of(target.dataLocation(), target.location(), target.catalogUrl()))
        .filter(Objects::nonNull)
        .toList();
  }

  private int cleanDirectories(
      String jobId,
      List<TableTarget> targets,
      List<TableCommit> commits,
      @Nullable TableCommit undecidedCommit) {
    List<String> directoryUris =
        targets.stream()
            .flatMap(
                target ->
                    Stream.of(
                        JobLayout.getDataDirectory(target, jobId),
                        JobLayout.getMetadataDirectory(target, jobId)))
            .distinct()
            .toList();
    // Listed before the tables are loaded, so a file that a restore adds meanwhile is not judged.
    Set<String> candidateUris = new HashSet<>();
    directoryUris.forEach(directoryUri -> candidateUris.addAll(listUris(directoryUri)));
    String probeUri = JobLayout.getMountProbeUri(targets.getFirst(), jobId);
    List<String> uris = new ArrayList<>();
    if (candidateUris.remove(probeUri)) {
      uris.add(probeUri);
    }
    for (TableTarget target : targets) {
      removeNamedUris(
          candidateUris,
          jobId,
          target,
          commits.stream().filter(commit -> commit.isTo(target)).toList(),
          undecidedCommit != null && undecidedCommit.isTo(target) ? undecidedCommit : null);
    }
    uris.addAll(candidateUris);
    store.deleteObjects(uris);
    directoryUris.forEach(store::deleteEmptyDirectories);
    return uris.size()
        + targets.stream()
            .filter(target -> target.catalogUrl() == null)
            .map(TableTarget::location)
            .distinct()
            .mapToInt(this::cleanSharedMetadata)
            .sum();
  }

  /** Removes the candidates that the table names or may name. Most passes need not load it. */
  private void removeNamedUris(
      Set<String> candidateUris,
      String jobId,
      TableTarget target,
      List<TableCommit> commits,
      @Nullable TableCommit undecidedCommit) {
    commits.forEach(commit -> removeRecordedUris(candidateUris, commit));
    if (candidateUris.isEmpty()) {
      return;
    }
    TableMetadata table = MetadataCatalog.openForTarget(store, target).loadMetadata();
    JobSnapshots snapshots = table == null ? null : new JobSnapshots(store, jobId, target, table);
    boolean isSameTable =
        snapshots == null
            ? !target.existedAtSubmit() && commits.isEmpty()
            : commits.isEmpty()
                ? snapshots.followsSubmit()
                : commits.stream().allMatch(snapshots::followsCommit);
    // Once its sequence number is taken, an undecided commit is in the table or never will be.
    boolean isCommitOpen =
        undecidedCommit != null && (snapshots == null || !snapshots.followsCommit(undecidedCommit));
    if (!isSameTable
        || (isCommitOpen && !removeRecordedUris(candidateUris, undecidedCommit))
        || RenamedTables.streamVersions(store, jobId, target, table)
            .anyMatch(other -> !other.listOwnSnapshots().isEmpty() || other.hasExpiredSnapshot())) {
      // The table was dropped, moved, replaced or restored, or is not mounted.
      candidateUris.clear();
    } else if (snapshots != null) {
      removeReachableUris(candidateUris, JobLayout.getDataDirectory(target, jobId), snapshots);
    }
  }

  /** Returns false if the record does not exist: expiry and orphan file removal delete it. */
  private boolean removeRecordedUris(Set<String> candidateUris, @Nullable TableCommit commit) {
    byte[] content = commit == null ? null : store.readObject(commit.recordUri());
    if (commit == null || content == null) {
      return false;
    }
    Set<String> names =
        ConsistencyRecord.decodeRecord(commit.recordUri(), content).listUris().stream()
            .map(Uris::getFileName)
            .collect(Collectors.toCollection(HashSet::new));
    names.add(Uris.getFileName(commit.recordUri()));
    candidateUris.removeIf(uri -> names.contains(Uris.getFileName(uri)));
    return true;
  }

  private static void removeReachableUris(
      Set<String> candidateUris, String dataDirectory, JobSnapshots snapshots) {
    // A lost race leaves only manifests, which another snapshot can only inherit from the job's.
    List<Snapshot> examined =
        snapshots.hasExpiredSnapshot()
                || candidateUris.stream().anyMatch(uri -> uri.startsWith(dataDirectory + "/"))
            ? snapshots.listLaterSnapshots()
            : snapshots.listOwnSnapshots();
    Set<String> names = new HashSet<>(snapshots.collectReachableNames(examined));
    for (Snapshot snapshot : snapshots.listOwnSnapshots()) {
      names.add(
          Uris.getFileName(snapshot.summary().getOrDefault(ConsistencyRecord.URI_PROPERTY, "")));
    }
    boolean hasLiveFile = candidateUris.removeIf(uri -> names.contains(Uris.getFileName(uri)));
    if (hasLiveFile && snapshots.hasExpiredSnapshot()) {
      // `verify` needs the record of a live file, also after its snapshot has expired.
      candidateUris.removeIf(ConsistencyRecord::isRecordUri);
    }
  }

  /** Repairs what a kill during a publication leaves: a temporary file or a stale hint. */
  private int cleanSharedMetadata(String location) {
    DirectoryCatalog catalog = new DirectoryCatalog(store, location);
    catalog.updateVersionHint();
    Store.DirectoryListing listing = store.listDirectory(catalog.getMetadataDirectory());
    List<String> temporaryUris =
        listing.objects().stream()
            .map(Store.ObjectInfo::uri)
            .filter(AtomicFiles::isTemporaryFile)
            .toList();
    store.deleteObjects(temporaryUris);
    if (listing.objects().size() == temporaryUris.size()) {
      // The job would have created the table.
      store.deleteEmptyDirectories(location);
    }
    return temporaryUris.size();
  }

  private List<String> listUris(String directoryUri) {
    try {
      return store.listObjects(directoryUri).stream().map(Store.ObjectInfo::uri).toList();
    } catch (LinealException e) {
      if (!StoreErrors.isMissingBucket(e)) {
        throw e;
      }
      return List.of();
    }
  }
}
