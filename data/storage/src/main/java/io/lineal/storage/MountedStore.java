package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Volume;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Refuses requests below a directory while its identity file is missing or different. Below an
 * empty mount point, reads would find nothing and writes would succeed on the wrong disk. The file
 * is read before and after each request.
 */
public final class MountedStore implements Store {
  private record Write(String uri, boolean isCreated) {}

  private final Store delegate;
  private final Function<String, Optional<IdentityCheck>> checkFinder;

  private MountedStore(Store delegate, Function<String, Optional<IdentityCheck>> checkFinder) {
    this.delegate = delegate;
    this.checkFinder = checkFinder;
  }

  /**
   * Guards a job's volumes, and any other from its first request, so the result must not outlive
   * the job or command. An unmount is STORE_UNAVAILABLE. A deleted or replaced root is
   * TABLE_NOT_FOUND, after which the request has had no effect.
   */
  public static Store guardVolumes(Store store, List<Volume> volumes) {
    return guardVolumes(store, volumes, MountTable.PROCESS_TABLE);
  }

  static Store guardVolumes(Store store, List<Volume> volumes, MountTable mountTable) {
    Volumes finder = new Volumes(store, mountTable);
    return new MountedStore(
        store, new VolumeChecks(finder, volumes, finder::createCheck)::findCheck);
  }

  /** Guards the writes of a batch. Each failure is STORE_UNAVAILABLE, so the batch is repeated. */
  public static Store guardWorkerVolumes(Store store, List<Volume> volumes) {
    Volumes finder = new Volumes(store);
    return new MountedStore(
        store, new VolumeChecks(finder, volumes, finder::createTransientCheck)::findCheck);
  }

  /** Verifies put-if-absent in a state directory, whose probe then serves as its identity file. */
  public static Store guardDirectory(Store store, String directoryUri) {
    return guardDirectory(store, directoryUri, ChronoUnit.FOREVER.getDuration());
  }

  /** A deletion, unlike an unmount, is no longer transient after {@code timeout}. */
  public static Store guardDirectory(Store store, String directoryUri, Duration timeout) {
    return guardDirectory(store, directoryUri, timeout, MountTable.PROCESS_TABLE.file());
  }

  static Store guardDirectory(Store store, String directoryUri, Duration timeout, Path mountTable) {
    ConditionalWrites.verifyPutIfAbsent(store, directoryUri);
    if (Uris.isRemote(directoryUri)) {
      return store;
    }
    byte[] probeContent = ConditionalWrites.readProbe(store, directoryUri);
    if (probeContent == null) {
      throw createOutage(directoryUri);
    }
    Path directory = Uris.convertToPath(directoryUri);
    MountTable mounts = new MountTable(mountTable);
    String mount = mounts.findMount(directory);
    IdentityCheck check =
        new IdentityCheck(
            store,
            Uris.resolveUri(directoryUri, ConditionalWrites.PROBE_NAME),
            probeContent,
            Files.exists(directory.resolve(ConditionalWrites.PROBE_NAME)),
            duration ->
                duration == null || duration.compareTo(timeout) < 0 || mounts.lacksMount(mount)
                    ? createOutage(directoryUri)
                    : createDeletionError(directoryUri, timeout));
    return new MountedStore(
        store, uri -> check.coversUri(uri) ? Optional.of(check) : Optional.empty());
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
    runWrite(
        uri,
        () -> {
          delegate.putObject(uri, content);
          return new Write(uri, true);
        });
  }

  @Override
  public String putEquivalentObject(List<String> candidateUris, List<ByteBuffer> content) {
    return runWrite(
            candidateUris.getFirst(),
            () -> new Write(delegate.putEquivalentObject(candidateUris, content), true))
        .uri();
  }

  @Override
  public void copyObject(String sourceUri, String targetUri) {
    runWrite(
        targetUri,
        () -> {
          delegate.copyObject(sourceUri, targetUri);
          return new Write(targetUri, true);
        });
  }

  @Override
  public PendingWrite prepareWrite(String uri, byte[] content) {
    return runRequest(List.of(uri), () -> delegate.prepareWrite(uri, content));
  }

  @Override
  public PendingWrite prepareCopy(String sourceUri, String targetUri) {
    return runRequest(List.of(targetUri), () -> delegate.prepareCopy(sourceUri, targetUri));
  }

  @Override
  public void completeWrite(PendingWrite write) {
    runAction(List.of(write.uri()), () -> delegate.completeWrite(write));
  }

  @Override
  public void revokeWrite(PendingWrite write) {
    runAction(List.of(write.uri()), () -> delegate.revokeWrite(write));
  }

  @Override
  public boolean putIfAbsent(String uri, byte[] content) {
    return runWrite(uri, () -> new Write(uri, delegate.putIfAbsent(uri, content))).isCreated();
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
  public List<ObjectInfo> findObjects(String directoryUri, List<String> names) {
    return runRequest(
        names.stream().limit(1).map(name -> Uris.resolveUri(directoryUri, name)).toList(),
        () -> delegate.findObjects(directoryUri, names));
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
  public boolean isThrottled(String uri) {
    return delegate.isThrottled(uri);
  }

  @Override
  public OptionalInt findPreferredServer(String uri) {
    return delegate.findPreferredServer(uri);
  }

  @Override
  public String getServerName(String uri) {
    return delegate.getServerName(uri);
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
    List<IdentityCheck> checks =
        uris.stream().map(checkFinder).flatMap(Optional::stream).distinct().toList();
    T result = startRequest(checks, request);
    checks.forEach(IdentityCheck::checkAfterRequest);
    return result;
  }

  private Write runWrite(String uri, Supplier<Write> request) {
    IdentityCheck check = checkFinder.apply(uri).orElse(null);
    if (check == null) {
      return request.get();
    }
    Object directoryKey = check.findDirectoryKey();
    Write write = startRequest(List.of(check), request);
    check.checkAfterWrite(write.uri(), directoryKey, write.isCreated());
    return write;
  }

  private static <T extends @Nullable Object> T startRequest(
      List<IdentityCheck> checks, Supplier<T> request) {
    checks.forEach(IdentityCheck::checkBeforeRequest);
    try {
      return request.get();
    } catch (LinealException e) {
      checks.forEach(IdentityCheck::checkAfterRequest);
      throw e;
    }
  }

  private static LinealException createDeletionError(String directoryUri, Duration timeout) {
    return new LinealException(
        ErrorCode.STORE_UNSUPPORTED,
        "%s was deleted or moved, and has not returned within %d s"
            .formatted(directoryUri, timeout.toSeconds()));
  }

  private static LinealException createOutage(String directoryUri) {
    return new LinealException(
        ErrorCode.STORE_UNAVAILABLE,
        "%s is not the directory that this process started with. Mount its file system again, or restart the process if the directory was replaced"
            .formatted(directoryUri));
  }
}
