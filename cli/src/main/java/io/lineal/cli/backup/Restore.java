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
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Reads a backup. */
public final class Restore {
  private static final int OWNER_PERMISSIONS = 0700;
  private static final Pattern VERSION =
      Pattern.compile("(.*/metadata)/v(\\d{1,18})(\\.gz)?\\.metadata\\.json");

  private final Store store;
  private final String backupUri;
  private final BackupIndex index;

  public Restore(Store store, String backupUri) {
    this.store = store;
    this.backupUri = backupUri;
    String uri = Uris.resolveUri(backupUri, BackupIndex.FILE_NAME);
    byte[] content = store.readObject(uri);
    if (content == null) {
      throw Backup.createError("%s is missing, so this is no backup, or an incomplete one", uri);
    }
    byte[] json = JsonEnvelope.unwrapValue(BackupIndex.FORMAT_VERSION, content);
    if (json == null) {
      throw createDamageError(uri);
    }
    index = StoredJson.decodeObject(uri, json, BackupIndex.class);
  }

  /** Returns the original URI of each directory, by its name. */
  public Map<String, String> getRoots() {
    return index.roots();
  }

  /** Checks the SHA-256 of every file below {@code roots}, and writes nothing. */
  public Backup.Summary verifyFiles(Map<String, String> roots) {
    long fileCount = 0;
    long byteCount = 0;
    for (BackupIndex.Part part : listParts(roots)) {
      List<BackupIndex.Entry> files =
          readEntries(part).stream().filter(entry -> entry.sha256() != null).toList();
      var _ = ObjectCopier.mapConcurrently(files, file -> copyFile(part, file, null));
      fileCount += files.size();
      byteCount += files.stream().mapToLong(BackupIndex.Entry::size).sum();
    }
    return new Backup.Summary(fileCount, byteCount);
  }

  /** Writes each directory of {@code roots} to its URI there, unless the backup is damaged. */
  public Backup.Summary restoreFiles(Map<String, String> roots) {
    for (String uri : roots.values()) {
      if (!Backup.isEmpty(store, uri)) {
        throw Backup.createError("%s is not empty; stop its processes, and move it away", uri);
      }
    }
    Backup.Summary summary = verifyFiles(roots);
    Map<String, Long> lastVersions = new HashMap<>();
    for (BackupIndex.Part part : listParts(roots)) {
      String rootUri = Objects.requireNonNull(roots.get(part.root()));
      List<BackupIndex.Entry> files = new ArrayList<>();
      for (BackupIndex.Entry entry : readEntries(part)) {
        String uri = Uris.resolveUri(rootUri, entry.path());
        if (entry.sha256() == null) {
          setAttributes(uri, entry);
        } else {
          files.add(entry);
        }
        Matcher version = VERSION.matcher(uri);
        if (part.isVisible() && version.matches()) {
          lastVersions.merge(version.group(1), Long.valueOf(version.group(2)), Math::max);
        }
      }
      var _ =
          ObjectCopier.mapConcurrently(
              files, file -> copyFile(part, file, Uris.resolveUri(rootUri, file.path())));
    }
    lastVersions.forEach(
        (uri, version) ->
            store.putObject(
                Uris.resolveUri(uri, "version-hint.text"),
                List.of(ByteBuffer.wrap(version.toString().getBytes(StandardCharsets.UTF_8)))));
    return summary;
  }

  /** An interrupted restore has no version without its files, and no log without the versions. */
  private List<BackupIndex.Part> listParts(Map<String, String> roots) {
    List<BackupIndex.Part> parts = new ArrayList<>();
    index.parts().stream().filter(part -> !part.isVisible()).forEach(parts::add);
    index.parts().reversed().stream().filter(BackupIndex.Part::isVisible).forEach(parts::add);
    parts.removeIf(part -> !roots.containsKey(part.root()));
    return parts;
  }

  private List<BackupIndex.Entry> readEntries(BackupIndex.Part part) {
    String uri = part.getUri(backupUri);
    byte[] content = store.readObject(uri);
    if (content == null || !Digests.computeDigest(content).equals(part.sha256())) {
      throw createDamageError(uri);
    }
    List<BackupIndex.Entry> entries =
        StoredJson.decodeObject(uri, content, BackupIndex.Manifest.class).entries();
    if (entries.stream().anyMatch(entry -> ("/" + entry.path() + "/").contains("/../"))) {
      throw createDamageError(uri);
    }
    return entries;
  }

  private ObjectCopier.Content copyFile(
      BackupIndex.Part part, BackupIndex.Entry file, @Nullable String targetUri) {
    String uri = BackupIndex.getCopyUri(backupUri, part.root(), file.path());
    ObjectCopier.Content content = new ObjectCopier(store).copyObject(uri, file.size(), targetUri);
    if (content == null || !content.sha256().equals(file.sha256())) {
      throw createDamageError(uri);
    }
    if (targetUri != null) {
      setAttributes(targetUri, file);
    }
    return content;
  }

  /** Also creates a directory, which may be an empty namespace. */
  private static void setAttributes(String uri, BackupIndex.Entry entry) {
    if (!uri.startsWith(Uris.FILE_PREFIX)) {
      return;
    }
    Path path = Uris.convertToPath(uri);
    try {
      if (entry.sha256() == null) {
        Files.createDirectories(path);
      } else {
        Files.setLastModifiedTime(path, FileTime.fromMillis(entry.modifiedTimeMillis()));
      }
      if (entry.mode() != null) {
        Files.setAttribute(
            path, "unix:mode", entry.mode() | (entry.sha256() == null ? OWNER_PERMISSIONS : 0));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static LinealException createDamageError(String uri) {
    return new LinealException(
        ErrorCode.CORRUPT_INPUT,
        "The backup's file %s is missing or damaged, or a later release wrote it".formatted(uri));
  }
}
