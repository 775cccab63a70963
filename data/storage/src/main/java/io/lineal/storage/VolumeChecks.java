package io.lineal.storage;

import io.lineal.core.table.Volume;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * The checks of the pinned volumes, and of any other that a request finds above its URI. The latter
 * protect the recovery of another job's transaction, which reads each table before it writes.
 */
final class VolumeChecks {
  private final Volumes volumes;
  private final Function<Volume, IdentityCheck> checkFactory;
  private final Map<String, Optional<IdentityCheck>> checksByDirectoryUri =
      new ConcurrentHashMap<>();

  VolumeChecks(
      Volumes volumes, List<Volume> pinnedVolumes, Function<Volume, IdentityCheck> checkFactory) {
    this.checkFactory = checkFactory;
    this.volumes = volumes;
    pinnedVolumes.forEach(
        volume ->
            checksByDirectoryUri.put(volume.rootUri(), Optional.of(checkFactory.apply(volume))));
  }

  /** Returns the check of the innermost volume above {@code uri}. */
  Optional<IdentityCheck> findCheck(String uri) {
    String directoryUri = Uris.isLocal(uri) ? Volumes.getParentUri(uri) : "";
    if (directoryUri.length() < Uris.LOCAL_ROOT_URI.length()) {
      return Optional.empty();
    }
    return checksByDirectoryUri
        .computeIfAbsent(directoryUri, this::readCheck)
        .or(() -> findCheck(directoryUri));
  }

  private Optional<IdentityCheck> readCheck(String directoryUri) {
    // An unrelated ancestor may have another user's private file.
    return Files.isReadable(Uris.convertToPath(directoryUri).resolve(Volume.IDENTITY_FILE_NAME))
        ? Optional.ofNullable(volumes.findVolume(directoryUri)).map(checkFactory)
        : Optional.empty();
  }
}
