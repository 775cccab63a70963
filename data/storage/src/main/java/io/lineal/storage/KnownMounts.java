package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The mount points that this process had at its start or has seen in a check, and those of
 * /etc/fstab and of systemd's mount units. Without them, an empty mount point looks like a
 * warehouse that has no table yet. Thread-safe.
 */
public final class KnownMounts {
  private static final Pattern WHERE_SETTING = Pattern.compile("Where\\s*=\\s*(/[\\w ./+@:,-]+)");

  /** Shared by the planner, the listing of inputs and the file store. */
  public static final KnownMounts PROCESS_MOUNTS = new KnownMounts();

  private final MountTable mountTable;
  private final Set<String> mountPoints = ConcurrentHashMap.newKeySet();

  /**
   * Those of fstab and the units, which tell that a mount is missing even if no process has ever
   * seen it.
   */
  private final List<Path> configuredMountPoints;

  public KnownMounts() {
    this(
        MountTable.PROCESS_TABLE.file(),
        Stream.concat(
                readMountPoints(Path.of("/etc/fstab")).stream(),
                readMountUnits(Path.of("/etc/systemd/system")).stream())
            .toList());
  }

  public KnownMounts(Path mountTableFile) {
    this(mountTableFile, List.of());
  }

  KnownMounts(Path mountTableFile, List<Path> configuredMountPoints) {
    this.configuredMountPoints = configuredMountPoints;
    this.mountTable = new MountTable(mountTableFile);
    mountPoints.addAll(mountTable.listMountPoints());
  }

  /** Records all current mount points, and returns the other known ones. */
  public Set<String> findMissingMountPoints() {
    Set<String> missing = new HashSet<>(mountPoints);
    List<String> current = mountTable.listMountPoints();
    mountPoints.addAll(current);
    current.forEach(missing::remove);
    return missing;
  }

  /**
   * Reads the mount table only if the local directory is below one of {@code missingMountPoints}.
   */
  public void checkMounted(String directoryUri, Set<String> missingMountPoints) {
    String directory = MountTable.escapeDirectory(Uris.convertToPath(directoryUri));
    if (missingMountPoints.stream().anyMatch(point -> directory.startsWith(point + "/"))) {
      checkMounted(directoryUri);
    }
  }

  /** Throws STORE_UNAVAILABLE if a known mount at or above the directory is missing. */
  public void checkMounted(String directoryUri) {
    if (Uris.isRemote(directoryUri)) {
      return;
    }
    String directory = MountTable.escapeDirectory(Uris.convertToPath(directoryUri));
    List<String> current =
        mountTable.listMountPoints().stream()
            .filter(point -> directory.startsWith(point + "/"))
            .toList();
    mountPoints.addAll(current);
    for (String mountPoint : mountPoints) {
      if (directory.startsWith(mountPoint + "/") && !current.contains(mountPoint)) {
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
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
        throw new LinealException(
            ErrorCode.STORE_UNAVAILABLE,
            "%s is on a file system of /etc/fstab or a mount unit that is not mounted at %s. Mount it, or create the directory to write there without it"
                .formatted(directoryUri, mountPoint));
      }
    }
  }

  /** Returns the second field of each entry, which has octal escapes such as \040 for a space. */
  static List<Path> readMountPoints(Path fstab) {
    try {
      return Files.readAllLines(fstab, StandardCharsets.ISO_8859_1).stream()
          .map(line -> line.strip().split("\\s+", -1))
          .filter(fields -> fields.length > 1 && !fields[0].startsWith("#"))
          .filter(fields -> fields[1].matches("/([ -\\[\\]-~]|\\\\[01][0-7]{2})++"))
          .map(fields -> Path.of(fields[1].translateEscapes()))
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  /** Returns the {@code Where} of each mount unit, unless it has quotes, escapes or specifiers. */
  static List<Path> readMountUnits(Path directory) {
    List<Path> mountPoints = new ArrayList<>();
    for (String name : Objects.requireNonNullElse(directory.toFile().list(), new String[0])) {
      try {
        if (name.endsWith(".mount")) {
          Files.readAllLines(directory.resolve(name), StandardCharsets.ISO_8859_1).stream()
              .map(line -> WHERE_SETTING.matcher(line.strip()))
              .filter(Matcher::matches)
              .forEach(setting -> mountPoints.add(Path.of(setting.group(1))));
        }
      } catch (IOException _) {
        // Like an unreadable fstab, it tells nothing.
      }
    }
    return mountPoints;
  }

  private static boolean isEmpty(Path directory) {
    String[] names = directory.toFile().list();
    return names == null ? Files.notExists(directory) : names.length == 0;
  }
}
