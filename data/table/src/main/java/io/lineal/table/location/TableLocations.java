package io.lineal.table.location;

import io.lineal.storage.Uris;
import java.io.IOException;
import java.nio.file.Path;

/** Compares directories, which symbolic links and mounts give several paths. */
public final class TableLocations {
  private TableLocations() {}

  /** Resolves the symbolic links in the part of a file URI that exists. */
  public static String resolveLinks(String uri) {
    if (Uris.isRemote(uri)) {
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

  /** Gives a URI the scheme of the table's location, which may be all that its readers know. */
  public static String applyScheme(String uri, String tableLocation) {
    return Uris.applyAlias(uri, tableLocation);
  }

  public static boolean isSupported(String location) {
    return Uris.isSupportedLocation(location);
  }

  /** {@code location} is spelled as in Iceberg metadata, and may be in an unsupported store. */
  public static boolean isSameDirectory(String uri, String location) {
    return isSupported(location) && Uris.isSameDirectory(uri, Uris.normalizeUri(location));
  }
}
