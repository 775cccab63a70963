package io.lineal.table.maintenance;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.OutputManifest;
import io.lineal.core.table.TableCommit;
import io.lineal.core.table.TableTarget;
import io.lineal.core.table.TableUpdate;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.storage.StoreErrors;
import io.lineal.storage.Uris;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.commit.IcebergCatalog;
import io.lineal.table.conflict.Announcements;
import io.lineal.table.iceberg.OutputManifests;
import io.lineal.table.location.CircuitBreaker;
import io.lineal.table.location.ExportDirectory;
import io.lineal.table.write.ConsistencyRecord;
import io.lineal.table.write.JobSnapshots;
import io.lineal.table.write.RecordCopies;
import io.lineal.transaction.JobTransactions;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Deletes what an ended job wrote and its tables do not name. It looks only at the job's own
 * directories, and never at a file's age (F29, F34). It deletes a file only if the table, or else a
 * complete log together with the transactions, shows that no commit names it. Idempotent and
 * thread-safe.
 */
public final class JobCleaner {
  /** Which commits of a job its log can lack. */
  public enum LogState {
    /** None: the log has every commit of the plan. */
    SUCCEEDED,
    /** Those of a live copy of the log. One leader has led the job from its submit to its end. */
    UNINTERRUPTED,
    /** Any, because the log may be a restored one, or has an unfinished transaction. */
    RESUMED
  }

  /**
   * An ended job.
   *
   * @param commits those that its log has
   * @param transactionUris empty for a job of a release up to 0.3.0
   * @param hasNoOtherLeader whether no process that has led the job can merely be paused
   */
  public record Job(
      String id,
      List<TableTarget> targets,
      List<TableCommit> commits,
      List<String> transactionUris,
      LogState logState,
      boolean hasNoOtherLeader) {}

  private final Store store;
  private final CircuitBreaker breaker;

  public JobCleaner(Store store) {
    this(store, System::nanoTime);
  }

  JobCleaner(Store store, LongSupplier nanoClock) {
    this.store = store;
    this.breaker = new CircuitBreaker(nanoClock);
  }

  /**
   * Cleans the job's directories in its tables, and returns the number of deleted objects. The end
   * of the job must be durable.
   */
  public int cleanTables(Job job) {
    JobTransactions transactions =
        new JobTransactions(
            store,
            job.logState() == LogState.SUCCEEDED ? List.of() : job.transactionUris(),
            job.commits(),
            job.logState() != LogState.RESUMED);
    // Tables can share a data directory, and a script can write one table several times.
    Collection<List<TableTarget>> groups =
        job.targets().stream().collect(Collectors.groupingBy(TableTarget::dataLocation)).values();
    int deletedCount = cleanGroups(groups, group -> deleteUnusedFiles(job, transactions, group));
    if (job.logState() != LogState.SUCCEEDED) {
      job.transactionUris()
          .forEach(
              uri -> OptionalAccess.tryRun(() -> Announcements.removeAbortedReads(store, uri)));
    }
    transactions.deleteAbortedTransactions(job.hasNoOtherLeader());
    return deletedCount + cleanGroups(groups, group -> cleanDirectories(job, transactions, group));
  }

  private int cleanGroups(
      Collection<List<TableTarget>> groups, ToIntFunction<List<TableTarget>> step) {
    return runSteps(
        groups.stream()
            .<IntSupplier>map(
                group -> () -> breaker.runStep(listLocations(group), () -> step.applyAsInt(group)))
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

  private static List<String> listDirectoryUris(Job job, List<TableTarget> targets) {
    return targets.stream()
        .flatMap(
            target ->
                Stream.of(
                    JobLayout.getDataDirectory(target, job.id()),
                    JobLayout.getMetadataDirectory(target, job.id())))
        .distinct()
        .toList();
  }

  private int deleteUnusedFiles(Job job, JobTransactions transactions, List<TableTarget> targets) {
    // Listed before the tables are loaded, so a file that a restore adds meanwhile is not judged.
    Set<String> candidateUris = new HashSet<>();
    listDirectoryUris(job, targets).forEach(uri -> candidateUris.addAll(listUris(uri)));
    boolean hasOtherAttempt = false;
    for (TableTarget target : targets) {
      hasOtherAttempt |=
          CatalogRegistry.openTable(store, target)
              .openCreation(store, target, job.id(), null)
              .cleanAttempts(candidateUris);
    }
    List<String> creationUris =
        candidateUris.stream().filter(PendingCreations::isMarkerUri).toList();
    candidateUris.removeIf(JobLayout::isTransactionObject);
    List<String> deletedUris = new ArrayList<>();
    if (!candidateUris.isEmpty() || !creationUris.isEmpty()) {
      transactions.closeTransactions();
      transactions.adoptPublishedUpdates(new IcebergCatalog(store));
    }
    if (targets.stream()
        .allMatch(
            target ->
                transactions.listCommits(target).isEmpty()
                    && transactions.listUndecidedUpdates(target).isEmpty())) {
      deletedUris.addAll(creationUris);
    }
    targets.forEach(target -> removeNamedUris(candidateUris, job, transactions, target));
    listSharingTargets(job, targets, candidateUris).stream()
        .filter(target -> !targets.contains(target))
        .forEach(target -> removeNamedUris(candidateUris, job, transactions, target));
    if (hasOtherAttempt) {
      // That request names its own manifest list, and the data files of the applied one.
      candidateUris.removeIf(uri -> !uri.endsWith(".parquet"));
    }
    deletedUris.addAll(candidateUris);
    store.deleteObjects(deletedUris);
    return deletedUris.size();
  }

  private int cleanDirectories(Job job, JobTransactions transactions, List<TableTarget> targets) {
    targets.stream()
        .filter(
            target ->
                target.existedAtSubmit()
                    || job.transactionUris().size() > 1
                    || ExportDirectory.isExport(store, target))
        .forEach(
            target ->
                Announcements.removeWrites(
                    store, job.id(), target, transactions.listCommits(target)));
    listDirectoryUris(job, targets).forEach(store::deleteEmptyDirectories);
    return targets.stream()
            .filter(target -> target.catalogUrl() == null)
            .map(TableTarget::location)
            .distinct()
            .mapToInt(
                location ->
                    deleteWriteProbes(location)
                        + CatalogRegistry.openTable(store, location).cleanMetadata(job.id()))
            .sum()
        + WriteProbeCleaner.deleteProbes(store, targets);
  }

  /** Removes the candidates that the table names or may name. Most passes need not load it. */
  private void removeNamedUris(
      Set<String> candidateUris, Job job, JobTransactions transactions, TableTarget target) {
    if (candidateUris.isEmpty()) {
      return;
    }
    List<TableCommit> commits = transactions.listCommits(target);
    // The snapshots that operations add, such as a cherry-pick, have no record.
    boolean hasOperations =
        job.targets().stream()
            .anyMatch(
                other -> other.hasOperations() && other.getAddress().equals(target.getAddress()));
    boolean hasAllRecords = !hasOperations || commits.isEmpty();
    for (TableCommit commit : commits) {
      hasAllRecords &=
          !commit.addsSnapshot() || removeRecordedUris(candidateUris, job, target, commit);
    }
    transactions
        .listUndecidedUpdates(target)
        .forEach(update -> removeStagedUris(candidateUris, update));
    if (job.transactionUris().isEmpty()
        && job.logState() != LogState.SUCCEEDED
        && candidateUris.stream()
            .anyMatch(uri -> ConsistencyRecord.isRecordUri(uri) || uri.endsWith(".avro"))) {
      // An earlier release has prepared a commit, and has not recorded its outcome.
      candidateUris.clear();
    }
    if (candidateUris.isEmpty()) {
      return;
    }
    TableMetadata table;
    try {
      table = CatalogRegistry.openTable(store, target).loadMetadata();
    } catch (LinealException e) {
      // The token has expired, but a transaction that has not committed is in no table.
      if (e.getCode() == ErrorCode.ACCESS_DENIED
          && target.catalogUrl() != null
          && job.logState() == LogState.UNINTERRUPTED
          && commits.isEmpty()) {
        return;
      }
      throw e;
    }
    JobSnapshots snapshots =
        table == null ? null : new JobSnapshots(store, job.id(), target, table);
    boolean isSameTable =
        snapshots == null
            ? !target.existedAtSubmit() && commits.isEmpty()
            : commits.isEmpty()
                ? snapshots.followsSubmit()
                : commits.stream().allMatch(snapshots::followsCommit);
    if (!isSameTable && !(hasAllRecords && job.logState() != LogState.RESUMED)) {
      // The table was dropped, moved, replaced or restored.
      candidateUris.clear();
    } else if (snapshots != null && isSameTable) {
      removeReachableUris(
          candidateUris,
          JobLayout.getMetadataDirectory(target, job.id()),
          snapshots,
          hasOperations);
    }
  }

  /** Any of the job's metadata files can belong to the request that has applied, or will. */
  private void removeStagedUris(Set<String> candidateUris, TableUpdate update) {
    candidateUris.removeIf(uri -> !uri.endsWith(".parquet"));
    if (update instanceof TableUpdate.DataChange change
        && !removeListedUris(candidateUris, change.files().manifests())) {
      candidateUris.clear();
    }
  }

  /**
   * Returns the targets in whose directories one of {@code uris} is. REST tables can share a
   * location, and links and mounts give a directory several paths with the same file names.
   */
  private List<TableTarget> listSharingTargets(Job job, List<TableTarget> group, Set<String> uris) {
    return job.targets().stream()
        .filter(
            target ->
                group.contains(target)
                    || Stream.of(
                            JobLayout.getDataDirectory(target, job.id()),
                            JobLayout.getMetadataDirectory(target, job.id()))
                        .flatMap(uri -> Stream.of(uri, RecordCopies.getCopyDirectory(uri)))
                        .anyMatch(
                            directoryUri ->
                                uris.stream().anyMatch(uri -> hasFile(directoryUri, uri))))
        .toList();
  }

  private static boolean hasFile(String directoryUri, String uri) {
    return uri.startsWith(directoryUri + "/")
        || (Uris.isLocal(uri)
            && Uris.isLocal(directoryUri)
            && Files.exists(Uris.convertToPath(directoryUri).resolve(Uris.getFileName(uri))));
  }

  /** Returns false if the record does not exist: expiry deletes it, and a drop of the table. */
  private boolean removeRecordedUris(
      Set<String> candidateUris, Job job, TableTarget target, TableCommit commit) {
    for (String uri :
        Stream.concat(
                Stream.of(commit.recordUri()),
                RecordCopies.streamCopyUris(target, job.id(), commit.recordUri()))
            .toList()) {
      byte[] content = store.readObject(uri);
      if (content != null) {
        return removeRecordedUris(candidateUris, uri, ConsistencyRecord.decodeRecord(uri, content));
      }
    }
    return false;
  }

  /** Returns false if the record's data files are unknown, because a manifest is missing. */
  private boolean removeRecordedUris(
      Set<String> candidateUris, String recordUri, ConsistencyRecord record) {
    Set<String> names =
        record.listUris().stream()
            .map(Uris::getFileName)
            .collect(Collectors.toCollection(HashSet::new));
    names.add(Uris.getFileName(recordUri));
    candidateUris.removeIf(uri -> names.contains(Uris.getFileName(uri)));
    ConsistencyRecord.Output output = record.output();
    if (output == null || removeListedUris(candidateUris, output.manifests())) {
      return true;
    }
    if (output.nameHashes() == null) {
      return false;
    }
    candidateUris.removeIf(output::mayContain);
    return true;
  }

  /** Returns false if a manifest has expired, or has moved with its table. */
  private boolean removeListedUris(Set<String> candidateUris, List<OutputManifest> manifests) {
    try {
      Set<String> names =
          OutputManifests.mapFiles(store, manifests, file -> Uris.getFileName(file.location()))
              .collect(Collectors.toSet());
      candidateUris.removeIf(uri -> names.contains(Uris.getFileName(uri)));
      return true;
    } catch (ObjectChangedException _) {
      return false;
    }
  }

  private static void removeReachableUris(
      Set<String> candidateUris,
      String metadataDirectory,
      JobSnapshots snapshots,
      boolean hasOperations) {
    // A lost race leaves only manifests, which another snapshot can only inherit from the job's.
    List<Snapshot> examined =
        hasOperations
                || snapshots.hasExpiredSnapshot()
                || candidateUris.stream()
                    .anyMatch(
                        uri -> uri.endsWith(".parquet") || !uri.startsWith(metadataDirectory + "/"))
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

  /** A coordinator that is killed during a probe leaves it, or its temporary file. */
  private int deleteWriteProbes(String location) {
    List<String> uris =
        store.listDirectory(location).objects().stream()
            .map(Store.ObjectInfo::uri)
            .filter(
                uri ->
                    Uris.getFileName(uri).startsWith(JobLayout.WRITE_PROBE_PREFIX)
                        || AtomicFiles.isTemporaryFile(uri))
            .toList();
    if (!uris.isEmpty()) {
      store.deleteObjects(uris);
    }
    return uris.size();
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
