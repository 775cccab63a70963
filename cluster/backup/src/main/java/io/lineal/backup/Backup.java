package io.lineal.backup;

import io.lineal.coordinator.common.StateLayout;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogImage;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.location.TableLocations;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Copies one {@link BackupCut} of a cluster's state and tables while jobs run. It first copies all
 * files as it finds them, so that an attempt at a cut has only the recent ones left, and jobs have
 * little time to delete them. See journal/backup.md.
 */
public final class Backup {
  public record Summary(long fileCount, long byteCount) {}

  public static final String STATE = "state";
  public static final String WAREHOUSE = "warehouse";
  public static final String CHECKPOINTS = "checkpoint-directory";
  public static final String INCLUDE_PREFIX = "include-";

  private static final int MAX_ATTEMPT_COUNT = 50;

  private final Store store;
  private final Sources sources;
  private final @Nullable String catalogUrl;
  private final BackupWriter writer;
  private final StoreClocks clocks;
  private final PendingJobFiles pendingFiles;
  private Listing lastListing;

  private Backup(Store store, Sources sources, @Nullable String catalogUrl, String backupUri) {
    this.store = store;
    this.sources = sources;
    this.catalogUrl = catalogUrl;
    this.writer = new BackupWriter(store, backupUri, sources);
    this.clocks = new StoreClocks(store, sources, backupUri);
    this.pendingFiles = new PendingJobFiles(store, sources);
    this.lastListing = addOtherTrees(new Listing(), Set.of());
  }

  /**
   * Writes a backup to the empty directory {@code backupUri}.
   *
   * @param locations directories by name. The warehouse may be the URL of a catalog service
   */
  public static Summary createBackup(Store store, Map<String, String> locations, String backupUri) {
    Map<String, String> roots = new LinkedHashMap<>(locations);
    String catalogUrl =
        CatalogRegistry.isCatalogUrl(roots.getOrDefault(WAREHOUSE, ""))
            ? roots.remove(WAREHOUSE)
            : null;
    roots.forEach(
        (name, uri) -> {
          if (Sources.isInDirectory(
              TableLocations.resolveLinks(backupUri), TableLocations.resolveLinks(uri))) {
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
    return new Backup(store, new Sources(roots), catalogUrl, backupUri).copyRoots();
  }

  /** Throws STORE_UNAVAILABLE for a directory whose mount is missing. */
  static boolean isEmpty(Store store, String uri) {
    VolumeGuard.checkProcessMounts(uri);
    Store.DirectoryListing listing = store.listDirectory(uri);
    // A new file system has lost+found, and the S3 console writes a marker for a new directory.
    return listing.objects().stream().allMatch(object -> object.uri().endsWith("/"))
        && listing.directoryUris().stream().allMatch(child -> child.endsWith("/lost+found"));
  }

  static LinealException createError(String format, Object... arguments) {
    return new LinealException(ErrorCode.INVALID_ARGUMENT, format.formatted(arguments));
  }

  private Summary copyRoots() {
    checkRoots();
    writer.copyObjects(lastListing.objects().values());
    String lastProblem = "";
    for (int attemptCount = 0; attemptCount < MAX_ATTEMPT_COUNT; attemptCount++) {
      try {
        return copyCut();
      } catch (ConcurrentChangeException e) {
        lastProblem = String.valueOf(e.getMessage());
      } catch (BackupCheck.MissingFileException e) {
        // An expiry commits before it deletes, so a later cut does not name its files.
        if (lastProblem.equals(e.getMessage())) {
          throw new LinealException(
              ErrorCode.CORRUPT_INPUT,
              lastProblem + ". Mount or restore it, or expire the snapshots that name it");
        }
        lastProblem = String.valueOf(e.getMessage());
      }
    }
    throw new LinealException(
        ErrorCode.INPUT_CHANGED,
        "Jobs have changed files during each of %d attempts. In the last one: %s. Repeat the backup when fewer jobs run"
            .formatted(MAX_ATTEMPT_COUNT, lastProblem));
  }

  private void checkRoots() {
    String stateUri = sources.roots().get(STATE);
    if (stateUri != null
        && lastListing.selectTree(new StateLayout(stateUri).getLogDirectory()).isEmpty()) {
      throw createError("%s has no job log; check --state", stateUri);
    }
    String warehouseUri = sources.roots().get(WAREHOUSE);
    if (warehouseUri != null
        && lastListing.selectTree(warehouseUri).keySet().stream().noneMatch(FileKinds::isVersion)) {
      throw createError(
          "The warehouse %s has no Iceberg table; check its mount, or copy it with --include",
          warehouseUri);
    }
  }

  /**
   * The volatile directories and the catalog are read last before the cut and first after it, so
   * the time in which they must not change does not grow with the warehouse.
   */
  private Summary copyCut() {
    Listing earlier = lastListing;
    Set<String> volatileUris = sources.listVolatileDirectories(earlier);
    Listing before = addOtherTrees(new Listing(), volatileUris);
    Set<String> stagedUris = pendingFiles.listManifestDirectories();
    before.objects().putAll(pendingFiles.listObjects(stagedUris));
    copyTrees(before, stagedUris);
    CatalogImage.Loaded catalog = loadCatalog();
    addVolatileTrees(before, volatileUris);
    copyTrees(before, sources.listVolatileDirectories(before));
    Predicate<Store.ObjectInfo> precedesInstant = clocks.awaitInstant(earlier, before);
    Listing after = addVolatileTrees(new Listing(), volatileUris);
    boolean isCatalogUnchanged =
        catalog == null || catalog.image().equals(Objects.requireNonNull(loadCatalog()).image());
    after.objects().putAll(pendingFiles.listObjects(stagedUris));
    writer.copyObjects(
        after.objects().values().stream()
            .filter(object -> !before.objects().containsKey(object.uri()))
            .filter(precedesInstant)
            .toList());
    lastListing = addOtherTrees(after, volatileUris);
    if (!isCatalogUnchanged) {
      throw new ConcurrentChangeException(String.valueOf(catalogUrl), "had a commit");
    }

    BackupCut cut = new BackupCut(sources, before, after, precedesInstant);
    writer.copyObjects(cut.getObjects().values());
    for (Store.ObjectInfo object : cut.listEssentialObjects()) {
      if (!writer.hasExactCopy(object)) {
        throw new ConcurrentChangeException(object.uri(), "was deleted or emptied");
      }
    }
    BackupCheck check = new BackupCheck(store, sources, cut, writer);
    check.checkStandaloneKeys();
    pendingFiles.checkCopies(check.getCopies());
    List<BackupIndex.UnfinishedVersion> unfinishedVersions = check.checkDirectoryTables();
    if (catalog != null) {
      catalog.tablesByName().forEach(check::checkCatalogTable);
    }
    return writer.finishBackup(cut, unfinishedVersions, catalog == null ? null : catalog.image());
  }

  private CatalogImage.@Nullable Loaded loadCatalog() {
    return catalogUrl == null
        ? null
        : CatalogImage.loadCatalog(catalogUrl, CatalogRegistry.openCatalog(store, catalogUrl));
  }

  private void copyTrees(Listing listing, Collection<String> treeUris) {
    writer.copyObjects(
        treeUris.stream()
            .flatMap(uri -> listing.selectTree(uri).values().stream())
            .distinct()
            .toList());
  }

  private Listing addVolatileTrees(Listing listing, Set<String> volatileUris) {
    return addTrees(listing, volatileUris, Set.of());
  }

  private Listing addOtherTrees(Listing listing, Set<String> volatileUris) {
    Set<String> rootUris = new HashSet<>(sources.roots().values());
    rootUris.removeIf(
        root -> volatileUris.stream().anyMatch(uri -> Sources.isInDirectory(root, uri)));
    return addTrees(listing, rootUris, volatileUris);
  }

  /** A tree inside another is listed once. */
  private Listing addTrees(Listing listing, Set<String> treeUris, Set<String> skippedUris) {
    return listing.addTrees(
        store,
        treeUris,
        uri ->
            treeUris.contains(uri) || skippedUris.contains(uri) || sources.isOmittedDirectory(uri));
  }
}
