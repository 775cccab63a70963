package io.lineal.table.location;

import com.google.common.primitives.Longs;
import io.lineal.core.table.ExportScanOptions;
import io.lineal.storage.BackgroundRequest;
import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Finds the exports that a read of plain files observes, which makes it a read of a version. */
public final class ExportVersions {
  private static final String PATTERN_SEPARATOR = "\0";

  private final Store store;
  private final List<String> patterns;

  /** By directory: the number of the last export that was published before the listing. */
  private final Map<String, Long> numbers = new TreeMap<>();

  /** The pinned directories that only a registry has named. */
  private final Set<String> partitionUris = new HashSet<>();

  private final Map<String, ExportRegistry> registries = new TreeMap<>();
  private final Map<String, String> searchOptions = new TreeMap<>();

  /** By directory: the names N-ID of the later exports that may have revealed files. */
  private final Map<String, List<String>> startedNames = new HashMap<>();

  /**
   * Pins the directories of {@code patterns}, their parents and their partitions. It must precede
   * the listing of the files.
   */
  public ExportVersions(Store store, List<String> patterns) {
    this.store = store;
    this.patterns = patterns.stream().map(ExportVersions::resolvePrefix).toList();
    pinDirectories(
        this.patterns.stream()
            .map(Globs::removeWildcardSegments)
            .map(uri -> isFile(uri, patterns.size()) ? getDirectoryUri(uri) : uri)
            .map(Globs::unescapeText)
            .toList());
  }

  private static String resolvePrefix(String pattern) {
    String prefix = Globs.removeWildcardSegments(pattern);
    return isFile(prefix, 1)
        ? resolvePrefix(getDirectoryUri(prefix)) + pattern.substring(prefix.lastIndexOf('/'))
        : Globs.escapeText(TableLocations.resolveLinks(Globs.unescapeText(prefix)))
            + pattern.substring(prefix.length());
  }

  private void pinDirectories(List<String> uris) {
    List<ExportDirectory> directories =
        uris.stream()
            .distinct()
            .map(uri -> new ExportDirectory(store, uri))
            .filter(ExportDirectory::isBelowRoot)
            .toList();
    Map<String, BackgroundRequest<ExportRegistry>> listings =
        startRequests(directories, ExportRegistry::new);
    pinNumbers(
        directories.stream()
            .flatMap(own -> Stream.concat(Stream.of(own), own.listParents().stream()))
            .toList());
    listings.forEach((uri, listing) -> registries.put(uri, listing.awaitResult()));
    List<ExportDirectory> partitions =
        listings.values().stream()
            .flatMap(listing -> listing.awaitResult().listPartitions().stream())
            .filter(partition -> !numbers.containsKey(partition.uri()))
            .toList();
    partitions.forEach(partition -> partitionUris.add(partition.uri()));
    pinNumbers(partitions);
  }

  private void pinNumbers(List<ExportDirectory> directories) {
    startRequests(directories, ExportVersions::findPublishedNumber)
        .forEach((uri, number) -> numbers.putIfAbsent(uri, number.awaitResult()));
  }

  /**
   * Follows the listing. {@code exportedUris} are the listed directories that have an export's
   * file. One that is not pinned yet is below a wildcard or is a subdirectory, like its siblings.
   */
  public void pinListedDirectories(Collection<String> exportedUris) {
    List<ExportDirectory> exported =
        exportedUris.stream()
            .map(uri -> new ExportDirectory(store, TableLocations.resolveLinks(uri)))
            .toList();
    List<String> siblingUris = new ArrayList<>();
    for (String parentUri :
        exported.stream()
            .map(own -> own.listParents().isEmpty() ? own : own.listParents().getLast())
            .filter(root -> !numbers.containsKey(root.uri()))
            .map(root -> getDirectoryUri(root.uri()))
            .distinct()
            .toList()) {
      String text = String.join(PATTERN_SEPARATOR, patterns);
      searchOptions.put(ExportScanOptions.SIBLINGS_PREFIX + parentUri, text);
      listSiblings(store, parentUri, text).forEach(sibling -> siblingUris.add(sibling.uri()));
    }
    pinDirectories(siblingUris);
    // The epoch must include each export whose files are listed.
    Map<String, ExportDirectory> parentsByUri = new TreeMap<>();
    exported.forEach(
        directory ->
            directory.listParents().forEach(parent -> parentsByUri.put(parent.uri(), parent)));
    parentsByUri.keySet().retainAll(registries.keySet());
    startRequests(parentsByUri.values(), ExportRegistry::new)
        .forEach((uri, listing) -> registries.put(uri, listing.awaitResult()));
    registries.values().stream()
        .flatMap(registry -> registry.listPartitions().stream())
        .filter(partition -> numbers.putIfAbsent(partition.uri(), 0L) == null)
        .forEach(partition -> partitionUris.add(partition.uri()));
  }

  public boolean hasPartitions() {
    return !partitionUris.isEmpty();
  }

  /**
   * Returns the {@link ExportScanOptions} of one scan.
   *
   * @param idsByDirectory the export ids in the names of the scanned files
   * @param isPruned tests whether the scan's filter rejects all rows below a directory
   */
  public synchronized Map<String, String> createScanOptions(
      Map<String, Set<String>> idsByDirectory, Predicate<String> isPruned) {
    Map<String, Long> observedNumbers = findRevealedNumbers(idsByDirectory);
    Map<String, String> options = new TreeMap<>(searchOptions);
    numbers.forEach(
        (uri, number) -> {
          boolean isPartition = partitionUris.contains(uri);
          options.put(
              (isPartition ? ExportScanOptions.PARTITION_PREFIX : ExportScanOptions.NUMBER_PREFIX)
                  + new ExportDirectory(store, uri).getStagingUri(),
              isPartition && isPruned.test(uri)
                  ? ExportScanOptions.PRUNED
                  : observedNumbers.getOrDefault(uri, number).toString());
        });
    registries.forEach(
        (uri, registry) ->
            options.put(
                ExportScanOptions.EPOCH_PREFIX + new ExportDirectory(store, uri).getStagingUri(),
                Long.toString(registry.getEpoch())));
    return options;
  }

  /** An export reveals its files before it is marked as published, and may be killed between. */
  private Map<String, Long> findRevealedNumbers(Map<String, Set<String>> idsByDirectory) {
    Map<ExportDirectory, Set<String>> idsByDestination = new HashMap<>();
    idsByDirectory.forEach(
        (uri, ids) -> {
          ExportDirectory own = new ExportDirectory(store, TableLocations.resolveLinks(uri));
          Stream.concat(Stream.of(own), own.listParents().stream())
              .filter(destination -> numbers.containsKey(destination.uri()))
              .forEach(
                  destination ->
                      idsByDestination
                          .computeIfAbsent(destination, _ -> new HashSet<>())
                          .addAll(ids));
        });
    startRequests(
            idsByDestination.keySet().stream()
                .filter(destination -> !startedNames.containsKey(destination.uri()))
                .toList(),
            destination -> listNames(store, destination.getStartMarkersUri()))
        .forEach((uri, names) -> startedNames.put(uri, names.awaitResult()));
    Map<String, Long> revealedNumbers = new HashMap<>(numbers);
    idsByDestination.forEach(
        (destination, ids) ->
            Objects.requireNonNull(startedNames.get(destination.uri())).stream()
                .map(name -> name.split("-", 2))
                .filter(parts -> parts.length == 2 && ids.contains(parts[1]))
                .flatMap(parts -> Stream.ofNullable(Longs.tryParse(parts[0])))
                .forEach(number -> revealedNumbers.merge(destination.uri(), number, Math::max)));
    return revealedNumbers;
  }

  /** Returns the staging tables that an option with an epoch or with siblings leads to now. */
  public static List<String> listStagingUris(Store store, String key, String value) {
    List<ExportDirectory> directories =
        key.startsWith(ExportScanOptions.EPOCH_PREFIX)
            ? new ExportRegistry(
                    ExportDirectory.openDestination(
                        store, key.substring(ExportScanOptions.EPOCH_PREFIX.length())))
                .listPartitions()
            : listSiblings(store, key.substring(ExportScanOptions.SIBLINGS_PREFIX.length()), value);
    return directories.stream().map(ExportDirectory::getStagingUri).toList();
  }

  /** Returns the destinations in {@code parentUri} whose files {@code patternText} may denote. */
  private static List<ExportDirectory> listSiblings(
      Store store, String parentUri, String patternText) {
    List<String> patterns = List.of(patternText.split(PATTERN_SEPARATOR, -1));
    return OptionalAccess.<Store.DirectoryListing>tryRead(() -> store.listDirectory(parentUri))
        .stream()
        .flatMap(listing -> listing.directoryUris().stream())
        .filter(ExportDirectory::isStagingUri)
        .map(uri -> ExportDirectory.openDestination(store, uri))
        .filter(
            sibling ->
                patterns.stream().anyMatch(pattern -> Globs.mayOverlap(pattern, sibling.uri())))
        .toList();
  }

  private static <T> Map<String, BackgroundRequest<T>> startRequests(
      Collection<ExportDirectory> directories, Function<ExportDirectory, T> request) {
    Map<String, BackgroundRequest<T>> requests = new TreeMap<>();
    for (ExportDirectory directory : directories) {
      requests.computeIfAbsent(
          directory.uri(), uri -> BackgroundRequest.start(uri, () -> request.apply(directory)));
    }
    return requests;
  }

  /** A list of thousands of files must not cost a request for each. */
  private static boolean isFile(String uri, int patternCount) {
    String name = Uris.getFileName(uri);
    return name.matches("part-\\d+-.*") || (patternCount > 16 && name.matches("[^=]+\\.\\w+"));
  }

  private static String getDirectoryUri(String uri) {
    return uri.substring(0, uri.lastIndexOf('/'));
  }

  private static List<String> listNames(Store store, String directoryUri) {
    return ExportRegistry.listObjectUris(store, directoryUri).stream()
        .map(Uris::getFileName)
        .toList();
  }

  private static long findPublishedNumber(ExportDirectory directory) {
    return listNames(directory.store(), directory.getMarkersUri()).stream()
        .flatMap(name -> Stream.ofNullable(Longs.tryParse(name)))
        .reduce(0L, Math::max);
  }
}
