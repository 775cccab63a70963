package io.lineal.storage.file;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Volume;
import io.lineal.storage.ConditionalWrites;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps requests out of an unmounted volume. Below an empty mount point, reads would find nothing
 * and writes would succeed on the wrong disk. Two kinds of evidence show that:
 *
 * <ul>
 *   <li>Before a directory is used, {@link #checkMounted} looks for a mount that the machine should
 *       have. The file store does so before it creates any directory.
 *   <li>Once it is used, it has an identity file with a random id. A job pins that id as a {@link
 *       Volume}, and {@link #guardVolumes} compares it around each request, in any process.
 * </ul>
 *
 * <p>Thread-safe. See journal/volume-identity.md.
 */
public final class VolumeGuard {
  private static final int CREATION_TIMEOUT_SECONDS = 2;

  /** So that a hung directory blocks one thread, and delays one submit. */
  private static final Map<String, CompletableFuture<Boolean>> CREATIONS_BY_ROOT_URI =
      new ConcurrentHashMap<>();

  private final Store store;
  private final KnownMounts mounts;
  private final MountTable mountTable;

  /** The directories and volumes that a worker has found in any job. */
  private final Set<String> seenRootUris = ConcurrentHashMap.newKeySet();

  private final Set<Volume> seenVolumes = ConcurrentHashMap.newKeySet();

  public VolumeGuard(Store store) {
    this(store, KnownMounts.PROCESS_MOUNTS);
  }

  /** Knows only the mounts of a file in the format of /proc/self/mountinfo, for tests. */
  public VolumeGuard(Store store, Path mountTableFile) {
    this(store, new KnownMounts(mountTableFile, List.of()));
  }

  VolumeGuard(Store store, KnownMounts mounts) {
    this.store = store;
    this.mounts = mounts;
    this.mountTable = mounts.mountTable;
  }

  /** Reads no records, which may be those of a coordinator in another mount namespace. */
  public static VolumeGuard createForWorker(Store store) {
    return new VolumeGuard(store, KnownMounts.readSystemMounts());
  }

  /** Sets where this process records mounts for later ones. By default it keeps no records. */
  public static void setRecordDirectory(@Nullable Path directory) {
    KnownMounts.PROCESS_MOUNTS.setRecordDirectory(directory);
  }

  /**
   * Throws STORE_UNAVAILABLE if a known mount at or above a local directory is missing. Call it
   * before concluding anything from an object that the directory lacks.
   */
  public void checkMounted(String directoryUri) {
    mounts.checkMounted(directoryUri);
  }

  /** Runs {@link #checkMounted} for a caller that has no guard. */
  public static void checkProcessMounts(String directoryUri) {
    KnownMounts.PROCESS_MOUNTS.checkMounted(directoryUri);
  }

  /** Returns the error of {@link #checkMounted}. */
  public @Nullable LinealException findMissingMount(String directoryUri) {
    return mounts.findMissingMount(directoryUri);
  }

  /**
   * Returns a {@link #checkMounted} for the many directories of a listing, which reads the mount
   * table only below a mount that is missing now. Returns null if none is.
   */
  public @Nullable Consumer<String> createListingCheck() {
    Set<String> missingMountPoints = mounts.findMissingMountPoints();
    if (missingMountPoints.isEmpty()) {
      return null;
    }
    return directoryUri -> {
      String directory = MountTable.escapeDirectory(Uris.convertToPath(directoryUri));
      if (missingMountPoints.stream().anyMatch(point -> directory.startsWith(point + "/"))) {
        checkMounted(directoryUri);
      }
    };
  }

  /** Lets {@link #checkMounted} protect the volume in this user's later processes. */
  public void recordVolume(Volume volume) {
    mounts.recordVolume(volume);
  }

  /** Refuses a state directory without a log that was on another mount at the previous call. */
  public void checkStateDirectory(String stateUri, String logUri) {
    if (Uris.isLocal(stateUri)) {
      mounts.recordStateDirectory(stateUri, !Files.notExists(Uris.convertToPath(logUri)));
    }
  }

  /**
   * Guards a job's volumes, and any other from its first request, so the result must not outlive
   * the job or command. An unmount is STORE_UNAVAILABLE. A deleted or replaced root is
   * TABLE_NOT_FOUND, after which the request has had no effect.
   */
  public Store guardVolumes(List<Volume> volumes) {
    return createGuardedStore(volumes, this::createCheck);
  }

  /** Guards the writes of a batch. Each failure is STORE_UNAVAILABLE, so the batch is repeated. */
  public Store guardWorkerVolumes(List<Volume> volumes) {
    return createGuardedStore(
        volumes,
        volume -> createCheck(volume, _ -> createFailure(volume, /* isUnmounted= */ true)));
  }

  /** Verifies put-if-absent in a state directory, whose probe then serves as its identity file. */
  public Store guardDirectory(String directoryUri) {
    return guardDirectory(directoryUri, ChronoUnit.FOREVER.getDuration());
  }

  /** A deletion, unlike an unmount, is no longer transient after {@code timeout}. */
  public Store guardDirectory(String directoryUri, Duration timeout) {
    ConditionalWrites.verifyPutIfAbsent(store, directoryUri);
    if (Uris.isRemote(directoryUri)) {
      return store;
    }
    String probeUri = ConditionalWrites.getProbeUri(directoryUri);
    byte[] probeContent = store.readObject(probeUri);
    if (probeContent == null) {
      throw createOutage(directoryUri);
    }
    String mount = mountTable.findMount(Uris.convertToPath(directoryUri));
    IdentityCheck check =
        new IdentityCheck(
            store,
            probeUri,
            probeContent,
            Files.exists(Uris.convertToPath(probeUri)),
            duration ->
                duration == null || duration.compareTo(timeout) < 0 || mountTable.lacksMount(mount)
                    ? createOutage(directoryUri)
                    : new LinealException(
                        ErrorCode.STORE_UNSUPPORTED,
                        "%s was deleted or moved, and has not returned within %d s"
                            .formatted(directoryUri, timeout.toSeconds())));
    return new GuardedStore(
        store, uri -> check.coversUri(uri) ? Optional.of(check) : Optional.empty());
  }

  /**
   * Checks that a worker sees the coordinator's checkpoint directory. One that it once had is an
   * outage, for which jobs wait. One that it never had is a misconfiguration, which fails them.
   */
  public void checkWorkerDirectory(String rootUri) {
    if (Uris.isRemote(rootUri)) {
      return;
    }
    if (ConditionalWrites.hasProbe(store, rootUri)) {
      seenRootUris.add(rootUri);
    } else if (seenRootUris.contains(rootUri)) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "The worker no longer sees the coordinator's files in %s. Mount that file system again"
              .formatted(rootUri));
    } else {
      checkMounted(rootUri);
      throw createWorkerFailure(rootUri);
    }
  }

  /** Like {@link #checkWorkerDirectory}. The leader decides whether the worker is at fault. */
  public void checkWorkerVolume(Volume volume) {
    boolean isPresent = isPresent(volume);
    // The first check records a mount that is newer than the worker.
    if (seenVolumes.add(volume) || !isPresent) {
      checkMounted(volume.rootUri());
    }
    if (!isPresent) {
      throw createWorkerFailure(volume.rootUri());
    }
  }

  /** Returns the volume at {@code rootUri}, and creates its identity file if there is none. */
  public Volume pinVolume(String rootUri) {
    Volume volume = findVolume(rootUri);
    if (volume == null) {
      store.putIfAbsent(getIdentityUri(rootUri), UUID.randomUUID().toString().getBytes(UTF_8));
      volume = findVolume(rootUri);
    }
    if (volume == null) {
      throw new LinealException(
          ErrorCode.STORE_UNAVAILABLE,
          "Cannot read %s after its creation".formatted(getIdentityUri(rootUri)));
    }
    return volume;
  }

  /**
   * Like {@link #pinVolume}, but returns a volume without an id if the creation fails or hangs. The
   * job is then accepted, and its failing {@link #completeVolume} lets a standby take over.
   */
  public Volume tryPinVolume(String rootUri) {
    if (findId(rootUri) == null) {
      CompletableFuture<Boolean> creation = new CompletableFuture<>();
      CompletableFuture<Boolean> earlierCreation =
          CREATIONS_BY_ROOT_URI.putIfAbsent(rootUri, creation);
      if (earlierCreation == null) {
        Thread.ofPlatform()
            .daemon()
            .name("volume-creation")
            .start(() -> createIdentity(rootUri, creation));
      }
      Objects.requireNonNullElse(earlierCreation, creation)
          .completeOnTimeout(false, CREATION_TIMEOUT_SECONDS, TimeUnit.SECONDS)
          .join();
    }
    return new Volume(rootUri, findId(rootUri), mountTable.findMount(Uris.convertToPath(rootUri)));
  }

  /** Creates the identity file that the submit could not, unless its mount is absent here. */
  public void completeVolume(Volume volume) {
    if (volume.id() == null && !mountTable.lacksMount(volume.mount())) {
      pinVolume(volume.rootUri());
    }
  }

  public @Nullable Volume findVolume(String rootUri) {
    String id = findId(rootUri);
    return id == null
        ? null
        : new Volume(rootUri, id, mountTable.findMount(Uris.convertToPath(rootUri)));
  }

  /** Throws STORE_UNAVAILABLE for an unmounted volume, and TABLE_NOT_FOUND for a deleted one. */
  public void checkPresent(Volume volume) {
    createCheck(volume).checkBeforeRequest();
  }

  /** Returns false if this user may neither read nor create the identity file of a directory. */
  public static boolean canPinVolume(String rootUri) {
    Path root = Uris.convertToPath(rootUri);
    Path file = root.resolve(Volume.IDENTITY_FILE_NAME);
    return Files.notExists(root)
        || (Files.isReadable(root)
            && (Files.exists(file) ? Files.isReadable(file) : Files.isWritable(root)));
  }

  /** Unlike a listing, this reads only the first entry of a local directory. */
  public static boolean hasEntries(String directoryUri) {
    try (Stream<Path> entries = Files.list(Uris.convertToPath(directoryUri))) {
      return entries.findAny().isPresent();
    } catch (IOException | UncheckedIOException _) {
      return false;
    }
  }

  public boolean isPresent(Volume volume) {
    return matchesId(volume, findId(volume.rootUri()));
  }

  /**
   * Returns the root whose identity covers {@code directoryUri}: its innermost mount point or
   * symbolic link below {@code ancestorUri}, or else {@code ancestorUri}.
   */
  public String selectRoot(String ancestorUri, String directoryUri) {
    for (String uri = directoryUri;
        uri.length() > ancestorUri.length();
        uri = Uris.getParentUri(uri)) {
      Path path = Uris.convertToPath(uri);
      if (Files.isSymbolicLink(path)
          || (Files.exists(path)
              && !Objects.equals(
                  mountTable.findMount(path),
                  mountTable.findMount(Uris.convertToPath(Uris.getParentUri(uri)))))) {
        return uri;
      }
    }
    return ancestorUri;
  }

  /** Returns whether a volume that is not present may return, as opposed to a deleted one. */
  public boolean isUnmounted(Volume volume) {
    return mountTable.lacksMount(volume.mount()) || resemblesMountPoint(volume.rootUri());
  }

  /**
   * Returns whether the nearest existing path is a link without a target, or an empty directory
   * that has no file system mounted on it.
   */
  public static boolean resemblesMountPoint(String directoryUri) {
    Path path = Uris.isLocal(directoryUri) ? Uris.convertToPath(directoryUri) : null;
    while (path != null && !Files.exists(path, LinkOption.NOFOLLOW_LINKS)) {
      path = path.getParent();
    }
    if (path == null) {
      return false;
    }
    try (Stream<Path> entries = Files.list(path)) {
      return entries.findAny().isEmpty()
          && Files.getAttribute(path, "unix:dev")
              .equals(Files.getAttribute(path.resolve(".."), "unix:dev"));
    } catch (IOException | UncheckedIOException _) {
      return Files.notExists(path);
    }
  }

  private Store createGuardedStore(
      List<Volume> volumes, Function<Volume, IdentityCheck> checkFactory) {
    Map<String, Optional<IdentityCheck>> checksByDirectoryUri = new ConcurrentHashMap<>();
    volumes.forEach(
        volume ->
            checksByDirectoryUri.put(volume.rootUri(), Optional.of(checkFactory.apply(volume))));
    return new GuardedStore(
        store,
        uri -> {
          // The innermost volume applies. One that is not pinned protects the recovery of another
          // job's transaction, which reads each table before it writes.
          for (String directoryUri = Uris.isLocal(uri) ? Uris.getParentUri(uri) : "";
              directoryUri.length() >= Uris.LOCAL_ROOT_URI.length();
              directoryUri = Uris.getParentUri(directoryUri)) {
            Optional<IdentityCheck> check =
                checksByDirectoryUri.computeIfAbsent(
                    directoryUri, rootUri -> findReadableVolume(rootUri).map(checkFactory));
            if (check.isPresent()) {
              return check;
            }
          }
          return Optional.empty();
        });
  }

  /** An unrelated ancestor may have another user's private identity file. */
  private Optional<Volume> findReadableVolume(String rootUri) {
    return Files.isReadable(Uris.convertToPath(getIdentityUri(rootUri)))
        ? Optional.ofNullable(findVolume(rootUri))
        : Optional.empty();
  }

  private IdentityCheck createCheck(Volume volume) {
    return createCheck(volume, _ -> createFailure(volume, isUnmounted(volume)));
  }

  private IdentityCheck createCheck(Volume volume, IdentityCheck.FailurePolicy policy) {
    String uri = getIdentityUri(volume.rootUri());
    String id = volume.id();
    return new IdentityCheck(
        store, uri, id == null ? null : id.getBytes(UTF_8), /* isOnDisk= */ true, policy);
  }

  private static LinealException createOutage(String directoryUri) {
    return new LinealException(
        ErrorCode.STORE_UNAVAILABLE,
        "%s is not the directory that this process started with. Mount its file system again, or restart the process if the directory was replaced"
            .formatted(directoryUri));
  }

  private static LinealException createWorkerFailure(String directoryUri) {
    return new LinealException(
        ErrorCode.ACCESS_DENIED,
        Volume.WORKER_ERROR_PREFIX
            + directoryUri
            + ". Mount that file system at the same path on every node");
  }

  private LinealException createFailure(Volume volume, boolean isUnmounted) {
    // Read last, so that a remount in between does not look like a deletion.
    String actualId = findId(volume.rootUri());
    return new LinealException(
        isUnmounted || matchesId(volume, actualId)
            ? ErrorCode.STORE_UNAVAILABLE
            : ErrorCode.TABLE_NOT_FOUND,
        "%s was unmounted, deleted or replaced: its %s is %s, expected %s. Mount or restore %s"
            .formatted(
                volume.rootUri(),
                Volume.IDENTITY_FILE_NAME,
                Objects.requireNonNullElse(actualId, "missing"),
                Objects.requireNonNullElse(volume.id(), "any id"),
                Objects.requireNonNullElse(volume.mount(), "the directory")));
  }

  private static boolean matchesId(Volume volume, @Nullable String actualId) {
    return actualId != null && (volume.id() == null || actualId.equals(volume.id()));
  }

  private @Nullable String findId(String rootUri) {
    byte[] content = store.readObject(getIdentityUri(rootUri));
    return content == null ? null : new String(content, UTF_8);
  }

  private void createIdentity(String rootUri, CompletableFuture<Boolean> creation) {
    try {
      pinVolume(rootUri);
    } catch (LinealException e) {
      System.getLogger(VolumeGuard.class.getName())
          .log(System.Logger.Level.INFO, "Cannot create " + getIdentityUri(rootUri) + ": " + e);
    } finally {
      CREATIONS_BY_ROOT_URI.remove(rootUri);
      creation.complete(true);
    }
  }

  private static String getIdentityUri(String rootUri) {
    return Uris.resolveUri(rootUri, Volume.IDENTITY_FILE_NAME);
  }
}
