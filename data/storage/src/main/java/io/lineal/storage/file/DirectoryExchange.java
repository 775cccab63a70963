package io.lineal.storage.file;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.lang.invoke.MethodHandle;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Objects;
import java.util.Set;

/**
 * Replaces a local directory in one step. An existing one needs Linux's {@code RENAME_EXCHANGE}.
 */
public final class DirectoryExchange {
  private static final Set<String> SUPPORTED_FILE_SYSTEMS =
      Set.of("btrfs", "ext4", "f2fs", "overlay", "tmpfs", "xfs");
  private static final int AT_FDCWD = -100;
  private static final int RENAME_EXCHANGE = 2;

  private DirectoryExchange() {}

  /** Returns whether a sibling could replace {@code directory}, which a mount point excludes. */
  public static boolean canReplace(Path directory) {
    try {
      return !Files.exists(directory)
          || (Linker.nativeLinker().defaultLookup().find("renameat2").isPresent()
              && SUPPORTED_FILE_SYSTEMS.contains(Files.getFileStore(directory).type())
              && Files.getFileStore(directory).equals(Files.getFileStore(directory.resolve(".."))));
    } catch (IOException e) {
      throw createException(directory, e);
    }
  }

  /**
   * Moves {@code replacement} to {@code directory}, and any old directory to {@code replacement}.
   */
  public static void replaceDirectory(Path directory, Path replacement) {
    try {
      if (Files.exists(directory) || !tryRename(replacement, directory)) {
        exchangePaths(directory, replacement);
      }
      AtomicFiles.syncDirectory(Objects.requireNonNull(directory.getParent()));
    } catch (IOException e) {
      throw createException(directory, e);
    }
  }

  /** Deletes a directory, if it exists, after it has moved in one step to {@code trash}. */
  public static void discardDirectory(Path directory, Path trash) {
    try {
      Files.move(directory, trash, StandardCopyOption.ATOMIC_MOVE);
      Deletions.deleteTree(trash);
    } catch (NoSuchFileException _) {
      // Another process has discarded it.
    } catch (IOException e) {
      throw createException(directory, e);
    }
  }

  /** Returns false if another process has just created {@code target}. */
  private static boolean tryRename(Path source, Path target) throws IOException {
    try {
      Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
      return true;
    } catch (IOException e) {
      if (!Files.exists(target)) {
        throw e;
      }
      return false;
    }
  }

  @SuppressWarnings("restricted")
  private static void exchangePaths(Path first, Path second) throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle rename =
        linker.downcallHandle(
            linker.defaultLookup().findOrThrow("renameat2"),
            FunctionDescriptor.of(
                ValueLayout.JAVA_INT,
                ValueLayout.JAVA_INT,
                ValueLayout.ADDRESS,
                ValueLayout.JAVA_INT,
                ValueLayout.ADDRESS,
                ValueLayout.JAVA_INT),
            Linker.Option.captureCallState("errno"));
    int errorNumber;
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment state = arena.allocate(Linker.Option.captureStateLayout());
      int result =
          (int)
              rename.invokeExact(
                  state,
                  AT_FDCWD,
                  arena.allocateFrom(first.toString()),
                  AT_FDCWD,
                  arena.allocateFrom(second.toString()),
                  RENAME_EXCHANGE);
      errorNumber = result == 0 ? 0 : state.get(ValueLayout.JAVA_INT, 0);
    } catch (Throwable e) {
      throw new IllegalStateException("Cannot call renameat2", e);
    }
    if (errorNumber != 0) {
      throw new IOException("renameat2 has failed with errno " + errorNumber);
    }
  }

  private static LinealException createException(Path directory, IOException cause) {
    return new LinealException(
        ErrorCode.STORE_UNSUPPORTED,
        "Cannot replace the directory %s: %s".formatted(directory, cause),
        cause);
  }
}
