package io.lineal.storage;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The empty objects that are in a directory while it is being restored. Until the restore ends, a
 * table, a file or a submission key that it lacks may still exist.
 */
public final class RestoreMarkers {
  private static final String NAME = ".lineal-restore-incomplete";

  private RestoreMarkers() {}

  public static String getUri(String directoryUri) {
    return Uris.resolveUri(directoryUri, NAME);
  }

  /** Returns the marker by which a state directory waits for another part of its backup. */
  public static String getUri(String stateUri, String partName) {
    return getUri(stateUri) + "-" + partName;
  }

  /** Returns {@code listing}, unless it has a marker. */
  public static Store.DirectoryListing checkListing(Store.DirectoryListing listing) {
    for (Store.ObjectInfo object : listing.objects()) {
      if (Uris.getFileName(object.uri()).startsWith(NAME)) {
        throw createError(object.uri());
      }
    }
    return listing;
  }

  /** Refuses a local path at or below a marked directory. */
  public static void checkAncestors(String uri) {
    Path path = Uris.isLocal(uri) ? Uris.convertToPath(uri) : null;
    for (; path != null; path = path.getParent()) {
      if (Files.exists(path.resolve(NAME))) {
        throw createError(Uris.convertToUri(path.resolve(NAME)));
      }
    }
  }

  private static LinealException createError(String markerUri) {
    return new LinealException(
        ErrorCode.INVALID_ARGUMENT,
        "The restore that wrote %s has not ended. If it was interrupted, delete what it has written, and repeat it"
            .formatted(markerUri));
  }
}
