package io.lineal.storage.file;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.FullStoreErrors;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;

/** Maps file system errors to error codes. */
final class FileErrors {
  private FileErrors() {}

  static LinealException translateException(String action, String uri, IOException cause) {
    String message = "Cannot %s %s: %s".formatted(action, uri, cause);
    String reason = String.valueOf(cause.getMessage());
    if (cause instanceof AccessDeniedException || reason.contains("Read-only file system")) {
      return new LinealException(
          ErrorCode.ACCESS_DENIED, message + "; check the permissions", cause);
    }
    if (cause instanceof FileAlreadyExistsException
        || cause instanceof FileSystemLoopException
        || isNotDirectory(cause)
        || reason.contains("Too many levels of symbolic links")
        || reason.contains("File name too long")) {
      return new LinealException(ErrorCode.INVALID_ARGUMENT, message + "; check the path", cause);
    }
    boolean isFull =
        reason.contains("No space left on device") || reason.contains("Disk quota exceeded");
    return new LinealException(
        ErrorCode.STORE_UNAVAILABLE,
        isFull ? FullStoreErrors.formatMessage(message) : message,
        cause);
  }

  /** Returns whether the error means that no file has the path. */
  static boolean isMissing(IOException cause) {
    return cause instanceof NoSuchFileException || isNotDirectory(cause);
  }

  private static boolean isNotDirectory(IOException cause) {
    return cause instanceof NotDirectoryException
        || String.valueOf(cause.getMessage()).endsWith("Not a directory");
  }
}
