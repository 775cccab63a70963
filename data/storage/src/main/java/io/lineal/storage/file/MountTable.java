package io.lineal.storage.file;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file in the format of /proc/self/mountinfo at each call. Paths keep its escapes. Also
 * parses the mounts that the machine is configured to have.
 */
record MountTable(Path file) {
  private static final Pattern WHERE_SETTING = Pattern.compile("Where\\s*=\\s*(/[\\w ./+@:,-]+)");

  private static final int ROOT_FIELD = 3;
  private static final int MOUNT_POINT_FIELD = 4;

  /** Unlike a mount's id and device number, {@code description} is the same after a remount. */
  private record Mount(String mountPoint, String description) {}

  List<String> listMountPoints() {
    return streamMounts().map(Mount::mountPoint).toList();
  }

  /** Describes the innermost mount at or above a directory; null for the root file system. */
  @Nullable String findMount(Path directory) {
    return findInnermostMount(directory).map(Mount::description).orElse(null);
  }

  /** Returns the mount point of {@link #findMount}. */
  @Nullable String findMountPoint(Path directory) {
    return findInnermostMount(directory).map(Mount::mountPoint).orElse(null);
  }

  private Optional<Mount> findInnermostMount(Path directory) {
    String escapedDirectory = escapeDirectory(directory);
    return streamMounts()
        .filter(mount -> escapedDirectory.startsWith(mount.mountPoint() + "/"))
        .reduce(
            (first, second) ->
                first.mountPoint().length() > second.mountPoint().length() ? first : second);
  }

  /** {@code description} is a result of {@link #findMount}, from any machine. */
  boolean lacksMount(@Nullable String description) {
    return description != null
        && streamMounts().noneMatch(mount -> mount.description().equals(description));
  }

  /** Returns the real path with a trailing slash, in the spelling of the mount table. */
  static String escapeDirectory(Path directory) {
    return escapePath(resolveLinks(directory));
  }

  /**
   * Like {@link #escapeDirectory}, without the lookup, which would hang on an unreachable server.
   */
  static String escapePath(Path directory) {
    return (directory + "/")
        .replace("\\", "\\134")
        .replace(" ", "\\040")
        .replace("\t", "\\011")
        .replace("\n", "\\012");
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

  private Stream<Mount> streamMounts() {
    try {
      return new String(Files.readAllBytes(file), StandardCharsets.UTF_8)
          .lines()
          .map(line -> List.of(line.split(" ", -1)))
          .filter(fields -> fields.size() > MOUNT_POINT_FIELD)
          .map(MountTable::parseMount);
    } catch (IOException _) {
      return Stream.empty();
    }
  }

  private static Mount parseMount(List<String> fields) {
    String mountPoint = fields.get(MOUNT_POINT_FIELD);
    int typeIndex = fields.indexOf("-") + 1;
    return new Mount(
        mountPoint,
        "%s[%s] on %s type %s"
            .formatted(
                fields.get(typeIndex + 1),
                fields.get(ROOT_FIELD),
                mountPoint,
                fields.get(typeIndex)));
  }

  private static Path resolveLinks(Path directory) {
    try {
      // A lookup inside the directory triggers its automount.
      return directory.resolve(".").toRealPath();
    } catch (IOException _) {
      Path parent = directory.getParent();
      return parent == null ? directory : resolveLinks(parent).resolve(directory.getFileName());
    }
  }
}
