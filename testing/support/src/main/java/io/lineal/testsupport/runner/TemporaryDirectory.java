package io.lineal.testsupport.runner;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/**
 * The {@code java.io.tmpdir} of the in-process tests. Each write of a store syncs a file and its
 * directory, which on a disk also waits for the writes of the other tests, so tmpfs is preferred.
 */
record TemporaryDirectory(Path path) implements AutoCloseable {
  private static final Path TMPFS_DIRECTORY = Path.of("/dev/shm");
  private static final long MIN_FREE_BYTES = 16L << 30;
  private static final String PREFIX = "lineal-tests-";

  static TemporaryDirectory createDirectory() throws IOException {
    Path path =
        isTmpfsUsable()
            ? Files.createTempDirectory(TMPFS_DIRECTORY, PREFIX)
            : Files.createTempDirectory(PREFIX);
    // Some tests run programs as another user.
    Files.setPosixFilePermissions(path, PosixFilePermissions.fromString("rwxr-xr-x"));
    return new TemporaryDirectory(path);
  }

  /** A container's tmpfs is often small, or refuses to execute the libraries that jars unpack. */
  private static boolean isTmpfsUsable() throws IOException {
    if (!Files.isWritable(TMPFS_DIRECTORY)
        || TMPFS_DIRECTORY.toFile().getUsableSpace() < MIN_FREE_BYTES) {
      return false;
    }
    Path probeFile = Files.createTempFile(TMPFS_DIRECTORY, PREFIX, null);
    try {
      return probeFile.toFile().setExecutable(true) && Files.isExecutable(probeFile);
    } finally {
      Files.delete(probeFile);
    }
  }

  /** A file that cannot be deleted is reported by {@code rm}, and fails no test. */
  @Override
  public void close() throws IOException {
    new ProcessBuilder("rm", "-rf", path.toString()).inheritIO().start().onExit().join();
  }
}
