package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.NumberedObjects;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.CommitBlockedException.Evidence;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.Snapshot;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of a table directory: version N commits by creating {@code metadata/vN.metadata.json}
 * with put-if-absent. Lineal never deletes these objects, because a paused writer could then create
 * one again (F33); {@link CommitAncestry} covers deletions by other engines.
 */
public final class DirectoryCatalog implements MetadataCatalog {
  private static final System.Logger LOGGER = System.getLogger(DirectoryCatalog.class.getName());
  private static final Pattern VERSION_NAME =
      Pattern.compile("v([1-9]\\d{0,17})\\.metadata\\.json");

  private final Store store;
  private final String location;

  /** Opens a table directory or, for reading only, one metadata file. */
  public DirectoryCatalog(Store store, String location) {
    this.store = store;
    this.location = location;
  }

  /** Returns the catalog that proposed {@code key}. */
  public static DirectoryCatalog openForKey(Store store, String key) {
    return new DirectoryCatalog(store, key.substring(0, key.lastIndexOf("/metadata/")));
  }

  @Override
  public String getAddress() {
    return location;
  }

  @Override
  public @Nullable TableMetadata loadMetadata() {
    boolean isMetadataFile =
        location.endsWith(".metadata.json") && store.findObject(location) != null;
    String uri = isMetadataFile ? location : findCurrentUri();
    return uri == null ? null : readMetadata(uri);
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

  @Override
  public Proposal proposeChange(@Nullable TableMetadata base, TableMetadata updated) {
    return new Proposal(
        getCommitUri(base), MetadataChecksum.appendChecksum(TableMetadataParser.toJson(updated)));
  }

  /** Returns the object whose creation commits the version after {@code base}. */
  public String getCommitUri(@Nullable TableMetadata base) {
    return formatVersionUri(base == null ? 1 : parseVersion(base.metadataFileLocation()) + 1);
  }

  @Override
  public boolean applyProposal(Proposal proposal) {
    CommitOutcome outcome = findOutcome(proposal);
    Evidence evidence = Evidence.UNSENT;
    if (outcome == CommitOutcome.PENDING) {
      evidence = Evidence.NONE;
      outcome = createVersion(proposal);
    } else if (outcome == CommitOutcome.APPLIED
        && Arrays.equals(store.readObject(proposal.key()), proposal.content())) {
      // The call that created the file may have failed to sync it.
      ConditionalWrites.claimKey(store, proposal.key(), proposal.content());
    }
    if (outcome == CommitOutcome.UNDECIDED
        && proposal.key().equals(findCurrentUri())
        && Arrays.equals(store.readObject(proposal.key()), proposal.content())) {
      // The table was dropped and created again, and this version would hide the new one.
      store.deleteObjects(List.of(proposal.key()));
      return false;
    }
    if (outcome == CommitOutcome.IMPOSSIBLE) {
      return false;
    }
    if (outcome != CommitOutcome.APPLIED) {
      throw CommitBlockedException.createForUndecidedCommit(location, evidence);
    }
    tryUpdateVersionHint();
    return true;
  }

  @Override
  public CommitOutcome findOutcome(Proposal proposal) {
    // Read before the listing, which shows whether a paused writer has created the object again.
    byte[] content = store.readObject(proposal.key());
    NavigableMap<Long, String> versions = listVersions().urisByVersion();
    long version = parseVersion(proposal.key());
    TableMetadata proposed =
        TableMetadataParser.fromJson(new String(proposal.content(), StandardCharsets.UTF_8));
    if (versions.higherKey(version) != null) {
      return findOutcomeInLaterVersions(proposed, version, versions);
    }
    boolean hasKey = Arrays.equals(content, proposal.content());
    if (content != null && !hasKey) {
      // A damaged copy of the proposal is not another writer's version.
      hasKey =
          TableMetadataParser.toJson(readMetadata(proposal.key()))
              .equals(TableMetadataParser.toJson(proposed));
    }
    Map.Entry<Long, String> earlier = versions.lowerEntry(version);
    if (earlier == null) {
      // Without its mount, a table is an empty directory in which any version can be created.
      if (content == null
          ? version > 1
          : (hasKey || version > 1) && !hasManifestList(readMetadata(proposal.key()))) {
        throw CommitBlockedException.createForMissingTable(location);
      }
    } else {
      TableMetadata base = readMetadata(earlier.getValue());
      if (!Objects.equals(base.uuid(), proposed.uuid())) {
        return CommitOutcome.UNDECIDED;
      }
      if (content == null && earlier.getKey() < version - 1) {
        throw CommitBlockedException.createForMissingTable(formatVersionUri(version - 1));
      }
      if (content == null && !isSuccessor(proposed, base)) {
        return CommitOutcome.UNDECIDED;
      }
    }
    // A mount point can hold stray versions. The last read rules out a remount since the first.
    if (hasKey
        && location.startsWith(Uris.FILE_PREFIX)
        && !(hasManifestList(proposed)
            && Arrays.equals(store.readObject(proposal.key()), content))) {
      // A later expiry may have deleted the manifest list.
      if (listVersions().urisByVersion().higherKey(version) != null) {
        return findOutcome(proposal);
      }
      throw CommitBlockedException.createForMissingTable(location);
    }
    return content == null
        ? CommitOutcome.PENDING
        : hasKey ? CommitOutcome.APPLIED : CommitOutcome.IMPOSSIBLE;
  }

  /** Takes the proposal's version with a copy of its base. */
  @Override
  public void revokeProposal(Proposal proposal) {
    long version = parseVersion(proposal.key());
    byte[] baseContent = version == 1 ? null : store.readObject(formatVersionUri(version - 1));
    if (baseContent != null) {
      ConditionalWrites.claimKey(store, proposal.key(), baseContent);
    }
  }

  /**
   * Points {@code version-hint.text}, which other engines trust, at the latest version. The write
   * is conditional, so that a delayed one cannot set an older version. A file system cannot check
   * that atomically, so each writer also checks again after its write.
   */
  public void updateVersionHint() {
    NavigableMap<Long, String> versions = listVersions().urisByVersion();
    if (versions.isEmpty()) {
      return;
    }
    String rejectedVersion = null;
    while (true) {
      Store.ObjectInfo hint = store.findObject(getHintUri());
      byte[] content =
          Long.toString(findLastVersion(versions.lastKey())).getBytes(StandardCharsets.UTF_8);
      if (hint == null) {
        ConditionalWrites.claimKey(store, getHintUri(), content);
      } else if (Arrays.equals(store.readObject(getHintUri()), content)) {
        return;
      } else if (hint.version().equals(rejectedVersion)) {
        // The server does not implement If-Match, and a stale hint would hide every later commit.
        store.putObject(getHintUri(), List.of(ByteBuffer.wrap(content)));
      } else if (!store.putIfVersion(getHintUri(), hint.version(), content)) {
        rejectedVersion = hint.version();
      }
    }
  }

  public boolean hasVersionHint() {
    return store.findObject(getHintUri()) != null;
  }

  /** Only logs a failure: the commits stand, and their jobs' cleanup repairs the hint. */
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

  private CommitOutcome createVersion(Proposal proposal) {
    ConditionalWrites.claimKey(store, proposal.key(), proposal.content());
    try {
      return findOutcome(proposal);
    } catch (CommitBlockedException e) {
      throw new CommitBlockedException(e, Evidence.NONE);
    }
  }

  /** The object of the proposed version cannot tell: another engine may have deleted it (F33). */
  private CommitOutcome findOutcomeInLaterVersions(
      TableMetadata proposed, long version, NavigableMap<Long, String> versions) {
    TableMetadata next = readMetadata(versions.higherEntry(version).getValue());
    if (!Objects.equals(next.uuid(), proposed.uuid())) {
      return version == 1 ? CommitOutcome.IMPOSSIBLE : CommitOutcome.UNDECIDED;
    }
    // A descendant adds only snapshots with higher sequence numbers.
    if (next.lastSequenceNumber() < proposed.lastSequenceNumber()
        || next.snapshots().stream()
            .anyMatch(
                snapshot ->
                    snapshot.sequenceNumber() <= proposed.lastSequenceNumber()
                        && proposed.snapshot(snapshot.snapshotId()) == null)) {
      return CommitOutcome.IMPOSSIBLE;
    }
    Snapshot snapshot = proposed.currentSnapshot();
    CommitOutcome outcome =
        snapshot == null
            ? CommitOutcome.APPLIED
            : CommitAncestry.findOutcomeInSnapshots(snapshot, next);
    // Expiry may have deleted the manifests of every version but the current one.
    return outcome == CommitOutcome.UNDECIDED
        ? CommitAncestry.findOutcome(store, snapshot, readMetadata(versions.lastEntry().getValue()))
        : outcome;
  }

  /** Returns false if a restored table has got another version in place of the proposal's base. */
  private static boolean isSuccessor(TableMetadata proposed, TableMetadata base) {
    Snapshot current = base.currentSnapshot();
    return base.lastSequenceNumber() <= proposed.lastSequenceNumber()
        && (current == null
            || proposed.snapshot(current.snapshotId()) != null
            || !proposed.schemasById().containsKey(base.currentSchemaId()))
        && proposed.snapshots().stream()
            .allMatch(
                snapshot ->
                    snapshot.sequenceNumber() > base.lastSequenceNumber()
                        || base.snapshot(snapshot.snapshotId()) != null);
  }

  private boolean hasManifestList(TableMetadata table) {
    return table.currentSnapshot() == null
        || store.findObject(Uris.normalizeUri(table.currentSnapshot().manifestListLocation()))
            != null;
  }

  private @Nullable String findCurrentUri() {
    VersionListing listing = listVersions();
    if (!listing.foreignUris().isEmpty()) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Another catalog manages %s, and only it knows which metadata file is current. Name the REST catalog with --table, or the file that the catalog gives as metadata_location, such as %s"
              .formatted(location, listing.foreignUris().getLast()));
    }
    Map.Entry<Long, String> listed = listing.urisByVersion().lastEntry();
    if (listed == null) {
      return null;
    }
    long version = findLastVersion(listed.getKey());
    return version == listed.getKey() ? listed.getValue() : formatVersionUri(version);
  }

  /** A listing is not atomic, so it may miss the newest versions. */
  private long findLastVersion(long listedVersion) {
    return NumberedObjects.findLastNumber(store, this::formatVersionUri, listedVersion);
  }

  private VersionListing listVersions() {
    return VersionListing.listVersions(store, getMetadataDirectory());
  }

  private TableMetadata readMetadata(String uri) {
    return IcebergErrors.translateErrors(
        uri, () -> TableMetadataParser.read(new StoreFileIO(store), uri));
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

  private String formatVersionUri(long version) {
    return getMetadataDirectory() + "/v" + version + ".metadata.json";
  }

  private String getHintUri() {
    return getMetadataDirectory() + "/version-hint.text";
  }
}
