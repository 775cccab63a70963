package io.lineal.cli.backup;

import io.lineal.coordinator.common.StoredJson;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.JsonEnvelope;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Writes the copies, the manifests and the index of a backup. */
final class BackupWriter {
  private static final int PERMISSION_BITS = 07777;

  private final Store store;
  private final String backupUri;
  private final Map<String, String> roots;
  private final List<BackupIndex.Part> parts = new ArrayList<>();
  private long fileCount;
  private long byteCount;

  BackupWriter(Store store, String backupUri, Map<String, String> roots) {
    this.store = store;
    this.backupUri = backupUri;
    this.roots = roots;
  }

  /** Omits the objects that have been deleted since they were listed. */
  List<BackupIndex.Entry> copyObjects(String root, List<Store.ObjectInfo> objects) {
    return ObjectCopier.mapConcurrently(objects, object -> copyObject(root, object)).stream()
        .flatMap(Optional::stream)
        .toList();
  }

  /** Deletes copies that will be in no manifest. */
  void discardCopies(String root, List<BackupIndex.Entry> entries) {
    store.deleteObjects(
        entries.stream()
            .map(entry -> BackupIndex.getCopyUri(backupUri, root, entry.path()))
            .toList());
  }

  /** Returns nothing for an object store, which has no directories. */
  Optional<BackupIndex.Entry> describeDirectory(String root, String uri) {
    return Optional.ofNullable(findMode(uri))
        .map(mode -> new BackupIndex.Entry(getPath(root, uri), null, 0, 0, mode));
  }

  void addManifest(String root, List<BackupIndex.Entry> entries, boolean isVisible) {
    if (entries.isEmpty()) {
      return;
    }
    byte[] content = StoredJson.encodeObject(new BackupIndex.Manifest(entries));
    parts.add(new BackupIndex.Part(root, Digests.computeDigest(content), isVisible));
    store.putObject(parts.getLast().getUri(backupUri), List.of(ByteBuffer.wrap(content)));
    fileCount += entries.stream().filter(entry -> entry.sha256() != null).count();
    byteCount += entries.stream().mapToLong(BackupIndex.Entry::size).sum();
  }

  Backup.Summary finishBackup() {
    byte[] index = StoredJson.encodeObject(new BackupIndex(roots, parts));
    store.putObject(
        Uris.resolveUri(backupUri, BackupIndex.FILE_NAME),
        List.of(ByteBuffer.wrap(JsonEnvelope.wrapValue(BackupIndex.FORMAT_VERSION, index))));
    return new Backup.Summary(fileCount, byteCount);
  }

  private Optional<BackupIndex.Entry> copyObject(String root, Store.ObjectInfo object) {
    String path = getPath(root, object.uri());
    Integer mode = findMode(object.uri());
    ObjectCopier.Content content =
        new ObjectCopier(store)
            .copyObject(object.uri(), object.size(), BackupIndex.getCopyUri(backupUri, root, path));
    if (content == null) {
      checkDeleted(object);
      return Optional.empty();
    }
    return Optional.of(
        new BackupIndex.Entry(
            path, content.sha256(), content.size(), object.modifiedTimeMillis(), mode));
  }

  /** A link without a target may stand for a table whose file system is not mounted. */
  private void checkDeleted(Store.ObjectInfo object) {
    String directoryUri = object.uri().substring(0, object.uri().lastIndexOf('/'));
    if (object.uri().startsWith(Uris.FILE_PREFIX)
        && store.listDirectory(directoryUri).objects().contains(object)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Cannot read %s, which may be a symbolic link without a target".formatted(object.uri()));
    }
  }

  private String getPath(String root, String uri) {
    return uri.substring(Objects.requireNonNull(roots.get(root)).length()).replaceFirst("^/", "");
  }

  private static @Nullable Integer findMode(String uri) {
    if (!uri.startsWith(Uris.FILE_PREFIX)) {
      return null;
    }
    Path path = Uris.convertToPath(uri);
    try {
      return (int) Files.getAttribute(path, "unix:mode") & PERMISSION_BITS;
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
