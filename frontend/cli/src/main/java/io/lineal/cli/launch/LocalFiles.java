package io.lineal.cli.launch;

import io.lineal.core.Serialization;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.file.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Operations on the launcher's own files. */
final class LocalFiles {
  private LocalFiles() {}

  /** Atomically replaces a file with JSON that only this user can read. */
  static void writePrivateJson(Path file, Object value) throws IOException {
    Path directory =
        Directories.createPrivateDirectory(
            Objects.requireNonNull(file.toAbsolutePath().getParent()));
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
    Serialization.JSON.writeValue(temporaryFile.toFile(), value);
    Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
  }

  /** Returns null if the file does not exist. */
  static <T> @Nullable T readJson(Path file, Class<T> type) {
    try {
      return Serialization.JSON.readValue(Files.readAllBytes(file), type);
    } catch (NoSuchFileException _) {
      return null;
    } catch (IOException e) {
      throw new LinealException(ErrorCode.INVALID_ARGUMENT, "Cannot read " + file + ": " + e, e);
    }
  }
}
