package io.lineal.storage.file;

import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** Operations on local directories. */
public final class Directories {
  private Directories() {}

  /**
   * Creates a directory that only its owner can access, unless it exists. Missing parents follow
   * the umask.
   */
  public static Path createPrivateDirectory(Path directory) throws IOException {
    Path absolutePath = directory.toAbsolutePath();
    AtomicFiles.createDirectories(absolutePath, absolutePath::equals);
    return directory;
  }

  /** Removes other users' access to a directory, if it exists. Only its owner can do so. */
  public static void restrictExistingDirectory(Path directory) {
    Set<PosixFilePermission> ownerOnly = PosixFilePermissions.fromString("rwx------");
    try {
      if (Files.isDirectory(directory)
          && !ownerOnly.containsAll(Files.getPosixFilePermissions(directory))) {
        Files.setPosixFilePermissions(directory, ownerOnly);
      }
    } catch (NoSuchFileException _) {
      // A cleanup has just deleted the empty directory.
    } catch (IOException e) {
      System.getLogger(Directories.class.getName())
          .log(System.Logger.Level.WARNING, "Cannot set mode 0700 on " + directory + ": " + e);
    }
  }

  /** Returns no entries for a missing directory. */
  public static List<Path> listChildren(Path directory) throws IOException {
    List<Path> children = new ArrayList<>();
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      stream.forEach(children::add);
    } catch (DirectoryIteratorException e) {
      throw e.getCause();
    } catch (NoSuchFileException _) {
      return List.of();
    }
    return children;
  }

  /** Follows no symbolic link, and ignores files that are missing or deleted concurrently. */
  public static void deleteRecursively(Path path) throws IOException {
    if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
      for (Path child : listChildren(path)) {
        deleteRecursively(child);
      }
    }
    Files.deleteIfExists(path);
  }
}
