package io.lineal.storage.file;

import io.lineal.storage.Store.ObjectInfo;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** The result of one stat call, with the change time that {@code BasicFileAttributes} lacks. */
record FileAttributes(Map<String, Object> values) {
  static FileAttributes read(Path path, LinkOption... options) throws IOException {
    return new FileAttributes(
        Files.readAttributes(
            path, "unix:size,lastModifiedTime,ctime,isDirectory,isRegularFile,isOther", options));
  }

  boolean isDirectory() {
    return (Boolean) getValue("isDirectory");
  }

  boolean isRegularFile() {
    return (Boolean) getValue("isRegularFile");
  }

  boolean isOther() {
    return (Boolean) getValue("isOther");
  }

  ObjectInfo createObjectInfo(String uri) {
    return new ObjectInfo(
        uri, (Long) getValue("size"), formatVersion(), getTime("lastModifiedTime").toMillis());
  }

  /** Compares whole fields, because a plan that 0.2.0 logged has only the first two. */
  boolean hasVersion(String expectedVersion) {
    return (formatVersion() + "-").startsWith(expectedVersion + "-");
  }

  /**
   * A program can restore the modification time, but not the change time. The file key is not used:
   * its device number differs between clients of a shared mount.
   */
  private String formatVersion() {
    return getValue("size")
        + "-"
        + getTime("lastModifiedTime").to(TimeUnit.NANOSECONDS)
        + "-"
        + getTime("ctime").to(TimeUnit.NANOSECONDS);
  }

  private FileTime getTime(String name) {
    return (FileTime) getValue(name);
  }

  private Object getValue(String name) {
    return Objects.requireNonNull(values.get(name), name);
  }
}
