package io.lineal.backup;

import com.google.common.collect.Lists;
import io.lineal.coordinator.common.StoredJson;
import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.JsonEnvelope;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogImage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Writes the copies, the manifests and the index of a backup. */
final class BackupWriter {
  /**
   * {@code source} is the object as it was listed, which may have been replaced before its copy.
   */
  private record Copy(Store.ObjectInfo source, BackupIndex.Entry entry) {}

  private static final int PERMISSION_BITS = 07777;
  private static final int MAX_MANIFEST_ENTRY_COUNT = 20_000;

  private final Store store;
  private final String backupUri;
  private final Sources sources;
  private final Map<String, Copy> copiesByUri = new ConcurrentHashMap<>();

  BackupWriter(Store store, String backupUri, Sources sources) {
    this.store = store;
    this.backupUri = backupUri;
    this.sources = sources;
  }

  /** Copies the objects that have no copy of this version, unless they have been deleted. */
  void copyObjects(Collection<Store.ObjectInfo> objects) {
    var _ =
        ObjectCopier.mapConcurrently(
            objects.stream().filter(object -> findCopy(object).isEmpty()).toList(),
            this::tryCopyObject);
  }

  boolean hasExactCopy(Store.ObjectInfo object) {
    return findCopy(object).filter(copy -> copy.entry().size() == object.size()).isPresent();
  }

  @Nullable String findCopyUri(String uri) {
    return copiesByUri.containsKey(uri) ? getCopyUri(uri) : null;
  }

  /** Deletes the copies that are not in {@code cut}, and lists the others. */
  Backup.Summary finishBackup(
      BackupCut cut,
      List<BackupIndex.UnfinishedVersion> unfinishedVersions,
      @Nullable CatalogImage catalog) {
    store.deleteObjects(
        copiesByUri.keySet().stream()
            .filter(uri -> !cut.getObjects().containsKey(uri))
            .map(this::getCopyUri)
            .toList());
    copiesByUri.keySet().retainAll(cut.getObjects().keySet());
    Map<String, List<BackupIndex.Entry>> entriesByRoot = new TreeMap<>();
    sources.roots().keySet().forEach(root -> entriesByRoot.put(root, new ArrayList<>()));
    for (String uri : cut.listDirectories()) {
      Objects.requireNonNull(entriesByRoot.get(getRoot(uri)))
          .add(new BackupIndex.Entry(getPath(uri), null, 0, 0, findMode(uri)));
    }
    new TreeMap<>(copiesByUri)
        .forEach(
            (uri, copy) ->
                Objects.requireNonNull(entriesByRoot.get(getRoot(uri))).add(copy.entry()));
    List<BackupIndex.Part> parts = new ArrayList<>();
    entriesByRoot.forEach(
        (root, entries) ->
            Lists.partition(entries, MAX_MANIFEST_ENTRY_COUNT)
                .forEach(batch -> parts.add(writeManifest(root, batch))));
    byte[] index =
        StoredJson.encodeObject(
            new BackupIndex(sources.roots(), parts, unfinishedVersions, catalog));
    store.putObject(
        Uris.resolveUri(backupUri, BackupIndex.FILE_NAME),
        List.of(ByteBuffer.wrap(JsonEnvelope.wrapValue(BackupIndex.FORMAT_VERSION, index))));
    return new Backup.Summary(
        copiesByUri.size(),
        copiesByUri.values().stream().mapToLong(copy -> copy.entry().size()).sum());
  }

  private BackupIndex.Part writeManifest(String root, List<BackupIndex.Entry> entries) {
    byte[] content = StoredJson.encodeObject(new BackupIndex.Manifest(entries));
    BackupIndex.Part part = new BackupIndex.Part(root, Digests.computeDigest(content));
    store.putObject(part.getUri(backupUri), List.of(ByteBuffer.wrap(content)));
    return part;
  }

  private Optional<Copy> findCopy(Store.ObjectInfo object) {
    return Optional.ofNullable(copiesByUri.get(object.uri()))
        .filter(copy -> copy.source().equals(object));
  }

  private boolean tryCopyObject(Store.ObjectInfo object) {
    String uri = object.uri();
    Integer mode = findMode(uri);
    ObjectCopier.Content content =
        new ObjectCopier(store).copyObject(uri, object.size(), getCopyUri(uri));
    if (content == null) {
      checkDeleted(object);
      return false;
    }
    copiesByUri.put(
        uri,
        new Copy(
            object,
            new BackupIndex.Entry(
                getPath(uri),
                content.sha256(),
                content.size(),
                object.modifiedTimeMillis(),
                mode)));
    return true;
  }

  /** A link without a target may stand for a table whose file system is not mounted. */
  private void checkDeleted(Store.ObjectInfo object) {
    String directoryUri = object.uri().substring(0, object.uri().lastIndexOf('/'));
    if (Uris.isLocal(object.uri())
        && store.listDirectory(directoryUri).objects().contains(object)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Cannot read %s, which may be a symbolic link without a target".formatted(object.uri()));
    }
  }

  private String getRoot(String uri) {
    return Objects.requireNonNull(sources.findRoot(uri));
  }

  private String getPath(String uri) {
    return uri.substring(Objects.requireNonNull(sources.roots().get(getRoot(uri))).length())
        .replaceFirst("^/", "");
  }

  private String getCopyUri(String uri) {
    return BackupIndex.getCopyUri(backupUri, getRoot(uri), getPath(uri));
  }

  private static @Nullable Integer findMode(String uri) {
    if (Uris.isRemote(uri)) {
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
