package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.attribute.BasicFileAttributeView;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reports an outage while a directory is not the one that this process started with. Below an empty
 * mount point, reads would find nothing and writes would succeed on the wrong disk. The directory's
 * put-if-absent probe identifies it, and is read before and after each request.
 */
public final class MountedStore implements Store {
  /**
   * The cause is judged at the start, because later writes can create a deleted directory again.
   */
  private record Outage(long startNanos, boolean isUnmount) {}

  private final Store delegate;
  private final String directoryUri;
  private final String uriPrefix;
  private final byte[] probeContent;
  private final Duration timeout;
  private final Path mountTable;

  /** False for a store that keeps file URIs in memory. */
  private final boolean isOnDisk;

  private volatile MountSnapshot mounts;
  private final AtomicReference<@Nullable Outage> outage = new AtomicReference<>();

  private MountedStore(
      Store delegate, String directoryUri, byte[] probeContent, Duration timeout, Path mountTable) {
    this.timeout = timeout;
    this.mountTable = mountTable;
    this.mounts = new MountSnapshot(Uris.convertToPath(directoryUri), mountTable);
    this.delegate = delegate;
    this.directoryUri = directoryUri;
    this.uriPrefix = Uris.resolveUri(directoryUri, "");
    this.probeContent = probeContent;
    this.isOnDisk =
        Files.exists(Uris.convertToPath(directoryUri).resolve(ConditionalWrites.PROBE_NAME));
  }

  /** Verifies put-if-absent in a directory, and guards it if it is in a file system. */
  public static Store guardDirectory(Store store, String directoryUri) {
    return guardDirectory(store, directoryUri, ChronoUnit.FOREVER.getDuration());
  }

  /** A deletion, unlike an unmount, is no longer transient after {@code timeout}. */
  public static Store guardDirectory(Store store, String directoryUri, Duration timeout) {
    return guardDirectory(store, directoryUri, timeout, MountSnapshot.PROCESS_MOUNT_TABLE);
  }

  static Store guardDirectory(Store store, String directoryUri, Duration timeout, Path mountTable) {
    ConditionalWrites.verifyPutIfAbsent(store, directoryUri);
    if (!directoryUri.startsWith(Uris.FILE_PREFIX)) {
      return store;
    }
    byte[] probeContent = ConditionalWrites.readProbe(store, directoryUri);
    if (probeContent == null) {
      throw createOutage(directoryUri);
    }
    return new MountedStore(store, directoryUri, probeContent, timeout, mountTable);
  }

  @Override
  public byte @Nullable [] readObject(String uri) {
    return this.<byte @Nullable []>runRequest(List.of(uri), () -> delegate.readObject(uri));
  }

  @Override
  public void readRange(
      String uri, @Nullable String expectedVersion, long offset, ByteBuffer target) {
    runAction(List.of(uri), () -> delegate.readRange(uri, expectedVersion, offset, target));
  }

  @Override
  public void putObject(String uri, List<ByteBuffer> content) {
    runAction(List.of(uri), () -> delegate.putObject(uri, content));
    checkWritten(uri);
  }

  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    String uri =
        runRequest(candidateUris, () -> delegate.putEquivalentObject(candidateUris, content));
    checkWritten(uri);
    return uri;
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    boolean isCreated = runRequest(List.of(uri), () -> delegate.putIfAbsent(uri, content));
    checkWritten(uri);
    return isCreated;
  }

  @Override
  public boolean putIfVersion(String uri, String expectedVersion, byte[] content) {
    return runRequest(List.of(uri), () -> delegate.putIfVersion(uri, expectedVersion, content));
  }

  @Override
  public @Nullable ObjectInfo findObject(String uri) {
    return this.<@Nullable ObjectInfo>runRequest(List.of(uri), () -> delegate.findObject(uri));
  }

  @Override
  public List<ObjectInfo> listObjects(String uri) {
    return runRequest(List.of(uri), () -> delegate.listObjects(uri));
  }

  @Override
  public ObjectPage listPage(String uri, @Nullable String token) {
    return runRequest(List.of(uri), () -> delegate.listPage(uri, token));
  }

  @Override
  public DirectoryListing listDirectory(String uri) {
    return runRequest(List.of(uri), () -> delegate.listDirectory(uri));
  }

  @Override
  public void deleteObjects(List<String> uris) {
    runAction(uris, () -> delegate.deleteObjects(uris));
  }

  @Override
  public void deleteEmptyDirectories(String uri) {
    runAction(List.of(uri), () -> delegate.deleteEmptyDirectories(uri));
  }

  @Override
  public void restrictToOwner(String uri) {
    delegate.restrictToOwner(uri);
  }

  @Override
  public int getServerCount(String uri) {
    return delegate.getServerCount(uri);
  }

  @Override
  public int getServerIndex(String uri) {
    return delegate.getServerIndex(uri);
  }

  private void runAction(List<String> uris, Runnable action) {
    runRequest(
        uris,
        () -> {
          action.run();
          return true;
        });
  }

  private <T extends @Nullable Object> T runRequest(List<String> uris, Supplier<T> request) {
    if (uris.stream().noneMatch(uri -> uri.startsWith(uriPrefix))) {
      return request.get();
    }
    checkMount();
    T result;
    try {
      result = request.get();
    } catch (LinealException e) {
      checkMount();
      throw e;
    }
    checkMount();
    return result;
  }

  /**
   * A mount can vanish and return between two reads of the probe. An open directory stays on one
   * file system, so the probe and the object are looked up through it.
   */
  private void checkWritten(String uri) {
    if (!uri.startsWith(uriPrefix) || !isOnDisk) {
      return;
    }
    Path directory = Uris.convertToPath(directoryUri);
    try (DirectoryStream<Path> stream = Files.newDirectoryStream(directory)) {
      if (stream instanceof SecureDirectoryStream<Path> root) {
        root.getFileAttributeView(
                directory.relativize(Uris.convertToPath(uri)), BasicFileAttributeView.class)
            .readAttributes();
        try (InputStream probe =
            Channels.newInputStream(
                root.newByteChannel(Path.of(ConditionalWrites.PROBE_NAME), Set.of()))) {
          if (!Arrays.equals(probe.readAllBytes(), probeContent)) {
            throw createOutage(directoryUri);
          }
        }
      }
    } catch (IOException e) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Cannot find %s after its write, as after a brief unmount: %s".formatted(uri, e),
          e);
    }
  }

  private boolean hasProbe() {
    return Arrays.equals(ConditionalWrites.readProbe(delegate, directoryUri), probeContent);
  }

  private void checkMount() {
    if (hasProbe()) {
      if (outage.getAndSet(null) != null) {
        // A remount has a new id. The second probe shows that the snapshot has it.
        MountSnapshot remounted = new MountSnapshot(Uris.convertToPath(directoryUri), mountTable);
        if (hasProbe()) {
          mounts = remounted;
        }
      }
      return;
    }
    long nowNanos = System.nanoTime();
    Outage current = outage.compareAndExchange(null, new Outage(nowNanos, mounts.hasChanged()));
    if (current != null
        && !current.isUnmount()
        && Duration.ofNanos(nowNanos - current.startNanos()).compareTo(timeout) >= 0) {
      throw new LinealException(
          ErrorCode.STORE_UNSUPPORTED,
          "%s was deleted or moved, and has not returned within %d s"
              .formatted(directoryUri, timeout.toSeconds()));
    }
    throw createOutage(directoryUri);
  }

  private static LinealException createOutage(String directoryUri) {
    return new LinealException(
        ErrorCode.STORE_UNAVAILABLE,
        "%s is not the directory that this process started with. Mount its file system again, or restart the process if the directory was replaced"
            .formatted(directoryUri));
  }
}
