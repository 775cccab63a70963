package io.lineal.table.catalog.directory;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.storage.RestoreMarkers;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import io.lineal.storage.file.VolumeGuard;
import io.lineal.table.catalog.CatalogNames;
import io.lineal.table.catalog.PendingCreations;
import io.lineal.table.location.Globs;
import io.lineal.table.location.SharedLoads;
import io.lineal.table.location.TableDefinition;
import io.lineal.table.location.TableLocations;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Maps the names in a script, in any letter case, to the directories of a warehouse. A new table or
 * namespace keeps the spelling of its first use.
 */
final class DirectoryNames {
  private final Store store;
  private final String rootUri;

  /** The directories of the names resolved so far and of their namespaces, existing or not. */
  private final Set<String> resolvedUris = new TreeSet<>();

  /** An instance serves one planning or one check, so it lists each directory once. */
  private final SharedLoads<List<String>> listings = new SharedLoads<>();

  DirectoryNames(Store store, String rootUri) {
    this.store = store;
    this.rootUri = rootUri;
  }

  List<String> resolveNamespace(List<String> levels) {
    return levels.isEmpty()
        ? levels
        : addResolvedUri(findEntry(levels)).stream().map(Uris::getFileName).toList();
  }

  TableDefinition defineTable(String name) {
    return new TableDefinition(
        Globs.escapeText(addResolvedUri(findTableDirectory(name)).getLast()), Map.of());
  }

  boolean hasTable(String name) {
    return hasContent(findEntry(List.of(name)))
        || hasContent(findEntry(CatalogNames.splitName(name)));
  }

  @Nullable String findClashingTable(String name, String address, boolean includesPending) {
    List<String> alias = DefaultNamespace.findAlias(CatalogNames.splitName(name));
    for (List<String> path : alias == null ? List.<List<String>>of() : listSpellings(alias)) {
      String other = appendParts(rootUri, path);
      if (!TableLocations.isSameDirectory(other, address)
          && containsTable(other, false, includesPending)) {
        return other;
      }
    }
    List<String> uris = List.of(rootUri);
    for (String uri :
        Stream.concat(listNamespaceUris(rootUri, address).stream(), Stream.of(address)).toList()) {
      uris = uris.stream().flatMap(parent -> findChildren(parent, Uris.getFileName(uri))).toList();
      for (String other : uris) {
        if (!other.equals(address)
            && !TableLocations.isSameDirectory(other, address)
            && containsTable(other, uri.equals(address), includesPending)) {
          return other;
        }
      }
    }
    return null;
  }

  private boolean containsTable(String uri, boolean isRecursive, boolean includesPending) {
    return isIcebergTable(store, uri)
        || (includesPending && PendingCreations.isPending(store, uri))
        || (isRecursive
            && store.listDirectory(uri).directoryUris().stream()
                .anyMatch(child -> containsTable(child, true, includesPending)));
  }

  /** Returns the directories of the namespaces of {@code uri}, and then {@code uri}. */
  private List<String> addResolvedUri(String uri) {
    List<String> uris =
        Stream.concat(listNamespaceUris(rootUri, uri).stream(), Stream.of(uri)).toList();
    resolvedUris.addAll(uris);
    return uris;
  }

  /**
   * Each namespace is a directory, as in Iceberg's hadoop catalog. An existing entry with the whole
   * name, such as a file {@code clicks.csv} or a table that release 0.2.0 wrote, is used as it is.
   */
  private String findTableDirectory(String name) {
    List<String> parts = List.of(name.split("\\.", -1));
    String wholeNameUri = findEntry(List.of(name));
    if (parts.size() == 1 || parts.contains("")) {
      return wholeNameUri;
    }
    String uri = findEntry(parts);
    // Otherwise t.data would be the data directory of table t.
    String enclosingTableUri =
        listNamespaceUris(rootUri, uri).stream()
            .filter(parent -> isIcebergTable(store, parent))
            .findFirst()
            .orElse(null);
    if (hasContent(wholeNameUri)) {
      if (enclosingTableUri == null && hasContent(uri)) {
        throw new LinealException(
            ErrorCode.INVALID_ARGUMENT,
            "Table name %s matches %s; choose one with --table"
                .formatted(name, List.of(wholeNameUri, uri)));
      }
      return wholeNameUri;
    }
    if (enclosingTableUri != null) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table name %s is invalid: %s is a table, not a namespace"
              .formatted(name, enclosingTableUri));
    }
    return uri;
  }

  /** Returns the directories between {@code warehouse} and {@code uri}. */
  private static List<String> listNamespaceUris(String warehouse, String uri) {
    return IntStream.range(Uris.resolveUri(warehouse, "").length(), uri.length())
        .filter(index -> uri.charAt(index) == '/')
        .mapToObj(index -> uri.substring(0, index))
        .toList();
  }

  private static boolean isIcebergTable(Store store, String uri) {
    return VersionListing.listVersions(store, Uris.resolveUri(uri, "metadata")).hasTable();
  }

  private boolean hasContent(String uri) {
    if (store.findObject(uri) != null) {
      return true;
    }
    Store.DirectoryListing listing = store.listDirectory(uri);
    return !listing.objects().isEmpty() || !listing.directoryUris().isEmpty();
  }

  /**
   * Returns the URI of a path below {@code rootUri}. Its longest prefix that exists, or that this
   * job has resolved, in any letter case decides the spelling.
   */
  private String findEntry(List<String> parts) {
    List<String> uris = List.of(rootUri);
    int partCount = 0;
    for (String part : parts) {
      List<String> children = uris.stream().flatMap(uri -> findChildren(uri, part)).toList();
      if (children.isEmpty()) {
        break;
      }
      uris = children;
      partCount++;
    }
    String exactUri = appendParts(rootUri, parts.subList(0, partCount));
    if (uris.size() > 1 && !uris.contains(exactUri)) {
      throw new LinealException(
          ErrorCode.INVALID_ARGUMENT,
          "Table name %s matches %s; choose one with --table"
              .formatted(String.join(".", parts), uris));
    }
    String entryUri =
        appendParts(
            uris.size() > 1 ? exactUri : uris.getFirst(), parts.subList(partCount, parts.size()));
    VolumeGuard.checkProcessMounts(Uris.resolveUri(entryUri, "metadata"));
    return entryUri;
  }

  /** Returns the directory with exactly this name, if there is one. Any thread may call this. */
  Optional<String> findExistingTable(String name) {
    String uri = rootUri;
    for (String part : name.split("\\.", -1)) {
      List<String> childUris = listChildren(uri);
      uri = Uris.resolveUri(uri, part);
      if (!childUris.contains(uri)) {
        return Optional.empty();
      }
    }
    return Optional.of(uri);
  }

  /** Returns the existing directories of {@code parts} in any letter case, from shared listings. */
  List<List<String>> listSpellings(List<String> parts) {
    List<List<String>> paths = List.of(List.of());
    for (String part : parts) {
      paths =
          paths.stream()
              .flatMap(
                  path ->
                      listChildren(appendParts(rootUri, path)).stream()
                          .map(Uris::getFileName)
                          .filter(part::equalsIgnoreCase)
                          .map(child -> Stream.concat(path.stream(), Stream.of(child)).toList()))
              .toList();
    }
    return paths;
  }

  private List<String> listChildren(String directoryUri) {
    return listings.loadOnce(
        directoryUri,
        () -> RestoreMarkers.checkListing(store.listDirectory(directoryUri)).directoryUris());
  }

  private Stream<String> findChildren(String directoryUri, String name) {
    return Stream.concat(listChildren(directoryUri).stream(), resolvedUris.stream())
        .filter(uri -> Uris.getFileName(uri).equalsIgnoreCase(name))
        .filter(uri -> uri.equals(Uris.resolveUri(directoryUri, Uris.getFileName(uri))))
        .distinct();
  }

  private static String appendParts(String uri, List<String> parts) {
    return parts.stream().reduce(uri, Uris::resolveUri);
  }
}
