package io.lineal.table.location;

import io.lineal.storage.OptionalAccess;
import io.lineal.storage.Store;
import io.lineal.storage.Uris;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The exports to the partitions of one directory, at any depth. Each precedes its commit with the
 * object PATH/_export-EPOCH-JOB in that directory's staging table. Epochs increase, so a reader
 * announces itself once, under the last epoch, instead of once in each partition.
 */
public final class ExportRegistry {
  private static final String DIRECTORY = "/metadata/_lineal-nested";
  private static final Pattern ENTRY_PATH = Pattern.compile("(?s)(/.+)/_export-(\\d{1,18})-[^/]+");

  private record Entry(String path, ExportDirectory partition, long epoch) {}

  private final List<Entry> entries;

  public ExportRegistry(ExportDirectory parent) {
    String registryUri = parent.getStagingUri() + DIRECTORY;
    this.entries =
        listObjectUris(parent.store(), registryUri).stream()
            .map(uri -> ENTRY_PATH.matcher(uri).region(registryUri.length(), uri.length()))
            .filter(Matcher::matches)
            .map(
                path ->
                    new Entry(
                        path.group(),
                        new ExportDirectory(parent.store(), parent.uri() + path.group(1)),
                        Long.parseLong(path.group(2))))
            .toList();
  }

  /** Lets the readers of each parent of {@code destination} find its staging table. */
  public static void registerInParents(ExportDirectory destination, String jobId) {
    for (ExportDirectory parent : destination.listParents()) {
      ExportRegistry registry = new ExportRegistry(parent);
      String prefix = destination.uri().substring(parent.uri().length()) + "/_export-";
      if (registry.entries.stream()
          .noneMatch(entry -> entry.path().equals(prefix + entry.epoch() + "-" + jobId))) {
        String uri =
            parent.getStagingUri() + DIRECTORY + prefix + (registry.getEpoch() + 1) + "-" + jobId;
        OptionalAccess.tryRun(() -> destination.store().putObject(uri, List.of()));
      }
    }
  }

  List<ExportDirectory> listPartitions() {
    return entries.stream().map(Entry::partition).distinct().toList();
  }

  long getEpoch() {
    return entries.stream().mapToLong(Entry::epoch).max().orElse(0);
  }

  /**
   * Returns an epoch that has begun before the export {@code number} of {@code lastNumber} to
   * {@code partition}. Aborted exports have an entry without a number, and those of release 0.4.1 a
   * number without an entry, so this counts the entries from both ends.
   */
  public long findEpoch(ExportDirectory partition, long number, long lastNumber) {
    long[] epochs =
        entries.stream()
            .filter(entry -> entry.partition().uri().equals(partition.uri()))
            .mapToLong(Entry::epoch)
            .sorted()
            .toArray();
    long index = Math.min(number, epochs.length - (lastNumber - number)) - 1;
    return epochs.length == 0 ? Long.MAX_VALUE : epochs[Math.clamp(index, 0, epochs.length - 1)];
  }

  /** Credentials for a directory need not permit a listing beside it. */
  static List<String> listObjectUris(Store store, String directoryUri) {
    return OptionalAccess.<List<Store.ObjectInfo>>tryRead(() -> store.listObjects(directoryUri))
        .orElse(List.of())
        .stream()
        .map(Store.ObjectInfo::uri)
        .filter(uri -> !Uris.isDirectoryMarker(uri))
        .toList();
  }
}
