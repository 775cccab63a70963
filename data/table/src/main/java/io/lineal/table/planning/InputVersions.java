package io.lineal.table.planning;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.ForwardingStore;
import io.lineal.storage.Store;
import io.lineal.table.iceberg.MetadataFiles;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.apache.iceberg.TableMetadata;
import org.apache.iceberg.catalog.TableIdentifier;
import org.apache.iceberg.view.ViewMetadata;
import org.apache.iceberg.view.ViewMetadataParser;
import org.jspecify.annotations.Nullable;

/**
 * What another process needs to pin the same tables and views as a job's first planning.
 *
 * @param metadataUris by the address of each Iceberg table; empty if it did not exist
 * @param viewMetadata the JSON of each view that the job reads, by its identifier
 * @param listingTimeMillis later files of plain tables are not listed. Clocks differ, and a rename
 *     keeps a file's time, so the caller must verify the files
 */
public record InputVersions(
    Map<String, String> metadataUris, Map<String, String> viewMetadata, long listingTimeMillis) {
  public static InputVersions describeVersions(PinnedVersions pinned, long listingTimeMillis) {
    Map<String, String> uris = new TreeMap<>();
    pinned.missingTables().forEach(table -> uris.put(table.getAddress(), ""));
    for (LoadedVersions.Version version : pinned.loadedVersions().getVersions()) {
      TableMetadata metadata = version.metadata();
      if (metadata != null && metadata.metadataFileLocation() != null) {
        uris.put(version.catalog().getAddress(), metadata.metadataFileLocation());
      }
    }
    return new InputVersions(uris, pinned.views().encodeVersions(), listingTimeMillis);
  }

  /** {@code currentLoader} comes first, because a catalog's reply has the table's credentials. */
  @Nullable TableMetadata loadTable(
      Store store, String address, Supplier<@Nullable TableMetadata> currentLoader) {
    String uri = metadataUris.get(address);
    if ("".equals(uri)) {
      return null;
    }
    TableMetadata current = currentLoader.get();
    if (uri == null || (current != null && uri.equals(current.metadataFileLocation()))) {
      return current;
    }
    TableMetadata pinned = MetadataFiles.readVersion(store, uri);
    if (pinned == null) {
      throw new LinealException(
          ErrorCode.INPUT_CHANGED,
          "The job's version of a table, %s, is no longer readable".formatted(uri));
    }
    return pinned;
  }

  @Nullable ViewMetadata findView(TableIdentifier identifier) {
    String json = viewMetadata.get(identifier.toString());
    return json == null ? null : ViewMetadataParser.fromJson(json);
  }

  Store hideLaterFiles(Store store) {
    return new ForwardingStore(store) {
      @Override
      public ObjectPage listPage(String directoryUri, @Nullable String token) {
        ObjectPage page = super.listPage(directoryUri, token);
        return new ObjectPage(removeLaterObjects(page.objects()), page.nextToken());
      }

      @Override
      public DirectoryListing listDirectory(String directoryUri) {
        DirectoryListing listing = super.listDirectory(directoryUri);
        return new DirectoryListing(removeLaterObjects(listing.objects()), listing.directoryUris());
      }
    };
  }

  private List<Store.ObjectInfo> removeLaterObjects(List<Store.ObjectInfo> objects) {
    return objects.stream()
        .filter(object -> object.modifiedTimeMillis() <= listingTimeMillis)
        .toList();
  }
}
