package io.lineal.storage.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Volume;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The mount points that this machine should have. Without them, an empty mount point looks like a
 * new directory. There are three sources: the mounts that this process has seen, those of
 * /etc/fstab and systemd's mount units, and the records of earlier processes. Thread-safe.
 */
final class KnownMounts {
  static final KnownMounts PROCESS_MOUNTS = readSystemMounts();

  final MountTable mountTable;
  private final Set<String> seenMountPoints = ConcurrentHashMap.newKeySet();
  private final List<Path> configuredMountPoints;

  /** Has a file for each directory on a mounted file system: its mount point, and a volume's id. */
  private volatile @Nullable Path recordDirectory;

  KnownMounts(Path mountTableFile, List<Path> configuredMountPoints) {
    this.mountTable = new MountTable(mountTableFile);
    this.configuredMountPoints = configuredMountPoints;
    seenMountPoints.addAll(mountTable.listMountPoints());
  }

  static KnownMounts readSystemMounts() {
    return new KnownMounts(
        Path.of("/proc/self/mountinfo"),
        Stream.concat(
                MountTable.readMountPoints(Path.of("/etc/fstab")).stream(),
                MountTable.readMountUnits(Path.of("/etc/systemd/system")).stream())
            .toList());
  }

  void setRecordDirectory(@Nullable Path directory) {
    recordDirectory = directory;
  }

  /** Records all current mount points, and returns the others that this process has seen. */
  Set<String> findMissingMountPoints() {
    Set<String> missing = new HashSet<>(seenMountPoints);
    List<String> current = mountTable.listMountPoints();
    seenMountPoints.addAll(current);
    current.forEach(missing::remove);
    return missing;
  }

  void checkMounted(String directoryUri) {
    LinealException error = findMissingMount(directoryUri);
    if (error != null) {
      throw error;
    }
  }

  /** Returns a STORE_UNAVAILABLE error if a known mount at or above the directory is missing. */
  @Nullable LinealException findMissingMount(String directoryUri) {
    if (Uris.isRemote(directoryUri)) {
      return null;
    }
    String directory = MountTable.escapeDirectory(Uris.convertToPath(directoryUri));
    List<String> allMountPoints = mountTable.listMountPoints();
    List<String> current =
        allMountPoints.stream().filter(point -> directory.startsWith(point + "/")).toList();
    seenMountPoints.addAll(current);
    for (String mountPoint : seenMountPoints) {
      if (directory.startsWith(mountPoint + "/") && !current.contains(mountPoint)) {
        return createError(
            "The file system of %s is no longer mounted at %s. Mount it, or restart the coordinators and workers if it was moved"
                .formatted(directoryUri, mountPoint));
      }
    }
    for (Path mountPoint : configuredMountPoints) {
      String prefix = MountTable.escapePath(mountPoint);
      // An obsolete entry must not block the files that a user keeps in its directory.
      if (directory.startsWith(prefix)
          && current.stream().noneMatch(point -> (point + "/").startsWith(prefix))
          && isEmpty(mountPoint)) {
        return createError(
            "%s is on a file system of /etc/fstab or a mount unit that is not mounted at %s. Mount it, or create the directory to write there without it"
                .formatted(directoryUri, mountPoint));
      }
    }
    return findMissingVolume(Uris.convertToPath(directoryUri), allMountPoints);
  }

  void recordVolume(Volume volume) {
    Path records = recordDirectory;
    if (records != null && volume.id() != null) {
      Path root = Uris.convertToPath(volume.rootUri());
      String mountPoint = mountTable.findMountPoint(root);
      writeRecord(
          records,
          formatRecordName(root),
          mountPoint == null ? List.of() : List.of(mountPoint, volume.id()));
    }
  }

  /** Records the mount of a state directory. One without a log must be on the recorded mount. */
  void recordStateDirectory(String stateUri, boolean hasLog) {
    Path records = recordDirectory;
    if (records == null) {
      return;
    }
    String name = Digests.computeDigest(stateUri);
    String mountPoint = mountTable.findMountPoint(Uris.convertToPath(stateUri));
    List<String> lines = mountPoint == null ? List.of() : List.of(mountPoint);
    List<String> previousLines = readLines(records.resolve(name));
    if (!hasLog && !previousLines.isEmpty() && !previousLines.equals(lines)) {
      throw createError(
          "--state %s has no job log, and is on the file system at %s instead of %s. Mount that again, or delete %s to use the directory without it"
              .formatted(
                  stateUri,
                  Objects.requireNonNullElse(mountPoint, "/"),
                  previousLines.getFirst(),
                  records.resolve(name)));
    }
    writeRecord(records, name, lines);
  }

  private @Nullable LinealException findMissingVolume(Path directory, List<String> mountPoints) {
    Path records = recordDirectory;
    for (Path root = directory; records != null && root != null; root = root.getParent()) {
      Path file = records.resolve(formatRecordName(root));
      List<String> lines = readLines(file);
      // A volume that was copied to another file system has its id.
      if (lines.size() == 2
          && !mountPoints.contains(lines.getFirst())
          && !readLines(root.resolve(Volume.IDENTITY_FILE_NAME)).contains(lines.getLast())) {
        return createError(
            "%s was on a file system that is not mounted at %s. Mount it, or delete %s to write there without it"
                .formatted(root, lines.getFirst(), file));
      }
    }
    return null;
  }

  /** {@code lines} is empty for the root file system, which cannot be unmounted. */
  private static void writeRecord(Path records, String name, List<String> lines) {
    Path file = records.resolve(name);
    try {
      if (lines.isEmpty()) {
        Files.deleteIfExists(file);
      } else if (!lines.equals(readLines(file))) {
        Directories.createPrivateDirectory(records);
        Files.write(file, lines);
      }
    } catch (IOException e) {
      // A coordinator needs no writable disk of its own.
      System.getLogger(KnownMounts.class.getName())
          .log(System.Logger.Level.INFO, "Cannot record a mount point in " + file + ": " + e);
    }
  }

  private static List<String> readLines(Path file) {
    try {
      return Files.exists(file) ? Files.readAllLines(file) : List.of();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static String formatRecordName(Path root) {
    return "volume-" + UUID.nameUUIDFromBytes(root.toString().getBytes(UTF_8));
  }

  private static boolean isEmpty(Path directory) {
    String[] names = directory.toFile().list();
    return names == null ? Files.notExists(directory) : names.length == 0;
  }

  private static LinealException createError(String message) {
    return new LinealException(ErrorCode.STORE_UNAVAILABLE, message);
  }
}
