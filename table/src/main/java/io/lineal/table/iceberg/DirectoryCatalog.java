package io.lineal.table.iceberg;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.JobLayout;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.NumberedObjects;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.TableMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * The catalog of a table directory: version N commits by creating {@code metadata/vN.metadata.json}
 * with put-if-absent. These objects are never deleted, because a paused writer could then create
 * one again (F33).
 */
public final class DirectoryCatalog implements MetadataCatalog {
  private static final System.Logger LOGGER = System.getLogger(DirectoryCatalog.class.getName());
  private static final Pattern VERSION_NAME =
      Pattern.compile("v([1-9]\\d{0,17})\\.metadata\\.json");
  private static final Pattern ANY_VERSION_NAME =
      Pattern.compile("v?(\\d{1,18})([-.].*)?\\.metadata\\.json(\\.gz)?");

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
    String uri = isMetadataFile ? location : findMetadataUri(readVerifiedHint());
    if (uri == null) {
      return null;
    }
    return IcebergErrors.translateErrors(
        uri, () -> TableMetadataParser.read(new StoreFileIO(store), uri));
  }

  @Override
  public String resolveWriteLocation(@Nullable TableMetadata base) {
    if (base != null) {
      parseVersion(base);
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
        getCommitUri(base), TableMetadataParser.toJson(updated).getBytes(StandardCharsets.UTF_8));
  }

  /** Returns the object whose creation commits the version after {@code base}. */
  public String getCommitUri(@Nullable TableMetadata base) {
    return formatVersionUri(base == null ? 1 : parseVersion(base) + 1);
  }

  @Override
  public boolean applyProposal(Proposal proposal) {
    if (!ConditionalWrites.claimKey(store, proposal.key(), proposal.content())) {
      return false;
    }
    try {
      updateVersionHint();
    } catch (LinealException e) {
      // The commit stands, and the job's cleanup repairs the hint.
      LOGGER.log(System.Logger.Level.WARNING, "Cannot update the version hint of " + location, e);
    }
    return true;
  }

  /**
   * Points {@code version-hint.text}, which other engines trust, at the latest version. A slow
   * writer can overwrite a newer hint, so each writer checks again after its write.
   */
  public void updateVersionHint() {
    while (true) {
      long hintedVersion = readVerifiedHint();
      Matcher latest =
          VERSION_NAME.matcher(
              Uris.getFileName(Objects.requireNonNullElse(findMetadataUri(hintedVersion), "")));
      if (!latest.matches() || Long.parseLong(latest.group(1)) == hintedVersion) {
        return;
      }
      byte[] content = latest.group(1).getBytes(StandardCharsets.UTF_8);
      store.putObject(getHintUri(), List.of(ByteBuffer.wrap(content)));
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

  /** The hint only shortens the search (F35). */
  private @Nullable String findMetadataUri(long hintedVersion) {
    if (hintedVersion == 0) {
      return findHighestListedVersion();
    }
    long version = NumberedObjects.findLastNumber(store, this::formatVersionUri, hintedVersion);
    String compressedSuccessorUri =
        getMetadataDirectory() + "/v" + (version + 1) + ".gz.metadata.json";
    return store.findObject(compressedSuccessorUri) == null
        ? formatVersionUri(version)
        : findHighestListedVersion();
  }

  /** Also finds the metadata of a table that another catalog manages or compresses. */
  private @Nullable String findHighestListedVersion() {
    TreeMap<Long, List<String>> urisByVersion = new TreeMap<>();
    for (Store.ObjectInfo object : store.listDirectory(getMetadataDirectory()).objects()) {
      Matcher name = ANY_VERSION_NAME.matcher(Uris.getFileName(object.uri()));
      if (name.matches()) {
        urisByVersion
            .computeIfAbsent(Long.parseLong(name.group(1)), _ -> new ArrayList<>())
            .add(object.uri());
      }
    }
    if (urisByVersion.isEmpty()) {
      return null;
    }
    List<String> uris = urisByVersion.lastEntry().getValue();
    if (uris.size() > 1) {
      throw new LinealException(
          ErrorCode.TABLE_UNSUPPORTED,
          "Only the catalog of %s knows which of %s is current; name that file or the REST catalog with --table"
              .formatted(location, uris));
    }
    return uris.getFirst();
  }

  /** Returns the hinted version if it exists, and otherwise 0. */
  private long readVerifiedHint() {
    byte[] content = store.readObject(getHintUri());
    String text = content == null ? "" : new String(content, StandardCharsets.UTF_8).strip();
    long version = text.matches("\\d{1,18}") ? Long.parseLong(text) : 0;
    return version > 0 && store.findObject(formatVersionUri(version)) != null ? version : 0;
  }

  private long parseVersion(TableMetadata base) {
    String uri = base.metadataFileLocation();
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
