package io.lineal.backup;

import io.lineal.coordinator.common.RestoredSessions;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.coordinator.mismatch.StateCounters;
import io.lineal.coordinator.standalone.OpenCommits;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.scheduler.api.JobSubmission;
import io.lineal.scheduler.state.JobTable;
import io.lineal.storage.JsonEnvelope;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogClient;
import io.lineal.table.catalog.CatalogImage;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.location.ExportDirectory;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads a backup. */
public final class Restore {
  /** An entry of the directory {@code root}, and the URI to which it is restored. */
  record Target(String root, BackupIndex.Entry entry, String uri) {}

  /** The order of the writes, so that an interrupted restore shows no older or partial value. */
  private enum Step {
    CONTENT,
    CURRENT_VERSIONS,
    /** Older versions, the first version of a view, from which readers count, and _SUCCESS. */
    REMAINDER
  }

  private static final int OWNER_PERMISSIONS = 0700;

  private final Store store;
  private final String backupUri;
  private final BackupIndex index;

  public Restore(Store store, String backupUri) {
    this.store = store;
    this.backupUri = backupUri;
    String uri = Uris.resolveUri(backupUri, BackupIndex.FILE_NAME);
    byte[] content = store.readObject(uri);
    if (content == null) {
      throw Backup.createError("%s is missing, so this is no backup, or an incomplete one", uri);
    }
    byte[] json =
        BackupIndex.READABLE_VERSIONS.stream()
            .flatMap(version -> Stream.ofNullable(JsonEnvelope.unwrapValue(version, content)))
            .findFirst()
            .orElseThrow(() -> createDamageError(uri));
    index = StoredJson.decodeObject(uri, json, BackupIndex.class);
  }

  /** Returns the original location of each directory and of a catalog service, by its name. */
  public Map<String, String> getRoots() {
    Map<String, String> roots = new LinkedHashMap<>(index.roots());
    if (index.catalog() != null) {
      roots.put(Backup.WAREHOUSE, index.catalog().url());
    }
    return roots;
  }

  /** Checks the SHA-256 of every file below {@code roots}, and writes nothing. */
  public Backup.Summary verifyFiles(Map<String, String> roots) {
    return verifyTargets(listTargets(roots));
  }

  /** Writes each directory of {@code roots} to its location there, unless the backup is damaged. */
  public Backup.Summary restoreFiles(Map<String, String> roots) {
    roots.forEach(this::checkFree);
    List<Target> targets = new ArrayList<>(omitUnfinishedVersions(listTargets(roots)));
    Set<String> keptNames = listKeptNames(roots, targets);
    targets.addAll(
        listLostFiles(keptNames, files -> files.listUris(name -> !keptNames.contains(name))));
    Backup.Summary summary = verifyTargets(targets);
    CatalogImage catalog = roots.containsKey(Backup.WAREHOUSE) ? index.catalog() : null;
    if (catalog != null) {
      catalog.checkNamesAreFree(openCatalog(roots));
    }
    CommittedKeys committedKeys =
        roots.containsKey(Backup.STATE)
            ? new CommittedKeys(store, index, roots, listOriginalUris())
            : null;
    List<String> markerUris = listMarkerUris(roots);
    markerUris.forEach(uri -> store.putObject(uri, List.of()));
    markKeptState(roots);
    resetCatalogUpdates(roots);
    writeTargets(targets);
    if (catalog != null) {
      if (catalog.url().equals(roots.get(Backup.WAREHOUSE))) {
        catalog.revertNamespaces(openCatalog(roots));
      }
      catalog.restoreCatalog(openCatalog(roots));
      if (catalog.url().equals(roots.get(Backup.WAREHOUSE))) {
        catalog.restoreCounterMarks(openCatalog(roots));
      }
      writeTargets(
          listLostFiles(
              keptNames,
              files ->
                  files.listCatalogUris(
                      CatalogImage.loadCatalog(catalog.url(), openCatalog(roots))
                          .tablesByName()
                          .values())));
    }
    if (committedKeys != null) {
      updateRestoredState(roots, committedKeys);
    }
    markerUris.reversed().forEach(uri -> store.deleteObjects(List.of(uri)));
    return summary;
  }

  /** A directory may have the files that the restore of another part has added. */
  private void checkFree(String name, String uri) {
    if (!index.roots().containsKey(name) || Backup.isEmpty(store, uri)) {
      return;
    }
    List<String> objectUris = store.listObjects(uri).stream().map(Store.ObjectInfo::uri).toList();
    if (objectUris.isEmpty()
        || !openExternalFiles().listUris(other -> !other.equals(name)).containsAll(objectUris)) {
      throw Backup.createError("%s is not empty; stop its processes, and move it away", uri);
    }
  }

  /** Returns the names of the directories that can have tables' files, and are not restored. */
  private Set<String> listKeptNames(Map<String, String> roots, List<Target> targets) {
    Set<String> keptNames = new HashSet<>(index.roots().keySet());
    keptNames.removeAll(roots.keySet());
    keptNames.removeAll(Set.of(Backup.STATE, Backup.CHECKPOINTS));
    targets.forEach(target -> keptNames.remove(target.root()));
    return keptNames;
  }

  /** Returns those of the files that {@code lister} names which a kept directory has lost. */
  private List<Target> listLostFiles(
      Set<String> keptNames, Function<ExternalFiles, Set<String>> lister) {
    if (keptNames.isEmpty()) {
      return List.of();
    }
    Set<String> uris = lister.apply(openExternalFiles());
    List<Target> files =
        listTargets(index.roots()).stream()
            .filter(target -> keptNames.contains(target.root()) && uris.contains(target.uri()))
            .toList();
    List<Target> missingFiles =
        ObjectCopier.mapConcurrently(
                files, file -> Optional.of(file).filter(_ -> store.findObject(file.uri()) == null))
            .stream()
            .flatMap(Optional::stream)
            .toList();
    missingFiles.stream()
        .map(file -> Uris.getParentUri(file.uri()))
        .distinct()
        .forEach(VolumeGuard::checkProcessMounts);
    return missingFiles;
  }

  private ExternalFiles openExternalFiles() {
    return new ExternalFiles(store, backupUri, index, listTargets(index.roots()));
  }

  /**
   * The state is first. If it is kept, it has a marker for each part that returns to its location.
   */
  private List<String> listMarkerUris(Map<String, String> roots) {
    String stateUri = index.roots().get(Backup.STATE);
    List<String> uris = new ArrayList<>();
    roots.forEach(
        (name, uri) -> {
          if (index.roots().containsKey(name)) {
            uris.add(name.equals(Backup.STATE) ? 0 : uris.size(), RestoreMarkers.getUri(uri));
          }
          if (stateUri != null
              && !roots.containsKey(Backup.STATE)
              && uri.equals(getRoots().get(name))
              && !Backup.isEmpty(store, stateUri)) {
            uris.addFirst(RestoreMarkers.getUri(stateUri, name));
          }
        });
    return uris;
  }

  /** Declares a mismatch in a state that stays, if tables return to their original location. */
  private void markKeptState(Map<String, String> roots) {
    String stateUri = index.roots().get(Backup.STATE);
    if (stateUri == null
        || stateUri.equals(roots.get(Backup.STATE))
        || Sources.selectTableRoots(getRoots()).entrySet().stream()
            .noneMatch(roots.entrySet()::contains)
        || Backup.isEmpty(store, stateUri)) {
      return;
    }
    declareMismatch(stateUri);
    String warehouse = roots.get(Backup.WAREHOUSE);
    if (warehouse != null && warehouse.equals(getRoots().get(Backup.WAREHOUSE))) {
      new CatalogJobs(store, stateUri).deleteCatalogSteps(warehouse);
      StateCounters.recordUncountedLosses(
          store,
          new StateLayout(stateUri),
          new UncountedJobs(store, warehouse, new Sources(index.roots()), listOriginalUris())
              .listLostJobIds(stateUri, Uris.resolveUri(backupUri, Backup.STATE)));
    }
  }

  /**
   * The counters do not cover tables outside the warehouse, jobs of earlier releases, or a
   * cancellation while the warehouse was unavailable. So a partial restore is always a mismatch.
   */
  private void updateRestoredState(Map<String, String> roots, CommittedKeys committedKeys) {
    String stateUri = Objects.requireNonNull(roots.get(Backup.STATE));
    RestoredSessions.markSessions(store, new StateLayout(stateUri));
    JobTable jobs;
    try {
      jobs = OpenCommits.replayLog(store, stateUri);
    } catch (LinealException e) {
      if (e.getCode() != ErrorCode.CORRUPT_INPUT) {
        throw e;
      }
      // No coordinator starts on this log, but the restored tables are usable.
      System.getLogger(Restore.class.getName()).log(System.Logger.Level.WARNING, e.getMessage());
      return;
    }
    committedKeys.addKeys(stateUri, jobs);
    Map<String, String> tableRoots = Sources.selectTableRoots(getRoots());
    Sources copied = new Sources(index.roots());
    if (tableRoots.isEmpty()
        || !roots.entrySet().containsAll(tableRoots.entrySet())
        || jobs.getRunningJobs().stream()
            .flatMap(job -> job.getSubmission().listTransactionUris().values().stream())
            .anyMatch(uri -> !copied.containsFile(uri))) {
      declareMismatch(stateUri);
    }
  }

  private void declareMismatch(String stateUri) {
    store.putIfAbsent(StateCounters.getPartialRestoreUri(new StateLayout(stateUri)), new byte[0]);
    System.getLogger(Restore.class.getName())
        .log(
            System.Logger.Level.WARNING,
            "%s and its tables now have different times. Start the cluster, and run `lineal mismatch status`"
                .formatted(stateUri));
  }

  /** The state may be restored afterwards, so the pending jobs are those of its copy. */
  private void resetCatalogUpdates(Map<String, String> roots) {
    String warehouse = roots.get(Backup.WAREHOUSE);
    String stateUri = index.roots().get(Backup.STATE);
    if (stateUri == null
        || warehouse == null
        || !warehouse.equals(getRoots().get(Backup.WAREHOUSE))) {
      return;
    }
    CatalogJobs catalogJobs = new CatalogJobs(store, Uris.resolveUri(backupUri, Backup.STATE));
    List<JobSubmission> jobs = catalogJobs.listChangingJobs(warehouse);
    catalogJobs.deleteLaterMarkers(jobs, listOriginalUris());
    // A kept state does not repeat a job that has ended, whose delayed requests must stay fenced.
    CatalogImage catalog = index.catalog();
    if (catalog != null && (roots.containsKey(Backup.STATE) || Backup.isEmpty(store, stateUri))) {
      catalog.releaseTransitNames(
          openCatalog(roots), jobs.stream().map(JobSubmission::jobId).toList());
    }
  }

  private Set<String> listOriginalUris() {
    return listTargets(index.roots()).stream()
        .filter(target -> !target.entry().describesDirectory())
        .map(Target::uri)
        .collect(Collectors.toSet());
  }

  private CatalogClient openCatalog(Map<String, String> roots) {
    return CatalogRegistry.openCatalog(store, Objects.requireNonNull(roots.get(Backup.WAREHOUSE)));
  }

  /** An included directory inside one of {@code roots} is a part of that. */
  private List<Target> listTargets(Map<String, String> roots) {
    Map<String, String> originalUris = new HashMap<>(index.roots());
    originalUris.keySet().retainAll(roots.keySet());
    List<Target> targets = new ArrayList<>();
    for (BackupIndex.Part part : index.parts()) {
      String partUri = Objects.requireNonNull(index.roots().get(part.root()));
      String outerRoot =
          part.root().startsWith(Backup.INCLUDE_PREFIX)
              ? new Sources(originalUris).findRoot(partUri)
              : null;
      String root = roots.containsKey(part.root()) ? part.root() : outerRoot;
      if (root != null) {
        String rootUri =
            roots.get(root)
                + partUri.substring(Objects.requireNonNull(originalUris.get(root)).length());
        readEntries(part)
            .forEach(
                entry ->
                    targets.add(
                        new Target(part.root(), entry, Uris.resolveUri(rootUri, entry.path()))));
      }
    }
    return targets;
  }

  /** No job completes a transaction in a copy of a table, so a copy gets the version before it. */
  private List<Target> omitUnfinishedVersions(List<Target> targets) {
    Set<Target> omitted = new HashSet<>();
    for (Target target : targets) {
      String originalUri =
          Uris.resolveUri(
              Objects.requireNonNull(index.roots().get(target.root())), target.entry().path());
      for (BackupIndex.UnfinishedVersion version : index.unfinishedVersions()) {
        if (version.uri().equals(originalUri) && !target.uri().equals(originalUri)) {
          if (!version.isLastCommit()) {
            throw Backup.createError(
                "%s has a part of transaction %s and a later commit. Restore it to its original location, where the transaction can be resolved",
                originalUri, version.transactionId());
          }
          omitted.add(target);
        }
      }
    }
    return targets.stream().filter(target -> !omitted.contains(target)).toList();
  }

  private Backup.Summary verifyTargets(List<Target> targets) {
    List<Target> files =
        targets.stream().filter(target -> !target.entry().describesDirectory()).toList();
    var _ = ObjectCopier.mapConcurrently(files, file -> copyFile(file, null));
    return new Backup.Summary(
        files.size(), files.stream().mapToLong(file -> file.entry().size()).sum());
  }

  private void writeTargets(List<Target> targets) {
    targets.stream()
        .filter(target -> target.entry().describesDirectory())
        .forEach(this::createDirectory);
    Map<String, Long> lastVersions =
        targets.stream()
            .flatMap(target -> Stream.ofNullable(FileKinds.parseVersion(target.uri())))
            .collect(
                Collectors.toMap(
                    FileKinds.TableVersion::tableUri, FileKinds.TableVersion::number, Math::max));
    targets.stream()
        .filter(target -> !target.entry().describesDirectory())
        .collect(
            Collectors.groupingBy(
                file -> selectStep(file.uri(), lastVersions), TreeMap::new, Collectors.toList()))
        .values()
        .forEach(
            files -> {
              var _ = ObjectCopier.mapConcurrently(files, file -> copyFile(file, file.uri()));
            });
    lastVersions.keySet().forEach(uri -> CatalogRegistry.openTable(store, uri).updateVersionHint());
  }

  private static Step selectStep(String uri, Map<String, Long> lastVersions) {
    FileKinds.TableVersion version = FileKinds.parseVersion(uri);
    if (version != null) {
      return Objects.equals(lastVersions.get(version.tableUri()), version.number())
          ? Step.CURRENT_VERSIONS
          : Step.REMAINDER;
    }
    return uri.endsWith(".v1.json") || uri.endsWith("/" + ExportDirectory.SUCCESS_NAME)
        ? Step.REMAINDER
        : Step.CONTENT;
  }

  private List<BackupIndex.Entry> readEntries(BackupIndex.Part part) {
    String uri = part.getUri(backupUri);
    byte[] content = store.readObject(uri);
    if (content == null || !Digests.computeDigest(content).equals(part.sha256())) {
      throw createDamageError(uri);
    }
    List<BackupIndex.Entry> entries =
        StoredJson.decodeObject(uri, content, BackupIndex.Manifest.class).entries();
    if (entries.stream().anyMatch(entry -> ("/" + entry.path() + "/").contains("/../"))) {
      throw createDamageError(uri);
    }
    return entries;
  }

  private ObjectCopier.Content copyFile(Target file, @Nullable String targetUri) {
    BackupIndex.Entry entry = file.entry();
    String uri = BackupIndex.getCopyUri(backupUri, file.root(), entry.path());
    ObjectCopier.Content content = new ObjectCopier(store).copyObject(uri, entry.size(), targetUri);
    if (content == null || !content.sha256().equals(entry.sha256())) {
      throw createDamageError(uri);
    }
    if (targetUri != null) {
      setAttributes(targetUri, entry);
    }
    return content;
  }

  /** A directory may be an empty namespace. One without a mode was a marker in an object store. */
  private void createDirectory(Target directory) {
    if (Uris.isLocal(directory.uri())) {
      setAttributes(directory.uri(), directory.entry());
    } else if (directory.entry().mode() == null && !directory.entry().path().isEmpty()) {
      store.putObject(Uris.resolveUri(directory.uri(), ""), List.of());
    }
  }

  private static void setAttributes(String uri, BackupIndex.Entry entry) {
    if (Uris.isRemote(uri)) {
      return;
    }
    Path path = Uris.convertToPath(uri);
    try {
      if (entry.describesDirectory()) {
        Files.createDirectories(path);
      } else {
        Files.setLastModifiedTime(path, FileTime.fromMillis(entry.modifiedTimeMillis()));
      }
      if (entry.mode() != null) {
        Files.setAttribute(
            path, "unix:mode", entry.mode() | (entry.describesDirectory() ? OWNER_PERMISSIONS : 0));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LinealException createDamageError(String uri) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "The backup's file %s is missing or damaged, or a later release wrote it".formatted(uri));
  }
}
