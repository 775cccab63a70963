package io.lineal.table.planning;

import io.lineal.core.Digests;
import io.lineal.core.error.ErrorCode;
import io.lineal.core.error.LinealException;
import io.lineal.table.files.StoredListing;
import io.lineal.table.files.TableListing;
import io.lineal.table.location.SharedLoads;
import io.lineal.table.location.TableDefinition;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the jobs of one action, such as {@code pivot}, have in common: the clock, the versions of
 * their tables and views, and their listings of files. See journal/dataframe-identity.md.
 */
public final class SharedInputs {
  /** Keeps listings, and what the client knows of their tables, beyond one action. */
  public interface ListingStore {
    /**
     * Returns the listing of one table of a reader, which {@code lister} supplies the first time.
     */
    byte[] loadListing(
        String readerKey, String tableKey, List<String> patterns, Supplier<byte[]> lister);

    /** Records that the client has received columns that were inferred from {@code path}. */
    void markDescribed(String path);

    boolean isDescribed(String path);
  }

  /** The earlier jobs have read versions that do not fit the next job's other tables. */
  public static final class OutdatedException extends LinealException {
    private OutdatedException() {
      super(
          ErrorCode.INPUT_CHANGED,
          "The tables or views have changed between the jobs of the action; run it again");
    }
  }

  /** The table option that selects a listing of the {@link ListingStore}. */
  public static final String READER_OPTION = "reader";

  /** In the state directory; has the tables in which sessions store rows. */
  public static final String SESSION_CACHE_DIRECTORY = "session-caches-v1";

  private final @Nullable ListingStore listingStore;
  private final SharedLoads<TableListing> listings;
  private final SharedLoads<StoredListing> readerListings;
  private final Set<String> sampledPaths = ConcurrentHashMap.newKeySet();
  private LoadedVersions versions = LoadedVersions.NONE;
  private PinnedViews views = PinnedViews.NONE;
  private @Nullable Instant time;

  public SharedInputs(@Nullable ListingStore listingStore) {
    this(listingStore, new SharedLoads<>(), new SharedLoads<>());
  }

  private SharedInputs(
      @Nullable ListingStore listingStore,
      SharedLoads<TableListing> listings,
      SharedLoads<StoredListing> readerListings) {
    this.listingStore = listingStore;
    this.listings = listings;
    this.readerListings = readerListings;
  }

  /** Returns a copy for a job whose target the later jobs read, and so must not keep as it was. */
  public SharedInputs copyInputs() {
    SharedInputs copy = new SharedInputs(listingStore, listings, readerListings);
    copy.versions = versions;
    copy.views = views;
    copy.time = time;
    return copy;
  }

  /** Returns the submit time of the first job. */
  public Instant shareTime(Instant submitTime) {
    time = Objects.requireNonNullElse(time, submitTime);
    return time;
  }

  public LoadedVersions getVersions() {
    return versions;
  }

  /**
   * Adds the versions of a job that is about to be submitted.
   *
   * @throws OutdatedException if the action must start again. It then has one state of all these
   *     tables from its first job on, however often they change
   */
  public void addVersions(PinnedVersions pinned) {
    LoadedVersions earlier = versions;
    PinnedViews earlierViews = views;
    versions = pinned.loadedVersions().addMissing(earlier);
    views = pinned.views().addMissing(earlierViews);
    // Each job loads its views anew, so a further view fits the earlier tables only if they are
    // current.
    if (!pinned.views().agreesWith(earlierViews)
        || !(earlierViews.containsAll(pinned.views()) || earlier.isCurrent())
        || (!earlier.getVersions().isEmpty()
            && !(pinned.loadedVersions().agreesWith(earlier) && versions.isConsistent(earlier)))) {
      versions = versions.loadConsistentVersions();
      throw new OutdatedException();
    }
  }

  /**
   * Adds the versions of an analysis, which unlike a submit has not checked that they are one
   * state.
   *
   * @throws OutdatedException as {@link #addVersions} does
   */
  public void pinVersions(PinnedVersions pinned) {
    LoadedVersions earlier = versions;
    versions = pinned.loadedVersions().addMissing(earlier);
    views = views.addMissing(pinned.views());
    if (!versions.isConsistent(earlier)) {
      versions = versions.loadConsistentVersions();
      throw new OutdatedException();
    }
  }

  /** Call this before the client receives the columns of a query that the action has analyzed. */
  public void markSampledPathsDescribed() {
    if (listingStore != null) {
      sampledPaths.forEach(listingStore::markDescribed);
    }
  }

  /**
   * Notes that the action infers columns from {@code path}, and returns whether the client has
   * already received them.
   */
  boolean registerSampledPath(String path) {
    sampledPaths.add(path);
    return listingStore != null && listingStore.isDescribed(path);
  }

  TableListing listFiles(TableDefinition definition, Supplier<TableListing> lister) {
    return listings.loadOnce(definition.toString(), lister);
  }

  /** Returns null unless {@code definition} is that of a reader that keeps its listing. */
  @Nullable StoredListing loadReaderListing(TableDefinition definition, Supplier<byte[]> lister) {
    String readerKey = definition.options().get(READER_OPTION);
    if (readerKey == null || listingStore == null) {
      return null;
    }
    // A query can have several paths, and read one with several formats or options.
    String tableKey =
        Digests.computeDigest(definition.path() + new TreeMap<>(definition.options()));
    return readerListings.loadOnce(
        tableKey,
        () ->
            StoredListing.decodeListing(
                listingStore.loadListing(readerKey, tableKey, definition.getUris(), lister)));
  }
}
