package io.lineal.table.location;

import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;

/** Compares directories, which symbolic links and mounts give several paths. */
public final class TableLocations {
  private TableLocations() {}

  /** Resolves the symbolic links in the part of a file URI that exists. */
  public static String resolveLinks(String uri) {
    if (!uri.startsWith(Uris.FILE_PREFIX)) {
      return uri;
    }
    Path path = Uris.convertToPath(uri);
    try {
      return Uris.convertToUri(path.toRealPath());
    } catch (IOException _) {
      Path parent = path.getParent();
      return parent == null
          ? uri
          : Uris.resolveUri(resolveLinks(Uris.convertToUri(parent)), Uris.getFileName(uri));
    }
  }

  /** Gives an S3 URI the scheme of the table's location; Hadoop's clients know only {@code s3a}. */
  public static String applyScheme(String uri, String tableLocation) {
    return uri.startsWith(Uris.S3_PREFIX) && tableLocation.matches("s3[an]://.*")
        ? tableLocation.substring(0, "s3a://".length()) + uri.substring(Uris.S3_PREFIX.length())
        : uri;
  }

  public static boolean isSupported(String location) {
    return location.matches("(?i)(file:(//localhost|//)?|s3[an]?://[^/]+)?(/|/[^/].*)?")
        && !location.isEmpty();
  }

  /** {@code location} is spelled as in Iceberg metadata, and may be in an unsupported store. */
  public static boolean isSameDirectory(String uri, String location) {
    return isSupported(location) && Uris.isSameDirectory(uri, Uris.normalizeUri(location));
  }
}
