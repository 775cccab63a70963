package io.lineal.connect.session;

import io.lineal.coordinator.common.StoredJson;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.planner.session.CacheUsage;
import io.lineal.table.location.Globs;
import io.lineal.table.planning.SharedInputs;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * As in Spark, the DataFrame of a reader keeps the files that it has listed first, and their
 * schema. A listing is an object in the session's directory, and the record has those that were
 * used last.
 */
public final class Listings implements SharedInputs.ListingStore {
  /** The source of an earlier release's cache, which stands for each reader of its paths. */
  static final String ANY_READER = CacheUsage.READER_PREFIX + "*";

  private static final int MAX_LISTING_COUNT = 256;
  private static final String DESCRIBED_PREFIX = "described:";

  private record StoredIndexes(List<Integer> indexes) {}

  private final Session session;

  /** The listings that this object has returned, which a concurrent refresh does not change. */
  private final Map<String, String> loadedIdsByReaderKey = new ConcurrentHashMap<>();

  public Listings(Session session) {
    this.session = session;
  }

  @Override
  public byte[] loadListing(
      String readerKey, String tableKey, List<String> patterns, Supplier<byte[]> lister) {
    String key = readerKey + "/" + tableKey;
    ListingEntry known = findEntry(session.getRecord(), key);
    if (known == null) {
      ListingEntry entry = new ListingEntry(key, patterns, UUID.randomUUID().toString());
      byte[] content = lister.get();
      session.store().getFrameFiles().writeListing(session, entry.id(), content);
      moveToFront(entry);
      if (entry.equals(findEntry(session.getRecord(), key))) {
        loadedIdsByReaderKey.put(readerKey, entry.id());
        return content;
      }
      // A concurrent action was first.
      session.store().getFrameFiles().deleteListings(session, List.of(entry));
      return loadListing(readerKey, tableKey, patterns, lister);
    }
    if (session.getRecord().listings().indexOf(known) >= MAX_LISTING_COUNT / 2) {
      moveToFront(known);
    }
    byte[] content = session.store().getFrameFiles().readListing(session, known.id());
    if (content == null) {
      throw new LinealException(
          ErrorCode.INPUT_CHANGED,
          "The DataFrame's listing of %s is gone; call spark.catalog.refreshByPath, and run the action again"
              .formatted(patterns));
    }
    loadedIdsByReaderKey.put(readerKey, known.id());
    return content;
  }

  /**
   * Returns the indexes of the INT columns in the listing that was loaded for {@code readerKey},
   * which {@code inference} supplies the first time.
   */
  public List<Integer> loadIntColumns(String readerKey, Supplier<List<Integer>> inference) {
    String id = loadedIdsByReaderKey.get(readerKey);
    if (id == null) {
      return inference.get();
    }
    FrameFiles files = session.store().getFrameFiles();
    String name = id + FrameFiles.TYPES_SUFFIX;
    byte[] content = files.readListing(session, name);
    if (content != null) {
      return StoredJson.decodeObject(name, content, StoredIndexes.class).indexes();
    }
    List<Integer> indexes = inference.get();
    files.writeListing(session, name, StoredJson.encodeObject(new StoredIndexes(indexes)));
    return indexes;
  }

  @Override
  public void markDescribed(String path) {
    session.store().getFrameFiles().writeMarker(session, DESCRIBED_PREFIX + path);
  }

  @Override
  public boolean isDescribed(String path) {
    return session.store().getFrameFiles().hasMarker(session, DESCRIBED_PREFIX + path);
  }

  /** Makes all readers list again that have a path at, above or below {@code directory}. */
  public void refreshPath(String directory) {
    updateEntries(entries -> entries.removeIf(entry -> overlapsAny(entry, Set.of(directory))));
  }

  /** Makes the readers among {@code sources} list again, and no others of the same paths. */
  public void refreshReaders(Set<String> sources) {
    updateEntries(entries -> entries.removeIf(entry -> isSource(entry, sources)));
  }

  /**
   * Like {@link #refreshReaders}, for the listings that a write to {@code directories} outdates.
   */
  public void refreshReaders(Set<String> sources, Set<String> directories) {
    updateEntries(
        entries ->
            entries.removeIf(entry -> isSource(entry, sources) && overlapsAny(entry, directories)));
  }

  private static boolean isSource(ListingEntry entry, Set<String> sources) {
    String readerKey = entry.readerKey().substring(0, entry.readerKey().lastIndexOf('/'));
    return sources.contains(CacheUsage.READER_PREFIX + readerKey)
        || (sources.contains(ANY_READER)
            && (sources.contains("**") || !Collections.disjoint(entry.patterns(), sources)));
  }

  private static boolean overlapsAny(ListingEntry entry, Set<String> directories) {
    return entry.patterns().stream()
        .anyMatch(
            pattern ->
                directories.stream()
                    .anyMatch(
                        directory ->
                            Globs.mayBeWithin(pattern, directory)
                                || Globs.mayBeWithin(directory, Globs.unescapeText(pattern))));
  }

  private void moveToFront(ListingEntry entry) {
    updateEntries(
        entries -> {
          entries.remove(entry);
          if (entries.stream().noneMatch(other -> other.readerKey().equals(entry.readerKey()))) {
            entries.addFirst(entry);
          }
          entries.subList(Math.min(entries.size(), MAX_LISTING_COUNT), entries.size()).clear();
        });
  }

  private void updateEntries(Consumer<List<ListingEntry>> change) {
    List<ListingEntry> removed = new ArrayList<>();
    session.updateRecord(
        record -> {
          List<ListingEntry> entries = new ArrayList<>(record.listings());
          change.accept(entries);
          removed.clear();
          removed.addAll(record.listings());
          removed.removeAll(entries);
          return record.withListings(entries);
        });
    session.store().getFrameFiles().deleteListings(session, removed);
  }

  private static @Nullable ListingEntry findEntry(SessionRecord record, String readerKey) {
    return record.listings().stream()
        .filter(entry -> entry.readerKey().equals(readerKey))
        .findAny()
        .orElse(null);
  }
}
