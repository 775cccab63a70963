package io.lineal.storage;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.core.table.Volume;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and reads the identity files of local directories. See journal/volume-identity.md. */
public final class Volumes {
  private static final int CREATION_TIMEOUT_SECONDS = 2;

  /** So that a hung directory blocks one thread, and delays one submit. */
  private static final Map<String, CompletableFuture<Boolean>> CREATIONS_BY_ROOT_URI =
      new ConcurrentHashMap<>();

  private final Store store;
  private final MountTable mountTable;

  public Volumes(Store store) {
    this(store, MountTable.PROCESS_TABLE);
  }

  Volumes(Store store, MountTable mountTable) {
    this.store = store;
    this.mountTable = mountTable;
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
    for (String uri = directoryUri; uri.length() > ancestorUri.length(); uri = getParentUri(uri)) {
      Path path = Uris.convertToPath(uri);
      if (Files.isSymbolicLink(path)
          || (Files.exists(path)
              && !Objects.equals(
                  mountTable.findMount(path),
                  mountTable.findMount(Uris.convertToPath(getParentUri(uri)))))) {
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

  public static String getParentUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
  }

  IdentityCheck createCheck(Volume volume) {
    return createCheck(volume, _ -> createFailure(volume, isUnmounted(volume)));
  }

  private IdentityCheck createCheck(Volume volume, IdentityCheck.FailurePolicy policy) {
    String uri = getIdentityUri(volume.rootUri());
    String id = volume.id();
    return new IdentityCheck(
        store, uri, id == null ? null : id.getBytes(UTF_8), /* isOnDisk= */ true, policy);
  }

  IdentityCheck createTransientCheck(Volume volume) {
    return createCheck(volume, _ -> createFailure(volume, /* isUnmounted= */ true));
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
      System.getLogger(Volumes.class.getName())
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
