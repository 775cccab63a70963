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
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Creates and reads the identity files of local directories. See journal/volume-identity.md. */
public final class Volumes {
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
    return volume.id().equals(findId(volume.rootUri()));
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
    Path path = directoryUri.startsWith(Uris.FILE_PREFIX) ? Uris.convertToPath(directoryUri) : null;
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
    return new IdentityCheck(store, uri, volume.id().getBytes(UTF_8), /* isOnDisk= */ true, policy);
  }

  IdentityCheck createTransientCheck(Volume volume) {
    return createCheck(volume, _ -> createFailure(volume, /* isUnmounted= */ true));
  }

  private LinealException createFailure(Volume volume, boolean isUnmounted) {
    // Read last, so that a remount in between does not look like a deletion.
    String actualId = findId(volume.rootUri());
    return new LinealException(
        isUnmounted || volume.id().equals(actualId)
            ? ErrorCode.STORE_UNAVAILABLE
            : ErrorCode.TABLE_NOT_FOUND,
        "%s was unmounted, deleted or replaced: its %s is %s, expected %s. Mount or restore %s"
            .formatted(
                volume.rootUri(),
                Volume.IDENTITY_FILE_NAME,
                Objects.requireNonNullElse(actualId, "missing"),
                volume.id(),
                Objects.requireNonNullElse(volume.mount(), "the directory")));
  }

  private @Nullable String findId(String rootUri) {
    byte[] content = store.readObject(getIdentityUri(rootUri));
    return content == null ? null : new String(content, UTF_8);
  }

  private static String getIdentityUri(String rootUri) {
    return Uris.resolveUri(rootUri, Volume.IDENTITY_FILE_NAME);
  }
}
