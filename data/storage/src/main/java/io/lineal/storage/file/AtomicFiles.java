package io.lineal.storage.file;

import io.lineal.core.DiskSpace;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Publishes a file by writing and syncing a temporary sibling, then renaming or linking it. */
public final class AtomicFiles {
  private static final Pattern TEMPORARY_NAME = Pattern.compile("\\.lineal-\\p{XDigit}{16}\\.tmp");
  private static final int MAX_ATTEMPT_COUNT = 100;
  private static final DurableDirectories DIRECTORIES =
      new DurableDirectories(AtomicFiles::syncDirectory);

  private AtomicFiles() {}

  /** Deleting a temporary file is always safe: a writer that is still alive starts again. */
  public static boolean isTemporaryFile(String uri) {
    return TEMPORARY_NAME.matcher(Uris.getFileName(uri)).matches();
  }

  /**
   * Returns false if {@code replace} is false and {@code target} exists. A new file or directory
   * follows the umask unless {@code isPrivate} accepts it.
   */
  static boolean writeFile(
      Path target,
      List<ByteBuffer> content,
      boolean replace,
      long minFreeBytes,
      Predicate<Path> isPrivate)
      throws IOException {
    for (int attempt = 1; ; attempt++) {
      try {
        return attemptWrite(target, content, replace, minFreeBytes, isPrivate);
      } catch (NoSuchFileException e) {
        // A concurrent cleanup removed the temporary file or the empty directory.
        if (attempt == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  private static boolean attemptWrite(
      Path target,
      List<ByteBuffer> content,
      boolean replace,
      long minFreeBytes,
      Predicate<Path> isPrivate)
      throws IOException {
    Path directory = Objects.requireNonNull(target.getParent());
    if (!Files.isDirectory(directory)) {
      // The write would otherwise create its directories below an empty mount point.
      KnownMounts.PROCESS_MOUNTS.checkMounted(Uris.convertToUri(directory));
    }
    // Also before the write, because a refused one would leave its new directories.
    if (minFreeBytes > 0) {
      DiskSpace.checkFreeSpace(findExistingAncestor(directory).toFile(), minFreeBytes);
    }
    createDirectories(directory, isPrivate);
    String suffix = HexFormat.of().toHexDigits(ThreadLocalRandom.current().nextLong());
    Path temporaryFile = directory.resolve(".lineal-" + suffix + ".tmp");
    boolean created = true;
    try {
      writeAndSync(temporaryFile, content, isPrivate.test(target));
      // After the write, so that concurrent writers cannot count the same free space.
      DiskSpace.checkFreeSpace(directory.toFile(), minFreeBytes);
      if (replace) {
        Files.move(temporaryFile, target, StandardCopyOption.ATOMIC_MOVE);
      } else {
        created = createLink(target, temporaryFile);
      }
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    // Also for an existing target: its creator may have died before it synced the directory.
    syncDirectory(directory);
    return created;
  }

  /** Within one mount, a second name serves as the copy. An existing target has that content. */
  static void copyFile(Path source, Path target, Predicate<Path> isPrivate) throws IOException {
    Path directory = Objects.requireNonNull(target.getParent());
    createDirectories(directory, isPrivate);
    if (Files.getFileStore(source).equals(Files.getFileStore(directory))) {
      var _ = createLink(target, source);
      syncDirectory(directory);
      return;
    }
    try (FileChannel channel = FileChannel.open(source);
        Arena arena = Arena.ofConfined()) {
      ByteBuffer content =
          channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena).asByteBuffer();
      var _ = writeFile(target, List.of(content), true, 0, isPrivate);
    }
  }

  static void renameFile(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
    // A rename between two names of one file keeps both.
    Files.deleteIfExists(source);
    syncDirectory(Objects.requireNonNull(target.getParent()));
  }

  private static Path findExistingAncestor(Path path) {
    Path parent = path.getParent();
    return parent == null || Files.exists(path) ? path : findExistingAncestor(parent);
  }

  private static boolean createLink(Path link, Path existingFile) throws IOException {
    try {
      Files.createLink(link, existingFile);
      return true;
    } catch (FileAlreadyExistsException e) {
      return false;
    }
  }

  private static void writeAndSync(Path file, List<ByteBuffer> content, boolean isPrivate)
      throws IOException {
    try (FileChannel channel =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE),
            getAttributes(isPrivate, "rw-------"))) {
      for (ByteBuffer buffer : content) {
        for (int position = buffer.position(); position < buffer.limit(); ) {
          int length = Math.min(FileStore.TRANSFER_BYTES, buffer.limit() - position);
          position += channel.write(buffer.slice(position, length));
        }
      }
      channel.force(false);
    }
  }

  static void createDirectories(Path directory, Predicate<Path> isPrivate) throws IOException {
    DIRECTORIES.createDirectories(directory, isPrivate);
  }

  static FileAttribute<?>[] getAttributes(boolean isPrivate, String privatePermissions) {
    return isPrivate
        ? new FileAttribute<?>[] {
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(privatePermissions))
        }
        : new FileAttribute<?>[0];
  }

  static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
