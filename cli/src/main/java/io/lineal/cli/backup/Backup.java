package io.lineal.cli.backup;

import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * Copies a cluster's state and tables while jobs run. Whatever names files is copied before them:
 * the job log, the other state, the tables' versions, and then their files. See journal/backup.md.
 */
public final class Backup {
  public record Summary(long fileCount, long byteCount) {}

  public static final String STATE = "state";
  public static final String WAREHOUSE = "warehouse";
  public static final String CHECKPOINTS = "checkpoint-directory";

  private static final int MAX_MANIFEST_ENTRY_COUNT = 20_000;
  private static final int MAX_LOG_COPY_COUNT = 50;

  /** The resolution of an object store's modification times. */
  private static final Duration TIME_RESOLUTION = Duration.ofSeconds(1);

  private static final Pattern VERSION = Pattern.compile(".*\\.metadata\\.json(\\.gz)?");

  /** A checksum or a hint could belong to a version that the backup omits. */
  private static final Pattern VERSION_COMPANION =
      Pattern.compile(".*\\.metadata\\.json\\.crc|\\.?version-hint\\.text(\\.crc)?");

  private static final Pattern JOB_DIRECTORY =
      Pattern.compile(JobLayout.JOB_DIRECTORY_PREFIX + JobLayout.GENERATED_JOB_ID);

  private final Store store;
  private final Map<String, String> roots;
  private final BackupWriter writer;

  /** The directories that a traversal of their parent does not enter. */
  private final Set<String> skippedUris = new HashSet<>();

  private Backup(Store store, Map<String, String> roots, String backupUri) {
    this.store = store;
    this.roots = roots;
    this.writer = new BackupWriter(store, backupUri, roots);
    skippedUris.addAll(roots.values());
  }

  /**
   * Writes a backup to the empty directory {@code backupUri}.
   *
   * @param roots directories by name. Those not named by a constant of this class are copied whole
   */
  public static Summary createBackup(Store store, Map<String, String> roots, String backupUri) {
    roots.forEach(
        (name, uri) -> {
          if ((backupUri + "/").startsWith(uri + "/")) {
            throw createError(
                "The backup %s is inside %s; choose another --output", backupUri, uri);
          }
          if (!name.equals(CHECKPOINTS) && isEmpty(store, uri)) {
            throw createError("%s is empty or missing; check its path and its mount", uri);
          }
        });
    if (!isEmpty(store, backupUri)) {
      throw createError("%s is not empty; give each backup a new --output", backupUri);
    }
    store.restrictToOwner(backupUri);
    return new Backup(store, roots, backupUri).copyRoots();
  }

  static boolean isEmpty(Store store, String uri) {
    Store.DirectoryListing listing = store.listDirectory(uri);
    // A new file system has lost+found.
    return listing.objects().isEmpty()
        && listing.directoryUris().stream().allMatch(child -> child.endsWith("/lost+found"));
  }

  static LinealException createError(String format, Object... arguments) {
    return new LinealException(ErrorCode.INVALID_ARGUMENT, format.formatted(arguments));
  }

  private Summary copyRoots() {
    String stateUri = roots.get(STATE);
    if (stateUri != null) {
      StateLayout layout = new StateLayout(stateUri);
      copyLog(layout.getLogDirectory());
      skippedUris.addAll(List.of(layout.getLogDirectory(), layout.getPresenceDirectory()));
      // A key is written before its job's history, and must not be copied without it.
      copyDirectory(STATE, layout.getSubmissionKeyDirectory());
      layout.listDirectories().forEach(uri -> copyDirectory(STATE, uri));
      copyJobData(STATE, stateUri);
    }
    if (roots.containsKey(CHECKPOINTS)) {
      copyJobData(CHECKPOINTS, roots.get(CHECKPOINTS));
    }
    String warehouseUri = roots.get(WAREHOUSE);
    if (warehouseUri != null) {
      copyDirectory(WAREHOUSE, Uris.resolveUri(warehouseUri, "_lineal"));
      copyVersions(warehouseUri);
      copyTree(WAREHOUSE, warehouseUri, name -> !isVersion(name) && !isVersionCompanion(name));
    }
    roots.forEach(
        (name, uri) -> {
          if (!uri.equals(warehouseUri)) {
            copyTree(name, uri, _ -> true);
          }
        });
    return writer.finishBackup();
  }

  /** Checkpoints are recomputed. Results and split manifests are not. */
  private void copyJobData(String root, String rootUri) {
    for (String uri : JobLayout.listJobDataRoots(rootUri)) {
      if (uri.endsWith("/checkpoints")) {
        skippedUris.add(uri);
      }
      copyDirectory(root, uri);
    }
  }

  /** A copy is valid if the log has only grown meanwhile, and its listing had missed no entry. */
  private void copyLog(String logUri) {
    String entriesUri = Uris.resolveUri(logUri, "entries/");
    for (int copyCount = 0; copyCount < MAX_LOG_COPY_COUNT; copyCount++) {
      List<Store.ObjectInfo> before = listLog(logUri);
      String lastUri =
          before.stream()
              .map(Store.ObjectInfo::uri)
              .filter(uri -> uri.startsWith(entriesUri))
              .reduce((_, last) -> last)
              .orElseThrow(() -> createError("%s has no job log; check --state", logUri));
      List<BackupIndex.Entry> entries = writer.copyObjects(STATE, before);
      List<Store.ObjectInfo> after = new ArrayList<>(listLog(logUri));
      after.removeIf(
          object -> object.uri().startsWith(entriesUri) && object.uri().compareTo(lastUri) > 0);
      if (entries.size() == before.size() && after.equals(before)) {
        writer.addManifest(STATE, writer.describeDirectory(STATE, logUri).stream().toList(), false);
        writer.addManifest(STATE, entries, true);
        return;
      }
      writer.discardCopies(STATE, entries);
    }
    throw new LinealException(
        ErrorCode.STORE_UNAVAILABLE,
        "%s was truncated during each of %d copies; repeat the backup when fewer jobs run"
            .formatted(logUri, MAX_LOG_COPY_COUNT));
  }

  private List<Store.ObjectInfo> listLog(String logUri) {
    return store.listObjects(logUri).stream()
        .filter(object -> !Uris.getFileName(object.uri()).startsWith("."))
        .toList();
  }

  /**
   * A traversal visits the tables at different times. The second one omits what is newer than all
   * that the first has seen, so no commit is copied without the earlier commits to other tables.
   */
  private void copyVersions(String warehouseUri) {
    long maxTimeMillis =
        listVersions(warehouseUri).stream()
            .mapToLong(Store.ObjectInfo::modifiedTimeMillis)
            .max()
            .orElseThrow(
                () ->
                    createError(
                        "The warehouse %s has no Iceberg table; check its mount, or copy it with --include",
                        warehouseUri));
    Uninterruptibles.sleepUninterruptibly(TIME_RESOLUTION);
    List<Store.ObjectInfo> versions = listVersions(warehouseUri);
    versions.removeIf(version -> version.modifiedTimeMillis() > maxTimeMillis);
    for (List<Store.ObjectInfo> batch : Lists.partition(versions, MAX_MANIFEST_ENTRY_COUNT)) {
      List<BackupIndex.Entry> entries = writer.copyObjects(WAREHOUSE, batch);
      if (entries.size() < batch.size()) {
        throw new LinealException(
            ErrorCode.INPUT_CHANGED,
            "A table version in %s was deleted during the backup. Repeat it while no table is expired or dropped"
                .formatted(warehouseUri));
      }
      writer.addManifest(WAREHOUSE, entries, true);
    }
  }

  private List<Store.ObjectInfo> listVersions(String warehouseUri) {
    List<Store.ObjectInfo> versions = new ArrayList<>();
    visitDirectories(
        warehouseUri,
        name -> !JOB_DIRECTORY.matcher(name).matches(),
        (_, objects) ->
            objects.stream()
                .filter(object -> isVersion(Uris.getFileName(object.uri())))
                .forEach(versions::add));
    return versions;
  }

  /** Copies a directory ahead of its parent, unless it has been copied or is omitted. */
  private void copyDirectory(String root, String uri) {
    if (skippedUris.add(uri)) {
      copyTree(root, uri, _ -> true);
    }
  }

  private void copyTree(String root, String treeUri, Predicate<String> nameFilter) {
    List<BackupIndex.Entry> entries = new ArrayList<>();
    List<Store.ObjectInfo> batch = new ArrayList<>();
    Runnable flush =
        () -> {
          entries.addAll(writer.copyObjects(root, batch));
          writer.addManifest(root, entries, false);
          entries.clear();
          batch.clear();
        };
    visitDirectories(
        treeUri,
        _ -> true,
        (uri, objects) -> {
          writer.describeDirectory(root, uri).ifPresent(entries::add);
          for (Store.ObjectInfo object : objects) {
            if (nameFilter.test(Uris.getFileName(object.uri()))) {
              batch.add(object);
            }
            if (entries.size() + batch.size() >= MAX_MANIFEST_ENTRY_COUNT) {
              flush.run();
            }
          }
        });
    flush.run();
  }

  private void visitDirectories(
      String uri,
      Predicate<String> nameFilter,
      BiConsumer<String, List<Store.ObjectInfo>> visitor) {
    Store.DirectoryListing listing = store.listDirectory(uri);
    visitor.accept(uri, listing.objects());
    for (String child : listing.directoryUris()) {
      String name = Uris.getFileName(child);
      if (!skippedUris.contains(child) && !name.equals("lost+found") && nameFilter.test(name)) {
        visitDirectories(child, nameFilter, visitor);
      }
    }
  }

  private static boolean isVersion(String fileName) {
    return VERSION.matcher(fileName).matches();
  }

  private static boolean isVersionCompanion(String fileName) {
    return VERSION_COMPANION.matcher(fileName).matches();
  }
}
