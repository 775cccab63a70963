package io.lineal.table.location;

import com.google.common.primitives.Longs;
import io.lineal.core.table.TableScan;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Finds the exports that a read of plain files observes, which makes it a read of a version. */
public final class ExportVersions {
  /** In a staging table: has the object PATH/_export for each exported partition PATH. */
  private static final String NESTED_DIRECTORY = "/metadata/_lineal-nested";

  private static final String ENTRY_NAME = "/_export";

  private ExportVersions() {}

  /**
   * Returns the {@link TableScan#EXPORT_PREFIX} options for each directory whose export would
   * change the files of {@code patterns}: their own, their parents and their partitions. Call it
   * before the listing of those files.
   */
  public static Map<String, String> createScanOptions(Store store, List<String> patterns) {
    List<ExportDirectory> directories =
        patterns.stream()
            .map(Globs::removeWildcardSegments)
            .map(uri -> isFile(uri, patterns.size()) ? uri.substring(0, uri.lastIndexOf('/')) : uri)
            .distinct()
            .map(
                uri ->
                    new ExportDirectory(
                        store, TableLocations.resolveLinks(Globs.unescapeText(uri))))
            .filter(ExportDirectory::isBelowRoot)
            .toList();
    Map<String, String> options = new TreeMap<>();
    Map<String, BackgroundRequest<Long>> numbers = new TreeMap<>();
    Consumer<ExportDirectory> startRequest =
        directory ->
            numbers.computeIfAbsent(
                directory.getStagingUri(),
                uri -> BackgroundRequest.start(uri, () -> findPublishedNumber(directory)));
    List<BackgroundRequest<List<ExportDirectory>>> listings = new ArrayList<>();
    for (ExportDirectory directory : directories) {
      options.put(TableScan.NESTED_EXPORTS_PREFIX + directory.getStagingUri(), "true");
      startRequest.accept(directory);
      directory.listParents().forEach(startRequest);
      listings.add(
          BackgroundRequest.start(directory.uri(), () -> listNestedDirectories(directory)));
    }
    listings.forEach(listing -> listing.awaitResult().forEach(startRequest));
    numbers.forEach(
        (uri, number) ->
            options.put(TableScan.EXPORT_PREFIX + uri, number.awaitResult().toString()));
    return options;
  }

  /** Lets the readers of each parent of {@code destination} find its staging table. */
  public static void registerInParents(ExportDirectory destination) {
    for (ExportDirectory parent : destination.listParents()) {
      String uri =
          parent.getStagingUri()
              + NESTED_DIRECTORY
              + destination.uri().substring(parent.uri().length())
              + ENTRY_NAME;
      OptionalAccess.tryRun(() -> destination.store().putObject(uri, List.of()));
    }
  }

  /** Returns the staging tables of the exported partitions below that of {@code stagingUri}. */
  public static List<String> listNestedStagingUris(Store store, String stagingUri) {
    String destinationUri = ExportDirectory.listStagingAndDestination(stagingUri + "/").getLast();
    return listNestedDirectories(new ExportDirectory(store, destinationUri)).stream()
        .map(ExportDirectory::getStagingUri)
        .toList();
  }

  private static List<ExportDirectory> listNestedDirectories(ExportDirectory parent) {
    String registryUri = parent.getStagingUri() + NESTED_DIRECTORY;
    return streamObjectUris(parent.store(), registryUri)
        .filter(uri -> uri.endsWith(ENTRY_NAME))
        .map(uri -> uri.substring(registryUri.length(), uri.length() - ENTRY_NAME.length()))
        .map(path -> new ExportDirectory(parent.store(), parent.uri() + path))
        .toList();
  }

  /** Credentials for a directory need not permit a listing beside it. */
  private static Stream<String> streamObjectUris(Store store, String directoryUri) {
    return OptionalAccess.<List<Store.ObjectInfo>>tryRead(() -> store.listObjects(directoryUri))
        .stream()
        .flatMap(List::stream)
        .map(Store.ObjectInfo::uri);
  }

  /** A list of thousands of files must not cost a request for each. */
  private static boolean isFile(String uri, int patternCount) {
    String name = Uris.getFileName(uri);
    return name.matches("part-\\d+-.*") || (patternCount > 16 && name.matches("[^=]+\\.\\w+"));
  }

  private static long findPublishedNumber(ExportDirectory directory) {
    return streamObjectUris(directory.store(), directory.getMarkersUri())
        .flatMap(uri -> Stream.ofNullable(Longs.tryParse(Uris.getFileName(uri))))
        .reduce(0L, Math::max);
  }
}
