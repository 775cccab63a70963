package io.lineal.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * The mounts at and above a directory. They tell an unmount from a directory that was deleted and
 * created again, which neither inodes nor, for a bind mount, device numbers do.
 */
final class MountSnapshot {
  static final Path PROCESS_MOUNT_TABLE = Path.of("/proc/self/mountinfo");

  private static final int MOUNT_POINT_FIELD = 4;

  private final Path mountTable;
  private final String escapedDirectory;
  private final List<String> mountIds;

  MountSnapshot(Path directory, Path mountTable) {
    this.mountTable = mountTable;
    escapedDirectory = escapeDirectory(directory);
    mountIds = readMountIds();
  }

  boolean hasChanged() {
    return !readMountIds().equals(mountIds);
  }

  /** Unlike its id, the path of a mount is the same after a remount. */
  List<String> readMountPoints() {
    return readMountField(MOUNT_POINT_FIELD);
  }

  /** {@code mountPoint} has the escapes of the mount table. */
  boolean isAtOrBelow(String mountPoint) {
    return escapedDirectory.startsWith(mountPoint + "/");
  }

  /** Returns the real path with a trailing slash, in the spelling of the mount table. */
  static String escapeDirectory(Path directory) {
    return (resolveLinks(directory) + "/")
        .replace("\\", "\\134")
        .replace(" ", "\\040")
        .replace("\t", "\\011")
        .replace("\n", "\\012");
  }

  static List<String> readAllMountPoints(Path mountTable) {
    return readMounts(mountTable).map(fields -> fields[MOUNT_POINT_FIELD]).toList();
  }

  private List<String> readMountIds() {
    return readMountField(0);
  }

  private List<String> readMountField(int fieldIndex) {
    return readMounts(mountTable)
        .filter(fields -> isAtOrBelow(fields[MOUNT_POINT_FIELD]))
        .map(fields -> fields[fieldIndex])
        .toList();
  }

  private static Stream<String[]> readMounts(Path mountTable) {
    try {
      return new String(Files.readAllBytes(mountTable), StandardCharsets.UTF_8)
          .lines()
          .map(line -> line.split(" ", -1))
          .filter(fields -> fields.length > MOUNT_POINT_FIELD);
    } catch (IOException _) {
      return Stream.empty();
    }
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
