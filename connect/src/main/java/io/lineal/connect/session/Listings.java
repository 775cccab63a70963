package io.lineal.connect.session;

import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.SharedInputs;
import io.lineal.table.files.Globs;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * As in Spark, the DataFrame of a reader keeps the files that it has listed first. A listing is an
 * object in the session's directory, and the record has those that were used last.
 */
public record Listings(Session session) implements SharedInputs.ListingStore {
  private static final int MAX_LISTING_COUNT = 256;
  private static final String DESCRIBED_PREFIX = "described:";

  @Override
  public byte[] loadListing(String readerKey, List<String> patterns, Supplier<byte[]> lister) {
    ListingEntry known = findEntry(session.getRecord(), readerKey);
    if (known == null) {
      ListingEntry entry = new ListingEntry(readerKey, patterns, UUID.randomUUID().toString());
      byte[] content = lister.get();
      session.store().getFrameFiles().writeListing(session, entry.id(), content);
      moveToFront(entry);
      if (entry.equals(findEntry(session.getRecord(), readerKey))) {
        return content;
      }
      // A concurrent action was first.
      session.store().getFrameFiles().deleteListings(session, List.of(entry));
      return loadListing(readerKey, patterns, lister);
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
    return content;
  }

  @Override
  public void markDescribed(String path) {
    session.store().getFrameFiles().writeMarker(session, DESCRIBED_PREFIX + path);
  }

  @Override
  public boolean isDescribed(String path) {
    return session.store().getFrameFiles().hasMarker(session, DESCRIBED_PREFIX + path);
  }

  /**
   * Makes the readers list again that have a path at, above or below one of {@code directories}.
   */
  public void refreshPaths(Set<String> directories) {
    updateEntries(
        entries ->
            entries.removeIf(
                entry ->
                    entry.patterns().stream()
                        .anyMatch(
                            pattern ->
                                directories.stream()
                                    .anyMatch(
                                        directory ->
                                            Globs.mayBeWithin(pattern, directory)
                                                || Globs.mayBeWithin(
                                                    directory, Globs.unescapeText(pattern))))));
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
