package io.lineal.table.iceberg;

import io.lineal.storage.Uris;
import io.lineal.table.location.TableLocations;
import java.util.Objects;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.iceberg.TableMetadata;

/**
 * Maps the absolute paths in a table's metadata to the directory in which that metadata was found,
 * so that a copied or moved table is read from its own files.
 */
public record Relocation(String originalPrefix, String actualPrefix) {
  static final Relocation NONE = new Relocation("", "");

  /** Other catalogs may keep a table's metadata outside its directory. */
  private static final Pattern VERSION_URI =
      Pattern.compile("(.+)/metadata/v\\d+(\\.gz)?\\.metadata\\.json(\\.gz)?");

  public static Relocation create(TableMetadata table) {
    Matcher version = VERSION_URI.matcher(Objects.toString(table.metadataFileLocation(), ""));
    if (!version.matches() || !TableLocations.isSupported(version.group(1))) {
      return NONE;
    }
    String directoryUri = Uris.normalizeUri(version.group(1));
    return !TableLocations.isSupported(table.location())
            || TableLocations.isSameDirectory(directoryUri, table.location())
        ? NONE
        : new Relocation(Uris.normalizeUri(table.location()) + "/", directoryUri + "/");
  }

  public boolean isCopy() {
    return !originalPrefix.equals(actualPrefix);
  }

  /** Returns the URI of the directory that has the table's files. */
  public String resolveDirectory(TableMetadata table) {
    return Uris.normalizeUri(isCopy() ? actualPrefix : table.location());
  }

  /** Returns the URI at which to find a file that the metadata names. */
  public String resolveUri(String location) {
    String uri = Uris.normalizeUri(location);
    // A copy can be inside its original, and earlier releases wrote to copies.
    return uri.startsWith(originalPrefix)
            && !(actualPrefix.startsWith(originalPrefix) && uri.startsWith(actualPrefix))
        ? actualPrefix + uri.substring(originalPrefix.length())
        : uri;
  }
}
