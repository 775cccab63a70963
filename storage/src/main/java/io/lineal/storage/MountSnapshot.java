package io.lineal.storage;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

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
    escapedDirectory =
        (resolveLinks(directory) + "/")
            .replace("\\", "\\134")
            .replace(" ", "\\040")
            .replace("\t", "\\011")
            .replace("\n", "\\012");
    mountIds = readMountIds();
  }

  boolean hasChanged() {
    return !readMountIds().equals(mountIds);
  }

  /** Unlike its id, the path of a mount is the same after a remount. */
  List<String> readMountPoints() {
    return readMountField(MOUNT_POINT_FIELD);
  }

  private List<String> readMountIds() {
    return readMountField(0);
  }

  private List<String> readMountField(int fieldIndex) {
    try {
      return new String(Files.readAllBytes(mountTable), StandardCharsets.UTF_8)
          .lines()
          .map(line -> line.split(" ", -1))
          .filter(
              fields ->
                  fields.length > MOUNT_POINT_FIELD
                      && escapedDirectory.startsWith(fields[MOUNT_POINT_FIELD] + "/"))
          .map(fields -> fields[fieldIndex])
          .toList();
    } catch (IOException _) {
      return List.of();
    }
  }

  private static Path resolveLinks(Path directory) {
    try {
      return directory.toRealPath();
    } catch (IOException _) {
      return directory;
    }
  }
}
