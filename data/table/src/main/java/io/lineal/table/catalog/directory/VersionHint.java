package io.lineal.table.catalog.directory;

import io.lineal.core.error.LinealException;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.StoreCapability;
import io.lineal.storage.Uris;
import io.lineal.table.iceberg.MetadataFiles;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * The file {@code version-hint.text} of one table, from which Iceberg's hadoop catalog reads the
 * current version number. Lineal lists the versions instead, and writes it only for other engines.
 */
record VersionHint(Store store, DirectoryTable table) {
  /**
   * Points {@code version-hint.text}, which other engines trust, at the latest version. The write
   * is conditional, so that a delayed one cannot set an older version. A file system cannot check
   * that atomically, so each writer also checks again after its write.
   */
  void updateVersionHint() {
    String rejectedVersion = null;
    while (true) {
      // Read before the listing, so that a write replaces no hint of a later version.
      Store.ObjectInfo hint = store.findObject(getHintUri());
      VersionListing listing = table.listVersions();
      if (listing.urisByVersion().isEmpty()) {
        if (hint != null && listing.lastDroppedVersion() > 0 && !listing.hasTable()) {
          // The hint was written after DROP TABLE, and other engines would report a damaged table.
          store.deleteObjects(List.of(getHintUri()));
          continue;
        }
        return;
      }
      byte[] content =
          Long.toString(table.findLastVersion(listing.urisByVersion().lastKey()))
              .getBytes(StandardCharsets.UTF_8);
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

  /** Returns the hint's object version, if the store can compare and replace it atomically. */
  Optional<String> findAtomicHintVersion() {
    try {
      return !Uris.hasCapability(table.getAddress(), StoreCapability.ATOMIC_REPLACEMENT)
          ? Optional.empty()
          : Optional.ofNullable(store.findObject(getHintUri())).map(Store.ObjectInfo::version);
    } catch (LinealException _) {
      return Optional.empty();
    }
  }

  boolean tryReplaceHint(String hintVersion, long tableVersion) {
    try {
      return store.putIfVersion(
          getHintUri(), hintVersion, Long.toString(tableVersion).getBytes(StandardCharsets.UTF_8));
    } catch (LinealException _) {
      return false;
    }
  }

  String getHintUri() {
    return table.getMetadataDirectory() + "/" + MetadataFiles.HINT_NAME;
  }
}
