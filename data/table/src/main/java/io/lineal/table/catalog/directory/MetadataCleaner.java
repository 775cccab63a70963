package io.lineal.table.catalog.directory;

import io.lineal.storage.Store;
import io.lineal.storage.file.AtomicFiles;
import io.lineal.table.iceberg.MarkerProperties;
import java.nio.charset.StandardCharsets;
import java.util.List;

/** Cleans the metadata directory that all writers of a table share, after one job has ended. */
final class MetadataCleaner {
  private MetadataCleaner() {}

  /** Repairs what a kill during a publication leaves: a temporary file or a stale hint. */
  static int cleanMetadata(Store store, String jobId, String location) {
    DirectoryTable catalog = new DirectoryTable(store, location);
    catalog.updateVersionHint();
    VersionListing listing = VersionListing.listVersions(store, catalog.getMetadataDirectory());
    DeletionList.deleteFinishedLists(store, listing);
    for (String uri : listing.staleUris()) {
      // The job's request has arrived after DROP TABLE, and other engines would read this version.
      byte[] content = store.readObject(uri);
      if (content != null
          && new String(content, StandardCharsets.UTF_8)
              .contains(MarkerProperties.PREFIX + jobId + "-")) {
        store.deleteObjects(List.of(uri));
      }
    }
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
}
