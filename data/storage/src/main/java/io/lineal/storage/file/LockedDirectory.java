package io.lineal.storage.file;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.regex.Pattern;

/**
 * A private directory whose process holds an operating system lock on a file in it. The lock tells
 * other processes whether the owner is alive, which a process id cannot do across containers.
 */
public final class LockedDirectory implements Closeable {
  /** Handles a directory whose owner has ended, while this process holds its lock. */
  public interface Cleaner {
    void cleanDirectory(Path directory) throws IOException;
  }

  public static final String LOCK_FILE = "lock";

  private static final String NEW_LOCK_FILE = LOCK_FILE + ".new";
  private static final String PROCESS_TOKEN =
      HexFormat.of().toHexDigits(UUID.randomUUID().getLeastSignificantBits());

  private final Path path;
  private final String prefix;
  private FileChannel lock;

  private LockedDirectory(Path path, String prefix) throws IOException {
    this.path = path;
    this.prefix = prefix;
    lock = createLock(path);
  }

  /** Creates a directory in {@code parent} whose name starts with {@code prefix}. */
  public static LockedDirectory createDirectory(Path parent, String prefix) throws IOException {
    return new LockedDirectory(
        Files.createTempDirectory(
            Files.createDirectories(parent.toAbsolutePath()), prefix + PROCESS_TOKEN + "-"),
        prefix);
  }

  public Path getPath() {
    return path;
  }

  /** Creates the directory and its lock again if they were deleted, unless it is closed. */
  public synchronized void restoreLock() throws IOException {
    if (lock.isOpen() && Files.notExists(path.resolve(LOCK_FILE))) {
      FileChannel previous = lock;
      lock = createLock(Directories.createPrivateDirectory(path));
      previous.close();
    }
  }

  /** Passes each of this user's siblings with the same prefix and an ended owner to the cleaner. */
  public void cleanOrphanedSiblings(Cleaner cleaner) throws IOException {
    for (Path sibling : Directories.listChildren(path.resolveSibling("."))) {
      String name = sibling.getFileName().toString();
      // Closing a second channel on one of this process's lock files would release the lock.
      if (name.startsWith(prefix) && !name.startsWith(prefix + PROCESS_TOKEN)) {
        cleanIfOrphaned(sibling, cleaner);
      }
    }
  }

  /**
   * Passes each sibling that has content but has lost its lock file to the cleaner. Its owner may
   * be alive, so this suits only content that can be replaced.
   */
  public void cleanSiblingsWithoutLock(Cleaner cleaner) throws IOException {
    Pattern name = Pattern.compile(Pattern.quote(prefix) + "\\p{XDigit}{16}-\\d+");
    for (Path sibling : Directories.listChildren(path.resolveSibling("."))) {
      if (name.matcher(sibling.getFileName().toString()).matches()
          && Files.isDirectory(sibling, LinkOption.NOFOLLOW_LINKS)
          && Files.isReadable(sibling)) {
        List<String> names =
            Directories.listChildren(sibling).stream()
                .map(child -> child.getFileName().toString())
                .toList();
        // A new directory is empty, or has the lock file under its temporary name.
        if (!names.isEmpty() && names.stream().noneMatch(child -> child.startsWith(LOCK_FILE))) {
          cleaner.cleanDirectory(sibling);
        } else if (names.equals(List.of(NEW_LOCK_FILE))) {
          // An owner that is alive creates it again.
          Files.deleteIfExists(sibling.resolve(NEW_LOCK_FILE));
        }
      }
    }
  }

  /** Deletes the lock file last, so that a later process finishes a deletion that fails. */
  public static void deleteDirectory(Path directory) throws IOException {
    for (Path child : Directories.listChildren(directory)) {
      if (!child.endsWith(LOCK_FILE)) {
        Directories.deleteRecursively(child);
      }
    }
    Directories.deleteRecursively(directory);
  }

  /** Releases the lock, and deletes nothing. */
  @Override
  public synchronized void close() throws IOException {
    lock.close();
  }

  /** The file gets its name only once it is locked, so the directory never looks orphaned. */
  private static FileChannel createLock(Path directory) throws IOException {
    Path newFile = directory.resolve(NEW_LOCK_FILE);
    FileChannel channel =
        FileChannel.open(newFile, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    try {
      channel.lock();
      Files.move(newFile, directory.resolve(LOCK_FILE));
      return channel;
    } catch (NoSuchFileException _) {
      // A sibling has taken the file for that of a killed process.
      channel.close();
      return createLock(directory);
    } catch (IOException e) {
      channel.close();
      throw e;
    }
  }

  private void cleanIfOrphaned(Path directory, Cleaner cleaner) {
    try (FileChannel channel =
        FileChannel.open(directory.resolve(LOCK_FILE), StandardOpenOption.WRITE)) {
      if (Files.getOwner(directory, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(path))
          && channel.tryLock() != null) {
        cleaner.cleanDirectory(directory);
      }
    } catch (IOException _) {
      // It belongs to another user, or another process is creating or deleting it.
    }
  }
}
