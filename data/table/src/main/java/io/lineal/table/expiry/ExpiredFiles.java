package io.lineal.table.expiry;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.ExpiryIntents;
import io.lineal.table.iceberg.Manifests;
import io.lineal.table.write.RecordCopies;
import java.util.ArrayList;
import java.util.Collection;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.iceberg.FileContent;
import org.apache.iceberg.ManifestFile;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;

/**
 * Deletes the files that only expired snapshots name. A running job's files are in no snapshot.
 *
 * <p>The heap holds the manifests' names, but of data and delete files only hashes. If those exceed
 * the budget, the manifests are read in several passes, each for one range of the hashes.
 */
public final class ExpiredFiles {
  /** The hashes of one pass take at most a sixteenth of the heap. */
  private static final long MAX_PASS_FILE_COUNT = Runtime.getRuntime().maxMemory() / 16 / 32;

  private static final int DELETION_BATCH_SIZE = 10_000;

  private final Store store;
  private final TableMetadata table;
  private final Manifests manifests;
  private final Runnable progressListener;
  private final Map<FileContent, Integer> countsByContent = new EnumMap<>(FileContent.class);
  private final Set<String> retainedDirectoryUris = new HashSet<>();
  private final Set<String> emptiedDirectoryUris = new HashSet<>();
  private int totalCount;

  private ExpiredFiles(Store store, TableMetadata table, Runnable progressListener) {
    this.store = store;
    this.table = table;
    this.manifests = new Manifests(store, table);
    this.progressListener = progressListener;
  }

  /**
   * Completes the {@link ExpiryIntents}. {@code table} must be loaded after the commit, which a
   * REST catalog may have applied to a newer version.
   */
  static DeletedFiles deleteFiles(
      Store store,
      TableMetadata table,
      Map<String, ExpiryIntents.Removal> intents,
      Runnable progressListener) {
    return deleteFiles(store, table, intents, progressListener, MAX_PASS_FILE_COUNT);
  }

  /** {@code maxPassFileCount} is the number of manifest entries whose hashes fit the budget. */
  public static DeletedFiles deleteFiles(
      Store store,
      TableMetadata table,
      Map<String, ExpiryIntents.Removal> intents,
      Runnable progressListener,
      long maxPassFileCount) {
    Map<Long, Snapshot> expired = new HashMap<>();
    intents.values().stream()
        .flatMap(removal -> removal.snapshots().stream())
        .filter(snapshot -> table.snapshot(snapshot.snapshotId()) == null)
        .forEach(snapshot -> expired.put(snapshot.snapshotId(), snapshot));
    if (expired.isEmpty()) {
      return DeletedFiles.NONE;
    }
    DeletedFiles counts =
        new ExpiredFiles(store, table, progressListener)
            .deleteSnapshots(
                expired.values(), findExpiredStatistics(table, intents.values()), maxPassFileCount);
    store.deleteObjects(
        intents.entrySet().stream()
            .filter(
                intent ->
                    intent.getValue().snapshots().stream()
                        .map(Snapshot::snapshotId)
                        .allMatch(expired::containsKey))
            .map(Map.Entry::getKey)
            .toList());
    return counts;
  }

  private static List<String> findExpiredStatistics(
      TableMetadata table, Collection<ExpiryIntents.Removal> removals) {
    Set<String> retainedNames =
        ExpiryIntents.listStatisticsUris(table, table.snapshots()).stream()
            .map(Uris::getFileName)
            .collect(Collectors.toSet());
    return removals.stream()
        .flatMap(removal -> removal.statisticsUris().stream())
        .filter(uri -> uri.startsWith(Uris.normalizeUri(table.location()) + "/"))
        .filter(uri -> !retainedNames.contains(Uris.getFileName(uri)))
        .distinct()
        .toList();
  }

  /** Each file is found only through files that are deleted after it, so this can be resumed. */
  private DeletedFiles deleteSnapshots(
      Collection<Snapshot> expired, List<String> statisticsUris, long maxPassFileCount) {
    List<ManifestFile> retainedManifests =
        manifests.collectManifests(table.snapshots(), _ -> true, false);
    List<String> retainedUris =
        Stream.concat(streamUris(retainedManifests), streamListUris(table.snapshots())).toList();
    Set<String> retainedNames =
        retainedUris.stream().map(ExpiredFiles::getShortName).collect(Collectors.toSet());
    Predicate<String> isExpired = uri -> !retainedNames.contains(getShortName(uri));
    List<ManifestFile> expiredManifests =
        manifests.collectManifests(
            expired, manifest -> isExpired.test(Uris.normalizeUri(manifest.path())), true);
    List<String> manifestUris = streamUris(expiredManifests).distinct().toList();
    List<String> listUris = streamListUris(expired).filter(isExpired).distinct().toList();

    Set<String> sampleUris = new HashSet<>(manifestUris);
    sampleUris.addAll(listUris);
    sampleUris.addAll(sampleJobDirectories(expiredManifests));
    ExpiredRecords records = new ExpiredRecords(store, table, sampleUris);
    retainedUris.forEach(uri -> retainFile(records, uri));
    long fileCount = countFiles(retainedManifests) + countFiles(expiredManifests);
    long passCount = Math.max(1, Math.ceilDiv(fileCount, maxPassFileCount));
    for (long index = 0; index < passCount; index++) {
      long passIndex = index;
      deleteContentFiles(
          records,
          retainedManifests,
          expiredManifests,
          hash -> (hash >>> Integer.SIZE) % passCount == passIndex);
    }

    List<String> ownManifestUris = selectOwnUris(records, manifestUris);
    List<String> ownListUris = selectOwnUris(records, listUris);
    deleteBatch(statisticsUris);
    records.listExpiredUris().forEach(this::deleteBatch);
    deleteBatch(ownManifestUris);
    deleteBatch(ownListUris);
    emptiedDirectoryUris.forEach(store::deleteEmptyDirectories);
    return new DeletedFiles(
        countsByContent.getOrDefault(FileContent.DATA, 0),
        countsByContent.getOrDefault(FileContent.POSITION_DELETES, 0),
        countsByContent.getOrDefault(FileContent.EQUALITY_DELETES, 0),
        ownManifestUris.size(),
        ownListUris.size(),
        statisticsUris.size(),
        totalCount);
  }

  /** Returns one file of each job directory that the manifests name. */
  private Collection<String> sampleJobDirectories(List<ManifestFile> expiredManifests) {
    Map<String, String> urisByDirectory = new HashMap<>();
    manifests.visitFiles(
        expiredManifests,
        true,
        progressListener,
        (uri, _) -> {
          if (JobRecords.isJobFile(uri)) {
            urisByDirectory.putIfAbsent(JobRecords.getDirectoryUri(uri), uri);
          }
        });
    return urisByDirectory.values();
  }

  private void deleteContentFiles(
      ExpiredRecords records,
      List<ManifestFile> retainedManifests,
      List<ManifestFile> expiredManifests,
      LongPredicate isInPass) {
    NameHashes seen = new NameHashes();
    manifests.visitFiles(
        retainedManifests,
        false,
        progressListener,
        (uri, _) -> {
          retainFile(records, uri);
          long hash = NameHashes.hashName(getShortName(uri));
          if (isInPass.test(hash)) {
            var _ = seen.addHash(hash);
          }
        });
    List<String> batch = new ArrayList<>();
    manifests.visitFiles(
        expiredManifests,
        true,
        progressListener,
        (uri, content) -> {
          long hash = NameHashes.hashName(getShortName(uri));
          // Expired files with one short name can differ, so each is added by its whole URI.
          String ownUri =
              isInPass.test(hash) && !seen.hasHash(hash) && seen.addHash(NameHashes.hashName(uri))
                  ? records.addExpiredFile(uri)
                  : null;
          if (ownUri != null) {
            countsByContent.merge(content, 1, Integer::sum);
            batch.add(ownUri);
          }
          if (batch.size() == DELETION_BATCH_SIZE) {
            deleteBatch(List.copyOf(batch));
            batch.clear();
          }
        });
    deleteBatch(batch);
  }

  /** A deletion below an empty mount point succeeds, after which nothing would name the file. */
  private void retainFile(ExpiredRecords records, String uri) {
    records.addRetainedFile(uri);
    String directoryUri = JobRecords.getDirectoryUri(uri);
    if (Uris.isLocal(uri)
        && retainedDirectoryUris.add(directoryUri)
        && VolumeGuard.resemblesMountPoint(directoryUri)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "No expired file was deleted, because the table's directory %s is empty or missing. Mount it and repeat the command; if its files are lost, create any file there"
              .formatted(directoryUri));
    }
  }

  private void deleteBatch(List<String> uris) {
    store.deleteObjects(uris);
    totalCount += uris.size();
    uris.stream()
        .map(uri -> RecordCopies.isCopyUri(uri) ? JobRecords.getDirectoryUri(uri) : uri)
        .filter(JobRecords::isJobFile)
        .map(JobRecords::getDirectoryUri)
        .forEach(emptiedDirectoryUris::add);
    progressListener.run();
  }

  private static List<String> selectOwnUris(ExpiredRecords records, List<String> expiredUris) {
    return expiredUris.stream()
        .flatMap(uri -> Stream.ofNullable(records.addExpiredFile(uri)))
        .toList();
  }

  /** Format version 1 may omit the counts. An entry takes at least about 10 compressed bytes. */
  private static long countFiles(List<ManifestFile> manifests) {
    return manifests.stream()
        .mapToLong(
            manifest ->
                manifest.addedFilesCount() == null || manifest.existingFilesCount() == null
                    ? manifest.length() / 10
                    : manifest.addedFilesCount() + manifest.existingFilesCount())
        .sum();
  }

  private static Stream<String> streamUris(List<ManifestFile> manifests) {
    return manifests.stream().map(manifest -> Uris.normalizeUri(manifest.path()));
  }

  private static Stream<String> streamListUris(Collection<Snapshot> snapshots) {
    return snapshots.stream()
        .map(Snapshot::manifestListLocation)
        .filter(Objects::nonNull)
        .map(Uris::normalizeUri);
  }

  /** Files are compared by this, so that another spelling of a directory is safe (F34). */
  static String getShortName(String uri) {
    return Uris.getFileName(JobRecords.getDirectoryUri(uri)) + "/" + Uris.getFileName(uri);
  }
}
