package io.lineal.cli.launch;

import io.lineal.core.Digests;
import io.lineal.storage.file.Directories;
import io.lineal.storage.file.LockedDirectory;
import java.io.Closeable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A private local directory that is deleted at close or, after a kill, by the next run. A job log
 * in it stays until it is replayed, because nothing else names the files that its job staged in a
 * table.
 */
public final class ScratchDirectory implements Closeable {
  private static final String PREFIX = "lineal-scratch-";

  private static final String LOGS_DIRECTORY = "job-logs";

  private final LockedDirectory directory;
  private final Path path;

  private ScratchDirectory(LockedDirectory directory) {
    this.directory = directory;
    path = directory.getPath();
  }

  /** Creates a directory in {@code root}, or in the system's temporary directory if it is null. */
  public static ScratchDirectory create(@Nullable Path root) throws IOException {
    LockedDirectory directory = LockedDirectory.createDirectory(getParent(root), PREFIX);
    directory.cleanOrphanedSiblings(ScratchDirectory::deleteAllButLogs);
    return new ScratchDirectory(directory);
  }

  /** Lists the log roots of {@code scope} of all live and ended processes, and writes nothing. */
  static List<Path> listLogRoots(@Nullable Path root, String scope) throws IOException {
    Path parent = getParent(root).toAbsolutePath();
    return !Files.isDirectory(parent)
        ? List.of()
        : Directories.listChildren(parent).stream()
            .filter(directory -> directory.getFileName().toString().startsWith(PREFIX))
            .map(directory -> getLogRoot(directory, scope))
            .filter(Files::isDirectory)
            .toList();
  }

  private static Path getParent(@Nullable Path root) {
    return root != null
        ? root
        : Path.of(System.getenv().getOrDefault("TMPDIR", System.getProperty("java.io.tmpdir")));
  }

  public Path getPath() {
    return path;
  }

  /** Returns the root of the job logs of one {@code scope}, which is any text. */
  Path getLogRoot(String scope) {
    return getLogRoot(path, scope);
  }

  private static Path getLogRoot(Path directory, String scope) {
    return directory.resolve(LOGS_DIRECTORY).resolve(Digests.computeDigest(scope));
  }

  /** Passes each log root of {@code scope} that an ended process has left to {@code cleaner}. */
  void cleanAbandonedLogs(String scope, Consumer<Path> cleaner) throws IOException {
    Path relativeRoot = path.relativize(getLogRoot(scope));
    directory.cleanOrphanedSiblings(
        sibling -> {
          if (Files.isDirectory(sibling.resolve(relativeRoot))) {
            cleaner.accept(sibling.resolve(relativeRoot).normalize());
          }
          deleteAllButLogs(sibling);
        });
  }

  @Override
  public void close() throws IOException {
    try (directory) {
      deleteAllButLogs(path);
    }
  }

  private static void deleteAllButLogs(Path directory) throws IOException {
    Path logs = directory.resolve(LOGS_DIRECTORY);
    if (!containsFile(logs)) {
      LockedDirectory.deleteDirectory(directory);
      return;
    }
    for (Path child : Directories.listChildren(directory)) {
      if (!child.equals(logs) && !child.endsWith(LockedDirectory.LOCK_FILE)) {
        Directories.deleteRecursively(child);
      }
    }
  }

  private static boolean containsFile(Path directory) throws IOException {
    if (!Files.isDirectory(directory)) {
      return false;
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      return paths.anyMatch(Files::isRegularFile);
    }
  }
}
