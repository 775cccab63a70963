package io.lineal.storage.file;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.Channels;
import java.nio.file.DirectoryNotEmptyException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Arrays;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a directory is the expected one, by a file in it with random content. Thread-safe.
 */
final class IdentityCheck {
  /** Decides whether a request that finds another directory is worth repeating. */
  interface FailurePolicy {
    /** {@code outageDuration} is null at the first failure after a success. */
    LinealException createFailure(@Nullable Duration outageDuration);
  }

  private final Store store;
  private final String uriPrefix;
  private final Path directory;
  private final String fileName;
  private final byte @Nullable [] content;
  private final FailurePolicy policy;
  private final AtomicReference<@Nullable Long> outageStartNanos = new AtomicReference<>();

  /** False for a store that keeps file URIs in memory. */
  private final boolean isOnDisk;

  IdentityCheck(
      Store store,
      String identityUri,
      byte @Nullable [] content,
      boolean isOnDisk,
      FailurePolicy policy) {
    this.store = store;
    this.uriPrefix = Uris.getParentUri(identityUri) + "/";
    this.directory = Uris.convertToPath(uriPrefix);
    this.fileName = Uris.getFileName(identityUri);
    this.isOnDisk = isOnDisk;
    this.content = content;
    this.policy = policy;
  }

  boolean coversUri(String uri) {
    return uri.startsWith(uriPrefix);
  }

  void checkBeforeRequest() {
    if (hasIdentity()) {
      outageStartNanos.set(null);
      return;
    }
    long nowNanos = System.nanoTime();
    Long startNanos = outageStartNanos.compareAndExchange(null, nowNanos);
    throw policy.createFailure(startNanos == null ? null : Duration.ofNanos(nowNanos - startNanos));
  }

  /** The request may have reached either directory, so the failure is always transient. */
  void checkAfterRequest() {
    if (!hasIdentity()) {
      throw createInterruption();
    }
  }

  /** Returns the directory's inode, or null if it is missing. */
  @Nullable Object findDirectoryKey() {
    try {
      return isOnDisk ? Files.readAttributes(directory, BasicFileAttributes.class).fileKey() : null;
    } catch (IOException _) {
      return null;
    }
  }

  /**
   * A mount can vanish and return between two reads of the identity file. An open directory stays
   * on one file system, so that file and the written object are both looked up through it. An
   * object in another directory than {@code expectedKey} is below the mount point, where no cleanup
   * would find it after the remount, so it is deleted if {@code isCreated}.
   */
  void checkAfterWrite(String uri, @Nullable Object expectedKey, boolean isCreated) {
    if (!isOnDisk) {
      checkAfterRequest();
      return;
    }
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      if (!(stream instanceof SecureDirectoryStream<Path> root)) {
        checkAfterRequest();
        return;
      }
      Path file = directory.relativize(Uris.convertToPath(uri));
      if (!hasIdentity(root)) {
        Object actualKey =
            root.getFileAttributeView(BasicFileAttributeView.class).readAttributes().fileKey();
        if (isCreated && !actualKey.equals(expectedKey)) {
          deleteWithEmptyParents(root, file);
        }
        throw createInterruption();
      }
      root.getFileAttributeView(file, BasicFileAttributeView.class).readAttributes();
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Cannot find %s after its write, as after a brief unmount: %s".formatted(uri, e),
          e);
    }
  }

  private static void deleteWithEmptyParents(SecureDirectoryStream<Path> root, Path file)
      throws IOException {
    root.deleteFile(file);
    try {
      for (Path parent = file.getParent(); parent != null; parent = parent.getParent()) {
        root.deleteDirectory(parent);
      }
    } catch (DirectoryNotEmptyException _) {
      // The writer of the other entry deletes the rest.
    }
  }

  private boolean hasIdentity() {
    return matchesContent(store.readObject(uriPrefix + fileName));
  }

  private boolean hasIdentity(SecureDirectoryStream<Path> root) throws IOException {
    try (InputStream input =
        Channels.newInputStream(root.newByteChannel(Path.of(fileName), Set.of()))) {
      return matchesContent(input.readAllBytes());
    } catch (NoSuchFileException _) {
      return false;
    }
  }

  /** Without an expected {@code content}, the file only has to exist. */
  private boolean matchesContent(byte @Nullable [] actualContent) {
    return actualContent != null && (content == null || Arrays.equals(actualContent, content));
  }

  private LinealException createInterruption() {
    return new LinealException(
        ErrorCode.STORE_UNAVAILABLE, uriPrefix + " was unmounted or replaced during a request");
  }
}
