package io.lineal.coordinator.access;

import io.lineal.core.table.JobLayout;
import io.lineal.storage.Uris;
import io.lineal.table.catalog.CatalogRegistry;
import io.lineal.table.location.TableLocations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Directories, which are compared with a location once the symbolic links of both are resolved.
 * Create it anew for each request, because it remembers their targets.
 */
final class PermittedDirectories {
  /** The state of standalone runs, and the records of transactions, have other jobs' literals. */
  private static final Pattern STATE_DIRECTORY =
      Pattern.compile(
          "/(_lineal|metadata/%1$s|%1$s%2$s\\d+)/"
              .formatted(
                  JobLayout.JOB_DIRECTORY_PREFIX + JobLayout.GENERATED_JOB_ID,
                  JobLayout.TRANSACTION));

  private final List<String> realUris;
  private final Map<Path, String> realUrisByDirectory = new ConcurrentHashMap<>();

  /** Ignores the URLs of catalogs. */
  PermittedDirectories(Stream<String> locations) {
    realUris =
        locations
            .filter(location -> !CatalogRegistry.isCatalogUrl(location))
            .map(location -> Uris.resolveUri(TableLocations.resolveLinks(location), ""))
            .toList();
  }

  boolean containsUri(String uri) {
    String realUri = resolveLinks(uri) + "/";
    return !realUri.contains("/../")
        && realUris.stream()
            .anyMatch(
                root ->
                    realUri.startsWith(root)
                        && !STATE_DIRECTORY.matcher(realUri).find(root.length() - 1));
  }

  /** A table's many files cost one system call each. */
  private String resolveLinks(String uri) {
    if (Uris.isRemote(uri)) {
      return uri;
    }
    Path path = Uris.convertToPath(uri);
    Path directory = path.getParent();
    return directory == null || Files.isSymbolicLink(path)
        ? TableLocations.resolveLinks(uri)
        : Uris.resolveUri(
            realUrisByDirectory.computeIfAbsent(
                directory, _ -> TableLocations.resolveLinks(Uris.convertToUri(directory))),
            path.getFileName().toString());
  }
}
