package io.lineal.table.catalog.directory;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.CommitIntent;
import io.lineal.core.table.JobLayout;
import io.lineal.core.table.TableTarget;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.NumberedObjects;
import io.lineal.storage.ObjectChangedException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogCapability;
import io.lineal.table.catalog.CatalogTable;
import io.lineal.table.catalog.TableCreation;
import io.lineal.table.iceberg.IcebergErrors;
import io.lineal.table.iceberg.MetadataChecksum;
import io.lineal.table.iceberg.StoreFileIO;
import io.lineal.transaction.CommitBlockedException;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * A table in a directory: version N commits by creating {@code metadata/vN.metadata.json} with
 * put-if-absent. Only DROP TABLE deletes these objects, because a paused writer could then create
 * one again (F33), which {@link VersionListing} ignores; {@link #tryCommit} covers deletions by
 * other engines.
 */
public final class DirectoryTable implements CatalogTable {
  private static final System.Logger LOGGER = System.getLogger(DirectoryTable.class.getName());
  private static final Pattern VERSION_NAME =
      Pattern.compile("v([1-9]\\d{0,17})\\.metadata\\.json");

  private final Store store;
  private final String location;

  /** The last dropped version at the last load; null before the first. */
  private volatile @Nullable Long loadedDroppedVersion;

  /** Opens a table directory or, for reading only, one metadata file. */
  public DirectoryTable(Store store, String location) {
    this.store = store;
    this.location = location;
  }

  @Override
  public String getAddress() {
    return location;
  }

  @Override
  public @Nullable String findCatalogUrl() {
    return null;
  }

  @Override
  public boolean hasCapability(CatalogCapability capability) {
    return DirectoryCatalogClient.CAPABILITIES.contains(capability);
  }

  @Override
  public boolean exists() {
    return listVersions().hasTable();
  }

  @Override
  public @Nullable TableMetadata loadMetadata() {
    if (location.endsWith(".metadata.json") && store.findObject(location) != null) {
      return readMetadata(location);
    }
    Long recentVersion = RecentVersions.findVersion(location);
    Supplier<@Nullable TableMetadata> recentMetadata =
        recentVersion == null ? () -> null : startLoad(recentVersion);
    Map.Entry<Long, String> listed = findListedVersion();
    if (listed == null) {
      return null;
    }
    RecentVersions.recordVersion(location, listed.getKey());
    TableMetadata recent = listed.getKey().equals(recentVersion) ? recentMetadata.get() : null;
    if (recent != null) {
      return recent;
    }
    BackgroundRequest<TableMetadata> listedMetadata =
        BackgroundRequest.start(location, () -> readMetadata(listed.getValue()));
    String uri = findLastUri(listed);
    try {
      return uri.equals(listed.getValue()) ? listedMetadata.awaitResult() : readMetadata(uri);
    } catch (ObjectChangedException e) {
      if (uri.equals(findCurrentUri())) {
        throw e;
      }
      // The version has expired since the listing.
      return loadMetadata();
    }
  }

  /** The result is null if {@code version} is missing or has a successor. */
  private Supplier<@Nullable TableMetadata> startLoad(long version) {
    BackgroundRequest<TableMetadata> metadata =
        BackgroundRequest.start(location, () -> readMetadata(formatVersionUri(version)));
    BackgroundRequest<Boolean> isLast =
        BackgroundRequest.start(
            location, () -> store.findObject(formatVersionUri(version + 1)) == null);
    return () -> {
      try {
        return isLast.awaitResult() ? metadata.awaitResult() : null;
      } catch (ObjectChangedException _) {
        return null;
      }
    };
  }

  @Override
  public String resolveWriteLocation(@Nullable TableMetadata base) {
    if (base != null) {
      parseVersion(base.metadataFileLocation());
      return location;
    }
    String dataDirectory = Uris.resolveUri(location, "data");
    if (store.findObject(location) != null
        || hasForeignEntry(location, Set.of("data", "metadata")::contains)
        || hasForeignEntry(
            dataDirectory, name -> name.startsWith(JobLayout.JOB_DIRECTORY_PREFIX))) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "%s holds files that are not an Iceberg table; write to a new or empty directory"
              .formatted(location));
    }
    return location;
  }

  /**
   * Returns the object whose creation commits the version after {@code base}. A new table takes the
   * number that was free when it was loaded as missing, so that it cannot undo a later drop.
   */
  @Override
  public String findCommitUri(@Nullable TableMetadata base) {
    long lastVersion =
        base == null
            ? Objects.requireNonNullElseGet(
                loadedDroppedVersion, () -> listVersions().lastDroppedVersion())
            : parseVersion(base.metadataFileLocation());
    return formatVersionUri(lastVersion + 1);
  }

  /** The reads that precede one commit after {@code base}, which should follow them closely. */
  private record CommitReads(
      @Nullable TableMetadata base,
      BackgroundRequest<Boolean> isBaseUnchanged,
      BackgroundRequest<Optional<String>> hintVersion) {}

  @Override
  public @Nullable StartedCommit startCommit(@Nullable TableMetadata base) {
    if (!Uris.isRemote(location)) {
      return null;
    }
    CommitReads reads = startReads(base);
    return (updated, hasChange, executor) -> tryCommit(() -> reads, updated, hasChange, executor);
  }

  private CommitReads startReads(@Nullable TableMetadata base) {
    return new CommitReads(
        base,
        startBaseCheck(base),
        BackgroundRequest.start(location, openHint()::findAtomicHintVersion));
  }

  private BackgroundRequest<Boolean> startBaseCheck(@Nullable TableMetadata base) {
    return BackgroundRequest.start(location, () -> base == null || isUnchanged(base));
  }

  @Override
  public boolean tryCommit(
      @Nullable TableMetadata base, TableMetadata updated, Predicate<TableMetadata> hasChange) {
    return tryCommit(() -> startReads(base), updated, hasChange, Runnable::run);
  }

  /** {@code hintExecutor} runs the update of the version hint that follows the commit. */
  private boolean tryCommit(
      Supplier<CommitReads> readsSupplier,
      TableMetadata updated,
      Predicate<TableMetadata> hasChange,
      Executor hintExecutor) {
    byte[] content = MetadataChecksum.appendChecksum(TableMetadataParser.toJson(updated));
    CommitReads reads = readsSupplier.get();
    TableMetadata base = reads.base();
    String uri = findCommitUri(base);
    if (reads.isBaseUnchanged().awaitResult() && ConditionalWrites.claimKey(store, uri, content)) {
      // Read before the listing, so that this hint names no version that the listing lacks.
      Optional<String> hintVersion = reads.hintVersion().awaitResult();
      BackgroundRequest<Boolean> isBaseUnchanged = startBaseCheck(base);
      // The object proves nothing if another engine had deleted it as an old version (F33).
      VersionListing listing = listVersions();
      long version = parseVersion(uri);
      if (fenceRenames(listing, uri, content)
          && listing.urisByVersion().higherKey(version) == null) {
        if (base != null && !isBaseUnchanged.awaitResult()) {
          // The table was dropped or restored, and this version would hide its replacement.
          store.deleteObjects(List.of(uri));
          throw CommitBlockedException.createForMissingTable(base.metadataFileLocation());
        }
        if (base == null && version <= listing.lastDroppedVersion()) {
          // A table was created and dropped meanwhile, and a later one would hide this version.
          store.deleteObjects(List.of(uri));
          throw CommitBlockedException.createForMissingTable(location);
        }
        RecentVersions.recordVersion(location, version);
        hintExecutor.execute(
            () -> {
              if (hintVersion.isEmpty() || !openHint().tryReplaceHint(hintVersion.get(), version)) {
                tryUpdateVersionHint();
              }
            });
        return true;
      }
    }
    TableMetadata current = loadMetadata();
    if (current == null || (base != null && !Objects.equals(base.uuid(), current.uuid()))) {
      throw CommitBlockedException.createForMissingTable(location);
    }
    boolean isApplied = hasChange.test(current);
    if (isApplied) {
      confirmVersion(current);
    }
    return isApplied;
  }

  /**
   * A hadoop catalog writes a temporary file, checks that the version is free, and renames the file
   * over it. If its check has preceded the creation of {@code uri}, then the later {@code listing}
   * has that file, whose deletion fails the rename, or the rename is done. Returns false if the
   * version has lost its {@code content}.
   */
  private boolean fenceRenames(VersionListing listing, String uri, byte[] content) {
    if (!listing.temporaryUris().isEmpty()) {
      store.deleteObjects(listing.temporaryUris());
    } else if (Uris.isRemote(uri) && listing.hasObject(uri, content.length)) {
      return true;
    }
    byte[] stored = store.readObject(uri);
    return stored == null || Arrays.equals(stored, content);
  }

  @Override
  public TableCreation openCreation(
      Store jobStore, TableTarget target, String jobId, @Nullable TableMetadata current) {
    return new DirectoryCreation(jobStore, this);
  }

  @Override
  public void verifyAtomicCommit(TableMetadata current) {
    String uri = current.metadataFileLocation();
    byte[] content = Uris.isRemote(uri) ? store.readObject(uri) : null;
    if (content != null) {
      ConditionalWrites.verifyRefusal(store, uri, content);
    }
  }

  @Override
  public void sendIntent(CommitIntent intent) {
    if (findCommitUri(loadMetadata()).equals(intent.key())) {
      ConditionalWrites.claimKey(store, intent.key(), intent.content());
    }
  }

  /** Completes the commit of the current version, whose writer may have failed to sync it. */
  @Override
  public void confirmVersion(TableMetadata current) {
    if (hidesOtherTable(current)) {
      store.deleteObjects(List.of(current.metadataFileLocation()));
      throw CommitBlockedException.createForMissingTable(location);
    }
    byte[] content = store.readObject(current.metadataFileLocation());
    if (content != null && Uris.isLocal(location)) {
      store.putIfAbsent(current.metadataFileLocation(), content);
    }
    tryUpdateVersionHint();
  }

  /** Returns whether the table was created again before a delayed request wrote {@code version}. */
  private boolean hidesOtherTable(TableMetadata version) {
    Matcher name = VERSION_NAME.matcher(Uris.getFileName(version.metadataFileLocation()));
    if (!name.matches()) {
      return false;
    }
    long previousVersion = Long.parseLong(name.group(1)) - 1;
    try {
      String previousUuid = readMetadata(formatVersionUri(previousVersion)).uuid();
      // After a drop, it is the previous version that a delayed request has written.
      return previousUuid != null
          && !previousUuid.equals(version.uuid())
          && store.findObject(DroppedTables.formatMarkerUri(location, previousVersion)) == null;
    } catch (ObjectChangedException _) {
      return false;
    }
  }

  /** Another engine deletes the base of a version only after it has committed a later one. */
  private boolean isUnchanged(TableMetadata base) {
    String uri = base.metadataFileLocation();
    try {
      TableMetadata stored = readMetadata(uri);
      return Objects.equals(stored.uuid(), base.uuid())
          && stored.lastUpdatedMillis() == base.lastUpdatedMillis();
    } catch (ObjectChangedException _) {
      return listVersions().urisByVersion().higherKey(parseVersion(uri) + 1) != null;
    }
  }

  @Override
  public void updateVersionHint() {
    openHint().updateVersionHint();
  }

  @Override
  public boolean lacksVersionHint() {
    return store.findObject(openHint().getHintUri()) == null;
  }

  @Override
  public boolean hasRecordedDrop() {
    return DroppedTables.hasRecordedDrop(store, location);
  }

  @Override
  public void expireVersions(TableMetadata current) {
    VersionExpiry.emptyOldVersions(store, this, current);
  }

  @Override
  public int cleanMetadata(String jobId) {
    return MetadataCleaner.cleanMetadata(store, jobId, location);
  }

  /** Only logs a failure: the commits stand, and their jobs' cleanup repairs the hint. */
  @Override
  public void tryUpdateVersionHint() {
    try {
      updateVersionHint();
    } catch (LinealException e) {
      LOGGER.log(
          System.Logger.Level.WARNING,
          "Cannot update the version hint of " + location + ": " + e.getMessage());
    }
  }

  public String getMetadataDirectory() {
    return Uris.resolveUri(location, "metadata");
  }

  /** A new table would hide the rows of such an entry. */
  private boolean hasForeignEntry(String directoryUri, Predicate<String> isOwnDirectoryName) {
    Store.DirectoryListing listing = store.listDirectory(directoryUri);
    return Stream.concat(
            listing.objects().stream()
                .map(Store.ObjectInfo::uri)
                .filter(uri -> !Uris.isDirectoryMarker(uri))
                .map(Uris::getFileName),
            listing.directoryUris().stream()
                .map(Uris::getFileName)
                .filter(isOwnDirectoryName.negate()))
        .anyMatch(name -> !name.startsWith("."));
  }

  private @Nullable String findCurrentUri() {
    Map.Entry<Long, String> listed = findListedVersion();
    return listed == null ? null : findLastUri(listed);
  }

  private Map.@Nullable Entry<Long, String> findListedVersion() {
    VersionListing listing = listVersions();
    loadedDroppedVersion = listing.lastDroppedVersion();
    if (!listing.foreignUris().isEmpty()) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Another catalog manages %s, and only it knows which metadata file is current. Name the REST catalog with --table, or the file that the catalog gives as metadata_location, such as %s"
              .formatted(location, listing.foreignUris().getLast()));
    }
    return listing.urisByVersion().lastEntry();
  }

  private String findLastUri(Map.Entry<Long, String> listed) {
    long version = findLastVersion(listed.getKey());
    return version == listed.getKey() ? listed.getValue() : formatVersionUri(version);
  }

  /** A listing is not atomic, so it may miss the newest versions. */
  long findLastVersion(long listedVersion) {
    return NumberedObjects.findLastNumber(store, this::formatVersionUri, listedVersion);
  }

  VersionListing listVersions() {
    return VersionListing.listVersions(store, getMetadataDirectory());
  }

  private TableMetadata readMetadata(String uri) {
    try {
      return IcebergErrors.translateErrors(
          uri, () -> TableMetadataParser.read(new StoreFileIO(store), uri));
    } catch (LinealException e) {
      if (e.getCode() == ErrorCode.CORRUPT_INPUT
          && VersionExpiry.isEmptied(store, uri)
          && (uri.equals(location) || !uri.equals(findCurrentUri()))) {
        throw new ObjectChangedException(
            "Table metadata file %s is empty, because its version has expired".formatted(uri));
      }
      throw e;
    }
  }

  private long parseVersion(String uri) {
    Matcher name = VERSION_NAME.matcher(Uris.getFileName(uri));
    if (uri.equals(location) || !name.matches()) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Cannot commit after %s: a write needs a table directory with metadata/vN.metadata.json, or the table's REST catalog"
              .formatted(uri));
    }
    return Long.parseLong(name.group(1));
  }

  private VersionHint openHint() {
    return new VersionHint(store, this);
  }

  private String formatVersionUri(long version) {
    return getMetadataDirectory() + "/v" + version + ".metadata.json";
  }
}
